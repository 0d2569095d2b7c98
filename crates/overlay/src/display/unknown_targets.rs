//! The writes that may bring in, or take out, root rows that the device cannot name.
//!
//! An example is the claim of a job, for a list of the tasks of my jobs: the device does not know
//! which tasks the job has.

use foldhash::{HashMap, HashSet};
use muster_plan::{LinkKind, Truth, Value};

use crate::compiled::CompiledQuery;
use crate::proof::{Prover, Snapshot, Standard};
use crate::query_rows::QueryRows;
use crate::row_state::{Phase, RowState};
use crate::tables::{ANY_ORDINAL, Key, Presence, RowId, encode_lookup_key, is_unknown};

#[derive(Clone, Default)]
pub(super) struct WritesWithUnknownTargets {
    /// For each written row, how many members that the device cannot name it may remove or move.
    rows: HashMap<RowId, u32>,
    removal_count: u64,
    /// For each written row with a hashed key whose links are proven, the roots that it may remove.
    named_roots: HashMap<RowId, Vec<Key>>,
    /// How often each root is among `named_roots`.
    root_counts: HashMap<Key, usize>,
    /// The written rows that the writes and the query's own membership do not place.
    pub evidence_rows: HashSet<RowId>,
}

impl WritesWithUnknownTargets {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = &RowId> {
        self.rows.keys()
    }

    pub fn may_remove_rows(&self) -> bool {
        self.may_remove_unnamed_rows() || !self.named_roots.is_empty()
    }

    pub fn may_remove_unnamed_rows(&self) -> bool {
        self.removal_count > 0
    }

    /// Whether a write to a hashed table is linked to the root `key`, and may remove it.
    pub fn may_remove_root(&self, key: &Key) -> bool {
        self.root_counts.contains_key(key)
    }

    /// Appends the former and the new roots of `row` to `changed_keys`.
    fn replace_named_roots(&mut self, row: &RowId, keys: Vec<Key>, changed_keys: &mut Vec<Key>) {
        for key in self.named_roots.remove(row).unwrap_or_default() {
            let count = self.root_counts.remove(&key).filter(|&count| count > 1);
            self.root_counts.extend(count.map(|count| (key.clone(), count - 1)));
            changed_keys.push(key);
        }
        keys.iter().for_each(|key| *self.root_counts.entry(key.clone()).or_default() += 1);
        changed_keys.extend_from_slice(&keys);
        self.named_roots.extend((!keys.is_empty()).then(|| (row.clone(), keys)));
    }

    /// The most members that the writes may remove or move without the device knowing which.
    pub fn get_removal_count_max(&self) -> usize {
        usize::try_from(self.removal_count).unwrap_or(usize::MAX)
    }

    /// With `is_total`, `changed_rows` has every written row. `unhashed` has the query on the real tables, and
    /// its snapshot. Returns the roots for which [`Self::may_remove_root`] may have changed.
    pub fn update(
        &mut self,
        rows: &QueryRows,
        unhashed: Option<(&QueryRows, &Snapshot)>,
        snapshot: &Snapshot,
        changed_rows: &HashSet<RowId>,
        is_total: bool,
    ) -> Vec<Key> {
        let mut changed_keys = Vec::new();
        if is_total {
            *self = Self::default();
        }
        for row in changed_rows {
            self.removal_count -= u64::from(self.rows.remove(row).unwrap_or(0));
            self.evidence_rows.remove(row);
            let (mut hashed_counts, mut named_keys) = (Vec::new(), Vec::new());
            if let Some((unhashed_rows, snapshot)) =
                unhashed.filter(|_| rows.query.hashed_tables.contains(&row.table))
            {
                let (query, state) = (unhashed_rows.query, unhashed_rows.get_state(row));
                let can_name_roots = rows.query.get_hashed_root_table().is_none();
                for source in (query.iter_sources(row.table))
                    .filter(|&source| may_remove_hashed_member(query, source, &state))
                {
                    let keys = can_name_roots
                        .then(|| find_linked_roots(unhashed_rows, snapshot, source, row))
                        .flatten();
                    hashed_counts.push(if keys.is_some() {
                        0
                    } else {
                        count_roots_max(query, source)
                    });
                    named_keys.extend(keys.unwrap_or_default());
                    self.evidence_rows.extend(can_name_roots.then(|| row.clone()));
                }
            }
            self.replace_named_roots(row, named_keys, &mut changed_keys);
            let has_unknown_target = |&source: &usize| {
                source > 0 && has_unknown_target(rows, None, source, row) && {
                    self.evidence_rows.insert(row.clone());
                    has_unknown_target(rows, Some(snapshot), source, row)
                }
            };
            let count_removals = |source| {
                let may_remove =
                    may_remove_unnamed_member(rows.query, source, &rows.get_state(row));
                if may_remove { count_roots_max(rows.query, source) } else { 0 }
            };
            let counts =
                rows.query.iter_sources(row.table).filter(has_unknown_target).map(count_removals);
            if let Some(count) = counts.chain(hashed_counts).reduce(u32::saturating_add) {
                self.removal_count += u64::from(count);
                self.rows.insert(row.clone(), count);
            }
        }
        changed_keys
    }
}

/// The roots that `row` of `source` is linked to before and after its writes. Returns `None` unless `snapshot`
/// proves those links, and the row leaves the order of these roots unchanged.
fn find_linked_roots(
    rows: &QueryRows,
    snapshot: &Snapshot,
    source: usize,
    row: &RowId,
) -> Option<Vec<Key>> {
    let (sources, state) = (&rows.query.sources, rows.get_state(row));
    let compiled = &sources[source];
    let has_linked_order = sources[1..].iter().any(|other| !other.order_columns.is_empty());
    if source == 0 || compiled.parent > 0 || has_linked_order || state.is_disputed {
        return None;
    }
    let phases =
        [(!state.is_new).then_some(Phase::Before), (!state.is_deleted()).then_some(Phase::After)];
    let mut links = Vec::from_iter(
        (phases.into_iter().flatten())
            .map(|phase| snapshot.get_proven_values(row, &compiled.link_columns, phase)),
    );
    links.retain(|values| !values.contains(&Value::Null));
    let find_key = |values: &Vec<Value>| {
        encode_lookup_key(&sources[0].table.extract_key(&compiled.parent_link_columns, values)?)
    };
    links.iter().map(find_key).collect()
}

/// The most roots that one row of `source` can be linked to, before and after a write.
fn count_roots_max(query: &CompiledQuery, source: usize) -> u32 {
    let compiled = &query.sources[source];
    if source == 0 {
        1
    } else if query.sources[compiled.parent].table.is_key_covered(&compiled.parent_link_columns) {
        count_roots_max(query, compiled.parent).saturating_mul(2)
    } else {
        u32::MAX
    }
}

/// Whether `source` can decide which rows are in the result, and not only their values.
fn decides_rows(query: &CompiledQuery, source: usize) -> bool {
    let compiled = &query.sources[source];
    let mut reads = query.sources[0].residual_reads.iter().flat_map(|reads| &reads.columns);
    compiled.kind != Some(LinkKind::LeftJoin)
        || !compiled.children.is_empty()
        || !compiled.order_columns.is_empty()
        || reads.any(|column| column.source == source)
}

fn may_remove_unnamed_member(query: &CompiledQuery, source: usize, state: &RowState) -> bool {
    let compiled = &query.sources[source];
    let link_values = state.get_values(&compiled.link_columns, Phase::AfterWithoutRollbacks);
    let finds_members = query.has_known_links()
        && query.sources[compiled.parent].kind != Some(LinkKind::Subquery)
        && compiled.children.is_empty()
        && !link_values.iter().any(is_unknown);
    !compiled.is_monotone && decides_rows(query, source) && !finds_members
}

/// Whether the writes to a row of `source` may remove or move an entry that has it only as a hash.
fn may_remove_hashed_member(query: &CompiledQuery, source: usize, state: &RowState) -> bool {
    let compiled = &query.sources[source];
    let is_changed = |column| state.is_changed(column);
    let mut columns = compiled.relation_columns.iter().chain(&compiled.order_columns).copied();
    let passes_filter = state.presence_after != Presence::Absent
        && query.test_filter(source, |column| get_own_value(state, column)) == Truth::True;
    let is_filter_changed =
        state.replacement_id > 0 || query.iter_filter_columns(source).any(is_changed);
    decides_rows(query, source)
        && !(state.is_new && compiled.is_monotone)
        && (columns.any(is_changed)
            || is_filter_changed && !(passes_filter && compiled.is_monotone))
}

/// The value of `column` after the writes, unless it rests on an image.
fn get_own_value(state: &RowState, column: usize) -> &Value {
    let is_own = state.get_datum(column, Phase::After).ordinal == ANY_ORDINAL
        || !state.is_borrowed(column) && !state.is_new;
    if is_own { state.get_value(column, Phase::AfterWithoutImages) } else { &Value::Unknown }
}

/// Without a `snapshot`, only the writes and the query's own membership count.
fn has_unknown_target(
    rows: &QueryRows,
    snapshot: Option<&Snapshot>,
    source: usize,
    row: &RowId,
) -> bool {
    let state = rows.get_state(row);
    let (query, compiled) = (rows.query, &rows.query.sources[source]);
    if !state.is_written {
        return false;
    }
    let is_changed = |column| state.is_changed(column);
    let proven = snapshot
        .map(|snapshot| Prover::new(snapshot, Standard::Strict).test_single_row(source, &row.key));
    let before = match proven {
        _ if state.confirmed_sources.contains(&source) => Truth::True,
        _ if state.is_new => Truth::NotTrue,
        proven => proven.map_or(Truth::Unknown, |outcome| outcome.before),
    };
    let after = match proven {
        _ if state.presence_after == Presence::Absent => Truth::NotTrue,
        Some(outcome) if outcome.after != Truth::Unknown => outcome.after,
        _ => query.test_filter(source, |column| get_own_value(&state, column)),
    };
    let is_filter_changed =
        state.replacement_id > 0 || query.iter_filter_columns(source).any(is_changed);
    let order_columns = compiled.order_columns.iter().filter(|_| !rows.members.is_exhaustive);
    let is_relation_changed =
        compiled.relation_columns.iter().chain(order_columns).copied().any(is_changed);
    let may_gain = after != Truth::NotTrue
        && (is_relation_changed
            || is_filter_changed && (before != Truth::True || state.replacement_id > 0));
    // The entries list the rows whose loss can only remove them.
    let may_lose = before != Truth::NotTrue
        && !compiled.is_monotone
        && (is_relation_changed || is_filter_changed && after != Truth::True);
    // A left join changes only the values of rows whose links are known, unless a condition reads it.
    let is_read = decides_rows(query, source) || !query.has_known_links();

    // No existing row refers to the key of a new row, and a link to the root's key names the root.
    let is_new_key = state.is_new && compiled.table.is_key_covered(&compiled.link_columns);
    let has_proven_link = |phase| {
        let is_own = |&column: &usize| match phase {
            Phase::Before => !state.is_borrowed(column),
            _ => !is_unknown(get_own_value(&state, column)),
        };
        compiled.link_columns.iter().all(is_own)
            || snapshot.is_some_and(|snapshot| {
                snapshot.get_proven_values(row, &compiled.link_columns, phase)
                    == state.get_values(&compiled.link_columns, phase)
            })
    };
    let names_root = |phase| {
        compiled.parent == 0
            && !state.is_disputed
            && query.sources[0].table.is_key_covered(&compiled.parent_link_columns)
            && !state.get_values(&compiled.link_columns, phase).iter().any(is_unknown)
            && has_proven_link(phase)
    };
    is_read
        && !is_new_key
        && (may_gain && !names_root(Phase::AfterWithoutRollbacks)
            || may_lose && !names_root(Phase::Before))
}
