//! An index of the log's rows by the values that one column takes in images and writes.

use std::collections::BTreeSet;

use foldhash::HashMap;
use muster_plan::Action;

use crate::MutationId;
use crate::mutation::LoggedMutation;
use crate::tables::{Key, TableId, encode_key, is_unknown};

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum ColumnValue {
    Constant(Key),
    /// The value depends on the state that the log is replayed on.
    Relative,
    /// A mutation writes the row and does not know the value, before or after the write.
    Unknown,
}

pub(crate) struct ColumnIndex {
    pub table: TableId,
    /// With `None`, every row has the empty key as its value.
    pub column: Option<usize>,
    postings: HashMap<ColumnValue, Postings>,
}

#[derive(Default)]
struct Postings {
    /// The last mutation in which each row has the value, inserts aside.
    last_ids: HashMap<Key, MutationId>,
    inserts: BTreeSet<(MutationId, Key)>,
}

impl ColumnIndex {
    pub fn new(table: TableId, column: Option<usize>) -> Self {
        Self { table, column, postings: HashMap::default() }
    }

    pub fn add_mutation(&mut self, mutation: &LoggedMutation) {
        visit_column_values(mutation, self.table, self.column, |key, value, is_insert| {
            let postings = self.postings.entry(value).or_default();
            if is_insert {
                postings.inserts.insert((mutation.id, key.clone()));
            } else {
                let last_id = postings.last_ids.entry(key.clone()).or_default();
                *last_id = mutation.id.max(*last_id);
            }
        });
    }

    /// Appends the rows that have `value` after `watermark`, with the last `insert_count_max` of the
    /// inserted ones. Returns whether those are all.
    pub fn find_keys(
        &self,
        value: &ColumnValue,
        watermark: MutationId,
        insert_count_max: usize,
        keys: &mut Vec<Key>,
    ) -> bool {
        let Some(postings) = self.postings.get(value) else { return true };
        let rows = postings.last_ids.iter().filter(|&(_, &id)| id > watermark);
        keys.extend(rows.map(|(key, _)| key.clone()));
        let mut inserts = postings.inserts.iter().rev().take_while(|(id, _)| *id > watermark);
        keys.extend(inserts.by_ref().take(insert_count_max).map(|(_, key)| key.clone()));
        inserts.next().is_none()
    }
}

/// Calls `visitor(key, value, is_insert)` for each value that `mutation` gives to `column` in a row
/// of `table`.
pub(crate) fn visit_column_values(
    mutation: &LoggedMutation,
    table: TableId,
    column: Option<usize>,
    mut visitor: impl FnMut(&Key, ColumnValue, bool),
) {
    for (row, image) in mutation.images.iter().filter(|(row, _)| row.table == table) {
        if let Some(value) = image.get_lookup_key(column.as_slice()) {
            visitor(&row.key, ColumnValue::Constant(value), false);
        }
    }
    for write in
        mutation.writes.iter().filter(|write| write.row.table == table && !write.is_skipped)
    {
        let is_insert = write.action == Action::Insert;
        let Some(column) = column else {
            visitor(&write.row.key, ColumnValue::Constant(Key::new()), is_insert);
            continue;
        };
        let key_value = write.iter_key_columns().find(|(candidate, _)| *candidate == column);
        let image = mutation.images.get(&write.row);
        let is_known_before = is_insert
            || key_value.is_some()
            || image.is_some_and(|image| !is_unknown(image.get_value(column)));
        if !is_known_before {
            visitor(&write.row.key, ColumnValue::Unknown, false);
        }
        let value =
            match (key_value, write.assignments.iter().find(|(candidate, _)| *candidate == column))
            {
                (Some((_, value)), _) => ColumnValue::Constant(encode_key([value])),
                (_, Some((_, None))) => ColumnValue::Relative,
                (_, Some((_, Some(datum)))) if !is_unknown(&datum.value) && !datum.is_predicted => {
                    ColumnValue::Constant(encode_key([&datum.value]))
                }
                // A statement's condition finds a row by its predicted value too.
                (_, Some((_, Some(datum)))) if datum.is_predicted => {
                    visitor(
                        &write.row.key,
                        ColumnValue::Constant(encode_key([&datum.value])),
                        is_insert,
                    );
                    ColumnValue::Unknown
                }
                (_, None) => continue,
                _ => ColumnValue::Unknown,
            };
        visitor(&write.row.key, value, is_insert);
    }
}
