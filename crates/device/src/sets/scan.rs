//! Evaluates a derived query over one list of pages, a page at a time.

use std::sync::Arc;

use foldhash::HashMap;
use muster_overlay::{DerivedQuery, Row, RowList};
use muster_plan::{ArgumentRanks, EvaluationError, Truth};
use muster_protocol::{Digest, SetKeyEncoder};

use super::{
    IndexDefinition, Lookup, MergedRows, Page, PageFilter, Pages, SetError, SetFormat, ShownSet,
};
use crate::binding::Binding;
use crate::store::ConfirmedStore;

/// The most rows of a large set that a derived query without a LIMIT may match.
pub(crate) const MATCH_COUNT_MAX: usize = 100_000;

/// A limited query keeps this many further rows, for pending writes that remove some. Each one
/// makes the first result read more pages.
const FIRST_SPARE_COUNT: usize = 4;
/// The same for a scan that follows another. It starts when half of the spare rows are left.
const SPARE_COUNT: usize = 24;

/// A row of the parent, and the derived query's entry for it.
type Match = (Arc<Row>, Arc<Row>);

pub(crate) struct Scan {
    pages: Pages,
    format: SetFormat,
    query: DerivedQuery,
    lookup: Lookup,
    /// `None` if the set has no index.
    filter: Option<PageFilter>,
    /// The pages before this one have been searched for the ranks of the arguments.
    next_rank_index: usize,
    /// The ranks with which `previous_pages` were matched.
    previous_ranks: ArgumentRanks,
    /// The filter is unknown for some row.
    pub has_undecidable_row: bool,
    /// Of the filter or the order, for some row.
    pub error: Option<EvaluationError>,
    /// The pages before this one are read or excluded.
    next_index: usize,
    matches: Vec<Match>,
    /// More rows match, and they sort after `matches`.
    is_truncated: bool,
    spare_count: usize,
    /// The parent's rows of `matches`, with the written rows of the shown set. Built on first use.
    pub merged_rows: Option<MergedRows>,
    /// The matches of the pages that have few, so that a scan after a delta reads only new pages.
    known_pages: HashMap<Digest, Vec<Match>>,
    known_match_count: usize,
    /// The `known_pages` of the previous scan, until this one is finished.
    previous_pages: HashMap<Digest, Vec<Match>>,
}

impl Scan {
    pub fn start(
        store: &ConfirmedStore,
        binding: &Binding,
        format: &SetFormat,
        pages: Pages,
        index: Option<&IndexDefinition>,
        previous: Option<&Scan>,
    ) -> Result<Self, SetError> {
        let query =
            DerivedQuery::new(binding.plan.clone(), binding.parameters.to_vec(), &format.plan)?;
        let lookup = Lookup::new(&binding.plan, &binding.parameters, &format.plan);
        let previous = previous.filter(|previous| previous.format.plan.id == format.plan.id);
        Ok(Self {
            filter: index.map(|index| PageFilter::new(store, index, &lookup)).transpose()?,
            next_index: if lookup.is_impossible() { pages.len() } else { 0 },
            next_rank_index: 0,
            previous_ranks: previous.map(|scan| scan.query.ranks.clone()).unwrap_or_default(),
            has_undecidable_row: false,
            error: None,
            pages,
            format: format.clone(),
            query,
            lookup,
            matches: Vec::new(),
            is_truncated: false,
            spare_count: if previous.is_some() { SPARE_COUNT } else { FIRST_SPARE_COUNT },
            merged_rows: None,
            known_pages: HashMap::default(),
            known_match_count: 0,
            previous_pages: previous.map(|scan| scan.known_pages.clone()).unwrap_or_default(),
        })
    }

    pub fn is_finished(&self) -> bool {
        self.next_index == self.pages.len()
    }

    pub fn get_ranks(&self) -> &ArgumentRanks {
        &self.query.ranks
    }

    pub fn reads_pages(&self, pages: &Pages) -> bool {
        Arc::ptr_eq(&self.pages, pages)
    }

    /// Makes a finished scan one of `pages` if those have the same rows, and returns whether they do.
    pub fn adopt_pages(&mut self, pages: &Pages) -> bool {
        let digests = pages.iter().map(|page| page.digest);
        let is_equal = self.is_finished() && digests.eq(self.pages.iter().map(|page| page.digest));
        if is_equal {
            (self.pages, self.merged_rows) = (pages.clone(), None);
        }
        is_equal
    }

    pub fn needs_refill(&self, is_written: impl Fn(&[u8]) -> bool) -> bool {
        self.query.get_plan().limit.is_some()
            && !self.has_spare_rows(self.spare_count / 2, is_written)
    }

    /// Whether the scan has dropped no match, or has `count` unwritten ones beyond the LIMIT.
    pub fn has_spare_rows(&self, count: usize, is_written: impl Fn(&[u8]) -> bool) -> bool {
        let mut unwritten = self.matches.iter().rev().filter(|(row, _)| !is_written(row.get_key()));
        let has_count = |limit: u32| unwritten.nth(limit as usize + count - 1).is_some();
        !self.is_truncated || self.query.get_plan().limit.is_some_and(has_count)
    }

    /// The rows of `set` that can be in the result, with the pending writes applied.
    pub fn merge_written_rows(&mut self, set: &ShownSet) -> RowList {
        let create_rows =
            || MergedRows::new(self.matches.iter().map(|(row, _)| row.clone()).collect());
        let merged_rows = self.merged_rows.get_or_insert_with(create_rows);
        merged_rows.merge(&set.written);
        merged_rows.rows.clone()
    }

    /// Reads at most one page from the store. `is_written` selects the entry keys whose rows the
    /// overlay may remove.
    pub fn advance(
        &mut self,
        store: &ConfirmedStore,
        is_written: impl Fn(&[u8]) -> bool,
    ) -> Result<(), SetError> {
        const KNOWN_MATCH_COUNT_MAX: usize = 1000;
        if let Some(page) = self.pages.get(self.next_rank_index)
            && !self.query.ranks.is_complete()
        {
            let mut ranks = self.query.ranks.clone();
            for entry in store.read_page(page)? {
                self.query.find_ranks(&*self.format.decode_row(&entry)?, &mut ranks);
            }
            (self.query.ranks, self.next_rank_index) = (ranks, self.next_rank_index + 1);
            return Ok(());
        }
        if self.query.ranks != self.previous_ranks {
            self.previous_pages.clear();
        }
        let mut has_read = false;
        while !has_read {
            if let Some(filter) = &mut self.filter {
                self.next_index = filter.find_candidate(store, &self.pages, self.next_index)?;
            }
            let Some(page) = self.pages.get(self.next_index).cloned() else { break };
            self.next_index += 1;
            let known_matches = self.previous_pages.remove(&page.digest);
            has_read = known_matches.is_none();
            let matches = known_matches.map_or_else(|| self.read_matches(store, &page), Ok)?;
            self.matches.extend_from_slice(&matches);
            if self.known_match_count + matches.len() <= KNOWN_MATCH_COUNT_MAX
                && !self.has_undecidable_row
                && self.error.is_none()
            {
                self.known_match_count += matches.len();
                self.known_pages.insert(page.digest, matches);
            }
            self.trim_matches(&is_written);
        }
        if self.is_finished() {
            self.previous_pages = HashMap::default();
        }
        Ok(())
    }

    fn read_matches(
        &mut self,
        store: &ConfirmedStore,
        page: &Page,
    ) -> Result<Vec<Match>, SetError> {
        let mut matches = Vec::new();
        let may_match = |entry: &[u8]| self.lookup.may_match(entry);
        for entry in store.read_selected_entries(page, &store.load_edits(page.id)?, may_match)? {
            let row = self.format.decode_row(&entry)?;
            let (truth, projected) = self.query.match_row(&row);
            self.has_undecidable_row |= truth == Truth::Unknown;
            if truth != Truth::NotTrue && self.error.is_none() {
                let error = self.query.find_error(&row, projected.as_deref());
                self.error =
                    error.filter(|error| error.affects_other_rows).map(|error| error.error);
            }
            matches.extend(projected.map(|projected| (row, projected)));
        }
        Ok(matches)
    }

    /// Keeps the matches up to the last spare row. A written row is no spare one.
    fn trim_matches(&mut self, is_written: impl Fn(&[u8]) -> bool) {
        let plan = self.query.get_plan();
        let count_max =
            plan.limit.map_or(MATCH_COUNT_MAX, |limit| limit as usize + self.spare_count);
        if self.matches.len() <= count_max {
            return;
        }
        self.matches.sort_by(|left, right| left.1.get_sort_key().cmp(right.1.get_sort_key()));
        let rows = self.matches.iter().map(|(row, _)| row).enumerate();
        let first_dropped = rows.filter(|(_, row)| !is_written(row.get_key())).nth(count_max);
        if let Some((index, _)) = first_dropped {
            self.matches.truncate(index);
            self.is_truncated = true;
            if plan.limit.is_none() || plan.order == SetKeyEncoder::new(plan).get_field_order() {
                self.next_index = self.pages.len();
            }
        }
    }
}
