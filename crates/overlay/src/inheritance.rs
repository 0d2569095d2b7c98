//! Passes the rows that pending writes keep to a query's next version, if that has another form.
//!
//! They then count as shown there, so they stay or leave by the rules of any other shown row.

use std::sync::Arc;

use foldhash::HashSet;
use muster_plan::{Truth, Value};

use crate::compiled::CompiledQuery;
use crate::display::RetainedRows;
use crate::entry::EntryPath;
use crate::implication::{implies_source, is_condition_implied, keeps_every_root};
use crate::tables::{Key, RowId};
use crate::{DerivedResult, Overlay, QueryId};

/// The rows of one membership's result that a version shows, and that pending writes affect.
pub struct InheritedRows {
    query: Arc<CompiledQuery>,
    /// `query` with the filter of the derived query, if there is one.
    condition: Arc<CompiledQuery>,
    rows: RetainedRows,
    /// One of the versions has several parts, which can select unrelated rows of one table.
    pub needs_implication: bool,
}

impl InheritedRows {
    fn is_related(&self, condition: &CompiledQuery) -> bool {
        condition.sources[0].table.id == self.query.sources[0].table.id
            && (!self.needs_implication || is_condition_implied(&self.condition, condition))
    }

    /// Whether the values of `entry` leave it possible that its root passes the filter of `condition`.
    fn may_have_matched(&self, condition: &CompiledQuery, entry: &[Value]) -> bool {
        let image = EntryPath::new(&self.query, entry).get_image(0, 0);
        condition.test_filter(0, |column| image.get_value(column)) != Truth::NotTrue
    }

    /// `condition` must have the same root table.
    /// Whether the row with `entry` is proven to have matched `condition`.
    fn has_matched(&self, condition: &CompiledQuery, entry: &[Value]) -> bool {
        let image = EntryPath::new(&self.query, entry).get_image(0, 0);
        let get_value = |column| &image.get_datum(column).value;
        let test_conjunct = |index| condition.test_filter_conjuncts(0, index..index + 1, get_value);
        let truths = Vec::from_iter((0..condition.plan.sources[0].filter.len()).map(test_conjunct));
        let has_value = |column| !matches!(get_value(column), Value::Null | Value::Unknown);
        implies_source(&self.condition, condition, 0, &truths)
            && (1..condition.sources.len()).all(|index| {
                keeps_every_root(condition, index, has_value)
                    || implies_source(&self.condition, condition, index, &[])
            })
    }
}

impl Overlay {
    /// `derived` is the version that reads query `id`, if it is derived. Hashed keys match no other query's.
    pub fn export_shown_rows(
        &self,
        id: QueryId,
        derived: Option<&DerivedResult>,
    ) -> Option<InheritedRows> {
        let registered = self.queries.get(&id)?;
        let query =
            Some(registered.query.clone()).filter(|item| item.get_hashed_root_table().is_none())?;
        let mut rows = registered.display.as_ref()?.export_rows(&self.log, true);
        let shown_keys = derived.map(DerivedResult::list_shown_roots);
        rows.retain_shown_roots(|key| {
            shown_keys.as_ref().is_none_or(|shown_keys| shown_keys.contains(key))
        });
        let condition = derived.and_then(DerivedResult::get_condition).unwrap_or(&query).clone();
        Some(InheritedRows { query, condition, rows, needs_implication: false })
    }

    /// Whether each row of `sources` passes to one of the queries `ids`, or is proven to match none.
    pub fn can_import_shown_rows(
        &self,
        ids: &[QueryId],
        derived: Option<&DerivedResult>,
        sources: &[InheritedRows],
    ) -> bool {
        let (mut passing_keys, mut undecided_keys) = (HashSet::default(), HashSet::default());
        let targets = ids.iter().filter_map(|&id| self.get_members(id));
        for (members, inherited) in
            targets.flat_map(|target| sources.iter().map(move |rows| (target, rows)))
        {
            let query = &members.query;
            let condition = derived.and_then(DerivedResult::get_condition).unwrap_or(query);
            if condition.sources[0].table.id != inherited.query.sources[0].table.id {
                continue;
            }
            let mut rows = inherited.rows.clone();
            let identify_root = |key| RowId { table: query.sources[0].table.id, key };
            let member_keys = rows.iter_keys().filter(|key| members.get_row(key).is_some());
            passing_keys.extend(member_keys.map(identify_root));
            let watermark = members.progress.watermark;
            rows.remove_excluded_rows(&self.log, watermark, &inherited.query, condition);
            let mut possible = rows.clone();
            possible.retain_matching_rows(|entry| inherited.may_have_matched(condition, entry));
            undecided_keys.extend(possible.iter_keys().map(identify_root));
            rows.retain_matching_rows(|entry| {
                inherited.is_related(condition)
                    && (derived.is_none() || inherited.has_matched(query, entry))
            });
            passing_keys.extend(rows.iter_keys().map(identify_root));
        }
        undecided_keys.is_subset(&passing_keys)
    }

    /// Makes query `id`, and `derived` if that reads it, continue from `inherited`.
    pub fn import_shown_rows(
        &mut self,
        id: QueryId,
        derived: Option<&mut DerivedResult>,
        inherited: &InheritedRows,
    ) -> Option<()> {
        self.get_result(id)?;
        let registered = self.queries.get_mut(&id)?;
        let condition =
            derived.as_deref().map_or(Some(&registered.query), DerivedResult::get_condition);
        if !inherited.is_related(condition?) {
            return None;
        }
        let convert = |rows: RetainedRows| rows.convert(&inherited.query, &registered.query);
        let mut rows = inherited.rows.clone();
        let watermark = registered.members.as_ref()?.progress.watermark;
        rows.remove_excluded_rows(&self.log, watermark, &inherited.query, condition?);
        let keys: Vec<Key> = convert(rows.clone()).iter_keys().collect();
        // A parent is a query of its own, which must get no row that has never matched it.
        if derived.is_some() {
            rows.retain_matching_rows(|entry| inherited.has_matched(&registered.query, entry));
        }
        registered.add_shown_rows(&self.log, convert(rows));
        let parent = self.get_result(id)?;
        derived?.add_shown_roots(self, (self.get_members(id)?, &parent), &keys);
        Some(())
    }
}
