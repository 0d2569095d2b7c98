//! Searches the large sets for the rows that a statement finds by its condition.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use foldhash::HashSet;
use muster_plan::{Truth, Value, decode_row, split_row};

use crate::compiled::{CompiledQuery, Origin};
use crate::entry::EntryPath;
use crate::images::CompleteLookup;
use crate::local_rows::LocalRows;
use crate::mutation::BoundStatement;
use crate::tables::{RowId, encode_key};
use crate::target_search::{identify_search, identify_unstored_search};
use crate::{OverlayError, Row};

/// A mutation stores an image of each target. If those of a statement would have more bytes, they
/// are found again at each opening: see [`crate::TargetSearch`]. A device's disk reserve covers this size.
const IMAGES_SIZE_MAX: usize = 1 << 20;
/// What an image takes beyond the bytes of its entry.
const IMAGE_OVERHEAD_SIZE: usize = 80;

impl LocalRows<'_> {
    /// The key values of the stored rows that pass the filter of `statement`, or may pass it after
    /// the earlier mutations.
    pub fn list_stored_targets(
        &mut self,
        statement: &BoundStatement,
        parameters: &[Value],
        searches: &mut BTreeMap<CompleteLookup, bool>,
    ) -> Result<Vec<Vec<Value>>, OverlayError> {
        let (table, mut targets) = (&statement.tables[0], Vec::new());
        let mut remaining_size = IMAGES_SIZE_MAX;
        let name = self.tables.get_table_name(table.id).clone();
        for (index, stored) in self.lookup.list_queries(&name).into_iter().enumerate() {
            let query = CompiledQuery::new(stored.plan, stored.parameters, self.tables)?;
            let search = identify_search(&query, stored.progress);
            let unstored_search =
                CompleteLookup { fingerprint: identify_unstored_search(&name), ..search };
            if !self.lookup.can_store_targets() {
                searches.insert(unstored_search, true);
                continue;
            }
            // The log's index finds the rows to which a mutation has assigned one of these values.
            let lookup = statement.find_lookup(parameters).and_then(|(column, values)| {
                let root = &query.sources[0];
                let Origin::Field(field) = root.origins[root.table.find_plan_column(column)?]
                else {
                    return None;
                };
                Some((field, HashSet::from_iter(values.chunks(1).map(encode_key))))
            });
            let may_match = |entry: &[u8]| {
                lookup.as_ref().is_none_or(|(field, keys)| {
                    let value =
                        split_row(entry).nth(*field).and_then(|item| decode_row(item.ok()?).ok());
                    value.is_none_or(|value| keys.contains(&encode_key(&value)))
                })
            };
            let (mut keys, mut size, mut error) = (Vec::new(), 0, None);
            self.lookup.visit_entries(&name, index, &mut |entry| {
                match may_match(entry).then(|| Row::from_entry(&query.plan, entry)) {
                    Some(Ok(row)) => {
                        let image = EntryPath::new(&query, row.get_fields()).get_image(0, 0);
                        let key = image.get_values(&table.key);
                        let truth = statement
                            .test_filter(parameters, |statement| image.get_datum(statement));
                        let id = RowId { table: table.id, key: encode_key(&key) };
                        let is_written =
                            !self.log.get_write_ids(&id, stored.progress.watermark).is_empty();
                        if truth == Truth::True || is_written {
                            keys.push(key);
                            size += entry.len() + IMAGE_OVERHEAD_SIZE;
                        }
                    }
                    Some(Err(item)) => error = Some(item),
                    None => {}
                }
                if size > remaining_size {
                    ControlFlow::Break(())
                } else {
                    ControlFlow::Continue(())
                }
            });
            error.map_or(Ok(()), Err)?;
            *searches.entry(search).or_insert(true) &= size <= remaining_size;
            if size <= remaining_size {
                remaining_size -= size;
                targets.append(&mut keys);
            } else {
                searches.insert(unstored_search, true);
            }
        }
        Ok(targets)
    }
}
