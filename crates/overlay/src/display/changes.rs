//! Finds the root rows that a write, a checkpoint or a rejection may affect.

use std::hash::{Hash, Hasher};
use std::rc::Rc;
use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::LinkKind;
use muster_plan::Truth;
use xxhash_rust::xxh3::Xxh3Default;

use super::{Changes, Display, Environment};
use crate::affected_roots::AffectedRoots;
use crate::entry::EntryPath;
use crate::log::Log;
use crate::members::{MemberChanges, Members, get_root_key};
use crate::mutation::LoggedMutation;
use crate::query_rows::QueryRows;
use crate::rollbacks::Rollbacks;
use crate::row_state::{Phase, RowState};
use crate::tables::{Key, RowId, TableId};
use crate::{Progress, Row};

/// The base rows that a change may affect, each with its state before the change. The state is
/// `None` for a row that the query reads only as a root.
#[derive(Default)]
pub(crate) struct ChangedRows {
    states: HashMap<RowId, Option<Rc<RowState>>>,
    /// The change can alter whether a lookup is known to be complete, with every state equal.
    has_lookups: bool,
}

impl ChangedRows {
    fn add_row(&mut self, rows: &QueryRows, row: &RowId) {
        let mut sources = rows.query.iter_sources(row.table).peekable();
        if sources.peek().is_some() {
            let is_root_only = sources.all(|source| source == 0);
            self.states.insert(row.clone(), (!is_root_only).then(|| rows.get_state(row)));
        }
    }

    fn add_mutation(&mut self, rows: &QueryRows, mutation: &LoggedMutation) {
        self.has_lookups |= !mutation.complete_lookups.is_empty()
            && rows.query.sources.iter().any(|source| source.needs_complete_lookup);
        for row in mutation.iter_rows() {
            if self.has_lookups || !rows.log.is_image_repeated(row, mutation) {
                self.add_row(rows, row);
            }
        }
    }
}

impl Display {
    /// Makes the next result decide every root again.
    pub fn invalidate(&mut self) {
        self.changes.is_total = true;
    }

    /// A large set's entry of `table` can have the link from a written row with a hashed key to a root.
    pub fn record_loaded_entries(&mut self, table: TableId) {
        let is_read = self
            .query
            .unhashed
            .iter()
            .any(|item| item.sources.len() > 1 && item.reads_table(table));
        self.changes.is_total |= self.has_hashed_write && is_read;
    }

    pub fn record_rollbacks(&mut self, rollbacks: &Arc<Rollbacks>) {
        self.invalidate();
        match &mut self.changes.rollbacks {
            Some(earlier) => Arc::make_mut(earlier).merge(rollbacks),
            None => self.changes.rollbacks = Some(rollbacks.clone()),
        }
    }

    /// Call before `mutation` is appended to the log, and `record_changed_rows` afterwards.
    pub fn prepare_write(
        &mut self,
        members: &Members,
        log: &Log,
        mutation: &LoggedMutation,
    ) -> ChangedRows {
        let mut changed_rows = ChangedRows::default();
        let new_images =
            mutation.images.iter().filter(|(row, image)| !log.has_last_image(row, image));
        let unlisted_rows =
            mutation.iter_written_rows().chain(new_images.map(|(row, _)| row)).filter(|row| {
                self.query.hashed_tables.contains(&row.table)
                    || self.origin_tables.contains(&row.table)
            });
        self.changes.rows.extend(unlisted_rows.cloned());
        self.has_new_linked_write |= (mutation.iter_written_rows())
            .any(|row| self.query.iter_sources(row.table).any(|source| source > 0));
        if !self.changes.is_total
            && mutation.iter_rows().any(|row| self.query.reads_table(row.table))
        {
            changed_rows.add_mutation(&QueryRows::new(members, log, &[]), mutation);
        }
        changed_rows
    }

    /// Makes the new members of `changes` count as rows of the last result.
    pub fn assume_members_shown(&mut self, changes: &MemberChanges) {
        for (key, row) in changes {
            self.changes.former_members.entry(key.clone()).or_insert_with(|| row.clone());
        }
    }

    /// The entries that `members` has lost since the last result.
    pub fn iter_deleted_members<'a>(
        &'a self,
        members: &'a Members,
    ) -> impl Iterator<Item = &'a Arc<Row>> {
        let former = self.changes.former_members.iter();
        former.filter(|(key, _)| members.get_row(key).is_none()).filter_map(|(_, row)| row.as_ref())
    }

    /// Call before `members` changes, and `record_changed_rows` afterwards.
    pub fn prepare_advance(
        &mut self,
        members: &Members,
        log: &Log,
        changes: &MemberChanges,
        is_exhaustive: bool,
        progress: Progress,
    ) -> ChangedRows {
        self.changes.former_members.reserve(changes.len());
        self.changes.roots.reserve(changes.len());
        for (key, _) in changes {
            self.changes
                .former_members
                .entry(key.clone())
                .or_insert_with(|| members.get_row(key).cloned());
            self.changes.roots.insert(key.clone());
        }
        let (old_watermark, watermark) = (members.progress.watermark, progress.watermark);
        self.changes.is_total |=
            watermark != old_watermark && self.query.is_hashed_table_written(log, old_watermark);
        let pending_count = log.get_last_id().saturating_sub(watermark);
        let step_count = watermark.saturating_sub(old_watermark) + changes.len() as u64;
        self.changes.is_total |= watermark < old_watermark
            || is_exhaustive != members.is_exhaustive
            || step_count > pending_count;

        let mut changed_rows = ChangedRows::default();
        if self.changes.is_total || !self.query.is_written(log, old_watermark) {
            return changed_rows;
        }
        let rows = QueryRows::new(members, log, &[]);
        for mutation in
            log.iter_after(old_watermark).take_while(|mutation| mutation.id <= watermark)
        {
            changed_rows.add_mutation(&rows, mutation);
        }
        if changed_rows.has_lookups {
            // Any root may have used a lookup of a mutation that the membership now reflects.
            self.changes.roots.extend(self.entries.keys().cloned());
        }
        for entry in changes.iter().flat_map(|(key, row)| row.iter().chain(members.get_row(key))) {
            EntryPath::new(&self.query, entry.get_fields())
                .visit_all_rows(|_, row, _| changed_rows.add_row(&rows, &row));
        }
        changed_rows
    }

    pub fn record_changed_rows(&mut self, members: &Members, log: &Log, changed_rows: ChangedRows) {
        if changed_rows.states.is_empty() {
            return;
        }
        let (rows, query) = (QueryRows::new(members, log, &[]), &self.query);
        let (mut roots, mut indirect_roots) = (AffectedRoots::default(), AffectedRoots::default());
        let (has_known_links, mut has_new_partner) =
            (query.has_known_links(), changed_rows.has_lookups);
        for (row, previous) in changed_rows.states {
            if row.table == query.sources[0].table.id {
                roots.keys.insert(row.key.clone());
            }
            if let Some(previous) = previous {
                let state = rows.get_state(&row);
                let may_match_any_root =
                    |source: usize| source > 0 && query.may_be_unlinked_match(source, &state);
                if *state != *previous && query.iter_sources(row.table).any(may_match_any_root) {
                    roots.keys.extend(self.entries.keys().cloned());
                }
                has_new_partner |= *state != *previous || changed_rows.has_lookups;
                let is_never_match = |source: usize| {
                    source == 0
                        || !query.sources[source]
                            .table
                            .is_key_covered(&query.sources[source].link_columns)
                            && query
                                .test_filter(source, |column| state.get_value(column, Phase::After))
                                == Truth::NotTrue
                };
                let is_inert = *state == *previous
                    || state.is_new
                        && !previous.is_written
                        && query.iter_sources(row.table).all(is_never_match);
                if !is_inert || changed_rows.has_lookups {
                    // The image of a subquery's row can link a member to a written row below it.
                    let has_written_child = query.sources.iter().any(|source| {
                        let parent = &query.sources[source.parent];
                        parent.kind == Some(LinkKind::Subquery)
                            && parent.table.id == row.table
                            && log.is_table_written(source.table.id, rows.range.watermark)
                    });
                    let is_targeted = state.is_written
                        || previous.is_written
                        || previous.is_disputed
                        || has_written_child;
                    let roots = if has_known_links && !is_targeted {
                        &mut indirect_roots
                    } else {
                        &mut roots
                    };
                    roots.add_row(&rows, &row, Some(&previous));
                }
            }
            self.changes.rows.insert(row);
        }
        // A restart would find the new image of a partner, even if no known link leads from it to the root.
        if has_new_partner {
            roots.keys.extend(self.hidden_roots.iter().cloned());
        }
        // A row that no mutation writes cannot affect a member that depends on no write.
        let may_be_affected =
            |key: &Key| self.entries.contains_key(key) || members.get_row(key).is_none();
        self.changes
            .roots
            .extend(indirect_roots.keys.into_iter().filter(may_be_affected).chain(roots.keys));
    }

    /// The memberships that share a table with this query, the newest first.
    fn iter_evidence<'a>(
        &self,
        environment: &Environment<'a>,
    ) -> impl Iterator<Item = &'a Members> {
        let memberships = environment.memberships.iter().copied();
        memberships.filter(|membership| {
            membership.query.sources.iter().any(|source| self.is_evidence_table(source.table.id))
        })
    }

    fn is_evidence_table(&self, table: TableId) -> bool {
        self.query.reads_table(table)
            || self.query.hashed_tables.contains(&table)
            || self.origin_tables.contains(&table)
    }

    /// The hash stays equal over checkpoints that change no row of this query's tables in any membership.
    fn hash_evidence(&self, environment: &Environment) -> u64 {
        let (log, mut hasher) = (environment.log, Xxh3Default::new());
        (log.get_last_id(), environment.decided_id).hash(&mut hasher);
        let memberships = Vec::from_iter(self.iter_evidence(environment));
        let positions = memberships.chunk_by(|left, right| left.progress == right.progress);
        for (position, memberships) in positions.enumerate() {
            for members in memberships {
                // Every position after the newest image is equally far from the images.
                let ordinal =
                    members.progress.ordinal.min(log.newest_image_ordinal.saturating_add(1));
                let sources = members.query.sources.iter().enumerate();
                let change_count: u64 = (sources
                    .filter(|(_, item)| self.is_evidence_table(item.table.id)))
                .map(|(source, _)| members.change_counts.get_count(source))
                .sum();
                let identity = (Arc::as_ptr(&members.query), change_count, members.is_exhaustive);
                (identity, position, ordinal, members.progress.watermark).hash(&mut hasher);
            }
        }
        hasher.finish()
    }

    /// Whether an entry that depends on other memberships must be decided again.
    pub fn has_outdated_evidence(&self, environment: &Environment) -> bool {
        !self.evidence_roots.is_empty() && self.hash_evidence(environment) != self.evidence_hash
    }

    /// Identifies the log and the memberships that a result reads, with their exact positions.
    pub fn hash_inputs(&self, environment: &Environment) -> u64 {
        let mut hasher = Xxh3Default::new();
        (environment.log.change_count, environment.decided_id).hash(&mut hasher);
        for members in self.iter_evidence(environment) {
            let Progress { ordinal, watermark } = members.progress;
            let entries =
                (members.change_counts.total, members.is_exhaustive, members.loaded_roots.len());
            (Arc::as_ptr(&members.query), ordinal, watermark, entries).hash(&mut hasher);
        }
        hasher.finish()
    }

    /// The roots of a window whose rank rests on a proof from before a change of a linked table.
    /// Such a proof can rest on the absence of writes to the whole table.
    pub(super) fn list_outdated_roots(&self) -> Vec<Key> {
        let windows =
            self.window.iter().filter(|_| !self.entries.is_empty() && self.link_version > 0);
        let displacing = windows.clone().flat_map(|window| window.iter_displacing_rows());
        // While writes may remove any row, the LIMIT cuts none of these.
        let entering = (windows.clone().filter(|_| self.unknown_target_writes.may_remove_rows()))
            .flat_map(|window| window.iter_unordered_rows())
            .filter(|row| self.find_shown_row(None, Some(row)).is_none());
        (displacing.chain(entering).map(|row| get_root_key(&self.query, row)))
            .chain(windows.flat_map(|window| window.iter_shown_roots().cloned()))
            .filter(|key| {
                self.entries.get(key).is_some_and(|entry| entry.link_version < self.link_version)
            })
            .collect()
    }

    /// Adds the roots that depend on something other than the links of the changed rows.
    pub(super) fn add_dependent_roots(
        &mut self,
        rows: &QueryRows,
        environment: &Environment,
        changes: &mut Changes,
    ) {
        let progress = rows.members.progress;
        let has_new_evidence = self.evidence_version.get() != environment.evidence_version && {
            let hash = self.hash_evidence(environment);
            std::mem::replace(&mut self.evidence_hash, hash) != hash
        };
        changes.has_new_evidence = has_new_evidence;
        // Newer data can link a disputed row to any root.
        changes.is_total |=
            has_new_evidence && rows.log.get_last_rejected_id() > progress.watermark;
        // It can also link a settled root to a row that was written after that root's proof.
        changes.is_total |= has_new_evidence && std::mem::take(&mut self.has_new_linked_write);
        if changes.is_total {
            let mut roots = AffectedRoots::default();
            let mutations = rows
                .log
                .iter_after(progress.watermark)
                .take_while(|_| self.query.is_written(rows.log, progress.watermark));
            for row in mutations.flat_map(|mutation| mutation.iter_written_rows()) {
                if self.query.reads_table(row.table) {
                    changes.rows.insert(row.clone());
                    roots.add_row(rows, row, None);
                } else if self.query.hashed_tables.contains(&row.table) {
                    changes.rows.insert(row.clone());
                }
            }
            changes.roots.extend(roots.keys);
        }
        let is_behind = environment.decided_id > progress.watermark
            || self
                .iter_evidence(environment)
                .next()
                .is_some_and(|newest| newest.progress.ordinal > progress.ordinal);
        if changes.is_total || has_new_evidence && is_behind {
            changes.roots.extend(self.entries.keys().cloned());
        } else if has_new_evidence {
            changes.roots.extend(self.evidence_roots.iter().cloned());
        }
        // Only a proof may know the link values by which such a row reaches a root.
        let has_indirect_link = changes.rows.iter().any(|row| {
            self.query.iter_sources(row.table).any(|source| self.query.is_linked_indirectly(source))
        });
        let is_affected = |key: &&Key| has_indirect_link || self.entries[*key].is_disputed;
        changes.roots.extend(self.history_roots.iter().filter(is_affected).cloned());
        for row in changes.rows.iter().filter(|_| !changes.is_total) {
            let is_watching = |key: &&Key| self.entries[*key].watched_rows.contains(row);
            changes.roots.extend(self.watchers.iter_keys(row).filter(is_watching).cloned());
        }
        let is_linked = |row: &RowId| self.query.iter_sources(row.table).any(|source| source > 0);
        self.link_version += u64::from(changes.rows.iter().any(is_linked));
        if has_new_evidence {
            changes.rows.extend(self.unknown_target_writes.evidence_rows.iter().cloned());
        }
    }
}
