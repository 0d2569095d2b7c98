//! Finds the dependencies between statements of which one has no known primary key.
//!
//! A mutation depends on each earlier writer of the column whose rows may be its own. It lists only
//! the latest of them, and is not pushed until the older ones have verdicts. It then also lists those
//! that were rejected.

use std::collections::BTreeSet;
use std::sync::Arc;

use muster_plan::Name;

use super::row_selectors::RowSelector;
use super::writer_chains::LISTED_UPDATE_COUNT_MAX;
use crate::MutationId;

/// The number of latest writers with which a new mutation is compared.
const SEARCHED_WRITER_COUNT_MAX: usize = 512;
/// From this many rejected dependencies on, `muster.describe_rejections` adds all later rejections
/// of the device, so further ones of the same column add nothing.
const LISTED_REJECTION_COUNT_MAX: usize = 128;

pub(super) struct Writer {
    pub id: MutationId,
    pub selector: Arc<RowSelector>,
    /// It is rejected if an earlier writer of its row is.
    pub is_decisive: bool,
    /// Its rejection stands for the rows with its unique keys, and not for every row.
    pub is_insert: bool,
    /// `selector` describes a row that the mutation creates.
    pub is_new_row: bool,
    /// The number of updated columns when its own dependencies were derived.
    pub updated_column_count: usize,
}

impl Writer {
    /// Whether the rejection of one says as much as that of the other.
    fn is_equivalent(&self, other: &Self, updated_columns: &[Name]) -> bool {
        let ignored_columns = if self.is_insert { &[] } else { updated_columns };
        self.is_insert == other.is_insert
            && self.selector.is_equivalent(&other.selector, ignored_columns)
    }
}

/// Writers of one column, in order.
#[derive(Default)]
pub(super) struct ColumnLog {
    pub writers: Vec<Writer>,
    readers: Vec<Reader>,
    /// A guard reads the column in rows that only the server can tell.
    has_keyless_reader: bool,
}

/// A mutation that depends on writers that it does not list.
struct Reader {
    id: MutationId,
    selector: Arc<RowSelector>,
    /// Those writers are among the first this many.
    writer_count: usize,
    /// The indexes of the rejected ones that it lists.
    listed_indexes: Vec<usize>,
}

impl ColumnLog {
    /// Adds the dependencies of mutation `id` to `earlier_ids`, and returns the last writer whose verdict
    /// it must await. Those up to `decided_id` had their verdicts when it was made.
    pub fn add_reader(
        &mut self,
        (id, decided_id): (MutationId, MutationId),
        selector: &Arc<RowSelector>,
        updated_columns: &[Name],
        rejected_ids: &BTreeSet<MutationId>,
        earlier_ids: &mut Vec<MutationId>,
    ) -> Option<MutationId> {
        self.has_keyless_reader |= selector.key.is_none();
        let (mut writer_count, mut listed_count) = (self.writers.len(), 0);
        let (mut searched_count, mut listed_id) = (0, None);
        for writer in self.writers.iter().rev() {
            // A write has a writer for each statement and element, and is listed as a whole.
            if listed_id == Some(writer.id) {
                writer_count -= 1;
                continue;
            } else if searched_count == SEARCHED_WRITER_COUNT_MAX {
                break;
            }
            searched_count += 1;
            if selector.may_overlap(&writer.selector, updated_columns) {
                if listed_count == LISTED_UPDATE_COUNT_MAX {
                    break;
                }
                (listed_count, listed_id) = (listed_count + 1, Some(writer.id));
                earlier_ids.push(writer.id);
                // A column that was updated since may have kept that writer apart from this row.
                if writer.is_decisive
                    && writer.updated_column_count == updated_columns.len()
                    && !rejected_ids.contains(&writer.id)
                    && selector.is_equivalent(&writer.selector, updated_columns)
                {
                    return None;
                }
            }
            writer_count -= 1;
        }
        let last_id = self.writers[..writer_count].last()?.id;
        let mut reader =
            Reader { id, selector: selector.clone(), writer_count, listed_indexes: Vec::new() };
        let indexes = find_indexes(&self.writers, rejected_ids.range(decided_id + 1..));
        earlier_ids.extend(reader.list_rejections(&self.writers, indexes, updated_columns));
        self.readers.push(reader);
        Some(last_id)
    }

    /// The existing rows that mutation `id` writes, if the server may have to compare them with those of a guard.
    pub fn iter_compared_rows(&self, id: MutationId) -> impl Iterator<Item = &RowSelector> {
        let writers = if self.has_keyless_reader { &self.writers[..] } else { &[] };
        let writers = writers[writers.partition_point(|writer| writer.id < id)..].iter();
        writers
            .take_while(move |writer| writer.id == id)
            .filter(|writer| !writer.is_new_row)
            .map(|writer| &*writer.selector)
    }

    /// Makes the mutations after `watermark` list the writers among `rejected_ids`, and returns each
    /// `(mutation, writer)`.
    pub fn list_rejections(
        &mut self,
        watermark: MutationId,
        rejected_ids: &[MutationId],
        updated_columns: &[Name],
    ) -> Vec<(MutationId, MutationId)> {
        let writers = &self.writers;
        let mut indexes = Vec::from_iter(find_indexes(writers, rejected_ids.iter()));
        indexes.dedup_by(|later, earlier| {
            writers[*later].is_equivalent(&writers[*earlier], updated_columns)
        });
        let mut dependents = Vec::new();
        for reader in self.readers.iter_mut().filter(|reader| reader.id > watermark) {
            let ids = reader.list_rejections(writers, indexes.iter().copied(), updated_columns);
            dependents.extend(ids.into_iter().map(|id| (reader.id, id)));
        }
        dependents
    }
}

impl Reader {
    /// Lists those of the rejected writers at the ascending `indexes` that it needs, and returns their ids.
    fn list_rejections(
        &mut self,
        writers: &[Writer],
        indexes: impl Iterator<Item = usize>,
        updated_columns: &[Name],
    ) -> Vec<MutationId> {
        let old_count = self.listed_indexes.len();
        for index in indexes.take_while(|&index| index < self.writer_count) {
            if self.listed_indexes.len() == LISTED_REJECTION_COUNT_MAX {
                break;
            }
            let selector = &writers[index].selector;
            // The server counts writes, and has all statements of a listed one.
            let is_equivalent = |&item: &usize| {
                writers[item].id == writers[index].id
                    || writers[item].is_equivalent(&writers[index], updated_columns)
            };
            if self.selector.may_overlap(selector, updated_columns)
                && !self.listed_indexes.iter().any(is_equivalent)
            {
                self.listed_indexes.push(index);
            }
        }
        self.listed_indexes[old_count..]
            .iter()
            .map(|&listed_index| writers[listed_index].id)
            .collect()
    }
}

/// The indexes of the writers with the ascending `ids`.
fn find_indexes<'a>(
    writers: &[Writer],
    ids: impl Iterator<Item = &'a MutationId>,
) -> impl Iterator<Item = usize> {
    ids.flat_map(|&id| {
        writers.partition_point(|writer| writer.id < id)
            ..writers.partition_point(|writer| writer.id <= id)
    })
}
