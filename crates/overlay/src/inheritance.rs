//! Passes the rows that pending writes keep to a query's next version, if that has another form.
//!
//! They then count as shown there, so they stay or leave by the rules of any other shown row.

use std::sync::Arc;

use crate::compiled::CompiledQuery;
use crate::display::RetainedRows;
use crate::implication::is_implied;
use crate::tables::Key;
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
            && (!self.needs_implication || self.implies_condition(condition))
    }

    /// `condition` must have the same root table.
    fn implies_condition(&self, condition: &CompiledQuery) -> bool {
        condition.sources.iter().zip(&condition.plan.sources).enumerate().all(
            |(index, (own, source))| {
                let premises = self.condition.iter_sources(own.table.id);
                premises.filter(|premise| (*premise == 0) == (index == 0)).any(|premise| {
                    source.residual.len() <= self.condition.plan.sources[premise].residual.len()
                        && (0..source.filter.len()).all(|conjunct| {
                            is_implied((&self.condition, premise), (condition, index), conjunct)
                        })
                })
            },
        )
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
            Some(registered.query.clone()).filter(|own| own.get_hashed_root_table().is_none())?;
        let mut rows = registered.display.as_ref()?.export_rows(&self.log, true);
        let shown_keys = derived.map(DerivedResult::list_shown_roots);
        rows.retain_shown_roots(|key| shown_keys.as_ref().is_none_or(|own| own.contains(key)));
        let condition = derived.and_then(DerivedResult::get_condition).unwrap_or(&query).clone();
        Some(InheritedRows { query, condition, rows, needs_implication: false })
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
        let rows = inherited.rows.clone().convert(&inherited.query, &registered.query);
        let keys: Vec<Key> = rows.iter_keys().collect();
        // A parent is a query of its own, which must get no row that has never matched it.
        if derived.is_none() || inherited.implies_condition(&registered.query) {
            registered.add_shown_rows(&self.log, rows);
        }
        let parent = self.get_result(id)?;
        derived?.add_shown_roots(self, (self.get_members(id)?, &parent), &keys);
        Some(())
    }
}
