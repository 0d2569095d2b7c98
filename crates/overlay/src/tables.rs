//! Base rows, named independently of any plan.

use std::sync::LazyLock;

use foldhash::HashMap;
use muster_plan::{Name, QualifiedName, Table, Value, encode_equality_key};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) type TableId = usize;

/// The equality encoding of a list of values: SQL-equal lists have equal keys.
pub(crate) type Key = SmallVec<[u8; 24]>;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct RowId {
    pub table: TableId,
    pub key: Key,
}

pub(crate) fn encode_key<'a>(values: impl IntoIterator<Item = &'a Value>) -> Key {
    let mut bytes = Vec::with_capacity(32);
    values.into_iter().for_each(|value| encode_equality_key(value, &mut bytes));
    Key::from_slice(&bytes)
}

/// Whether `key` stands for the row of an insert whose parameters do not give its primary key.
pub(crate) fn is_temporary_key(key: &[u8]) -> bool {
    static UNKNOWN_KEY: LazyLock<Key> = LazyLock::new(|| encode_key([&Value::Unknown]));
    muster_plan::split_row(key).any(|value| value.is_ok_and(|value| *value == **UNKNOWN_KEY))
}

/// Returns the key of `values`, unless one is NULL or `Unknown` and so equals nothing.
pub(crate) fn encode_lookup_key<'a>(
    values: impl IntoIterator<Item = &'a Value> + Clone,
) -> Option<Key> {
    let is_comparable = |value: &Value| !matches!(value, Value::Null | Value::Unknown);
    values.clone().into_iter().all(is_comparable).then(|| encode_key(values))
}

pub(crate) fn is_unknown(value: &Value) -> bool {
    matches!(value, Value::Unknown)
}

/// Numbers the tables and columns that any plan has named. Numbers are never stored.
#[derive(Default)]
pub(crate) struct Tables {
    ids: HashMap<QualifiedName, TableId>,
    names: Vec<(QualifiedName, Vec<Name>)>,
}

/// A plan's table with the numbers of [`Tables`].
#[derive(Clone, Debug)]
pub(crate) struct BoundTable {
    pub id: TableId,
    /// The column number of each column of the plan's table.
    pub columns: Vec<usize>,
    /// The column numbers of the primary key.
    pub key: Vec<usize>,
}

impl Tables {
    pub fn bind_table(&mut self, table: &Table) -> BoundTable {
        let id = self.intern_table(&table.name);
        let columns: Vec<usize> =
            table.columns.iter().map(|column| self.intern_column(id, &column.name)).collect();
        let key = table.key.iter().map(|&index| columns[index]).collect();
        BoundTable { id, columns, key }
    }

    pub fn intern_table(&mut self, name: &QualifiedName) -> TableId {
        if let Some(&id) = self.ids.get(name) {
            return id;
        }
        self.ids.insert(name.clone(), self.names.len());
        self.names.push((name.clone(), Vec::new()));
        self.names.len() - 1
    }

    pub fn intern_column(&mut self, table: TableId, name: &Name) -> usize {
        let columns = &mut self.names[table].1;
        columns.iter().position(|column| column == name).unwrap_or_else(|| {
            columns.push(name.clone());
            columns.len() - 1
        })
    }

    pub fn get_table_name(&self, table: TableId) -> &QualifiedName {
        &self.names[table].0
    }

    pub fn get_column_name(&self, table: TableId, column: usize) -> &Name {
        &self.names[table].1[column]
    }
}

/// Whether a row exists. The order of the variants is a stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Presence {
    #[default]
    Unknown,
    Present,
    Absent,
}

/// The ordinal of a value that a write computed from its parameters alone.
pub(crate) const ANY_ORDINAL: u64 = u64::MAX;

/// A value with its provenance.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Datum {
    pub value: Value,
    /// The [`crate::Progress::ordinal`] of the membership that the value comes from, or 0 if there
    /// is no single one.
    pub ordinal: u64,
    /// The value rests on the device's clock.
    pub is_predicted: bool,
    /// It is predicted only because an upsert may conflict with a row that the device lacks.
    pub is_guess: bool,
}

pub(crate) static UNKNOWN_DATUM: Datum = Datum::new(Value::Unknown, 0);

impl Datum {
    pub const fn new(value: Value, ordinal: u64) -> Self {
        Self { value, ordinal, is_predicted: false, is_guess: false }
    }

    /// Returns `Unknown` for a predicted value.
    pub fn get_certain_value(&self) -> &Value {
        if self.is_predicted { &Value::Unknown } else { &self.value }
    }

    /// Whether the value rests on the device's clock, or on what only PostgreSQL evaluates exactly.
    pub fn is_inexact(&self) -> bool {
        self.is_predicted && !self.is_guess
    }

    /// Whether `older` is from an earlier position and has another value.
    pub fn contradicts_older(&self, older: &Datum) -> bool {
        older.ordinal < self.ordinal
            && [self, older].iter().all(|item| !item.is_predicted && !is_unknown(&item.value))
            && self.value != older.value
    }
}

/// What is known of one base row, by column number. Other columns are `Unknown`.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Image {
    pub presence: Presence,
    /// The columns that a rollback has restored. The rejection suggests that they were stale.
    pub restored_columns: Vec<usize>,
    data: Vec<Datum>,
}

impl Image {
    pub fn new(presence: Presence) -> Self {
        Self::from_data(presence, Vec::new())
    }

    pub fn from_data(presence: Presence, data: Vec<Datum>) -> Self {
        Self { presence, restored_columns: Vec::new(), data }
    }

    pub fn into_data(self) -> Vec<Datum> {
        self.data
    }

    pub fn get_datum(&self, column: usize) -> &Datum {
        self.data.get(column).unwrap_or(&UNKNOWN_DATUM)
    }

    pub fn get_value(&self, column: usize) -> &Value {
        &self.get_datum(column).value
    }

    pub fn set_datum(&mut self, column: usize, datum: Datum) {
        if column >= self.data.len() {
            self.data.resize(column + 1, UNKNOWN_DATUM.clone());
        }
        self.data[column] = datum;
    }

    /// Sets a value that comes from no membership.
    pub fn set_value(&mut self, column: usize, value: Value) {
        self.set_datum(column, Datum::new(value, 0));
    }

    pub fn set_ordinal(&mut self, ordinal: u64) {
        self.data.iter_mut().for_each(|datum| datum.ordinal = ordinal);
    }

    pub fn get_values(&self, columns: &[usize]) -> Vec<Value> {
        columns.iter().map(|&column| self.get_value(column).clone()).collect()
    }

    pub fn get_lookup_key(&self, columns: &[usize]) -> Option<Key> {
        encode_lookup_key(columns.iter().map(|&column| self.get_value(column)))
    }

    pub fn iter_known(&self) -> impl Iterator<Item = (usize, &Datum)> {
        self.data.iter().enumerate().filter(|(_, datum)| !is_unknown(&datum.value))
    }

    /// Merges `images`, of which the first is the newest.
    pub fn merge_all(images: impl Iterator<Item = Image>) -> Option<Image> {
        images.reduce(|mut merged, older| {
            merged.merge_older(&older);
            merged
        })
    }

    /// Takes from `older` what this image does not know.
    pub fn merge_older(&mut self, older: &Image) {
        if self.presence == Presence::Unknown {
            self.presence = older.presence;
        }
        if self.presence == Presence::Present && older.presence == Presence::Present {
            for (column, datum) in older.iter_known() {
                if is_unknown(self.get_value(column)) {
                    self.set_datum(column, datum.clone());
                }
            }
        }
    }
}

impl BoundTable {
    /// Returns the index in the plan's table of the column with this number.
    pub fn find_plan_column(&self, number: usize) -> Option<usize> {
        self.columns.iter().position(|&column| column == number)
    }

    pub fn find_plan_columns(&self, numbers: &[usize]) -> Option<Vec<usize>> {
        numbers.iter().map(|&number| self.find_plan_column(number)).collect()
    }

    pub fn is_key_covered(&self, columns: &[usize]) -> bool {
        self.key.iter().all(|column| columns.contains(column))
    }

    /// Returns the primary key that `values` give, if `columns` cover it.
    pub fn extract_key(&self, columns: &[usize], values: &[Value]) -> Option<Vec<Value>> {
        self.key
            .iter()
            .map(|key_column| {
                Some(values[columns.iter().position(|column| column == key_column)?].clone())
            })
            .collect()
    }
}
