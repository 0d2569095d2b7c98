//! A mutation resolved into writes on single rows.

mod filtered;
mod resolution;
mod unpredicted;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::{
    Action, ColumnRef, Expr, Function, Scope, Statement, Truth, Type, Value, cast_value,
};

pub(crate) use self::filtered::FilteredStatement;
pub(crate) use self::resolution::{BoundMutation, BoundStatement, ImageSource};
pub(crate) use self::writes::Writes;
use crate::compiled::Reads;
use crate::images::CompleteLookup;
use crate::prediction::{evaluate_field, rests_on_prediction};
use crate::tables::{
    ANY_ORDINAL, Datum, Image, Presence, RowId, TableId, Tables, UNKNOWN_DATUM, encode_key,
    encode_lookup_key, is_unknown,
};
use crate::{Mutation, MutationId, MutationImages};

pub(crate) struct LoggedMutation {
    pub id: MutationId,
    /// The images exclude the rejected mutations up to this id, and include every later mutation.
    pub decided_id: MutationId,
    pub images: HashMap<RowId, Image>,
    pub complete_lookups: Vec<CompleteLookup>,
    pub writes: Writes,
    /// The rows whose images were taken after the mutation was made, each with its own `decided_id`.
    pub late_rows: BTreeMap<RowId, MutationId>,
    plan: Arc<BoundMutation>,
    parameters: Arc<[Value]>,
}

/// One statement's effect. It depends only on the target row: the other rows come from the images.
pub(crate) struct Write {
    pub row: RowId,
    pub key_values: Vec<Value>,
    pub action: Action,
    /// `(column number, value)`; `None` if the assignment reads the target.
    pub assignments: Vec<(usize, Option<Datum>)>,
    statement: Arc<BoundStatement>,
    /// The values of the statement's rows; empty unless an assignment reads the target.
    rows: Vec<Vec<Datum>>,
    /// With a conflict clause on the primary key: the update if this is the insert, or the reverse.
    alternative: Option<Box<Write>>,
    /// An insert that a conflict prevents. It has no effect, but lets the log find the row if a rejection
    /// removes that conflict.
    pub is_skipped: bool,
    parameters: Arc<[Value]>,
}

struct StatementScope<'a> {
    target: &'a [Datum],
    rows: &'a [Vec<Datum>],
    /// The mutation's parameters, followed by the device's clock.
    parameters: &'a [Value],
}

impl StatementScope<'_> {
    fn get_datum(&self, column: ColumnRef) -> &Datum {
        let row = match column.source {
            0 => Some(self.target),
            source => self.rows.get(source).map(Vec::as_slice),
        };
        row.and_then(|row| row.get(column.column)).unwrap_or(&UNKNOWN_DATUM)
    }

    fn evaluate_assignment(&self, statement: &Statement, index: usize) -> Datum {
        let (_, expr) = &statement.assignments[index];
        let (value, is_predicted) =
            evaluate_field(expr, self, &|column| self.get_datum(column).is_predicted);
        let is_guess = is_predicted
            && !rests_on_prediction(expr, self, &|column| self.get_datum(column).is_inexact());
        let mut datum = Datum { value, ordinal: ANY_ORDINAL, is_predicted, is_guess };
        if is_unknown(&datum.value)
            && let Some(prediction) = statement.find_prediction(index)
        {
            datum.value = evaluate_or_unknown(prediction, self);
            datum.is_predicted = !is_unknown(&datum.value);
        }
        expr.visit(&mut |inner| {
            let Expr::Column(column) = inner else { return };
            datum.ordinal = match (datum.ordinal, self.get_datum(*column).ordinal) {
                (ANY_ORDINAL, ordinal) | (ordinal, ANY_ORDINAL) => ordinal,
                (left, right) if left == right => left,
                _ => 0,
            };
        });
        datum
    }
}

impl Scope for StatementScope<'_> {
    fn get_column(&self, column: ColumnRef) -> Value {
        self.get_datum(column).value.clone()
    }

    fn get_parameter(&self, index: usize) -> Value {
        self.parameters.get(index).cloned().unwrap_or(Value::Unknown)
    }

    fn has_witness(&self, _: usize) -> Value {
        Value::Unknown
    }
}

/// Returns the parameters that the statements of a mutation read: its own, then the time.
pub(crate) fn append_time(parameters: &[Value], unix_ms: Option<u64>) -> Arc<[Value]> {
    const UNIX_MS_OF_2000: i64 = 946_684_800_000;
    let to_timestamp =
        |unix_ms: u64| Value::Timestamp((unix_ms as i64 - UNIX_MS_OF_2000).saturating_mul(1000));
    parameters.iter().cloned().chain([unix_ms.map_or(Value::Unknown, to_timestamp)]).collect()
}

/// An evaluation error is the server's to report, so on the device it only makes a value `Unknown`.
pub(crate) fn evaluate_or_unknown(expr: &Expr, scope: &impl Scope) -> Value {
    expr.evaluate(scope).unwrap_or(Value::Unknown)
}

/// Whether `expr` only adds values to `column`, or subtracts them, that no column affects.
fn is_increment(expr: &Expr, column: ColumnRef) -> bool {
    match expr {
        Expr::Column(candidate) => *candidate == column,
        Expr::Cast { operand, .. } => is_increment(operand, column),
        Expr::Call { function: Function::Add | Function::Subtract, arguments, .. } => {
            matches!(&arguments[..], [left, right] if is_increment(left, column) && !right.has_column())
        }
        _ => false,
    }
}

impl Write {
    /// Returns zero in the type of `column`, if the write adds a constant to that column.
    pub fn find_increment_zero(&self, column: usize) -> Option<Value> {
        let BoundStatement { plan, tables, .. } = &*self.statement;
        let column = tables[0].find_plan_column(column)?;
        let (_, expr) = plan.assignments.iter().find(|assignment| assignment.0 == column)?;
        let value_type = &plan.rows[0].table.columns[column].value_type;
        (matches!(value_type, Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric(_))
            && is_increment(expr, ColumnRef { source: 0, column }))
        .then(|| cast_value(Value::Int(0), &Type::Int4, value_type).ok())?
    }

    /// The index of the assignment to `column`, unless the statement may leave the row unchanged.
    fn find_certain_assignment(&self, column: usize) -> Option<usize> {
        let BoundStatement { plan, tables, .. } = &*self.statement;
        let is_certain = plan.filter.is_none() && plan.conflict.is_none();
        plan.assignments
            .iter()
            .position(|assignment| is_certain && tables[0].columns[assignment.0] == column)
    }

    /// The row and the column number that an assignment reads, if the parameters identify the row.
    fn find_input(&self, ColumnRef { source, column }: ColumnRef) -> Option<(RowId, usize)> {
        let BoundStatement { plan, tables, .. } = &*self.statement;
        let scope = StatementScope { target: &[], rows: &[], parameters: &self.parameters };
        let key = plan.rows.get(source)?.key.iter().map(|expr| evaluate_or_unknown(expr, &scope));
        let key = if source == 0 { self.key_values.clone() } else { key.collect() };
        let table = Some(&tables[source]).filter(|candidate| candidate.key.len() == key.len())?;
        Some((RowId { table: table.id, key: encode_lookup_key(&key)? }, table.columns[column]))
    }

    /// Returns the row and the column whose value the write assigns to `column` unchanged.
    pub fn find_copied_column(&self, column: usize) -> Option<(RowId, usize)> {
        match self.statement.plan.assignments[self.find_certain_assignment(column)?].1 {
            Expr::Column(origin) => self.find_input(origin),
            _ => None,
        }
    }

    /// The other rows from which the write computes `column`.
    pub fn list_origins(&self, column: usize) -> Vec<RowId> {
        let Some(index) = self.find_certain_assignment(column) else { return Vec::new() };
        let inputs = Reads::new([&self.statement.plan.assignments[index].1]).columns.into_iter();
        inputs
            .filter(|input| input.source > 0)
            .filter_map(|input| Some(self.find_input(input)?.0))
            .collect()
    }

    /// The other rows that the statement reads, if the parameters identify them.
    pub fn iter_origins(&self) -> impl Iterator<Item = RowId> {
        (1..self.statement.tables.len())
            .filter_map(|source| Some(self.find_input(ColumnRef { source, column: 0 })?.0))
    }

    /// Whether the assignment with `index` is a column's default, or reads a column of the target that `has_default`.
    pub fn rests_on_default(&self, index: usize, has_default: impl Fn(usize) -> bool) -> bool {
        let BoundStatement { plan, tables, .. } = &*self.statement;
        plan.default_assignments.contains(&index) || plan.assignments[index].1.contains(|character| {
matches!(character, Expr::Column(ColumnRef { source: 0, column }) if has_default(tables[0].columns[*column])) })
    }

    pub fn assigns_default(&self, column: usize) -> bool {
        let index = self.assignments.iter().position(|assignment| assignment.0 == column);
        index.is_some_and(|index| self.rests_on_default(index, |_| false))
    }

    /// The rows and column numbers from which the write computes `column`, its target included.
    pub fn list_inputs(&self, column: usize) -> Vec<(RowId, usize)> {
        let Some(index) = self.find_certain_assignment(column) else { return Vec::new() };
        let inputs = Reads::new([&self.statement.plan.assignments[index].1]).columns.into_iter();
        inputs.filter_map(|input| self.find_input(input)).collect()
    }

    /// Evaluates the assignment to `column` on the values that `get_datum` returns for a row and a
    /// column number.
    pub fn evaluate_from_rows(
        &self,
        column: usize,
        get_datum: impl Fn(RowId, usize) -> Datum,
    ) -> Option<Datum> {
        let BoundStatement { plan, tables, .. } = &*self.statement;
        let index = self.find_certain_assignment(column)?;
        let mut rows = Vec::from_iter(
            tables.iter().map(|table| vec![UNKNOWN_DATUM.clone(); table.columns.len()]),
        );
        for input in Reads::new([&plan.assignments[index].1]).columns {
            let (row, column) = self.find_input(input)?;
            rows[input.source][input.column] = get_datum(row, column);
        }
        let scope = StatementScope { target: &rows[0], rows: &rows, parameters: &self.parameters };
        Some(scope.evaluate_assignment(plan, index))
    }

    /// What the statement does to its target in this state, if anything.
    pub fn select_effect<'a>(
        &self,
        presence: Presence,
        get_datum: impl Fn(usize) -> &'a Datum,
    ) -> Option<&Self> {
        match (self.action, presence, &self.alternative) {
            _ if self.is_skipped => None,
            (Action::Insert, Presence::Present, Some(other))
            | (Action::Update, Presence::Absent, Some(other)) => Some(other),
            _ => (self.statement.test_filter(&self.parameters, get_datum) != Truth::NotTrue)
                .then_some(self),
        }
    }

    /// Returns the assigned `(column number, value)` pairs, given the target's current values.
    pub fn evaluate_assignments<'a>(
        &self,
        get_datum: impl Fn(usize) -> &'a Datum,
    ) -> Vec<(usize, Datum)> {
        let target =
            if self.rows.is_empty() { Vec::new() } else { self.statement.read_target(get_datum) };
        let scope =
            StatementScope { target: &target, rows: &self.rows, parameters: &self.parameters };
        let statement = &self.statement.plan;
        self.assignments
            .iter()
            .enumerate()
            .map(|(index, (column, datum))| {
                (
                    *column,
                    datum.clone().unwrap_or_else(|| scope.evaluate_assignment(statement, index)),
                )
            })
            .collect()
    }

    /// The `(column number, value)` pairs of the target's primary key.
    pub fn iter_key_columns(&self) -> impl Iterator<Item = (usize, &Value)> {
        self.statement.tables[0].key.iter().copied().zip(&self.key_values)
    }

    pub fn apply_to_image(&self, image: &mut Image) {
        let Some(write) = self.select_effect(image.presence, |column| image.get_datum(column))
        else {
            return;
        };
        match write.action {
            Action::Insert => *image = Image::new(Presence::Present),
            Action::Delete => *image = Image::new(Presence::Absent),
            Action::Update | Action::Call => {}
        }
        if image.presence != Presence::Absent {
            for (column, datum) in write.evaluate_assignments(|column| image.get_datum(column)) {
                image.set_datum(column, datum);
            }
        }
    }
}

impl LoggedMutation {
    pub fn new(
        mutation: Mutation,
        plan: Arc<BoundMutation>,
        images: &MutationImages,
        tables: &mut Tables,
    ) -> Self {
        let mut rows = HashMap::from_iter(images.rows.iter().map(|row| row.bind_image(tables)));
        let mut late_rows = BTreeMap::new();
        for (stored, decided_id) in &images.late_images.0 {
            let (row, image) = stored.bind_image(tables);
            late_rows.insert(row.clone(), *decided_id);
            rows.insert(row, image);
        }
        Self {
            id: mutation.id,
            decided_id: images.decided_id,
            images: HashMap::default(),
            complete_lookups: images.complete_lookups.clone(),
            writes: Writes::default(),
            late_rows,
            plan,
            parameters: append_time(&mutation.parameters, images.unix_ms),
        }
        .with_images(rows)
    }

    pub fn with_images(&self, images: HashMap<RowId, Image>) -> Self {
        Self {
            writes: self.plan.resolve_writes(self.id, &self.parameters, &mut &images),
            images,
            complete_lookups: self.complete_lookups.clone(),
            late_rows: self.late_rows.clone(),
            plan: self.plan.clone(),
            parameters: self.parameters.clone(),
            ..*self
        }
    }

    pub fn without_images(&self) -> Self {
        let mutation = self.with_images(HashMap::default());
        Self { complete_lookups: Vec::new(), late_rows: BTreeMap::new(), ..mutation }
    }

    pub fn with_late_images(&self, images: HashMap<RowId, Image>, decided_id: MutationId) -> Self {
        let mut late_rows = self.late_rows.clone();
        late_rows.extend(images.keys().map(|row| (row.clone(), decided_id)));
        let images = self.images.clone().into_iter().chain(images).collect();
        Self { late_rows, ..self.with_images(images) }
    }

    /// Whether it has no statement, as the one that stands for an undone write.
    pub fn is_empty(&self) -> bool {
        self.plan.plan.statements.is_empty()
    }

    pub fn has_conflict_clause(&self) -> bool {
        self.plan.plan.statements.iter().any(|statement| statement.conflict.is_some())
    }

    pub fn changes_row(&self, row: &RowId) -> bool {
        self.writes.iter_row(row).any(|item| !item.is_skipped)
    }

    pub fn has_filter(&self) -> bool {
        self.plan.iter_filtered_statements().next().is_some()
    }

    /// For each statement that finds rows of `table` by its condition, a column number and the values of
    /// which it requires one.
    pub fn iter_lookups(
        &self,
        table: TableId,
    ) -> impl Iterator<Item = Option<(usize, Vec<Value>)>> {
        let statements = self
            .plan
            .iter_filtered_statements()
            .filter(move |statement| statement.tables[0].id == table);
        statements.map(|statement| statement.find_lookup(&self.parameters))
    }

    /// Whether a statement finds this row of `table` by its condition.
    pub fn is_filter_match(&self, row: &RowId, image: &Image) -> bool {
        self.plan.iter_filtered_statements().any(|item| self.is_statement_match(item, row, image))
    }

    fn is_statement_match(&self, statement: &BoundStatement, row: &RowId, image: &Image) -> bool {
        let has_other_key = || {
            let key = statement.plan.evaluate_key(&self.parameters);
            key.is_none_or(|key| encode_key(&key) != row.key)
        };
        statement.tables[0].id == row.table
            && !(statement.plan.has_key() && has_other_key())
            && statement.test_filter(&self.parameters, |column| image.get_datum(column))
                == Truth::True
    }

    /// The mutation with `row` as its only target, if one of its conditions finds that row. A statement that
    /// names the row's key takes it to pass the comparisons with claims. In any other, those select the rows.
    pub fn resolve_on_row(&self, row: &RowId, mut image: Image) -> Option<Self> {
        for statement in self.plan.iter_filtered_statements() {
            if statement.tables[0].id == row.table && statement.names_keys() {
                let mut assumed_image = image.clone();
                statement.assume_claims(&self.parameters, &mut assumed_image);
                if self.is_statement_match(statement, row, &assumed_image) {
                    image = assumed_image;
                }
            }
        }
        self.is_filter_match(row, &image)
            .then(|| self.with_images(HashMap::from_iter([(row.clone(), image)])))
    }

    /// The rows that the mutation stores or writes. A row may repeat.
    pub fn iter_rows(&self) -> impl Iterator<Item = &RowId> {
        self.images.keys().chain(self.iter_written_rows())
    }

    /// The tables in which the mutation can do more than its writes say. `None` stands for all.
    pub fn get_unpredicted_tables(&self) -> &[Option<TableId>] {
        &self.plan.unpredicted_tables
    }

    /// Returns the write to `row`, unless there are several.
    pub fn find_only_write(&self, row: &RowId) -> Option<&Write> {
        let mut writes = self.writes.iter_row(row);
        writes.next().filter(|_| writes.next().is_none())
    }

    pub fn iter_written_rows(&self) -> impl Iterator<Item = &RowId> {
        self.writes.iter().map(|write| &write.row)
    }
}
