//! Compact shared rows, and lists of them in key order.

use std::borrow::{Borrow, Cow};
use std::cmp::Ordering;
use std::collections::BTreeSet;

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

    pub fn is_shared(&self) -> bool {
        ThinArc::strong_count(&self.0) > 1
    }

    pub fn has_same_allocation(&self, other: &Self) -> bool {
        self.0.ptr() == other.0.ptr()
    }

    pub fn is_same(&self, other: &Self) -> bool {
        self.has_same_allocation(other) || self.0.slice == other.0.slice
    }

    /// The allocation, its allocator overhead and two pointers to it.
    pub fn get_memory_bytes(&self) -> usize {
        self.0.slice.len() + 56
    }
}

/// Compares by key alone.
struct TreeRow(KeyedRow);

impl Borrow<[u8]> for TreeRow {
    fn borrow(&self) -> &[u8] {
        self.0.get_key()
    }
}

impl Ord for TreeRow {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.get_key().cmp(other.0.get_key())
    }
}

impl PartialOrd for TreeRow {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for TreeRow {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for TreeRow {}

/// A list becomes a tree when one change would move more rows than this.
const MOVED_ROW_COUNT_MAX: usize = 8192;

enum Storage {
    List(SmallVec<[KeyedRow; 2]>),
    #[expect(clippy::box_collection, reason = "most slices are lists, which stay small this way")]
    Tree(Box<BTreeSet<TreeRow>>),
}

/// Invariant: the rows are in key order and their keys are distinct.
pub(crate) struct SortedRows {
    storage: Storage,
    memory_bytes: usize,
}

impl Default for SortedRows {
    fn default() -> Self {
        Self { storage: Storage::List(SmallVec::new()), memory_bytes: 0 }
    }
}

impl SortedRows {
    /// The keys of `rows` are distinct.
    pub fn from_unsorted(mut rows: Vec<KeyedRow>) -> Self {
        rows.sort_by(|left, right| left.get_key().cmp(right.get_key()));
        debug_assert!(rows.is_sorted_by(|left, right| left.get_key() < right.get_key()));
        let memory_bytes = rows.iter().map(KeyedRow::get_memory_bytes).sum();
        Self { storage: Storage::List(SmallVec::from_vec(rows)), memory_bytes }
    }

    pub fn len(&self) -> usize {
        match &self.storage {
            Storage::List(rows) => rows.len(),
            Storage::Tree(rows) => rows.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The first `row_count` rows, or all if there are fewer.
    pub fn get_prefix(&self, row_count: usize) -> Cow<'_, [KeyedRow]> {
        match &self.storage {
            Storage::List(rows) => Cow::Borrowed(&rows[..rows.len().min(row_count)]),
            Storage::Tree(rows) => rows.iter().take(row_count).map(|row| row.0.clone()).collect(),
        }
    }

    pub fn get_rows(&self) -> Cow<'_, [KeyedRow]> {
        self.get_prefix(usize::MAX)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn reserve_rows(&mut self, row_count: usize) {
        if let Storage::List(rows) = &mut self.storage {
            rows.reserve_exact(row_count);
        }
    }

    pub fn insert(&mut self, row: KeyedRow) {
        let row_bytes = row.get_memory_bytes();
        let replaced = match &mut self.storage {
            Storage::Tree(rows) => rows.replace(TreeRow(row)).map(|old| old.0),
            Storage::List(rows) => match find_row(rows, row.get_key()) {
                Ok(index) => Some(std::mem::replace(&mut rows[index], row)),
                Err(index) if rows.len() - index > MOVED_ROW_COUNT_MAX => {
                    self.storage = create_tree(rows);
                    return self.insert(row);
                }
                Err(index) => {
                    // Most lists stay near their size, so doubling would waste half of the memory.
                    if rows.len() == rows.capacity() {
                        rows.reserve_exact(rows.len() / 4 + 2);
                    }
                    rows.insert(index, row);
                    None
                }
            },
        };
        self.memory_bytes += row_bytes;
        self.memory_bytes -= replaced.map_or(0, |old| old.get_memory_bytes());
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<KeyedRow> {
        let row = match &mut self.storage {
            Storage::Tree(rows) => rows.take(key)?.0,
            Storage::List(rows) => {
                let index = find_row(rows, key).ok()?;
                if rows.len() - index > MOVED_ROW_COUNT_MAX {
                    self.storage = create_tree(rows);
                    return self.remove(key);
                }
                rows.remove(index)
            }
        };
        self.memory_bytes -= row.get_memory_bytes();
        Some(row)
    }

    /// Applies many changes in one pass. No key of `added` remains in the list after the removals.
    pub fn replace_many(&mut self, mut removed: Vec<KeyedRow>, added: Vec<KeyedRow>) {
        const SINGLE_CHANGE_COUNT_MAX: usize = 16;
        if removed.len() + added.len() <= SINGLE_CHANGE_COUNT_MAX.max(self.len() / 32) {
            removed.iter().for_each(|row| drop(self.remove(row.get_key())));
            added.into_iter().for_each(|row| self.insert(row));
            return;
        }
        removed.sort_unstable_by(|left, right| left.get_key().cmp(right.get_key()));
        let mut removed = removed.iter().peekable();
        let mut rows = match std::mem::take(self).storage {
            Storage::List(rows) => rows.into_vec(),
            Storage::Tree(rows) => rows.into_iter().map(|row| row.0).collect(),
        };
        rows.retain(|row| removed.next_if(|next| next.get_key() == row.get_key()).is_none());
        rows.reserve_exact(added.len());
        rows.extend(added);
        *self = Self::from_unsorted(rows);
    }
}

fn find_row(rows: &[KeyedRow], key: &[u8]) -> Result<usize, usize> {
    rows.binary_search_by(|row| row.get_key().cmp(key))
}

fn create_tree(rows: &mut SmallVec<[KeyedRow; 2]>) -> Storage {
    Storage::Tree(Box::new(rows.drain(..).map(TreeRow).collect()))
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn list_and_tree_agree_with_a_map() {
        let create_row = |key: u16, length: usize| {
            KeyedRow::new(2, &[&key.to_be_bytes(), &[7; 9][..length]].concat())
        };
        let mut rng = StdRng::seed_from_u64(1);
        let (mut rows, mut lengths) = (SortedRows::default(), BTreeMap::new());
        for round in 0..3 {
            for _ in 0..30_000 {
                let (key, length) = (rng.random_range(0..30_000), rng.random_range(0..9));
                if length < 2 {
                    assert_eq!(
                        rows.remove(&u16::to_be_bytes(key)).is_some(),
                        lengths.remove(&key).is_some()
                    );
                } else {
                    rows.insert(create_row(key, length));
                    lengths.insert(key, length);
                }
            }
            assert!(matches!(rows.storage, Storage::Tree(_)));
            let removed =
                lengths.extract_if(..round * 1000, |_, _| true).map(|(key, _)| create_row(key, 0));
            rows.replace_many(removed.collect(), vec![create_row(40_000 + round, 1)]);
            lengths.insert(40_000 + round, 1);
            let expected =
                Vec::from_iter(lengths.iter().map(|(&key, &length)| create_row(key, length)));
            assert_eq!(rows.len(), expected.len());
            assert!(rows.get_rows().iter().zip(&expected).all(|(left, right)| left.is_same(right)));
            assert_eq!(
                rows.get_memory_bytes(),
                expected.iter().map(KeyedRow::get_memory_bytes).sum::<usize>()
            );
        }
    }
}
