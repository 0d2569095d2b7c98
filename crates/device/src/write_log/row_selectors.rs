//! What a device knows about the rows that a statement reads or writes in one table.

use std::collections::BTreeMap;

use muster_overlay::{Mutation, MutationImages};
use muster_plan::{
    Action, ArgumentComparison, Column, CompareOperator, Expr, GuardedRelation, Name, Operand,
    QualifiedName, RowScope, Statement, StatementOutline, Table, Type, Value, encode_equality_key,
};
use muster_protocol::ShownRow;

const JOIN_DEPTH_MAX: usize = 3;
/// A longer text is unlikely to select rows.
const SHOWN_VALUE_SIZE_MAX: usize = 128;

/// The encoding of a primary key.
pub(super) type RowKey = Vec<u8>;

#[derive(Default)]
pub(super) struct RowSelector {
    /// The only row.
    pub key: Option<RowKey>,
    /// The key comes from a prediction, so it may be that of an insert whose key the server generates.
    pub is_key_predicted: bool,
    /// Without a key, the sorted keys of the rows for which the statement was predicted.
    predicted_keys: Vec<RowKey>,
    /// The sorted keys of a list that has all its rows.
    listed_keys: Option<Vec<RowKey>>,
    values: Vec<ColumnValue>,
}

/// A value that each selected row has.
#[derive(PartialEq)]
struct ColumnValue {
    column: Name,
    value: Value,
    /// Otherwise a text may differ in anything but its letters and digits, and in their case.
    is_exact: bool,
}

impl RowSelector {
    /// False only if the rows are known to be different. The values of `updated_columns` show nothing,
    /// because one row can have had both.
    pub fn may_overlap(&self, other: &Self, updated_columns: &[Name]) -> bool {
        if let (Some(candidate), Some(other)) = (&self.key, &other.key) {
            return candidate == other;
        }
        if let (Some(keys), Some(other_keys)) =
            (self.get_possible_keys(), other.get_possible_keys())
            && keys.iter().all(|key| other_keys.binary_search(key).is_err())
        {
            return false;
        }
        let is_different = |column_value: &ColumnValue| {
            other.values.iter().any(|other| {
                column_value.column == other.column && column_value.is_different(other)
            }) && !updated_columns.contains(&column_value.column)
        };
        !self.values.iter().any(is_different)
            || self.get_keys().iter().any(|key| other.get_keys().binary_search(key).is_ok())
    }

    /// Whether both have the same conditions, apart from those on `updated_columns`.
    pub fn is_equivalent(&self, other: &Self, updated_columns: &[Name]) -> bool {
        let is_constant =
            |column_value: &&ColumnValue| !updated_columns.contains(&column_value.column);
        let (values, other_values) = (self.values.iter(), other.values.iter());
        self.key == other.key
            && self.predicted_keys == other.predicted_keys
            && self.listed_keys == other.listed_keys
            && values.filter(is_constant).eq(other_values.filter(is_constant))
    }

    /// The short values of the only row. Without a key, those that all rows have outside `updated_columns`.
    pub fn describe_row(&self, table: &Table, updated_columns: &[Name]) -> Option<ShownRow> {
        let mut values = BTreeMap::new();
        // The value of an image precedes that of a condition. No text of a selector's value depends on its type.
        for value in self.values.iter().rev().filter(|value| value.is_exact) {
            values
                .insert(value.column.to_string(), value.value.to_postgres_text(&Type::Text(None))?);
        }
        values.retain(|name, text| {
            text.len() <= SHOWN_VALUE_SIZE_MAX
                && (self.key.is_some() || updated_columns.iter().all(|column| **column != **name))
        });
        let key = table.key.iter().filter(|_| self.is_key_predicted).map(|&item| {
            let name = &*table.columns[item].name;
            Some((name.to_owned(), values.get(name)?.clone()))
        });
        Some(ShownRow {
            table: table.name.to_sql(),
            predicted_key: key.collect::<Option<_>>()?,
            values,
        })
    }

    /// The keys that its rows can have, if the arguments give them.
    fn get_possible_keys(&self) -> Option<&[RowKey]> {
        let key = self.key.as_ref().filter(|_| !self.is_key_predicted);
        key.map(std::slice::from_ref).or(self.listed_keys.as_deref())
    }

    fn get_keys(&self) -> &[RowKey] {
        if self.key.is_some() { self.key.as_slice() } else { &self.predicted_keys }
    }

    fn add_value(&mut self, column: &Name, value: &Value, is_exact: bool) {
        use Value::*;
        let is_known = |column_value: &ColumnValue| {
            column_value.column == *column && column_value.value == *value
        };
        if matches!(value, Bool(_) | Int(_) | Text(_) | Uuid(_) | Date(_))
            && !self.values.iter().any(is_known)
        {
            self.values.push(ColumnValue {
                column: column.clone(),
                value: value.clone(),
                is_exact,
            });
        }
    }
}

impl ColumnValue {
    fn is_different(&self, other: &Self) -> bool {
        match (&self.value, &other.value) {
            (Value::Text(left), Value::Text(right)) if !(self.is_exact && other.is_exact) => {
                left.is_ascii() && right.is_ascii() && fold_text(left).ne(fold_text(right))
            }
            (left, right) => {
                std::mem::discriminant(left) == std::mem::discriminant(right) && left != right
            }
        }
    }
}

fn fold_text(text: &str) -> impl Iterator<Item = u8> {
    text.bytes().filter(u8::is_ascii_alphanumeric).map(|byte| byte.to_ascii_lowercase())
}

pub(super) fn is_relation_of(relation: &GuardedRelation, table: &QualifiedName) -> bool {
    relation.table_name == table.name
        && relation.schema_name.as_ref().is_none_or(|schema_name| *schema_name == table.schema)
}

/// One statement of a mutation.
pub(super) struct Call<'a> {
    pub mutation: &'a Mutation,
    pub statement: &'a Statement,
    pub outline: &'a StatementOutline,
    pub images: &'a MutationImages,
}

impl Call<'_> {
    /// Whether the statement is a call, or compares an argument that may be a version with another value than the
    /// device showed. The application may then have counted the changes that a trigger will make.
    pub fn has_unshown_guard(&self) -> bool {
        let (plan, table) = (&self.mutation.plan, self.statement.get_table());
        let is_shown = |index: usize| {
            let Some((table, key)) =
                table.and_then(|table| Some((table, self.find_target_key(table)?)))
            else {
                return false;
            };
            let mut equalities =
                self.outline.relations[0].equalities.iter().filter(|equality| equality.1 == index);
            equalities.any(|(column, _)| {
                self.iter_values(table, &key)
                    .any(|value| value == (column, &self.mutation.parameters[index]))
            })
        };
        self.statement.action == Action::Call && !self.statement.is_guard_only
            || self.outline.comparisons.iter().filter(|comparison| self.has_column(comparison)).any(
                |comparison| {
                    let uses = self.outline.parameter_uses.iter();
                    let indexes = uses
                        .filter(|item| comparison.range.contains(&item.range.start))
                        .map(|item| item.parameter);
                    let indexes = Vec::from_iter(indexes);
                    // The argument of an upsert's comparison is in `excluded`.
                    indexes.is_empty()
                        || indexes
                            .into_iter()
                            .any(|index| plan.may_be_version(index) && !is_shown(index))
                },
            )
    }

    /// The operands of a comparison also have the words of a cast, as in `CAST(:priority AS smallint) > 1`.
    fn has_column(&self, comparison: &ArgumentComparison) -> bool {
        let sql = &self.statement.sql[comparison.range.clone()];
        comparison.operands.iter().any(|Operand { name, .. }| {
            let type_count = sql.matches(&format!(" as {name})")).count();
            !["cast", "as"].contains(&&**name)
                && (type_count == 0 || sql.matches(&**name).count() > type_count)
        })
    }

    /// The row that an insert creates.
    pub fn select_inserted_row(&self, table: &Table) -> RowSelector {
        let key = self.statement.evaluate_key(&self.mutation.parameters);
        let mut selector =
            RowSelector { key: key.as_deref().and_then(encode_known_key), ..Default::default() };
        for (column, expr) in &self.statement.assignments {
            if let Some(value) = self.evaluate_constant(expr) {
                selector.add_value(&table.columns[*column].name, &value, true);
            }
        }
        selector
    }

    /// The existing rows that the statement changes.
    pub fn select_target_rows(&self, table: &Table) -> RowSelector {
        let mut selector = RowSelector::default();
        let key = self.find_target_key(table);
        match &key {
            Some(key) => {
                self.set_key(&mut selector, table, key);
                selector.is_key_predicted = !self.get_update().has_key();
            }
            None => {
                selector.predicted_keys = self.iter_predicted_keys().map(encode_key).collect();
                selector.predicted_keys.sort_unstable();
                selector.listed_keys = self.find_listed_keys();
            }
        }
        let update = self.get_update();
        for (column, value) in update.filter.iter().flatten().flat_map(Expr::iter_equal_sides) {
            if let (Expr::Column(column), Some(value)) = (column, self.evaluate_constant(value)) {
                selector.add_value(&update.rows[0].table.columns[column.column].name, &value, true);
            }
        }
        self.add_equalities(&mut selector, 0);
        selector
    }

    /// The rows of `table` that the guard reads as relation `index`. `tables` are those whose keys are known.
    pub fn select_guard_rows(&self, index: usize, table: &Table, tables: &[&Table]) -> RowSelector {
        let is_target = |target: &&Table| {
            let joins = &self.outline.relations[index].joins;
            let mut names = target.key.iter().map(|&item| &target.columns[item].name);
            index == 0
                || target.name == table.name
                    && names.all(|name| joins.contains(&(name.clone(), 0, name.clone())))
        };
        if let Some(target) = self.statement.get_table().filter(is_target) {
            return self.select_target_rows(target);
        }
        let mut selector = RowSelector::default();
        if let Some(key) = self.find_key(index, table, tables, JOIN_DEPTH_MAX) {
            self.set_key(&mut selector, table, &key);
        }
        self.add_equalities(&mut selector, index);
        selector
    }

    /// The sorted keys of a condition such as `id = ANY (:ids)`, if the statement leaves that column alone.
    fn find_listed_keys(&self) -> Option<Vec<RowKey>> {
        let Statement { rows, filter, conflict: None, .. } = self.statement else { return None };
        let table = &rows.first()?.table;
        let &[key_index] = &table.key[..] else { return None };
        let column = &table.columns[key_index];
        let is_exact =
            |item: &Type| item.is_integer() || matches!(item, Type::Uuid | Type::Text(_));
        if !is_exact(&column.value_type) || self.outline.updated_columns.contains(&column.name) {
            return None;
        }
        filter.iter().flatten().find_map(|conjunct| {
            let Expr::CompareArray { comparison, is_all: false, left, array } = conjunct else {
                return None;
            };
            let Value::Array(values) = self.evaluate_constant(array)? else { return None };
            let keys = values.iter().map(|value| encode_known_key(std::slice::from_ref(value)));
            let mut keys = keys.collect::<Option<Vec<_>>>()?;
            keys.sort_unstable();
            (comparison.operator == CompareOperator::Equal
                && is_exact(&comparison.operand_type)
                && !conjunct.is_delegated()
                && matches!(**left, Expr::Column(column) if column.column == key_index))
            .then_some(keys)
        })
    }

    /// The statement, or its DO UPDATE.
    fn get_update(&self) -> &Statement {
        let conflict = self.statement.conflict.as_ref().filter(|conflict| conflict.is_update);
        conflict.map_or(self.statement, |conflict| &conflict.updates[0])
    }

    fn set_key(&self, selector: &mut RowSelector, table: &Table, key: &[Value]) {
        selector.key = encode_known_key(key);
        let key_values = table.key.iter().map(|&item| &table.columns[item].name).zip(key);
        for (column, value) in key_values.chain(self.iter_values(table, key)) {
            selector.add_value(column, value, true);
        }
    }

    fn add_equalities(&self, selector: &mut RowSelector, index: usize) {
        let relation = &self.outline.relations[index];
        let joined = relation.joins.iter().flat_map(|(column, other, other_column)| {
            let equalities = self.outline.relations[*other].approximate_equalities.iter();
            equalities
                .filter(move |(candidate, _)| candidate == other_column)
                .map(move |(_, item)| (column, item))
        });
        let equalities =
            relation.approximate_equalities.iter().map(|(column, item)| (column, item));
        for (column, parameter) in equalities.chain(joined) {
            selector.add_value(column, &self.mutation.parameters[*parameter], false);
        }
    }

    fn evaluate_constant(&self, expr: &Expr) -> Option<Value> {
        let scope = RowScope { row: &[], parameters: &self.mutation.parameters };
        (!expr.has_column()).then(|| expr.evaluate(&scope).ok()).flatten()
    }

    /// The key from the arguments, or that of the only row for which a statement on exactly one row
    /// was predicted.
    fn find_target_key(&self, table: &Table) -> Option<Vec<Value>> {
        if self.get_update().has_key() {
            return self.get_update().evaluate_key(&self.mutation.parameters);
        }
        let statements = self.mutation.plan.statements.iter().flat_map(Statement::iter_branches);
        let lookups = statements.flat_map(|statement| &statement.rows);
        let is_only_use = lookups.filter(|lookup| lookup.table.name == table.name).count() == 1;
        let is_single =
            self.statement.row_count.is_none() && self.statement.action != Action::Insert;
        let mut keys = self.iter_predicted_keys().filter(|_| is_only_use && is_single);
        let key = keys.next().filter(|key| keys.next().is_none() && !key.contains(&Value::Unknown));
        key.map(<[Value]>::to_vec)
    }

    /// The keys of the rows among the images that pass the statement's filter.
    fn iter_predicted_keys(&self) -> impl Iterator<Item = &[Value]> {
        let Statement { rows, filter, .. } = self.get_update();
        self.images.iter_rows(&rows[0].table.name).filter_map(move |(key, names, values)| {
            let find_value = |column: &Column| {
                let index = names.iter().position(|name| *name == column.name);
                index.map_or(Value::Unknown, |index| values[index].clone())
            };
            let mut row = Vec::from_iter(rows[0].table.columns.iter().map(find_value));
            rows[0].table.key.iter().zip(key).for_each(|(&item, value)| row[item] = value.clone());
            let scope = RowScope { row: &row, parameters: &self.mutation.parameters };
            let is_true = |expr: &Expr| matches!(expr.evaluate(&scope), Ok(Value::Bool(true)));
            filter.iter().flatten().all(is_true).then_some(key)
        })
    }

    /// What the device showed in the row of `table` with `key`.
    fn iter_values(&self, table: &Table, key: &[Value]) -> impl Iterator<Item = (&Name, &Value)> {
        let row = self.images.iter_rows(&table.name).find(|(candidate, ..)| *candidate == key);
        row.into_iter().flat_map(|(_, names, values)| names.iter().zip(values))
    }

    /// The primary key of the row of relation `index`, through at most `depth` joins.
    fn find_key(
        &self,
        index: usize,
        table: &Table,
        tables: &[&Table],
        depth: usize,
    ) -> Option<Vec<Value>> {
        if index == 0 && self.statement.action != Action::Call {
            return self.find_target_key(table);
        }
        let columns = table.key.iter().map(|&item| &table.columns[item].name);
        columns.map(|column| self.find_equal_value(index, column, tables, depth)).collect()
    }

    /// The value that the guard equates with a column.
    fn find_equal_value(
        &self,
        index: usize,
        column: &Name,
        tables: &[&Table],
        depth: usize,
    ) -> Option<Value> {
        let relation = &self.outline.relations[index];
        if let Some((_, parameter)) =
            relation.equalities.iter().find(|(candidate, _)| candidate == column)
        {
            return Some(self.mutation.parameters[*parameter].clone());
        }
        let depth = depth.checked_sub(1)?;
        let mut joins = relation.joins.iter().filter(|(candidate, ..)| candidate == column);
        joins.find_map(|(_, other, other_column)| {
            self.find_equal_value(*other, other_column, tables, depth).or_else(|| {
                let relation = &self.outline.relations[*other];
                let mut candidates =
                    self.statement.get_table().into_iter().chain(tables.iter().copied());
                let table =
                    candidates.find(|candidate| is_relation_of(relation, &candidate.name))?;
                let key = self.find_key(*other, table, tables, depth)?;
                let mut values = self.iter_values(table, &key);
                let (_, value) = values.find(|(candidate, _)| *candidate == other_column)?;
                (*value != Value::Unknown).then(|| value.clone())
            })
        })
    }
}

/// The parameters of a damaged mutation are unknown.
fn encode_known_key(key: &[Value]) -> Option<RowKey> {
    (!key.contains(&Value::Unknown)).then(|| encode_key(key))
}

fn encode_key(key: &[Value]) -> RowKey {
    let mut bytes = Vec::new();
    key.iter().for_each(|value| encode_equality_key(value, &mut bytes));
    bytes
}
