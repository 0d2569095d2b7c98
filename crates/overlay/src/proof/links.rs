//! Proves whether a bound parent row has a join partner or a witness.

use std::rc::Rc;

use foldhash::HashSet;
use muster_plan::{LinkKind, Truth, Value};

use super::outcome::RollbackEffect;
use super::snapshot::SnapshotRow;
use super::{Binding, Outcome, Prover, Standard};
use crate::compiled::find_implied_value;
use crate::completeness::holds_every_match;
use crate::entry::EntryPath;
use crate::evaluator::{FIRST_INSERT_COUNT, compare_link};
use crate::row_state::Phase;
use crate::tables::{ANY_ORDINAL, Datum, Key, Presence, encode_key, encode_lookup_key, is_unknown};

/// One side of a link after the writes.
#[derive(Default)]
pub(super) struct LinkSide {
    pub values: Vec<Value>,
    /// The values before the rollback that is being tested, if it changes them.
    pub former_values: Option<Vec<Value>>,
    is_changed: bool,
    is_recent: bool,
}

impl LinkSide {
    fn set_former_values<'a>(&mut self, data: impl Iterator<Item = Option<&'a Datum>>) {
        for (index, datum) in data.enumerate().filter_map(|(index, item)| Some((index, item?))) {
            self.former_values.get_or_insert_with(|| self.values.clone())[index] =
                datum.get_certain_value().clone();
        }
    }

    fn get_former_values(&self) -> &[Value] {
        self.former_values.as_ref().unwrap_or(&self.values)
    }
}

/// The rows of one source that may be linked to the parent.
struct Matches<'a> {
    outcome: Outcome,
    /// The row that matches after the writes, or the only one that can.
    partner: Option<Binding<'a>>,
    seen_keys: HashSet<Key>,
    /// An entry lists every row that matched before the writes.
    has_list: bool,
}

impl<'a> Prover<'a> {
    pub(super) fn test_subquery(&mut self, source: usize) -> Outcome {
        let outcome = self.witnesses[source].unwrap_or_else(|| self.find_matches(source).outcome);
        *self.witnesses[source].insert(outcome)
    }

    /// Binds the partner of a join, and returns whether there is one.
    pub(super) fn bind_partner(&mut self, source: usize) -> Outcome {
        let compiled = &self.query.sources[source];
        let link = self.get_parent_side(source);
        let Matches { outcome, partner, .. } = self.find_matches(source);
        let is_left_join = compiled.kind == Some(LinkKind::LeftJoin);
        let is_by_key = compiled.table.is_key_covered(&compiled.link_columns);
        let mut binding =
            partner.filter(|_| !is_left_join || outcome.after == Truth::True).unwrap_or_default();
        binding.is_null = is_left_join && outcome.after == Truth::NotTrue;
        binding.is_replaced = link.is_changed
            || is_left_join && (outcome.may_gain || outcome.may_lose)
            || !is_by_key && binding.confirmed.is_none() && self.is_table_written(source);
        binding.is_recent = link.is_recent || is_left_join && outcome.is_recent;
        binding.is_rolled_back = link.former_values.is_some()
            || (is_left_join || !is_by_key)
                && (outcome.rollback.may_gain || outcome.rollback.may_lose);
        // The values of a partner that is not identified may have been written.
        let is_written = binding.row.is_none()
            && !binding.is_null
            && self.may_have_written_partner(source, &link);
        binding.is_replaced |= is_written;
        binding.may_only_be_lost = is_left_join
            && is_by_key
            && binding.row.is_none()
            && !link.is_changed
            && !outcome.may_gain
            && !is_written;
        self.bind_row(source, binding);
        outcome
    }

    fn is_table_written(&self, source: usize) -> bool {
        self.snapshot
            .rows
            .log
            .is_table_written(self.query.sources[source].table.id, self.snapshot.range.watermark)
    }

    fn may_have_written_partner(&mut self, source: usize, link: &LinkSide) -> bool {
        let compiled = &self.query.sources[source];
        match compiled.table.extract_key(&compiled.link_columns, &link.values) {
            Some(key) if !key.iter().any(is_unknown) => {
                self.get_row(source, encode_key(&key)).state.is_written
            }
            _ if self.standard != Standard::Retention => self.is_table_written(source),
            // An unrelated write must keep no ghost.
            _ => self.list_logged_keys(source).into_iter().any(|key| {
                let row = self.get_row(source, key);
                row.state.presence_after != Presence::Absent
                    && !(row.state.is_new && compiled.table.is_key_covered(&compiled.link_columns))
                    && compiled.table.columns.iter().any(|&column| row.is_changed(column))
            }),
        }
    }

    /// The keys of the rows of `source` that the log has, or none if it does not write their table.
    fn list_logged_keys(&self, source: usize) -> Vec<Key> {
        let (table, mut keys) = (self.query.sources[source].table.id, Vec::new());
        if self.is_table_written(source) {
            self.snapshot.rows.log.find_keys(
                table,
                (&[], &[]),
                &self.snapshot.range,
                usize::MAX,
                &mut keys,
            );
        }
        keys
    }

    /// Whether the writes to `row` of `source` may make a root match.
    fn may_admit_root(&mut self, source: usize, row: &SnapshotRow) -> bool {
        let (compiled, outcome) =
            (&self.query.sources[source], self.test_row(source, &row.id.key, false));
        let is_relinked = compiled.relation_columns.iter().any(|&column| row.is_changed(column));
        let may_gain = outcome.may_gain || is_relinked && outcome.after != Truth::NotTrue;
        let may_lose = outcome.may_lose || is_relinked && outcome.before != Truth::NotTrue;
        may_gain && compiled.is_positive != Some(false)
            || may_lose && compiled.is_positive != Some(true)
    }

    /// Returns the proven value of a link column after the writes, or else its last known value.
    fn get_link_value(&self, row: &SnapshotRow, column: usize) -> Value {
        let proven = self.prove_datum(row, column);
        if !is_unknown(&proven.value) && !proven.is_predicted {
            return proven.value.clone();
        }
        // A rejection suggests that the value which it restores is outdated.
        let is_restored = self.find_former_datum(row, column).is_some();
        // The server has copied the link that the origin had by then.
        let is_copied = row.estimate.get_write_id(column) > 0
            && row.estimate.get_datum(column, Phase::After).ordinal != ANY_ORDINAL;
        if !self.assumes_links || row.state.get_write_id(column) > 0 || is_restored || is_copied {
            return Value::Unknown;
        }
        let former = self.former_rows.get(&row.id).map(|(image, _)| image.get_value(column));
        // The log finds a written row by its image, which may be the newer copy.
        let estimated = row.estimate.get_value(column, Phase::After);
        let is_contradicted =
            |value: &Value| !is_unknown(value) && !is_unknown(estimated) && value != estimated;
        if row.state.is_written && former.is_some_and(is_contradicted) {
            return Value::Unknown;
        }
        let copies = [&*row.estimate, &row.state].into_iter().filter(|state| {
            Some(state.get_datum(column, Phase::After).ordinal) >= self.link_ordinal
        });
        let mut values =
            former.into_iter().chain(copies.map(|state| state.get_value(column, Phase::After)));
        values.find(|value| !is_unknown(value)).cloned().unwrap_or(Value::Unknown)
    }

    pub(super) fn get_side(&self, row: &SnapshotRow, columns: &[usize]) -> LinkSide {
        let mut side = LinkSide {
            values: columns.iter().map(|&column| self.get_link_value(row, column)).collect(),
            former_values: None,
            is_changed: columns.iter().any(|&column| row.is_changed(column)),
            is_recent: columns.iter().any(|&column| self.is_recent(row, column)),
        };
        side.set_former_values(columns.iter().map(|&column| self.find_former_datum(row, column)));
        side
    }

    fn get_parent_side(&self, source: usize) -> LinkSide {
        let compiled = &self.query.sources[source];
        let (parent, columns) = (&self.bindings[compiled.parent], &compiled.parent_link_columns);
        let mut side = match &parent.row {
            Some(row) => self.get_side(row, columns),
            None => {
                let value = if parent.is_null { Value::Null } else { Value::Unknown };
                LinkSide { values: vec![value; columns.len()], ..LinkSide::default() }
            }
        };
        side.is_changed |= parent.is_replaced && !columns.is_empty();
        side.is_recent |= parent.is_recent;
        side.set_former_values(
            columns.iter().map(|&column| self.find_bound_former_datum(compiled.parent, column)),
        );
        side
    }

    fn find_matches(&mut self, source: usize) -> Matches<'a> {
        let link = self.get_parent_side(source);
        let parent_path = self.bindings[self.query.sources[source].parent].confirmed.clone();
        if (parent_path.is_none() || link.is_changed)
            && let Some(sibling) = self.find_sibling(source, &link.values)
        {
            self.has_read_sibling = true;
            let LinkSide { is_changed, is_recent, .. } = link;
            let link = LinkSide { is_changed: false, ..link };
            let mut matches = self.test_candidates(source, link, Some(sibling));
            if is_changed {
                let Outcome { after, is_recent: has_recent_match, rollback, .. } = matches.outcome;
                matches.outcome =
                    Outcome::new(Truth::Unknown, after, true, is_recent || has_recent_match)
                        .with_rollback(rollback);
            }
            return matches;
        }
        self.test_candidates(source, link, parent_path)
    }

    /// `parent_path` is in an entry that lists the matches before the writes.
    fn test_candidates(
        &mut self,
        source: usize,
        link: LinkSide,
        parent_path: Option<EntryPath<'a>>,
    ) -> Matches<'a> {
        let (snapshot, compiled) = (self.snapshot, &self.query.sources[source]);
        let is_listed = parent_path.is_some();
        let mut matches = Matches {
            outcome: Outcome::NOT_TRUE,
            partner: None,
            seen_keys: HashSet::default(),
            has_list: is_listed,
        };
        for path in parent_path.iter().flat_map(|path| path.iter_children(source)) {
            self.test_candidate(source, &link, path.get_key(source), Some(path), &mut matches);
        }

        let key_values = (compiled.table.extract_key(&compiled.link_columns, &link.values))
            .or_else(|| self.find_clock_key(source));
        let is_link_known = !link.values.iter().any(is_unknown);
        let is_null = link.values.contains(&Value::Null);
        let (mut has_unlinked_changes, mut rollback) = (false, RollbackEffect::NONE);
        if let Some(key_values) = key_values.as_ref().filter(|_| is_link_known && !is_null) {
            self.test_candidate(source, &link, encode_key(key_values), None, &mut matches);
        } else if !is_null && matches.outcome.after != Truth::True {
            let (log, table) = (snapshot.rows.log, compiled.table.id);
            let lookup = if is_link_known {
                (&compiled.link_columns[..], &link.values[..])
            } else {
                (&[][..], &[][..])
            };
            let mut keys =
                Vec::from_iter(self.iter_rolled_back_rows(source).map(|row| row.key.clone()));
            rollback = self.find_parents_of_rollbacks(source, &mut keys);
            // The log has a written witness under the link of its image, which can be the older one.
            let former_rows = self.former_rows.iter().filter(|(row, (_, sources))| {
                self.standard == Standard::Retention
                    && sources.contains(&source)
                    && log.is_written(row, &snapshot.range)
            });
            keys.extend(former_rows.map(|(row, _)| row.key.clone()));
            if !self.is_parent_new(source) {
                log.find_unlinked_keys(table, lookup.0, &snapshot.range, &mut keys);
            }
            // The log finds a row by the link of its image, which may be older than the link position.
            if self.link_ordinal.is_some() {
                keys.extend(self.list_logged_keys(source));
            }
            has_unlinked_changes = !self.find_parents_of_writes(source, &mut keys);
            for members in snapshot.memberships.iter().filter(|_| is_link_known) {
                members.find_keys(table, lookup.0, lookup.1, &mut keys);
            }
            for insert_count_max in [FIRST_INSERT_COUNT, usize::MAX] {
                let has_all =
                    log.find_keys(table, lookup, &snapshot.range, insert_count_max, &mut keys);
                keys.sort_unstable();
                for key in keys.drain(..) {
                    self.test_candidate(source, &link, key, None, &mut matches);
                }
                if has_all || matches.outcome.after == Truth::True {
                    break;
                }
            }
            if matches.outcome.after != Truth::True && !self.is_parent_new(source) {
                for key in self.list_copies(source, &matches.seen_keys) {
                    self.test_candidate(source, &link, key, None, &mut matches);
                }
            }
        }

        // The rows that were not tested.
        let has_every_row =
            is_null || is_link_known && (key_values.is_some() || self.has_every_row(source, &link));
        let is_changed =
            link.is_changed || has_unlinked_changes || self.test_inputs(&compiled.outer_reads).0;
        let after = if has_every_row { Truth::NotTrue } else { Truth::Unknown };
        // The first match ends the search.
        let is_before_known = has_every_row
            && !link.is_changed
            && (key_values.is_some() || matches.outcome.after != Truth::True);
        let before = if is_before_known { Truth::NotTrue } else { Truth::Unknown };
        if link.former_values.is_some() {
            rollback = RollbackEffect::new(Truth::Unknown);
        } else if self.has_rolled_back_input(&compiled.outer_reads) {
            self.bind_row(source, Binding::default());
            let own_rollback = self.test_residual(source, false).rollback;
            rollback.may_gain |= own_rollback.may_gain;
            rollback.may_lose |= own_rollback.may_lose;
        }
        if has_every_row && link.former_values.is_none()
            || link.get_former_values().contains(&Value::Null)
        {
            rollback.former = Truth::NotTrue;
        }
        let others =
            Outcome::new(before, after, is_changed, link.is_recent).with_rollback(rollback);
        matches.outcome =
            matches.outcome.or(if is_listed { others.with_fact(Truth::NotTrue) } else { others });
        matches.outcome.rollback.may_lose &= !self.is_match_guaranteed(source, &link);
        matches
    }

    /// The key of the one row that `source` reads, if it is the clock of a large set.
    fn find_clock_key(&self, source: usize) -> Option<Vec<Value>> {
        if !self.snapshot.rows.members.is_partial || !self.query.plan.sources[source].is_clock() {
            return None;
        }
        let table = &self.query.sources[source].table;
        self.query.plan.sources[source].filter.iter().find_map(|conjunct| {
            let (column, unit) = find_implied_value(conjunct, &self.query.parameters)?;
            table.extract_key(&[table.columns[column]], &[unit])
        })
    }

    /// Whether a foreign key alone gives the parent a match.
    fn is_match_guaranteed(&self, source: usize, link: &LinkSide) -> bool {
        let (sources, own) = (&self.query.plan.sources, &self.query.plan.sources[source]);
        let is_not_null = |definition: &muster_plan::Link| {
            let (parent, mut pairs) = (&sources[definition.parent], definition.columns.iter());
            encode_lookup_key(&link.values).is_some()
                || self.query.sources[definition.parent].kind != Some(LinkKind::LeftJoin)
                    && pairs.all(|&(column, _)| !parent.table.columns[column].is_nullable)
        };
        own.filter.is_empty()
            && own.residual.is_empty()
            && own.link.iter().any(|item| item.has_foreign_key && is_not_null(item))
    }

    fn test_candidate(
        &mut self,
        source: usize,
        link: &LinkSide,
        key: Key,
        path: Option<EntryPath<'a>>,
        matches: &mut Matches<'a>,
    ) {
        if matches.outcome.after == Truth::True || !matches.seen_keys.insert(key.clone()) {
            return;
        }
        let compiled = &self.query.sources[source];
        let is_by_key = compiled
            .table
            .extract_key(&compiled.link_columns, &link.values)
            .is_some_and(|values| encode_key(&values) == key);
        let row = self.get_row(source, key);
        let side = self.get_side(&row, &compiled.link_columns);
        let is_changed = link.is_changed || side.is_changed && !row.state.is_new;
        let has_foreign_key =
            self.query.plan.sources[source].link.iter().any(|link| link.has_foreign_key);
        // A foreign key lets no confirmed row refer to a row whose insert is rejected.
        let is_unreferenced = has_foreign_key
            && !link.is_changed
            && self.recent.is_some_and(|recent| recent.rollbacks.has_insertion(&row.id));
        let is_assumed = || {
            let mut columns = compiled.link_columns.iter();
            columns.any(|&column| is_unknown(&self.prove_datum(&row, column).value))
        };
        let after = match compare_link(&link.values, &side.values) {
            _ if path.is_some() && !is_changed => Truth::True,
            // The root has left, so this witness may have moved. It must not hide a pending one.
            Truth::True if self.standard == Standard::Retention && is_assumed() => Truth::Unknown,
            Truth::Unknown if is_unreferenced => Truth::NotTrue,
            // No existing row refers to the key of a new one, so that row keeps no ghost.
            Truth::Unknown
                if self.standard == Standard::Retention
                    && row.state.is_new
                    && !link.is_changed
                    && compiled.table.is_key_covered(&compiled.link_columns) =>
            {
                Truth::NotTrue
            }
            Truth::Unknown
                if is_by_key && compiled.link_columns.len() == compiled.table.key.len() =>
            {
                Truth::True
            }
            truth => truth,
        };
        let before = match () {
            _ if path.is_some() => Truth::True,
            _ if is_changed => Truth::Unknown,
            _ => after,
        };
        self.linked_rows.extend([before, after].contains(&Truth::True).then(|| row.id.clone()));
        let mut outcome = Outcome::new(before, after, is_changed, link.is_recent || side.is_recent);
        if link.former_values.is_some() || side.former_values.is_some() && !is_unreferenced {
            let former = compare_link(link.get_former_values(), side.get_former_values());
            outcome = outcome.with_rollback(RollbackEffect::new(former));
        }
        let may_match =
            |outcome: Outcome| outcome.after != Truth::NotTrue || outcome.rollback.may_lose;
        let is_listed = path.is_some();
        let binding = Binding { row: Some(Rc::clone(&row)), confirmed: path, ..Binding::default() };
        if may_match(outcome) {
            self.bind_row(source, binding.clone());
            let filter =
                self.test_filter(source, &row, has_foreign_key && is_by_key && !link.is_changed);
            outcome = outcome.and(filter);
            // A membership that holds every match would have the row.
            let lacks_row = |index| row.holders.iter().all(|holder| holder.0 != index);
            if after == Truth::Unknown
                && !side.is_changed
                && !filter.may_gain
                && self.iter_complete_memberships(source, link).any(lacks_row)
            {
                outcome = outcome.with_disproof();
            }
            if may_match(outcome) {
                outcome = outcome.and(self.test_residual(source, is_listed));
            } else if !is_listed && !compiled.residual_reads.is_empty() {
                outcome = outcome.and(Outcome::from_truth(Truth::Unknown));
            }
        }
        // A write to a row that is not known to have been linked took no match away.
        let values_before = row.estimate.get_values(&compiled.link_columns, Phase::Before);
        outcome.is_recent &= link.is_recent
            || is_listed
            || after == Truth::True
            || compare_link(&link.values, &values_before) == Truth::True
            || side.is_recent
                && self
                    .snapshot
                    .rows
                    .log
                    .get_write_ids(&row.id, self.snapshot.range.watermark)
                    .len()
                    > 1;
        if !is_listed && matches.has_list {
            outcome = outcome.with_fact(Truth::NotTrue);
        }
        if outcome.after == Truth::True || is_by_key || is_listed && !is_changed {
            matches.partner = Some(binding);
        }
        matches.outcome = matches.outcome.or(outcome);
    }

    /// Appends the rows of `source` below which a write changes a subquery's row. Returns whether
    /// it could name all of them.
    fn find_parents_of_writes(&mut self, source: usize, keys: &mut Vec<Key>) -> bool {
        let (query, mut has_all) = (self.query, true);
        for &child in &query.sources[source].children {
            let compiled = &query.sources[child];
            if compiled.kind != Some(LinkKind::Subquery)
                && query.sources[source].kind == Some(LinkKind::Subquery)
            {
                continue;
            }
            let mut child_keys = self.list_logged_keys(child);
            // A root that has left stays only for a write that can bring it back.
            let needs_gain =
                self.standard == Standard::Retention && self.bindings[0].confirmed.is_none();
            child_keys.retain(|key| {
                let row = self.get_row(child, key.clone());
                // Only written rows refer to the key of a new row, and they are candidates anyway.
                !(row.state.is_new && compiled.table.is_key_covered(&compiled.link_columns))
                    && (row.state.replacement_id > 0
                        || query.iter_predicate_columns(child).any(|column| row.is_changed(column)))
                    && (!needs_gain
                        || compiled.kind != Some(LinkKind::Subquery)
                        || self.may_admit_root(child, &row))
            });
            has_all &= self.find_parents_of_writes(child, &mut child_keys);
            for key in child_keys {
                let row = self.get_row(child, key);
                let side = self.get_side(&row, &compiled.link_columns);
                let before = (side.is_changed && !row.state.is_new)
                    .then(|| row.state.get_values(&compiled.link_columns, Phase::Before));
                for values in before.into_iter().chain([side.values]) {
                    match query.sources[source]
                        .table
                        .extract_key(&compiled.parent_link_columns, &values)
                    {
                        Some(key_values) if !key_values.iter().any(is_unknown) => {
                            keys.push(encode_key(&key_values))
                        }
                        _ => has_all = false,
                    }
                }
            }
        }
        has_all
    }

    /// Whether `source` links to the key of a row that a pending mutation inserts. No existing row does.
    fn is_parent_new(&self, source: usize) -> bool {
        let compiled = &self.query.sources[source];
        self.bindings[compiled.parent].row.iter().any(|row| row.state.is_new)
            && self.query.sources[compiled.parent]
                .table
                .is_key_covered(&compiled.parent_link_columns)
    }

    /// The indexes of the memberships that hold every row of `source` with the values of `link`.
    fn iter_complete_memberships(
        &self,
        source: usize,
        link: &LinkSide,
    ) -> impl Iterator<Item = usize> {
        let (memberships, is_known) =
            (self.snapshot.memberships, !link.values.iter().any(is_unknown));
        (0..memberships.len()).filter(move |&index| {
            let has_partners = || self.has_partners(memberships[index], source, &link.values);
            is_known
                && holds_every_match(
                    memberships[index],
                    self.query,
                    source,
                    &link.values,
                    &has_partners,
                )
        })
    }

    /// Whether the candidates include every row with the known link values of `link`.
    fn has_every_row(&self, source: usize, link: &LinkSide) -> bool {
        let (snapshot, query) = (self.snapshot, self.query);
        let has_stored_matches = || {
            let fingerprint = query.get_lookup_fingerprint(source, &link.values);
            let mut ordinals = snapshot.rows.log.iter_lookup_ordinals(fingerprint, &snapshot.range);
            ordinals.any(|ordinal| ordinal == snapshot.progress.ordinal)
        };
        self.is_parent_new(source)
            || self.iter_complete_memberships(source, link).next().is_some()
            || snapshot.uses_images && has_stored_matches()
    }
}
