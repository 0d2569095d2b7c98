//! Evaluates a derived query over one list of pages, a page at a time.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use foldhash::HashMap;
use muster_overlay::{DerivedQuery, Row};
use muster_protocol::{Digest, SetKeyEncoder};

use super::{IndexDefinition, Lookup, Pages, SetError, SetFormat};
use crate::query::Binding;
use crate::store::ConfirmedStore;

/// The most rows of a large set that a derived query without a LIMIT may match.
pub(crate) const MATCH_COUNT_MAX: usize = 100_000;

/// A row of the parent, and the derived query's entry for it.
type Match = (Arc<Row>, Arc<Row>);

pub(crate) struct Scan {
    pub pages: Pages,
    format: SetFormat,
    query: DerivedQuery,
    lookup: Lookup,
    /// The indexes of the pages that may match and are not read yet, last first.
    unread_indexes: Vec<usize>,
    matches: Vec<Match>,
    /// More rows match, and they sort after `matches`.
    pub is_truncated: bool,
    /// The matches of the pages that have few, so that a scan after a delta reads only new pages.
    known_pages: HashMap<Digest, Vec<Match>>,
    known_match_count: usize,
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
        let mut unread_indexes: Vec<usize> =
            (0..if lookup.is_impossible() { 0 } else { pages.len() }).rev().collect();
        if let Some(index) = index
            && let Some(search) = index.create_query(&lookup)
        {
            let candidate_ids = store.search_documents(&search)?;
            unread_indexes.retain(|&i| {
                pages[i].index_id.load(Ordering::Relaxed) != index.id
                    || candidate_ids.contains(&pages[i].document_id.load(Ordering::Relaxed))
            });
        }
        let previous = previous.filter(|previous| previous.format.plan.id == format.plan.id);
        let digests = unread_indexes.iter().map(|&index| pages[index].digest);
        let known_pages: HashMap<_, _> = digests
            .filter_map(|digest| Some((digest, previous?.known_pages.get(&digest)?.clone())))
            .collect();
        let known_match_count = known_pages.values().map(Vec::len).sum();
        Ok(Self {
            pages,
            format: format.clone(),
            query,
            lookup,
            unread_indexes,
            matches: Vec::new(),
            is_truncated: false,
            known_pages,
            known_match_count,
        })
    }

    pub fn is_finished(&self) -> bool {
        self.unread_indexes.is_empty()
    }

    pub fn get_parent_rows(&self) -> impl Iterator<Item = &Arc<Row>> {
        self.matches.iter().map(|(row, _)| row)
    }

    /// Reads at most one page from the store.
    pub fn advance(&mut self, store: &ConfirmedStore) -> Result<(), SetError> {
        const KNOWN_MATCH_COUNT_MAX: usize = 1000;
        let mut has_read = false;
        while !has_read && let Some(index) = self.unread_indexes.pop() {
            let page = &self.pages[index];
            if let Some(matches) = self.known_pages.get(&page.digest) {
                self.matches.extend_from_slice(matches);
            } else {
                has_read = true;
                let mut matches = Vec::new();
                for entry in
                    store.read_page(page)?.iter().filter(|entry| self.lookup.may_match(entry))
                {
                    let row = self.format.decode_row(entry)?;
                    matches.extend(self.query.project_row(&row).map(|projected| (row, projected)));
                }
                self.matches.extend_from_slice(&matches);
                if self.known_match_count + matches.len() <= KNOWN_MATCH_COUNT_MAX {
                    self.known_match_count += matches.len();
                    self.known_pages.insert(page.digest, matches);
                }
            }
            self.trim_matches();
        }
        Ok(())
    }

    /// A limited query keeps a few spare rows, for pending writes that remove some.
    fn trim_matches(&mut self) {
        const SPARE_COUNT: usize = 5;
        let plan = self.query.get_plan();
        let count_max = plan.limit.map_or(MATCH_COUNT_MAX, |limit| limit as usize + SPARE_COUNT);
        if self.matches.len() > count_max {
            self.matches.sort_by(|left, right| left.1.get_sort_key().cmp(right.1.get_sort_key()));
            self.matches.truncate(count_max);
            self.is_truncated = true;
            if plan.limit.is_none() || plan.order == SetKeyEncoder::new(plan).get_field_order() {
                self.unread_indexes.clear();
            }
        }
    }
}
