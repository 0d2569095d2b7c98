//! What remains of a table's changed rows when a transaction is too large to buffer.

use std::sync::Arc;

use bytes::{Buf, BufMut};
use muster_plan::{Type, Value, encode_equality_key, split_row};
use xxhash_rust::xxh3::xxh3_64;

use crate::Relation;

/// A longer value is unlikely to be a key, so its column is not tracked.
const KEY_BYTES_MAX: usize = 256;
/// Duplicate hashes are removed whenever their number has doubled, plus this many.
const UNSORTED_COUNT_MIN: usize = 1024;
const UNTRACKED: u32 = u32::MAX;

/// Stands for rows of `relation`. Whatever may hold one of them is fetched again.
#[derive(Clone, Debug)]
pub struct BulkChange {
    pub relation: Arc<Relation>,
    pub summary: RowSummary,
}

/// Invariant: it errs only towards a change. It may cover rows that did not change, and covers the
/// old and the new version of each row that did.
#[derive(Clone, Debug, PartialEq)]
pub struct RowSummary {
    pub has_insertion_or_deletion: bool,
    /// By the index in the relation.
    pub columns: Vec<ColumnSummary>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ColumnSummary {
    /// An update has changed this column.
    pub is_updated: bool,
    /// The hash of each value's equality key. `None` stands for any value.
    hashes: Option<Vec<u32>>,
    /// The length of the prefix of `hashes` that is sorted and distinct.
    sorted_count: usize,
}

fn hash_key(key: &[u8]) -> u32 {
    xxh3_64(key) as u32
}

impl ColumnSummary {
    /// Tracks the values of the types that serve as keys, in which equal values have equal bytes.
    pub fn new(value_type: Option<&Type>) -> Self {
        use Type::{Bool, Date, Int2, Int4, Int8, Text, Uuid};
        let is_key = matches!(value_type, Some(Bool | Date | Int2 | Int4 | Int8 | Text(_) | Uuid));
        Self { is_updated: false, hashes: is_key.then(Vec::new), sorted_count: 0 }
    }

    pub fn is_tracked(&self) -> bool {
        self.hashes.is_some()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.hashes.as_deref().map_or(0, size_of_val)
    }

    /// From now on, a changed row may have any value in this column.
    pub fn forget_values(&mut self) {
        (self.hashes, self.sorted_count) = (None, 0);
    }

    /// `buffer` only saves an allocation.
    pub fn add_value(&mut self, value: &Value, buffer: &mut Vec<u8>) {
        let Some(hashes) = &mut self.hashes else { return };
        buffer.clear();
        encode_equality_key(value, buffer);
        if matches!(value, Value::Unknown) || buffer.len() > KEY_BYTES_MAX {
            return self.forget_values();
        }
        let hash = hash_key(buffer);
        if hashes.last() != Some(&hash) {
            hashes.push(hash);
        }
        if hashes.len() > 2 * self.sorted_count + UNSORTED_COUNT_MIN {
            self.sort_hashes();
        }
    }

    /// Call it after the last [`Self::add_value`], or each later test is a linear search.
    pub fn sort_hashes(&mut self) {
        let Some(hashes) = &mut self.hashes else { return };
        hashes.sort();
        hashes.dedup();
        self.sorted_count = hashes.len();
    }

    fn may_have_key(&self, key: &[u8]) -> bool {
        self.hashes.as_ref().is_none_or(|hashes| {
            let ((sorted, unsorted), hash) = (hashes.split_at(self.sorted_count), hash_key(key));
            sorted.binary_search(&hash).is_ok() || unsorted.contains(&hash)
        })
    }
}

impl RowSummary {
    pub fn new<'a>(column_types: impl IntoIterator<Item = Option<&'a Type>>) -> Self {
        let columns = column_types.into_iter().map(ColumnSummary::new).collect();
        Self { has_insertion_or_deletion: false, columns }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.columns.iter().map(ColumnSummary::get_size_bytes).sum()
    }

    pub fn has_update(&self, mut columns: impl Iterator<Item = usize>) -> bool {
        columns.any(|column| self.columns[column].is_updated)
    }

    /// Whether a result that reads only `columns` can change.
    pub fn may_change(&self, columns: impl Iterator<Item = usize>) -> bool {
        self.has_insertion_or_deletion || self.has_update(columns)
    }

    /// Whether a changed row may have had, or may now have, `key`: the equality keys of `columns`, in order.
    pub fn may_have_key(&self, columns: &[usize], key: &[u8]) -> bool {
        columns.iter().zip(split_row(key)).all(|(&column, part)| {
            part.ok().is_none_or(|part| self.columns[column].may_have_key(part))
        })
    }

    pub fn encode(mut self, output: &mut Vec<u8>) {
        output.put_u8(self.has_insertion_or_deletion.into());
        for column in &mut self.columns {
            column.sort_hashes();
            output.put_u8(column.is_updated.into());
            output.put_u32(column.hashes.as_ref().map_or(UNTRACKED, |hashes| hashes.len() as u32));
            column.hashes.iter().flatten().for_each(|&hash| output.put_u32(hash));
        }
    }

    /// Returns `None` if `bytes` is malformed.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let has_insertion_or_deletion = bytes.try_get_u8().ok()? != 0;
        let mut columns = Vec::new();
        while let Ok(is_updated) = bytes.try_get_u8() {
            let hashes: Option<Vec<u32>> = match bytes.try_get_u32().ok()? {
                UNTRACKED => None,
                count => Some((0..count).map(|_| bytes.try_get_u32().ok()).collect::<Option<_>>()?),
            };
            let sorted_count = hashes
                .as_ref()
                .map_or(Some(0), |hashes| hashes.is_sorted().then_some(hashes.len()))?;
            columns.push(ColumnSummary { is_updated: is_updated != 0, hashes, sorted_count });
        }
        Some(Self { has_insertion_or_deletion, columns })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(values: &[Value]) -> Vec<u8> {
        let mut key = Vec::new();
        values.iter().for_each(|value| encode_equality_key(value, &mut key));
        key
    }

    #[test]
    fn summary_has_every_added_key_before_and_after_its_encoding() {
        let mut summary = RowSummary::new([Some(&Type::Int8), Some(&Type::Text(None)), None]);
        let get_text = |id: i64| Value::Text(format!("depot {}", id % 3).into());
        for id in 0..10_000 {
            summary.columns[0].add_value(&Value::Int(2 * id), &mut Vec::new());
            summary.columns[1].add_value(&get_text(id), &mut Vec::new());
        }
        let mut bytes = Vec::new();
        summary.clone().encode(&mut bytes);
        assert_eq!(RowSummary::decode(&bytes[..bytes.len() - 1]), None);
        for summary in [summary, RowSummary::decode(&bytes).unwrap()] {
            for id in 0..20_000 {
                let key = create_key(&[get_text(id), Value::Int(id), Value::Float(0.5)]);
                assert_eq!(summary.may_have_key(&[1, 0, 2], &key), id % 2 == 0, "id {id}");
            }
            assert!(!summary.may_have_key(&[1], &create_key(&[Value::Text("depot 3".into())])));
        }
    }

    #[test]
    fn long_or_unknown_value_makes_its_column_match_every_key() {
        for value in [Value::Unknown, Value::Text("x".repeat(KEY_BYTES_MAX).into())] {
            let mut summary = RowSummary::new([Some(&Type::Text(None))]);
            summary.columns[0].add_value(&value, &mut Vec::new());
            assert!(summary.may_have_key(&[0], &create_key(&[Value::Text("other".into())])));
        }
    }
}
