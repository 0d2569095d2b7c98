//! A mutation resolved into writes on single rows.

use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::{Action, ColumnRef, Expr, MutationPlan, Scope, Value};

use crate::tables::{BoundTable, Image, Presence, RowId, Tables, encode_key, is_unknown};
use crate::{Mutation, MutationId, MutationImages};

/// A plan with the bound table of each row of each statement.
pub(crate) struct BoundMutation {
    pub plan: Arc<MutationPlan>,
    tables: Vec<Vec<BoundTable>>,
}

pub(crate) struct LoggedMutation {
    pub id: MutationId,
    /// The images exclude the rejected mutations up to this id, and include every later mutation.
    pub decided_id: MutationId,
    pub images: HashMap<RowId, Image>,
    pub complete_lookups: Vec<u64>,
    pub writes: Vec<Write>,
    plan: Arc<BoundMutation>,
    parameters: Arc<[Value]>,
}

/// One statement's effect. It depends only on the target row: the other rows come from the images.
pub(crate) struct Write {
    pub row: RowId,
    pub key_values: Vec<Value>,
    pub action: Action,
    /// `(column number, value)`; `None` if the assignment reads the target.
    pub assignments: Vec<(usize, Option<Value>)>,
    statement: usize,
    /// The values of the statement's rows; empty unless an assignment reads the target.
    rows: Vec<Vec<Value>>,
    plan: Arc<BoundMutation>,
    parameters: Arc<[Value]>,
}

struct StatementScope<'a> {
    target: &'a [Value],
    rows: &'a [Vec<Value>],
    parameters: &'a [Value],
}

impl Scope for StatementScope<'_> {
    fn get_column(&self, column: ColumnRef) -> Value {
        let row = if column.source == 0 {
            Some(self.target)
        } else {
            self.rows.get(column.source).map(Vec::as_slice)
        };
        row.and_then(|row| row.get(column.column)).cloned().unwrap_or(Value::Unknown)
    }

    fn get_parameter(&self, index: usize) -> Value {
        self.parameters.get(index).cloned().unwrap_or(Value::Unknown)
    }

    fn has_witness(&self, _: usize) -> Value {
        Value::Unknown
    }
}

/// An evaluation error is the server's to report, so on the device it only makes a value `Unknown`.
pub(crate) fn evaluate_or_unknown(expr: &Expr, scope: &impl Scope) -> Value {
    expr.evaluate(scope).unwrap_or(Value::Unknown)
}

impl BoundMutation {
    pub fn new(plan: Arc<MutationPlan>, tables: &mut Tables) -> Self {
        let tables = plan
            .statements
            .iter()
            .map(|statement| {
                statement.rows.iter().map(|row| tables.bind_table(&row.table)).collect()
            })
            .collect();
        Self { plan, tables }
    }

    /// `get_image(table, row, key_values, is_target)` returns a row as it was before the mutation.
    pub fn resolve_writes(
        self: &Arc<Self>,
        id: MutationId,
        parameters: &Arc<[Value]>,
        mut get_image: impl FnMut(&BoundTable, &RowId, &[Value], bool) -> Image,
    ) -> Vec<Write> {
        let mut writes: Vec<Write> = Vec::with_capacity(self.tables.len());
        for (index, (statement, tables)) in
            self.plan.statements.iter().zip(&self.tables).enumerate()
        {
            let mut rows: Vec<Vec<Value>> = Vec::with_capacity(tables.len());
            let mut target = None;
            for (lookup, table) in statement.rows.iter().zip(tables) {
                let target_row = rows.first().map_or(&[][..], Vec::as_slice);
                let scope = StatementScope { target: target_row, rows: &rows, parameters };
                let key_values: Vec<Value> =
                    lookup.key.iter().map(|expr| evaluate_or_unknown(expr, &scope)).collect();
                let mut row = RowId { table: table.id, key: encode_key(&key_values) };
                let mut image = Image::default();
                if key_values.iter().any(is_unknown) {
                    // The server assigns the key, so the statement identifies the row until then.
                    row.key
                        .extend(id.to_be_bytes().into_iter().chain((index as u32).to_be_bytes()));
                } else {
                    image = get_image(table, &row, &key_values, rows.is_empty());
                    writes
                        .iter()
                        .filter(|write| write.row == row)
                        .for_each(|write| write.apply_to_image(&mut image));
                }
                let mut values = image.get_values(&table.columns);
                for (&column, value) in lookup.table.key.iter().zip(&key_values) {
                    values[column] = value.clone();
                }
                rows.push(values);
                target.get_or_insert((row, key_values));
            }
            let Some((row, key_values)) = target else { continue };
            let scope = StatementScope { target: &rows[0], rows: &rows, parameters };
            let assignments: Vec<_> = statement
                .assignments
                .iter()
                .map(|(column, expr)| {
                    (
                        tables[0].columns[*column],
                        (!reads_target(expr)).then(|| evaluate_or_unknown(expr, &scope)),
                    )
                })
                .collect();
            if assignments.iter().all(|(_, value)| value.is_some()) {
                rows = Vec::new();
            }
            let (plan, parameters) = (self.clone(), parameters.clone());
            writes.push(Write {
                row,
                key_values,
                action: statement.action,
                assignments,
                statement: index,
                rows,
                plan,
                parameters,
            });
        }
        writes
    }
}

fn reads_target(expr: &Expr) -> bool {
    expr.contains(|expr| matches!(expr, Expr::Column(column) if column.source == 0))
}

impl Write {
    /// Returns the assigned `(column number, value)` pairs, given the target's current values.
    pub fn evaluate_assignments<'a>(
        &self,
        get_value: impl Fn(usize) -> &'a Value,
    ) -> Vec<(usize, Value)> {
        let mut target = Vec::new();
        if !self.rows.is_empty() {
            let columns = &self.plan.tables[self.statement][0].columns;
            target.extend(columns.iter().map(|&column| get_value(column).clone()));
        }
        let scope =
            StatementScope { target: &target, rows: &self.rows, parameters: &self.parameters };
        let expressions = &self.plan.plan.statements[self.statement].assignments;
        self.assignments
            .iter()
            .zip(expressions)
            .map(|((column, value), (_, expr))| {
                (*column, value.clone().unwrap_or_else(|| evaluate_or_unknown(expr, &scope)))
            })
            .collect()
    }

    /// The `(column number, value)` pairs of the target's primary key.
    pub fn iter_key_columns(&self) -> impl Iterator<Item = (usize, &Value)> {
        self.plan.tables[self.statement][0].key.iter().copied().zip(&self.key_values)
    }

    pub fn apply_to_image(&self, image: &mut Image) {
        match self.action {
            Action::Insert => *image = Image::new(Presence::Present),
            Action::Delete => *image = Image::new(Presence::Absent),
            Action::Update => {}
        }
        if image.presence != Presence::Absent {
            for (column, value) in self.evaluate_assignments(|column| image.get_value(column)) {
                image.set_value(column, value);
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
        Self {
            id: mutation.id,
            decided_id: images.decided_id,
            images: HashMap::default(),
            complete_lookups: images.complete_lookups.clone(),
            writes: Vec::new(),
            plan,
            parameters: mutation.parameters.into(),
        }
        .with_images(images.rows.iter().map(|row| row.bind_image(tables)).collect())
    }

    pub fn with_images(&self, images: HashMap<RowId, Image>) -> Self {
        let get_image = |_: &BoundTable, row: &RowId, _: &[Value], _| {
            images.get(row).cloned().unwrap_or_default()
        };
        Self {
            writes: self.plan.resolve_writes(self.id, &self.parameters, get_image),
            images,
            complete_lookups: self.complete_lookups.clone(),
            plan: self.plan.clone(),
            parameters: self.parameters.clone(),
            ..*self
        }
    }

    /// The rows that the mutation stores or writes. A row may repeat.
    pub fn iter_rows(&self) -> impl Iterator<Item = &RowId> {
        self.images.keys().chain(self.iter_written_rows())
    }

    pub fn iter_written_rows(&self) -> impl Iterator<Item = &RowId> {
        self.writes.iter().map(|write| &write.row)
    }
}
