//! The rows and the values that a search can choose from.

use std::collections::BTreeMap;
use std::sync::Arc;

use muster_plan::{Action, RowScope, Table, Type, Value, cast_value, encode_row};

use super::Requirement;
use crate::{Cell, Database, Edit, RowValues};

/// The key of the one row of each table that no sample has.
const UNUSED_KEY: u16 = 9_999;

/// A value of a row, or without a column its existence. The fields are indexes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Variable {
    pub table: usize,
    pub row: usize,
    pub column: Option<usize>,
}

/// The variables that are edited. An existence is a `Value::Bool`.
pub(super) type Assignment = BTreeMap<Variable, Value>;

pub(super) struct CandidateRow {
    pub key: Vec<Value>,
    /// What an edit that inserts the row starts from.
    pub template: RowValues,
    /// A mutation inserts the row, so no other writer does.
    is_reserved: bool,
}

pub(super) struct CandidateTable {
    pub table: Arc<Table>,
    pub rows: Vec<CandidateRow>,
    /// The values to try, by column.
    domains: Vec<Vec<Value>>,
}

pub(super) struct Variables {
    pub tables: Vec<CandidateTable>,
}

impl CandidateTable {
    fn new(name: &str, samples: &[&Database], has_new_row: bool) -> Self {
        let table = samples[0].get_table(name).clone();
        let mut own =
            Self { domains: vec![Vec::new(); table.columns.len()], table, rows: Vec::new() };
        for row in samples.iter().flat_map(|sample| sample.iter_rows(name)) {
            own.add_row(samples[0].get_key(name, row), row.to_vec());
            (0..row.len()).for_each(|column| own.add_value(column, row[column].clone()));
        }
        if let Some(CandidateRow { key, template, .. }) = own.rows.first().filter(|_| has_new_row) {
            let (mut key, values) = (key.clone(), template.to_vec());
            match &mut key[0] {
                Value::Int(number) => *number = UNUSED_KEY.into(),
                Value::Uuid(bytes) => *bytes = u128::from(UNUSED_KEY).to_be_bytes(),
                _ => {}
            }
            own.add_row(key, values);
        }
        own
    }

    fn add_row(&mut self, key: Vec<Value>, mut values: Vec<Value>) -> &mut CandidateRow {
        let index = self.find_row(&key).unwrap_or(self.rows.len());
        if index == self.rows.len() {
            self.table
                .key
                .iter()
                .zip(&key)
                .for_each(|(&column, item)| values[column] = item.clone());
            self.rows.push(CandidateRow { key, template: values.into(), is_reserved: false });
        }
        &mut self.rows[index]
    }

    fn add_value(&mut self, column: usize, value: Value) {
        if !self.domains[column].contains(&value) {
            self.domains[column].push(value);
        }
    }

    /// Adds NULL, the values around the sampled ones, and for a link each of `keys`.
    fn extend_domains(&mut self, keys: &[Value]) {
        for (index, column) in self.table.clone().columns.iter().enumerate() {
            let numbers = self.domains[index].iter().filter_map(|value| match value {
                Value::Int(number) | Value::Timestamp(number) => Some(*number),
                _ => None,
            });
            let (minimum, maximum) = (numbers.clone().fold(0, i64::min), numbers.fold(3, i64::max));
            let values = match column.value_type {
                Type::Bool => [false, true].map(Value::Bool).to_vec(),
                Type::TimestampTz => {
                    [minimum - 100, -1, maximum + 100].map(Value::Timestamp).to_vec()
                }
                Type::Int2 | Type::Int4 | Type::Int8 => {
                    let links = keys.iter().filter(|_| column.name.ends_with("_id")).cloned();
                    (-2..=5)
                        .chain([minimum - 9, maximum + 9])
                        .map(Value::Int)
                        .chain(links)
                        .collect()
                }
                Type::Numeric(_) => (-2..=20)
                    .filter_map(|index| {
                        cast_value(Value::Int(index), &Type::Int4, &column.value_type).ok()
                    })
                    .collect(),
                Type::Text(_) => vec![Value::Text("other".into())],
                Type::Enum(ref definition) => {
                    definition.labels.iter().map(|label| Value::Text((&**label).into())).collect()
                }
                _ => Vec::new(),
            };
            let null = column.is_nullable.then_some(Value::Null);
            values.into_iter().chain(null).for_each(|value| self.add_value(index, value));
        }
    }

    pub fn find_row(&self, key: &[Value]) -> Option<usize> {
        self.rows.iter().position(|row| row.key == key)
    }

    pub fn find_encoded_row(&self, key: &[u8]) -> Option<usize> {
        self.rows.iter().position(|row| encode_row(&row.key) == key)
    }
}

impl Variables {
    /// The rows of `samples`, those that the mutations write, and with `has_new_rows` one more per table.
    pub fn new(requirements: &[Requirement], samples: &[&Database], has_new_rows: bool) -> Self {
        let tables = samples[0]
            .iter_table_names()
            .map(|name| CandidateTable::new(name, samples, has_new_rows));
        let mut variables = Self { tables: tables.collect() };
        for &(plan, parameters) in
            requirements.iter().flat_map(|requirement| &requirement.mutations)
        {
            for statement in &plan.statements {
                let (target, scope) = (&statement.rows[0], RowScope { row: &[], parameters });
                let key = target.key.iter().map(|expr| expr.evaluate(&scope).ok());
                let index = variables.get_table_index(&target.table.name.name);
                let table = &mut variables.tables[index];
                let values = table.rows.first().map(|row| row.template.to_vec());
                let values = values.unwrap_or_else(|| vec![Value::Null; table.domains.len()]);
                if let Some(key) = key.collect() {
                    table.add_row(key, values).is_reserved |= statement.action == Action::Insert;
                }
            }
        }
        let rows = variables.tables.iter().flat_map(|table| &table.rows);
        let keys = rows.map(|row| row.key[0].clone()).filter(|key| matches!(key, Value::Int(_)));
        let keys = Vec::from_iter(keys);
        variables.tables.iter_mut().for_each(|table| table.extend_domains(&keys));
        variables
    }

    pub fn get_table_index(&self, name: &str) -> usize {
        let index = self.tables.iter().position(|table| &*table.table.name.name == name);
        index.unwrap_or_else(|| panic!("the samples have no table {name}"))
    }

    pub fn find_variable(&self, cell: &Cell) -> Option<Variable> {
        let table = self.get_table_index(&cell.table);
        let column = self.tables[table]
            .table
            .columns
            .iter()
            .position(|column| column.name == cell.column)?;
        Some(Variable { table, row: self.tables[table].find_row(&cell.key)?, column: Some(column) })
    }

    pub fn list_values(&self, Variable { table, row, column }: Variable) -> Vec<Value> {
        match column {
            Some(column) if self.tables[table].table.key.contains(&column) => Vec::new(),
            Some(column) => self.tables[table].domains[column].clone(),
            None if self.tables[table].rows[row].is_reserved => Vec::new(),
            None => [false, true].map(Value::Bool).to_vec(),
        }
    }

    /// Whether `value` differs from that of `variable` in `database`, or in the row's template.
    pub fn is_edit(&self, database: &Database, variable: Variable, value: &Value) -> bool {
        let CandidateTable { table, rows, .. } = &self.tables[variable.table];
        let row = database.get_row(&table.name.name, &rows[variable.row].key);
        match variable.column {
            Some(column) => row.unwrap_or(&rows[variable.row].template)[column] != *value,
            None => Value::Bool(row.is_some()) != *value,
        }
    }

    pub fn list_edits(&self, assignment: &Assignment) -> Vec<Edit> {
        let create_edit = |(variable, value): (&Variable, &Value)| {
            let CandidateTable { table, rows, .. } = &self.tables[variable.table];
            let (name, CandidateRow { key, template, .. }) =
                (table.name.name.clone(), &rows[variable.row]);
            match (variable.column, value) {
                (None, Value::Bool(true)) => Edit::Put(name, template.clone()),
                (None, _) => Edit::Delete(name, key.clone()),
                (Some(index), _) => {
                    let column = table.columns[index].name.clone();
                    Edit::Update(Cell { table: name, key: key.clone(), column }, value.clone())
                }
            }
        };
        assignment.iter().map(create_edit).collect()
    }
}
