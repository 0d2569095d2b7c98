//! The state of one derived query.

use std::sync::Arc;

use foldhash::HashMap;
use muster_overlay::{DerivedQuery, DerivedResult, Overlay, QueryResult};
use muster_plan::{ArgumentRanks, DefinitionId, QueryPlan};

use crate::binding::Binding;
use crate::definition::{Compatibility, compare_parents};
use crate::query::Confirmed;
use crate::sets::{IndexDefinition, MATCH_COUNT_MAX, Pages, Scan, SetError, SetFormat, ShownSet};
use crate::store::ConfirmedStore;
use crate::{QueryId, Rows};

pub(crate) struct Derived {
    pub parent_id: QueryId,
    pub binding: Binding,
    /// The plan that the parent has in the catalog of `binding`.
    parent_plan: Arc<QueryPlan>,
    /// By the id of another plan that the parent's rows have had.
    compatibilities: HashMap<DefinitionId, Compatibility>,
    /// False if `rows` come from a parent that lacks a selected column.
    pub has_every_column: bool,
    /// Otherwise such a parent gives no rows.
    pub accepts_missing_columns: bool,
    /// The written rows that the query's earlier version shows, for the first result.
    pub inherited_rows: Option<Vec<u8>>,
    /// For a parent that is a large set: of its shown pages, and of those being confirmed. A later
    /// scan of the same pages replaces an earlier one when it is finished.
    pub scans: Vec<Scan>,
    /// With the binding of the parent whose rows it reads.
    evaluator: Option<(Binding, DerivedResult)>,
    /// What the store has of the rows that the result retains.
    pub retained_rows: Vec<u8>,
    /// The last write that the query showed when it was last open. `None` after the first result.
    pub shown_writes: Option<muster_overlay::ShownWrites>,
    /// The parent's rows that `input` or `error` was computed from.
    parent_rows: Rows,
    /// Those of the parent's rows that can be in the result.
    input: Option<Arc<QueryResult>>,
    /// The ranks that the parent of `input` has for the arguments.
    ranks: ArgumentRanks,
    pub rows: Rows,
    error: Option<String>,
}

impl Derived {
    pub fn new(
        (parent_id, parent_plan): (QueryId, Arc<QueryPlan>),
        binding: Binding,
        retained_rows: Vec<u8>,
        shown_writes: Option<muster_overlay::ShownWrites>,
    ) -> Self {
        Self {
            parent_id,
            binding,
            parent_plan,
            compatibilities: HashMap::default(),
            has_every_column: true,
            accepts_missing_columns: true,
            inherited_rows: None,
            scans: Vec::new(),
            evaluator: None,
            retained_rows,
            shown_writes,
            parent_rows: Rows::default(),
            input: None,
            ranks: ArgumentRanks::default(),
            rows: Rows::default(),
            error: None,
        }
    }

    /// The next result starts from the retained rows, as after a restart. `binding` has the same plan.
    pub fn replace_binding(&mut self, binding: Binding) {
        (self.binding, self.evaluator, self.parent_rows) = (binding, None, Rows::default());
        self.scans.clear();
    }

    pub fn get_compatibility(&mut self, stored: &QueryPlan) -> Compatibility {
        let compare = || compare_parents(&self.binding.plan, &self.parent_plan, stored);
        *self.compatibilities.entry(stored.id).or_insert_with(compare)
    }

    /// Whether a parent's rows of the plan `stored` give this query's rows.
    pub fn can_read(&mut self, stored: &QueryPlan) -> bool {
        match self.get_compatibility(stored) {
            Compatibility::Incompatible => false,
            Compatibility::Partial => self.accepts_missing_columns,
            Compatibility::Complete => true,
        }
    }

    pub fn get_error(&self) -> Option<String> {
        let evaluator = self.evaluator.as_ref().filter(|_| self.rows.0.is_some());
        self.error.clone().or_else(|| Some(evaluator?.1.get_error()?.to_string()))
    }

    pub fn find_evaluator(&self) -> Option<&DerivedResult> {
        Some(&self.evaluator.as_ref()?.1)
    }

    pub fn get_evaluator(&mut self) -> Option<&mut DerivedResult> {
        Some(&mut self.evaluator.as_mut()?.1)
    }

    /// The next result starts from `retained_rows`, as the first one does.
    pub fn restart_evaluation(&mut self) {
        self.evaluator = None;
    }

    /// The written rows that it shows, for the query's next version.
    pub fn encode_shown_writes(&self, overlay: &Overlay) -> Option<Vec<u8>> {
        Some(self.evaluator.as_ref()?.1.encode_shown_writes(overlay))
    }

    /// Reads about one of `pages`, which are those of `shown` or replace them. Returns false if
    /// their scan is finished and has enough spare rows.
    pub fn advance_scan(
        &mut self,
        store: &ConfirmedStore,
        (format, pages): (&SetFormat, &Pages),
        shown: Option<&ShownSet>,
        index: Option<&IndexDefinition>,
    ) -> Result<bool, SetError> {
        if !self.can_read(&format.plan) {
            return Ok(false);
        }
        let is_written = |key: &[u8]| shown.is_some_and(|shown| shown.is_loaded(key));
        let Some(position) = self.scans.iter().rposition(|scan| scan.reads_pages(pages)) else {
            self.scans.retain(|scan| shown.is_some_and(|shown| scan.reads_pages(&shown.pages)));
            return self.start_scan(store, (format, pages), index).map(|()| true);
        };
        let scan = &mut self.scans[position];
        if scan.is_finished() {
            let needs_refill = scan.needs_refill(is_written);
            if needs_refill {
                self.start_scan(store, (format, pages), index)?;
            }
            return Ok(needs_refill);
        }
        scan.advance(store, is_written)?;
        if scan.is_finished() {
            self.scans.extract_if(..position, |earlier| earlier.reads_pages(pages)).for_each(drop);
            self.parent_rows = Rows::default();
        }
        Ok(true)
    }

    fn start_scan(
        &mut self,
        store: &ConfirmedStore,
        (format, pages): (&SetFormat, &Pages),
        index: Option<&IndexDefinition>,
    ) -> Result<(), SetError> {
        let scan =
            Scan::start(store, &self.binding, format, pages.clone(), index, self.scans.last())?;
        // A scan that has no page to read is finished at once.
        if scan.is_finished() {
            self.parent_rows = Rows::default();
        }
        self.scans.push(scan);
        Ok(())
    }

    /// The scan that the result comes from, unless another one of `set` is in progress.
    pub fn find_idle_scan(&self, set: &ShownSet) -> Option<&Scan> {
        self.scans
            .iter()
            .rfind(|scan| scan.reads_pages(&set.pages))
            .filter(|scan| scan.is_finished())
    }

    /// Returns the rows of `set` that can be in the result. `None` while its scan is not finished.
    fn select_rows(&mut self, set: &ShownSet, rows: &QueryResult) -> Option<Arc<QueryResult>> {
        let mut scans = self.scans.iter_mut().filter(|scan| scan.is_finished());
        let scan = scans.find(|scan| scan.reads_pages(&set.pages))?;
        let (plan, is_sufficient) =
            (&self.binding.plan, scan.has_spare_rows(1, |key| set.is_loaded(key)));
        if plan.limit.is_none() && !is_sufficient {
            self.error = Some(format!(
                "{} matches more than {MATCH_COUNT_MAX} rows; add a filter or a LIMIT",
                plan.name
            ));
            return None;
        }
        let is_complete = is_sufficient && set.has_every_written_row() && !scan.has_undecidable_row;
        self.ranks = scan.get_ranks().clone();
        self.error = scan.error.as_ref().map(ToString::to_string);
        Some(Arc::new(QueryResult { rows: scan.merge_written_rows(set), is_complete, ..*rows }))
    }

    /// A row without pending writes comes first, because a written text has only a predicted rank.
    fn find_ranks(&self, parent: &Binding, rows: &QueryResult) -> ArgumentRanks {
        let Binding { plan, parameters, .. } = &self.binding;
        let mut ranks = ArgumentRanks::new(plan, parameters);
        if !ranks.is_complete()
            && let Ok(query) = DerivedQuery::new(plan.clone(), parameters.to_vec(), &parent.plan)
        {
            let confirmed = rows.rows.iter().filter(|row| !row.has_pending_writes());
            for row in confirmed.chain(rows.rows.iter()) {
                query.find_ranks(row, &mut ranks);
                if ranks.is_complete() {
                    break;
                }
            }
        }
        ranks
    }

    /// The cost follows what has changed since the last call.
    pub fn update_rows(
        &mut self,
        overlay: &mut Overlay,
        parent: Option<&Confirmed>,
        parent_rows: Rows,
    ) {
        self.rows = Rows::default();
        let parent = parent.filter(|parent| self.can_read(&parent.binding.plan));
        let (Some(parent), Some(rows)) = (parent, parent_rows.0.clone()) else {
            (self.parent_rows, self.input, self.evaluator, self.error) = Default::default();
            return;
        };
        self.has_every_column =
            self.get_compatibility(&parent.binding.plan) == Compatibility::Complete;
        if !parent_rows.is_same(&self.parent_rows) {
            (self.parent_rows, self.error) = (parent_rows, None);
            self.input = match &parent.set {
                Some(set) => self.select_rows(set, &rows),
                None => {
                    self.ranks = self.find_ranks(&parent.binding, &rows);
                    Some(rows)
                }
            };
        }
        let Some(input) = self.input.clone() else { return };
        let Binding { plan, parameters, .. } = &self.binding;
        let parent_plan = &parent.binding.plan;
        let is_outdated = |(binding, result): &(Binding, DerivedResult)| {
            *binding != parent.binding || result.query.ranks != self.ranks
        };
        if self.evaluator.as_ref().is_none_or(is_outdated) {
            let mut query = DerivedQuery::new(plan.clone(), parameters.to_vec(), parent_plan).ok();
            query.iter_mut().for_each(|query| query.ranks = self.ranks.clone());
            let previous = self.inherited_rows.take().or_else(|| self.encode_shown_writes(overlay));
            let retained_rows = previous.as_ref().unwrap_or(&self.retained_rows);
            let mut result = query.map(|query| DerivedResult::new(query, retained_rows));
            if let Some(shown_writes) = self.shown_writes.take() {
                result =
                    result.map(|result| result.resume_from(overlay, self.parent_id, shown_writes));
            }
            self.evaluator = result.map(|result| (parent.binding.clone(), result));
        }
        let evaluator = self.evaluator.as_mut().map(|(_, evaluator)| evaluator);
        self.rows = Rows(match parent.has_rows() {
            true => {
                evaluator.and_then(|evaluator| evaluator.get_result(overlay, self.parent_id, input))
            }
            false => Some(input),
        });
    }

    /// Returns the encoded rows that the result retains, if they differ from the stored ones.
    pub fn take_changed_retained_rows(&mut self, overlay: &Overlay) -> Option<Vec<u8>> {
        let rows = self.evaluator.as_mut()?.1.take_changed_retained_rows(overlay)?;
        (rows != std::mem::replace(&mut self.retained_rows, rows.clone())).then_some(rows)
    }
}
