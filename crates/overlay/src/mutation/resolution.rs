//! Finds the rows that a mutation's statements change, from the images of the rows that it read.

use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::{
    Action, Column, CompareOperator, Expr, MutationPlan, Parameter, Statement, Truth, Value,
};

use super::{StatementScope, Write, Writes, evaluate_or_unknown};
use crate::MutationId;
use crate::conversion::convert_value;
use crate::prediction::{evaluate_proven, get_truth};
use crate::tables::{
    ANY_ORDINAL, BoundTable, Datum, Image, Presence, RowId, TableId, Tables, encode_key, is_unknown,
};

/// The rows as they were before a mutation.
pub(crate) trait ImageSource {
    fn get_image(
        &mut self,
        table: &BoundTable,
        row: &RowId,
        key_values: &[Value],
        is_target: bool,
    ) -> Image;

    /// At least the known rows that pass the filter of `statement`, each with its key values.
    fn list_keys(
        &mut self,
        statement: &BoundStatement,
        parameters: &[Value],
    ) -> Vec<(RowId, Vec<Value>)>;
}

impl ImageSource for &HashMap<RowId, Image> {
    fn get_image(&mut self, _: &BoundTable, row: &RowId, _: &[Value], _: bool) -> Image {
        self.get(row).cloned().unwrap_or_default()
    }

    fn list_keys(&mut self, statement: &BoundStatement, _: &[Value]) -> Vec<(RowId, Vec<Value>)> {
        let table = &statement.tables[0];
        let images = self.iter().filter(|(row, _)| row.table == table.id);
        images.map(|(row, image)| (row.clone(), image.get_values(&table.key))).collect()
    }
}

pub(crate) struct BoundMutation {
    pub plan: Arc<MutationPlan>,
    pub(super) statements: Vec<Arc<BoundStatement>>,
    pub(super) unpredicted_tables: Vec<Option<TableId>>,
}

/// A statement with the bound table of each of its rows.
pub(crate) struct BoundStatement {
    pub plan: Statement,
    pub tables: Vec<BoundTable>,
    pub(super) conflict_updates: Vec<Arc<BoundStatement>>,
    /// The indexes of the parameters that are claims.
    claims: Vec<usize>,
}

impl BoundMutation {
    pub fn new(plan: Arc<MutationPlan>, tables: &mut Tables) -> Self {
        let statements = Vec::from_iter(
            (plan
                .statements
                .iter()
                .filter(|statement| !statement.is_guard_only)
                .map(Statement::get_device_form))
            .map(|statement| BoundStatement::new(statement, &plan.parameters, tables)),
        );
        let unpredicted = statements.iter().filter(|statement| {
            statement.plan.action == Action::Call
                || statement.plan.filter.is_some()
                || statement.plan.conflict.is_some()
        });
        let unpredicted_tables = unpredicted
            .map(|unpredicted| unpredicted.tables.first().map(|table| table.id))
            .collect();
        Self { plan, statements, unpredicted_tables }
    }

    /// The updates and deletions that find their rows by a condition, those of conflicts included.
    pub(super) fn iter_filtered_statements(&self) -> impl Iterator<Item = &Arc<BoundStatement>> {
        let statements = self
            .statements
            .iter()
            .flat_map(|statement| statement.conflict_updates.iter().chain([statement]));
        statements.filter(|statement| {
            statement.plan.filter.is_some()
                && matches!(statement.plan.action, Action::Update | Action::Delete)
        })
    }

    pub fn resolve_writes(
        &self,
        id: MutationId,
        parameters: &Arc<[Value]>,
        source: &mut dyn ImageSource,
    ) -> Writes {
        let writes = Writes::default();
        let mut resolver = Resolver { id, statement_index: 0, parameters, source, writes };
        for statement in &self.statements {
            let writes = match (statement.plan.action, &statement.plan.filter) {
                (Action::Call, _) | (Action::Insert, Some(_)) => Vec::new(),
                (Action::Insert, None) => resolver.resolve_insert(statement),
                (_, None) => vec![resolver.create_write(statement, None).0],
                (_, Some(_)) => resolver.resolve_filter(statement),
            };
            resolver.writes.append_writes(writes);
            resolver.statement_index += 1;
        }
        resolver.writes
    }
}

impl BoundStatement {
    fn new(plan: &Statement, parameters: &[Parameter], tables: &mut Tables) -> Arc<Self> {
        Arc::new(Self {
            tables: plan.rows.iter().map(|row| tables.bind_table(&row.table)).collect(),
            conflict_updates: plan
                .iter_branches()
                .skip(1)
                .map(|branch| Self::new(branch, parameters, tables))
                .collect(),
            plan: plan.clone(),
            claims: (0..parameters.len()).filter(|&index| parameters[index].is_claim).collect(),
        })
    }

    /// The columns of the statement's table, from the value that `get_datum` returns for each number.
    pub fn read_target<'a>(&self, get_datum: impl Fn(usize) -> &'a Datum) -> Vec<Datum> {
        let read_column = |(&number, column): (&usize, &Column)| {
            let mut datum = get_datum(number).clone();
            convert_value(&mut datum.value, &column.value_type);
            datum
        };
        self.tables[0]
            .columns
            .iter()
            .zip(&self.plan.rows[0].table.columns)
            .map(read_column)
            .collect()
    }

    /// Tests the row whose value in each column number `get_datum` returns.
    pub fn test_filter<'a>(
        &self,
        parameters: &[Value],
        get_datum: impl Fn(usize) -> &'a Datum,
    ) -> Truth {
        let Some(filter) = &self.plan.filter else { return Truth::True };
        let target = self.read_target(get_datum);
        let scope = StatementScope { target: &target, rows: &[], parameters };
        // A statement acts on the row that is shown, also if an upsert has guessed its values.
        let test = |item| {
            get_truth(&evaluate_proven(item, &scope, &|column| {
                scope.get_datum(column).is_inexact()
            }))
        };
        let truths = Vec::from_iter(filter.iter().map(test));
        [Truth::NotTrue, Truth::Unknown]
            .into_iter()
            .find(|item| truths.contains(item))
            .unwrap_or(Truth::True)
    }

    /// Gives each unknown column of `image` the claim with which the filter compares it.
    pub fn assume_claims(&self, parameters: &[Value], image: &mut Image) {
        for (column, value) in
            self.plan.filter.iter().flatten().filter_map(Expr::find_parameter_equality)
        {
            let column = self.tables[0].columns[column.column];
            if let &Expr::Parameter(index) = value
                && self.claims.contains(&index)
                && is_unknown(&image.get_datum(column).value)
            {
                image.set_value(column, parameters[index].clone());
            }
        }
    }

    /// Whether the statement has a value, or a list of values, for each column of its table's key.
    pub fn names_keys(&self) -> bool {
        let table = &self.tables[0];
        let is_named = |&key: &usize| {
            self.iter_equalities().any(|(column, ..)| table.columns[column.column] == key)
        };
        self.plan.has_key() || table.key.iter().all(is_named)
    }

    /// Each column that the filter equates with a value, and whether that value is a list.
    fn iter_equalities(&self) -> impl Iterator<Item = (muster_plan::ColumnRef, &Expr, bool)> {
        self.plan.filter.iter().flatten().filter_map(|conjunct| match conjunct {
            Expr::CompareArray { comparison, is_all: false, left, array } => {
                let &Expr::Column(column) = &**left else { return None };
                let is_equality =
                    comparison.operator == CompareOperator::Equal && conjunct.is_exact();
                (is_equality && !array.has_column()).then_some((column, &**array, true))
            }
            _ => conjunct.find_parameter_equality().map(|(column, value)| (column, value, false)),
        })
    }

    /// A column number and the values of which the filter requires one. An argument usually selects
    /// fewer rows than a literal does, and a claim selects all that the device has.
    pub fn find_lookup(&self, parameters: &[Value]) -> Option<(usize, Vec<Value>)> {
        let is_claim =
            |expr: &Expr| matches!(expr, Expr::Parameter(index) if self.claims.contains(index));
        let (column, value, is_list) =
            self.iter_equalities().min_by_key(|(column, value, _)| {
                let is_key = self.plan.rows[0].table.key.contains(&column.column);
                (value.contains(is_claim), matches!(value, Expr::Literal(..)), !is_key)
            })?;
        let scope = StatementScope { target: &[], rows: &[], parameters };
        let values = match evaluate_or_unknown(value, &scope) {
            Value::Array(values) if is_list => values.to_vec(),
            value => vec![value],
        };
        Some((self.tables[0].columns[column.column], values))
    }
}

struct Resolver<'a> {
    id: MutationId,
    statement_index: u32,
    parameters: &'a Arc<[Value]>,
    source: &'a mut dyn ImageSource,
    /// Those of the earlier statements.
    writes: Writes,
}

impl Resolver<'_> {
    /// A write for each row that is known to pass the filter. A row that the key names gets one only then too.
    fn resolve_filter(&mut self, statement: &Arc<BoundStatement>) -> Vec<Write> {
        let mut keys = vec![None];
        if !statement.plan.has_key() {
            let written =
                self.writes.iter().filter(|write| write.row.table == statement.tables[0].id);
            let mut found = self.source.list_keys(statement, self.parameters);
            found.extend(written.map(|written| (written.row.clone(), written.key_values.clone())));
            found.sort_by(|left, right| left.0.key.cmp(&right.0.key));
            found.dedup_by(|left, right| left.0 == right.0);
            keys = found.into_iter().map(Some).collect();
        }
        let parameters = self.parameters;
        let writes = keys.into_iter().map(|key| self.create_write(statement, key));
        let is_match = |image: &Image| {
            image.presence == Presence::Present
                && statement.test_filter(parameters, |column| image.get_datum(column))
                    == Truth::True
        };
        writes.filter(|(_, image)| is_match(image)).map(|(write, _)| write).collect()
    }

    fn resolve_insert(&mut self, statement: &Arc<BoundStatement>) -> Vec<Write> {
        let (mut insert, image) = self.create_write(statement, None);
        let mut own_update = None;
        for update in &statement.conflict_updates {
            if update.plan.has_key() {
                own_update = Some(self.create_write(update, None).0);
                continue;
            }
            // A pending insert and the real row that the server has made of it can both match.
            let mut writes = self.resolve_filter(update);
            if !writes.is_empty() {
                writes.retain(|_| statement.plan.changes_existing_rows());
                if writes.iter().all(|write| write.row != insert.row) {
                    writes.push(skip_insert(insert));
                }
                return writes;
            }
        }
        if image.presence == Presence::Present
            && let Some(update) = own_update
        {
            return vec![Write { alternative: Some(insert.into()), ..update }];
        }
        // Its key exists, so the statement fails unless it conflicts with a row that the device lacks.
        if image.presence == Presence::Present && !statement.conflict_updates.is_empty() {
            return vec![skip_insert(insert)];
        }
        // The device may lack a row that conflicts, so a value that this row would not get is a guess.
        let is_possible = |statement: &&Arc<BoundStatement>| {
            !statement.plan.has_key() || image.presence == Presence::Unknown
        };
        for update in statement.conflict_updates.iter().filter(is_possible) {
            self.mark_guesses(&mut insert, update);
        }
        vec![Write { alternative: own_update.map(Box::new), ..insert }]
    }

    /// Marks the inserted values as predicted that can differ in a row after `update`.
    fn mark_guesses(&self, insert: &mut Write, update: &BoundStatement) {
        let (table, plan) = (&update.tables[0], &update.plan);
        let scope = StatementScope { target: &[], rows: &[], parameters: self.parameters };
        let equalities = plan.filter.iter().flatten().filter_map(Expr::find_parameter_equality);
        let known = (plan.assignments.iter().map(|(column, value)| (*column, value)))
            .chain(equalities.map(|(column, value)| (column.column, value)));
        let known =
            Vec::from_iter(known.map(|(column, value)| {
                (table.columns[column], evaluate_or_unknown(value, &scope))
            }));
        for (column, datum) in
            insert.assignments.iter_mut().filter(|(column, _)| !table.key.contains(column))
        {
            if let Some(datum) = datum.as_mut().filter(|datum| !is_unknown(&datum.value)) {
                let updated = known.iter().find(|(candidate, _)| candidate == column);
                if !datum.is_predicted && updated.is_none_or(|(_, value)| *value != datum.value) {
                    (datum.is_predicted, datum.is_guess) = (true, true);
                }
            }
        }
    }

    /// The write to the row with `target_key`, or with the statement's own key, and that row before it.
    fn create_write(
        &mut self,
        bound: &Arc<BoundStatement>,
        mut target_key: Option<(RowId, Vec<Value>)>,
    ) -> (Write, Image) {
        let (statement, parameters) = (&bound.plan, self.parameters);
        let mut rows: Vec<Vec<Datum>> = Vec::with_capacity(bound.tables.len());
        let mut target = None;
        for (lookup, table) in statement.rows.iter().zip(&bound.tables) {
            let scope = StatementScope {
                target: rows.first().map_or(&[][..], Vec::as_slice),
                rows: &rows,
                parameters,
            };
            let (row, key_values) = target_key.take().unwrap_or_else(|| {
                let values =
                    Vec::from_iter(lookup.key.iter().map(|expr| evaluate_or_unknown(expr, &scope)));
                (self.identify_row(table, &values), values)
            });
            let image = self.read_row(table, &row, &key_values, rows.is_empty());
            let mut values =
                Vec::from_iter(table.columns.iter().map(|&column| image.get_datum(column).clone()));
            for (&column, value) in lookup.table.key.iter().zip(&key_values) {
                values[column] = Datum::new(value.clone(), ANY_ORDINAL);
            }
            rows.push(values);
            target.get_or_insert((row, key_values, image));
        }
        let (row, key_values, image) = target.expect("a statement that is no call has a target");
        let scope = StatementScope { target: &rows[0], rows: &rows, parameters };
        let assignments =
            statement.assignments.iter().enumerate().map(|(index, (column, expr))| {
                let is_relative = reads_target(expr)
                    || statement.find_prediction(index).is_some_and(reads_target);
                (
                    bound.tables[0].columns[*column],
                    (!is_relative).then(|| scope.evaluate_assignment(statement, index)),
                )
            });
        let assignments = Vec::from_iter(assignments);
        if assignments.iter().all(|(_, value)| value.is_some()) {
            rows = Vec::new();
        }
        let (action, statement, parameters) = (statement.action, bound.clone(), parameters.clone());
        (
            Write {
                row,
                key_values,
                action,
                assignments,
                statement,
                rows,
                alternative: None,
                is_skipped: false,
                parameters,
            },
            image,
        )
    }

    /// If the server assigns the key, the statement identifies the row until then, as a last UUID.
    fn identify_row(&self, table: &BoundTable, key_values: &[Value]) -> RowId {
        let statement = u128::from(self.id) << 32 | u128::from(self.statement_index);
        let suffix =
            key_values.iter().any(is_unknown).then(|| Value::Uuid(statement.to_be_bytes()));
        RowId { table: table.id, key: encode_key(key_values.iter().chain(&suffix)) }
    }

    /// A row after the earlier statements.
    fn read_row(
        &mut self,
        table: &BoundTable,
        row: &RowId,
        key_values: &[Value],
        is_target: bool,
    ) -> Image {
        if key_values.iter().any(is_unknown) && *row == self.identify_row(table, key_values) {
            return Image::default();
        }
        let mut image = self.source.get_image(table, row, key_values, is_target);
        self.writes.iter_row(row).for_each(|write| write.apply_to_image(&mut image));
        image
    }
}

impl RowId {
    /// The values from which [`Resolver::identify_row`] has encoded it.
    pub(crate) fn list_values(&self, key_values: &[Value]) -> Vec<Value> {
        let suffix = self.key.last_chunk().filter(|_| key_values.iter().any(is_unknown));
        key_values.iter().cloned().chain(suffix.map(|&bytes| Value::Uuid(bytes))).collect()
    }
}

fn skip_insert(insert: Write) -> Write {
    Write { action: Action::Update, assignments: Vec::new(), is_skipped: true, ..insert }
}

fn reads_target(expr: &Expr) -> bool {
    expr.contains(|expr| matches!(expr, Expr::Column(column) if column.source == 0))
}
