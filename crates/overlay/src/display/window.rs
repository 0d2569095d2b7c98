//! Applies a LIMIT to rows of which some are not proven to match, or to be where they are sorted.
//!
//! The result has the first rows up to the limit. It exceeds the limit rather than lose a shown or
//! a written row without proof.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use muster_plan::{QueryPlan, encode_sort_key};

use crate::members::Members;
use crate::tables::{Key, is_unknown};
use crate::{MutationId, Row, RowList};

#[derive(Clone)]
pub(crate) struct Window {
    limit: usize,
    /// The rows that are proven to match at their positions.
    displacing_rows: RowList,
    /// The rows with an unknown or predicted sort value, by the number of sort keys before it.
    unordered_rows: Vec<RowList>,
    /// The other roots of the last result.
    shown_roots: HashMap<Key, ShownRoot>,
    /// The last result if `select_members` returned it. Its keys are computed only when needed.
    shown_members: RowList,
    /// The roots whose sort values may be outdated.
    unproven_roots: HashSet<Key>,
    /// The log's last id when a membership last changed.
    advanced_id: MutationId,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct ShownRoot {
    pub is_beyond_limit: bool,
    /// A checkpoint pushed this written row beyond the limit, where it stays until its verdict.
    pub is_held: bool,
    /// Its sort key has changed since the last result.
    pub is_moved: bool,
    /// The log's last id when it entered the result. It is 0 for a root from the store or from `select_members`.
    pub entered_id: MutationId,
}

/// The rows that a window selects from: those of a list or of a derived query.
pub(crate) struct WindowRows<'a> {
    pub plan: &'a QueryPlan,
    /// That of the log.
    pub last_id: MutationId,
    /// The matching rows, whatever the LIMIT.
    pub candidates: &'a RowList,
    /// `None` if `candidates` does not end where a membership does.
    pub members: Option<&'a Members>,
    pub get_key: &'a dyn Fn(&Row) -> Key,
    /// The candidate with a key.
    pub find_row: &'a dyn Fn(&Key) -> Option<&'a Arc<Row>>,
    /// Whether a pending mutation writes the root of the candidate with a key.
    pub is_written: &'a dyn Fn(&Key) -> bool,
    /// The confirmed row of the written candidate with a key.
    pub find_member: &'a dyn Fn(&Key) -> Option<&'a Arc<Row>>,
}

pub(crate) struct Selection {
    pub rows: RowList,
    /// The membership accounts for every row up to the limit.
    pub is_full: bool,
    /// The device cannot tell which rows the LIMIT cuts.
    pub is_uncertain: bool,
    /// A row is left out that may belong in place of one whose order is predicted.
    pub may_lack_row: bool,
    pub is_overflow_changed: bool,
}

/// Returns the number of sort keys before the first unknown or predicted one, if `row` has one.
pub(crate) fn count_known_sort_keys(plan: &QueryPlan, row: &Row) -> Option<usize> {
    (plan.order.iter())
        .position(|key| is_unknown(&row.get_fields()[key.index]) || row.is_predicted(key.index))
}

/// Whether `row` precedes every row that is sorted after it, so that it may push those out. An
/// unknown value sorts last. A predicted `now()` may not, even under `DESC`: other rows may hold later times.
pub(crate) fn can_displace_rows(plan: &QueryPlan, row: &Row) -> bool {
    count_known_sort_keys(plan, row)
        .is_none_or(|count| count > 0 && is_unknown(&row.get_fields()[plan.order[count].index]))
}

pub(crate) fn is_position_known(plan: &QueryPlan, row: &Row) -> bool {
    count_known_sort_keys(plan, row).is_none()
}

/// Returns `row` with [`Row::has_unknown_rank`] set to `is_unknown`, if it is pending.
fn mark_rank(row: &Arc<Row>, is_unknown: bool) -> Arc<Row> {
    let is_unknown = is_unknown && row.has_pending_writes();
    match row.has_unknown_rank() == is_unknown {
        true => row.clone(),
        false => Arc::new(Row::clone(row).with_unknown_rank(is_unknown)),
    }
}

impl Window {
    pub fn new(limit: usize, members: RowList) -> Self {
        Self {
            limit,
            displacing_rows: members,
            unordered_rows: Vec::new(),
            shown_roots: HashMap::default(),
            shown_members: RowList::default(),
            unproven_roots: HashSet::default(),
            advanced_id: 0,
        }
    }

    /// The roots of the last result whose sort values are known, or unproven.
    pub fn iter_shown_roots(&self) -> impl Iterator<Item = &Key> {
        self.shown_roots.keys()
    }

    /// The roots whose sort values may be outdated.
    pub fn iter_unproven_roots(&self) -> impl Iterator<Item = &Key> {
        self.unproven_roots.iter()
    }

    /// The roots that are shown beyond the limit.
    pub fn iter_overflow(&self) -> impl Iterator<Item = &Key> {
        self.shown_roots.iter().filter(|(_, root)| root.is_beyond_limit).map(|(key, _)| key)
    }

    /// The shown roots that a checkpoint could have pushed beyond the limit, if the mutation `id` had not been made.
    pub fn iter_roots_at_checkpoint(&self, id: MutationId) -> impl Iterator<Item = &Key> {
        let roots = self.shown_roots.iter();
        roots
            .filter(move |(_, root)| root.entered_id < id && id <= self.advanced_id)
            .map(|(key, _)| key)
    }

    /// The rows that push the others beyond the limit.
    pub fn iter_displacing_rows(&self) -> impl Iterator<Item = &Arc<Row>> {
        self.displacing_rows.iter().take(self.limit)
    }

    /// The rows with an unknown or predicted sort value.
    pub fn iter_unordered_rows(&self) -> impl Iterator<Item = &Arc<Row>> {
        self.unordered_rows.iter().flat_map(RowList::iter)
    }

    /// A written root is held, because a restart must not remove it.
    pub fn add_overflow(&mut self, key: Key) {
        let root = ShownRoot { is_beyond_limit: true, is_held: true, ..ShownRoot::default() };
        self.shown_roots.insert(key, root);
    }

    /// Makes the members within the limit count as rows of the last result.
    pub fn assume_members_shown(&mut self, members: &Members) {
        self.shown_members = members.iter_rows().take(self.limit).cloned().collect();
    }

    pub fn set_position_proven(&mut self, key: &Key, is_proven: bool) {
        if is_proven {
            self.unproven_roots.remove(key);
        } else {
            self.unproven_roots.insert(key.clone());
        }
    }

    /// Whether `members` has enough rows, even after the writes and `removal_count` more removals, to
    /// fill the limit.
    pub fn is_filled_by(&self, members: &Members, removal_count: usize) -> bool {
        let cutoff =
            self.displacing_rows.get(self.limit.saturating_sub(1).saturating_add(removal_count));
        cutoff.is_some_and(|row| members.is_inside_window(row.get_sort_key()))
    }

    pub fn replace_row(
        &mut self,
        plan: &QueryPlan,
        key: &Key,
        old_row: Option<&Arc<Row>>,
        was_shown: bool,
        row: Option<&Arc<Row>>,
        is_displacing: bool,
    ) {
        if let Some(old) = old_row {
            self.displacing_rows.remove_row(old.get_sort_key());
            count_known_sort_keys(plan, old)
                .map(|count| self.unordered_rows[count].remove_row(old.get_sort_key()));
        }
        let Some(row) = row else { return };
        if is_displacing {
            self.displacing_rows.insert_row(row.clone());
        }
        if let Some(count) = count_known_sort_keys(plan, row) {
            self.unordered_rows
                .resize_with(self.unordered_rows.len().max(count + 1), RowList::default);
            self.unordered_rows[count].insert_row(mark_rank(row, true));
        }
        if was_shown && count_known_sort_keys(plan, row) != Some(0) {
            self.shown_roots.entry(key.clone()).or_default();
        }
        if let Some(shown) = self.shown_roots.get_mut(key).filter(|_| was_shown) {
            shown.is_moved |= old_row.is_some_and(|old| old.get_sort_key() != row.get_sort_key());
        }
    }

    /// As `select_rows`, for `members` that no write affects.
    pub fn select_members(&mut self, members: &RowList) -> Selection {
        let is_overflow_changed = self.iter_overflow().next().is_some();
        let rows: RowList = members.iter().take(self.limit).cloned().collect();
        self.shown_roots.clear();
        self.shown_members = rows.clone();
        Selection {
            is_full: rows.len() == self.limit,
            rows,
            is_uncertain: false,
            may_lack_row: false,
            is_overflow_changed,
        }
    }

    /// `advanced_from` is the last result if a membership has changed since, and `may_remove_rows`
    /// says that any of the candidates may be gone.
    pub fn select_rows(
        &mut self,
        rows: &WindowRows,
        advanced_from: Option<&RowList>,
        may_remove_rows: bool,
    ) -> Selection {
        let WindowRows { plan, candidates, members, .. } = *rows;
        let has_advanced = advanced_from.is_some();
        if has_advanced {
            self.advanced_id = rows.last_id;
        }
        for row in std::mem::take(&mut self.shown_members).iter() {
            self.shown_roots.entry((rows.get_key)(row)).or_default();
        }
        for row in advanced_from
            .iter()
            .flat_map(|shown| shown.iter())
            .filter(|row| count_known_sort_keys(plan, row).is_some_and(|count| count > 0))
        {
            self.shown_roots.entry((rows.get_key)(row)).or_default();
        }
        let last_index = self.limit.checked_sub(1);
        let last_row = last_index.and_then(|index| candidates.get(index));
        let is_beyond = |row: &Row, last: Option<&Arc<Row>>| {
            self.limit == 0 || last.is_some_and(|last| row.get_sort_key() > last.get_sort_key())
        };
        // Every row after the cutoff is proven to be beyond the limit.
        let cutoff = last_index.and_then(|index| self.displacing_rows.get(index));
        let head = candidates.iter().take(self.limit);
        let written =
            self.displacing_rows.iter().take(self.limit).filter(|row| row.has_pending_writes());
        let mut selected: HashMap<Key, (&Arc<Row>, bool)> =
            head.chain(written).map(|row| ((rows.get_key)(row), (row, false))).collect();

        let is_order_predicted = plan.order.iter().any(|key| !key.collation.is_exact());
        for (key, shown) in &self.shown_roots {
            let Some(row) = (rows.find_row)(key) else { continue };
            if !is_beyond(row, last_row) {
                continue;
            }
            let is_held = (has_advanced
                || if shown.is_moved { is_order_predicted } else { shown.is_held })
                && (rows.is_written)(key);
            if is_held
                || self.unproven_roots.contains(key)
                || may_remove_rows
                || !is_beyond(row, cutoff)
            {
                selected.insert(key.clone(), (row, is_held));
            }
        }

        // Whether the `count` known sort keys of a row leave it possibly before `bound`.
        let may_precede = |row: &Row, count: usize, bound: Option<&Arc<Row>>| {
            let mut prefix = Vec::new();
            let is_encoded =
                encode_sort_key(&plan.order[..count], row.get_fields(), &mut prefix).is_ok();
            self.limit > 0
                && (!is_encoded || bound.is_none_or(|bound| &prefix[..] <= bound.get_sort_key()))
        };
        // A member that only a predicted order moves beyond the limit may not have made room.
        let is_moved_by_prediction = |(key, (row, is_held)): &(&Key, &(&Arc<Row>, bool))| {
            let exact_count = plan.order.iter().position(|key| !key.collation.is_exact());
            *is_held
                && exact_count.is_some_and(|count| may_precede(row, count, last_row))
                && (rows.find_member)(key).is_some_and(|member| !is_beyond(member, last_row))
        };
        let moved_members = selected
            .iter()
            .filter(is_moved_by_prediction)
            .filter_map(|(key, _)| (rows.find_member)(key));
        let moved_members = Vec::from_iter(moved_members);
        let (mut may_lack_row, mut overflow_keys) = (false, HashSet::default());
        for index in self.limit.saturating_sub(moved_members.len())..self.limit {
            let Some(row) = candidates.get(index).filter(|row| !row.has_pending_writes()) else {
                continue;
            };
            let preceding = moved_members
                .iter()
                .filter(|moved_member| moved_member.get_sort_key() < row.get_sort_key());
            if index + preceding.count() < self.limit {
                continue;
            }
            // A shown row stays. As overflow, it also stays after a restart.
            let key = (rows.get_key)(row);
            if self.shown_roots.contains_key(&key) {
                overflow_keys.insert(key);
            } else {
                may_lack_row |= selected.remove(&key).is_some();
            }
        }

        // An unwritten row beyond the limit follows the members that precede it, up to the cutoff.
        // So does a written one that is beyond the limit only because of rows that may not match.
        let unwritten_rows = selected.values().map(|(row, _)| *row).filter(|row| {
            !row.has_pending_writes()
                || !is_beyond(row, cutoff)
                    && self.displacing_rows.find_row(row.get_sort_key()).is_some()
        });
        let last_unwritten = unwritten_rows
            .max_by_key(|row| row.get_sort_key())
            .filter(|row| is_beyond(row, last_row));
        for row in self
            .iter_displacing_rows()
            .take_while(|row| last_unwritten.is_some() && !is_beyond(row, last_unwritten))
        {
            selected.entry((rows.get_key)(row)).or_insert((row, false));
        }

        let mut lists: Vec<RowList> = (self.unordered_rows.iter().enumerate())
            .map(|(count, list)| {
                list.take_prefix(|row| may_precede(row, count, cutoff.filter(|_| !may_remove_rows)))
            })
            .collect();
        for (count, list) in lists.iter().enumerate() {
            for row in list.iter().rev().take_while(|row| !may_precede(row, count, last_row)) {
                let key = (rows.get_key)(row);
                if let Some(row) = (rows.find_row)(&key) {
                    selected.entry(key).or_insert((row, false));
                }
            }
        }
        lists.sort_by_key(RowList::len);
        let mut result = lists.pop().unwrap_or_default();
        let has_unknown_rank = |key: &Key, row: &Row| {
            let is_moved = || {
                (rows.find_member)(key).is_none_or(|old| old.get_sort_key() != row.get_sort_key())
            };
            row.has_pending_writes()
                && (!is_position_known(plan, row)
                    || self.unproven_roots.contains(key)
                    || members.is_some_and(|members| !members.is_inside_window(row.get_sort_key()))
                    || is_order_predicted && is_moved())
        };
        let mut other_rows: Vec<Arc<Row>> = (selected.iter())
            .map(|(key, (row, _))| mark_rank(row, has_unknown_rank(key, row)))
            .chain(lists.iter().flat_map(RowList::iter).cloned())
            .collect();
        other_rows.sort_unstable_by(|left, right| left.get_sort_key().cmp(right.get_sort_key()));
        other_rows.into_iter().for_each(|row| result.insert_row(row));

        // The true sort values of such a row may be inside the limit.
        let mut has_cut_unproven_row = false;
        for (key, row) in
            self.unproven_roots.iter().filter_map(|key| Some((key, (rows.find_row)(key)?)))
        {
            if result.find_row(row.get_sort_key()).is_some() {
                selected.entry(key.clone()).or_insert((row, false));
            } else {
                has_cut_unproven_row = self.limit > 0;
            }
        }
        let shown_roots: HashMap<Key, ShownRoot> =
            (selected.into_iter().filter(|(key, (row, _))| {
                self.unproven_roots.contains(key)
                    || count_known_sort_keys(plan, row)
                        .is_none_or(|count| !may_precede(row, count, last_row))
            }))
            .map(|(key, (row, is_held))| {
                let is_beyond_limit = is_beyond(row, last_row) || overflow_keys.contains(&key);
                let entered_id =
                    self.shown_roots.get(&key).map_or(rows.last_id, |old| old.entered_id);
                (key, ShownRoot { is_beyond_limit, is_held, is_moved: false, entered_id })
            })
            .collect();
        let has_overflow =
            |roots: &HashMap<Key, ShownRoot>| roots.values().any(|root| root.is_beyond_limit);
        let selection = Selection {
            is_full: self.limit == 0
                || last_row.is_some_and(|row| {
                    members.is_none_or(|members| members.is_inside_window(row.get_sort_key()))
                }),
            may_lack_row,
            is_uncertain: result.len() > self.limit
                || may_lack_row
                || has_cut_unproven_row
                || (result.len() < candidates.len()
                    || members.is_some_and(|members| !members.is_exhaustive))
                    && last_row.is_some()
                    && cutoff.map(|row| row.get_sort_key())
                        != last_row.map(|row| row.get_sort_key()),
            is_overflow_changed: has_overflow(&self.shown_roots) || has_overflow(&shown_roots),
            rows: result,
        };
        self.shown_roots = shown_roots;
        selection
    }
}
