//! Continues a LIMIT window, whose spare rows pending writes may have used up, from another membership.
//!
//! The *refill* has the entries that a node would have sent next. Only memberships of the query's own
//! position prove them, so they are members like any others until the query leaves that position.

use std::sync::Arc;

use muster_plan::{Expr, LinkKind, Output, Truth, Value, encode_row, strip_ranks};
use serde::{Deserialize, Serialize};

use crate::compiled::CompiledQuery;
use crate::entry::EntryPath;
use crate::implication::{have_equal_orders, have_equal_predicates, is_condition_implied};
use crate::log::Log;
use crate::members::{MemberChanges, Members, get_root_key};
use crate::proof::{Prover, Snapshot};
use crate::query_rows::QueryRows;
use crate::tables::{RowId, is_unknown};
use crate::{Overlay, OverlayError, QueryId, Row};

/// A refill has this many entries more than the LIMIT needs, so that the next writes need no other.
const SPARE_ROW_COUNT: usize = 32;
/// One refill adds at most this many entries that no write concerns beyond the LIMIT.
const ROW_COUNT_MAX: usize = 4096;

/// The entries that follow the last one of a window. It is a stored format.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Refill {
    /// The ordinal of the membership that it continues.
    pub ordinal: u64,
    /// Encoded, in order. A selected column that no membership has is unknown.
    pub entries: Vec<Vec<u8>>,
    /// No other row matches.
    pub is_exhaustive: bool,
}

impl Refill {
    /// A row with an unknown column counts as pending, because only such a row may have one.
    pub fn decode_entries(&self, query: &CompiledQuery) -> Result<MemberChanges, OverlayError> {
        let decode_entry = |entry: &Vec<u8>| {
            let row = Row::from_entry(&query.plan, entry)?;
            let is_pending = row.read_values().iter().any(is_unknown);
            Ok((get_root_key(query, &row), Some(Arc::new(row.with_pending_writes(is_pending)))))
        };
        self.entries.iter().map(decode_entry).collect()
    }
}

/// A row of another membership that follows the window, and may match.
struct Candidate {
    row: Row,
    /// The row is proven to match, and has every value that identifies and links its base rows.
    is_proven: bool,
}

/// Whether a device can compute the order and the entries of `query` from another query's entries.
/// Hashed keys and the ranks of texts are valid in one query only, and the other parts of a composed
/// query have no partners for further rows.
fn is_refillable(query: &CompiledQuery) -> bool {
    matches!(query.plan.output, Output::Rows { .. })
        && query.unhashed.is_none()
        && !query.plan.is_part()
        && query.plan.order.iter().all(|key| key.collation.is_exact())
        && query.plan.list_ranked_values().is_empty()
}

/// Whether the root rows of `source` include every match of `query`, up to the end of its window.
fn has_every_match(source: &Members, query: &CompiledQuery) -> bool {
    let has_subquery = query.sources.iter().any(|source| source.kind == Some(LinkKind::Subquery));
    source.query.sources[0].table.id == query.sources[0].table.id
        && (source.is_exhaustive || have_equal_orders(query, &source.query))
        && match has_subquery {
            // Only such a source has the witness lists.
            true => source.query.unhashed.is_none() && have_equal_predicates(query, &source.query),
            false => is_condition_implied(query, &source.query),
        }
}

/// Whether an entry is usable although `field` is unknown.
fn may_be_unknown(query: &CompiledQuery, field: usize) -> bool {
    let is_selected =
        matches!(query.plan.output, Output::Rows { column_count } if field < column_count);
    is_selected
        && !matches!(query.plan.fields[field].expr, Expr::Column(column) if {
            let keys = query.sources[column.source].table.key.iter().copied();
            (keys.chain(query.iter_link_columns(column.source)))
                .any(|number| number == query.get_column_number(column))
        })
}

/// Returns the rows of `source` that may follow the window of `members`, in the order of its query.
/// `None` if the sort values of one are unknown.
fn list_candidates(
    members: &Members,
    source: &Members,
    snapshot: &Snapshot,
) -> Option<Vec<Candidate>> {
    let (query, plan) = (&members.query, &members.query.plan);
    let has_equal_predicate = have_equal_predicates(query, &source.query);
    let mut candidates = Vec::new();
    for source_row in source.iter_rows() {
        let key = get_root_key(&source.query, source_row);
        if members.get_row(&key).is_some() {
            continue;
        }
        let mut prover = Prover::without_assumptions(snapshot);
        let truth = prover.test_root(&key).after;
        if truth == Truth::NotTrue {
            continue;
        }
        let mut values =
            Vec::from_iter((0..plan.fields.len()).map(|field| prover.evaluate_field(field).0));
        if plan.order.iter().any(|key| is_unknown(&values[key.index])) {
            return None;
        }
        let is_proven = (truth == Truth::True || has_equal_predicate)
            && (values.iter().enumerate())
                .all(|(field, value)| !is_unknown(value) || may_be_unknown(query, field));
        if has_equal_predicate {
            let witness_lists: &[Value] =
                &strip_ranks(source_row.get_fields())[source.query.plan.fields.len()..];
            values.extend_from_slice(witness_lists);
        }
        let row = Row::from_entry(plan, &encode_row(&values)).ok()?;
        if !members.is_inside_window(row.get_sort_key()) {
            candidates.push(Candidate { row, is_proven });
        }
    }
    candidates
        .sort_unstable_by(|left, right| left.row.get_sort_key().cmp(right.row.get_sort_key()));
    Some(candidates)
}

/// Whether no write after the watermark of `members` targets a base row of the entry `row`.
fn is_unwritten(members: &Members, log: &Log, row: &Row) -> bool {
    let query = &members.query;
    let has_write =
        |id: &RowId| !log.get_stored_write_ids(id, members.progress.watermark).is_empty();
    if let [root] = &query.sources[..] {
        return !has_write(&RowId { table: root.table.id, key: get_root_key(query, row) });
    }
    let mut is_written = false;
    EntryPath::new(query, row.get_fields()).visit_all_rows(|_, id, _| is_written |= has_write(&id));
    !is_written
}

/// How many further unwritten entries the window of `members` should get. `None` if it fills the LIMIT
/// whatever the writes do.
fn count_missing_rows(members: &Members, log: &Log) -> Option<usize> {
    let (query, watermark) = (&members.query, members.progress.watermark);
    let limit = query.plan.limit? as usize;
    // A new row of such a source can remove any number of entries that do not have it.
    let has_unbounded_write = (query.sources.iter())
        .any(|source| !source.is_monotone && log.is_table_written(source.table.id, watermark));
    let unwritten_rows = members.iter_rows().filter(|row| is_unwritten(members, log, row));
    let (required_count, spare_count) = match has_unbounded_write {
        true => (limit + ROW_COUNT_MAX, 0),
        false => (limit, SPARE_ROW_COUNT),
    };
    let unwritten_count = unwritten_rows.take(required_count).count();
    (unwritten_count < required_count).then(|| required_count + spare_count - unwritten_count)
}

/// Returns the longest continuation of `members` that one of `peers` proves, with at most
/// `missing_count` unwritten entries. `peers` are the memberships of its position.
fn find_refill(
    members: &Members,
    peers: &[&Members],
    log: &Log,
    missing_count: usize,
) -> Option<Refill> {
    let empty_log = Log::default();
    let rows = QueryRows::new(members, &empty_log, &[]);
    let snapshot = Snapshot::new(&rows, peers, false);
    let is_source =
        |peer: &&&Members| !std::ptr::eq(**peer, members) && has_every_match(peer, &members.query);
    let create_refill = |source: &&Members| {
        let candidates = list_candidates(members, source, &snapshot)?;
        let mut unwritten_count = 0;
        let taken = candidates.iter().take_while(|Candidate { row, is_proven }| {
            let is_needed = *is_proven && unwritten_count < missing_count;
            unwritten_count += usize::from(is_needed && is_unwritten(members, log, row));
            is_needed
        });
        let entries = Vec::from_iter(taken.map(|candidate| candidate.row.get_entry().into_owned()));
        let is_exhaustive = source.is_exhaustive && entries.len() == candidates.len();
        Some(Refill { ordinal: members.progress.ordinal, entries, is_exhaustive })
    };
    (peers.iter().filter(is_source).filter_map(create_refill))
        .filter(|refill| !refill.entries.is_empty())
        .max_by_key(|refill| (refill.is_exhaustive, refill.entries.len()))
}

impl Overlay {
    /// Extends the membership of query `id` if its pending writes may leave fewer rows than the LIMIT.
    pub(crate) fn refill_window(&mut self, id: QueryId) -> Option<()> {
        let (registered, log) = (self.queries.get(&id)?, &self.log);
        let members = registered.members.as_ref().filter(|members| {
            !members.is_exhaustive
                && members.query.is_written(log, members.progress.watermark)
                && registered.exhausted_version != Some(self.evidence_version)
                && is_refillable(&members.query)
        })?;
        let missing_count = count_missing_rows(members, log)?;
        let mut peers = self.list_memberships();
        peers.retain(|peer| peer.progress == members.progress && !peer.is_partial);
        let refill = find_refill(members, &peers, log, missing_count);
        let registered = self.queries.get_mut(&id)?;
        registered.exhausted_version = refill.is_none().then_some(self.evidence_version);
        registered.add_refill(log, &refill?).ok()
    }

    /// Whether the membership of query `id` has a refill, which its next update removes.
    pub fn has_refill(&self, id: QueryId) -> bool {
        self.get_members(id).is_some_and(|members| members.refill_count > 0)
    }
}
