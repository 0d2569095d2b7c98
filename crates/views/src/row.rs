//! Compact shared rows, and lists of them in key order.

use muster_plan::{Value, encode_equality_key};
use smallvec::SmallVec;
use triomphe::ThinArc;

/// Values encoded for use as a map key.
pub(crate) type Key = SmallVec<[u8; 24]>;

/// An ordering key and an encoded row in one allocation, behind one pointer.
#[derive(Clone)]
pub(crate) struct KeyedRow(ThinArc<u32, u8>);

impl KeyedRow {
    /// `bytes` is the key followed by the row.
    pub fn new(key_length: usize, bytes: &[u8]) -> Self {
        Self(ThinArc::from_header_and_slice(key_length as u32, bytes))
    }

    pub fn get_key(&self) -> &[u8] {
        &self.0.slice[..self.0.header.header as usize]
    }

    pub fn get_row(&self) -> &[u8] {
        &self.0.slice[self.0.header.header as usize..]
    }

    pub fn is_same(&self, other: &Self) -> bool {
        self.0.ptr() == other.0.ptr() || self.0.slice == other.0.slice
    }

    /// The allocation, its allocator overhead and two pointers to it.
    pub fn get_memory_bytes(&self) -> usize {
        self.0.slice.len() + 56
    }
}

/// Invariant: the rows are in key order and their keys are distinct.
#[derive(Default)]
pub(crate) struct SortedRows(SmallVec<[KeyedRow; 2]>);

impl SortedRows {
    /// The keys of `rows` are distinct.
    pub fn from_unsorted(mut rows: Vec<KeyedRow>) -> Self {
        rows.sort_unstable_by(|left, right| left.get_key().cmp(right.get_key()));
        Self(SmallVec::from_vec(rows))
    }

    pub fn reserve_rows(&mut self, row_count: usize) {
        self.0.reserve_exact(row_count);
    }

    pub fn insert(&mut self, row: KeyedRow) {
        match self.find(row.get_key()) {
            Ok(index) => self.0[index] = row,
            Err(index) => {
                // Most lists stay near their size, so doubling would waste half of the memory.
                if self.0.len() == self.0.capacity() {
                    self.0.reserve_exact(self.0.len() / 4 + 2);
                }
                self.0.insert(index, row);
            }
        }
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<KeyedRow> {
        self.find(key).ok().map(|index| self.0.remove(index))
    }

    /// Applies many changes in one pass. No key of `added` remains in the list after the removals.
    pub fn replace_many(&mut self, mut removed: Vec<KeyedRow>, added: Vec<KeyedRow>) {
        const SINGLE_CHANGE_COUNT_MAX: usize = 16;
        if removed.len() + added.len() <= SINGLE_CHANGE_COUNT_MAX {
            removed.iter().for_each(|row| drop(self.remove(row.get_key())));
            added.into_iter().for_each(|row| self.insert(row));
            return;
        }
        removed.sort_unstable_by(|left, right| left.get_key().cmp(right.get_key()));
        let mut removed = removed.iter().peekable();
        self.0.retain(|row| removed.next_if(|next| next.get_key() == row.get_key()).is_none());
        self.0.reserve_exact(added.len());
        self.0.extend(added);
        self.0.sort_by(|left, right| left.get_key().cmp(right.get_key()));
    }

    pub fn truncate(&mut self, row_count: usize) {
        self.0.truncate(row_count);
    }

    /// An estimate from the middle row.
    pub fn get_memory_bytes(&self) -> usize {
        self.0.get(self.0.len() / 2).map_or(0, |row| row.get_memory_bytes() * self.0.len())
    }

    fn find(&self, key: &[u8]) -> Result<usize, usize> {
        self.0.binary_search_by(|row| row.get_key().cmp(key))
    }
}

impl std::ops::Deref for SortedRows {
    type Target = [KeyedRow];

    fn deref(&self) -> &[KeyedRow] {
        &self.0
    }
}

/// Appends a key that is equal for SQL-equal values. False if a value is NULL, which equals nothing.
pub(crate) fn append_equality_key<'a>(
    values: impl IntoIterator<Item = &'a Value>,
    output: &mut Vec<u8>,
) -> bool {
    values.into_iter().all(|value| {
        encode_equality_key(value, output);
        !matches!(value, Value::Null)
    })
}

/// The key of `columns` of `row`, or `None` if one of them is NULL.
pub(crate) fn create_link_key(row: &[Value], columns: &[usize]) -> Option<Key> {
    let mut key = Vec::with_capacity(24);
    append_equality_key(columns.iter().map(|&column| &row[column]), &mut key)
        .then(|| Key::from_slice(&key))
}
