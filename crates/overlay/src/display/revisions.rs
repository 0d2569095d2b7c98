//! What the undecided writes have replaced in the retained rows, so that an undo can restore it.
//!
//! A retained row has the effects of the writes that it was shown with, and no other copy may have its values.

use std::collections::{BTreeMap, BTreeSet};

use muster_plan::{ColumnRef, Truth, Value};
use serde::{Deserialize, Serialize};

use super::decision::{Decider, Previous};
use super::entry::ValueOrdinals;
use super::retained::RetainedRoot;
use super::{Display, Environment, PendingEntry};
use crate::compiled::CompiledQuery;
use crate::log::Log;
use crate::mutation::LoggedMutation;
use crate::query_rows::QueryRows;
use crate::tables::{Key, RowId};
use crate::{MutationId, Progress, RowList};

/// For each root, the states that it had before some writes, the oldest first. Each has the last of those writes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Revisions<T>(BTreeMap<Vec<u8>, Vec<(MutationId, T)>>);

impl<T> Default for Revisions<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Revisions<T> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns false if `key` already has a state from before `write_id`.
    pub fn add_state(&mut self, key: &[u8], write_id: MutationId, state: T) -> bool {
        let states = self.0.entry(key.to_vec()).or_default();
        let is_new = states.last().is_none_or(|last| last.0 < write_id);
        states.extend(is_new.then_some((write_id, state)));
        is_new
    }

    pub fn iter_states_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.values_mut().flatten().map(|(_, state)| state)
    }

    /// Takes over the states that `other` has for the selected keys.
    pub fn copy_keys(&mut self, other: Self, is_selected: impl Fn(&[u8]) -> bool) {
        self.0.extend(other.0.into_iter().filter(|(key, _)| is_selected(key)));
    }

    pub fn remove_key(&mut self, key: &[u8]) {
        self.0.remove(key);
    }

    /// Drops the states from before the writes up to `decided_id`, and returns whether there were any.
    pub fn remove_decided(&mut self, decided_id: MutationId) -> bool {
        let mut has_changed = false;
        self.0.retain(|_, states| {
            let count = states.partition_point(|state| state.0 <= decided_id);
            has_changed |= states.drain(..count).count() > 0;
            !states.is_empty()
        });
        has_changed
    }

    /// Removes the states from before undone writes, and returns the oldest of each key.
    pub fn take_undone(&mut self, log: &Log) -> Vec<(Vec<u8>, T)> {
        let mut restored = Vec::new();
        self.0.retain(|key, states| {
            let index = states.iter().position(|state| log.is_undone(state.0));
            let oldest = index.and_then(|index| states.drain(index..).next());
            restored.extend(oldest.map(|(_, state)| (key.clone(), state)));
            !states.is_empty()
        });
        restored
    }
}

/// The keys of the roots that are shown beyond the LIMIT.
pub(crate) type Overflow = BTreeSet<Vec<u8>>;

/// The state is whether the root was in the [`Overflow`].
impl Revisions<bool> {
    /// Returns whether `old` and `new` differ.
    pub fn add_difference(&mut self, write_id: MutationId, old: &Overflow, new: &Overflow) -> bool {
        for key in old.symmetric_difference(new) {
            self.add_state(key, write_id, old.contains(key));
        }
        old != new
    }

    /// Makes `overflow` what it was before the undone writes.
    pub fn restore_overflow(&mut self, log: &Log, overflow: &mut Overflow) {
        for (key, was_shown) in self.take_undone(log) {
            if was_shown {
                overflow.insert(key)
            } else {
                overflow.remove(&key)
            };
        }
    }
}

/// What a result had of a root. `None` if the memberships and the log determine that.
pub(super) type RootState = Option<FormerRoot>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FormerRoot {
    pub root: RetainedRoot,
    /// The encoding of `root` omits them.
    pub value_ordinals: Vec<ValueOrdinals>,
    /// `root` reflects the rejections up to this mutation.
    pub rejected_id: MutationId,
}

/// The fields, other than those of the key, that depend on a column which one of `writes` assigns in its row.
fn list_assigned_fields(query: &CompiledQuery, writes: &[(&RowId, &LoggedMutation)]) -> Vec<usize> {
    let is_input_assigned = |(source, number): (usize, usize)| {
        (writes.iter().filter(|(row, _)| row.table == query.sources[source].table.id))
            .any(|(row, mutation)| mutation.iter_assigned_columns(row).any(|other| other == number))
    };
    let is_assigned = |&column: &ColumnRef| {
        is_input_assigned((column.source, query.get_column_number(column)))
            || query.iter_partner_columns(column.source).any(is_input_assigned)
    };
    let fields =
        (0..query.field_reads.len()).filter(|field| !query.plan.key_fields.contains(field));
    fields.filter(|&field| query.field_reads[field].columns.iter().any(is_assigned)).collect()
}

/// The state of a root before a decision changes it.
pub(super) struct RootRevision {
    write_id: MutationId,
    state: RootState,
    /// It is the root's last confirmed entry, which is newer than every earlier revision.
    is_member: bool,
}

impl Display {
    /// The last write that is not undone or decided, if the last result precedes it.
    pub(super) fn find_new_write(&self, environment: &Environment) -> Option<MutationId> {
        environment.log.find_last_write_after(self.valid_id.get().max(environment.decided_id))
    }

    /// Returns what an undo needs if `entry` replaces that of `previous`.
    pub(super) fn create_revision(
        &self,
        decider: &Decider,
        key: &Key,
        previous: &Previous,
        entry: Option<&PendingEntry>,
    ) -> Option<RootRevision> {
        let (QueryRows { members, log, .. }, decided_id) =
            (decider.rows, decider.environment.decided_id);
        let query = self.query.unhashed.as_deref().unwrap_or(&self.query);
        let list_writes = |after_id| {
            let entries = previous.entry.into_iter().chain(entry);
            let rows = entries.flat_map(|item| item.written_rows.iter().chain(&item.watched_rows));
            let ids = rows
                .flat_map(|row| log.get_write_ids(row, after_id).iter().map(move |&id| (row, id)));
            Vec::from_iter(ids.filter_map(|(row, id)| Some((row, &**log.get_mutation(id)?))))
        };
        let find_last_write = || list_writes(decided_id).into_iter().max_by_key(|write| write.1.id);
        let create_state = |root: RetainedRoot| {
            let ids = previous.recent.rollbacks.mutations.iter().map(|mutation| mutation.id - 1);
            let rejected_id = ids.min().unwrap_or(log.get_last_rejected_id());
            FormerRoot { value_ordinals: root.list_value_ordinals(), root, rejected_id }
        };
        if let Some((old, member)) =
            previous.entry.zip(previous.member).filter(|_| members.get_row(key).is_none())
        {
            let write_id =
                if previous.row.is_some() { find_last_write()?.1.id } else { old.removal_id };
            let (old_id, watermark) = (self.shown_progress.watermark, members.progress.watermark);
            let mut root = RetainedRoot::from_member(
                key,
                member,
                Progress { watermark, ..self.shown_progress },
            );
            root.set_value_ordinals(
                (0..self.query.sources.len())
                    .map(|source| previous.get_value_ordinals(source))
                    .collect(),
            );
            // The log can lose the writes that the checkpoint accepts, so the state must have their values.
            if let Some(shown) = previous.row.filter(|_| watermark > old_id) {
                let (accepted, pending): (Vec<_>, _) =
                    list_writes(old_id).into_iter().partition(|write| write.1.id <= watermark);
                let [accepted, pending] =
                    [accepted, pending].map(|writes| list_assigned_fields(query, &writes));
                for (field, reads) in query.field_reads.iter().enumerate() {
                    let value = &shown.get_fields()[field];
                    let is_relinked = old.has_changed_link || !reads.subqueries.is_empty();
                    if !pending.contains(&field) && !is_relinked {
                        root.set_value(field, value.clone(), shown.is_predicted(field));
                    } else if *value != member.get_fields()[field]
                        && (is_relinked || accepted.contains(&field) || !log.contains(old_id + 1))
                    {
                        root.set_value(field, Value::Unknown, false);
                    }
                }
            }
            let state = Some(create_state(root));
            return (write_id > decided_id).then_some(RootRevision {
                write_id,
                state,
                is_member: true,
            });
        }
        let [old, new] = [previous.entry, entry].map(|item| {
            let item = item.filter(|item| item.history.is_some())?;
            Some(item.row.as_ref().map(|row| row.get_fields()))
        });
        if old == new {
            return None;
        }
        let new_write_id = match self.result {
            Some(_) => self.find_new_write(decider.environment),
            None => {
                let shown_id = previous.entry.map_or(0, |_| previous.recent.shown_id);
                log.find_last_write_after(shown_id.max(decided_id))
            }
        };
        let root = match (previous.entry, previous.row) {
            (Some(_), _) => self.export_root(key, true),
            (None, row) => row.map(|row| RetainedRoot::from_member(key, row, self.shown_progress)),
        };
        let (write_id, root) = match new_write_id {
            Some(id) => (id, root),
            // A checkpoint can give a row the values of earlier writes. Its refusal or removal outlasts an undo.
            None => {
                let (row, last) = new.flatten().and_then(|_| find_last_write())?;
                let writes = list_writes(members.progress.watermark);
                let is_cause = writes.iter().all(|write| write.1.id == last.id)
                    || last.test_admission(query, |other| other == row) == Truth::True;
                let fields = list_assigned_fields(query, &list_writes(decided_id));
                let root = root.filter(|_| old.is_some() || !is_cause);
                (last.id, root.map(|root| root.without_values(&fields, decided_id)))
            }
        };
        Some(RootRevision { write_id, state: root.map(create_state), is_member: false })
    }

    pub(super) fn add_revision(&mut self, key: &Key, revision: Option<RootRevision>) {
        let Some(RootRevision { write_id, state, is_member }) = revision else { return };
        if is_member {
            self.root_revisions.remove_key(key);
        }
        self.is_history_changed |= self.root_revisions.add_state(key, write_id, state);
    }

    /// Records that the store lacked the roots which the LIMIT had cut, and which the writes up to `write_id`
    /// have moved into `shown`. No decision has changed them.
    pub(super) fn record_uncut_roots(&mut self, write_id: MutationId, shown: &RowList) {
        let Some(former) = self.result.as_ref().filter(|_| self.window.is_some()) else { return };
        for key in &self.history_roots {
            let is_uncut = self.entries[key].row.as_ref().is_some_and(|row| {
                shown.find_row(row.get_sort_key()).is_some()
                    && former.rows.find_row(row.get_sort_key()).is_none()
            });
            self.is_history_changed |=
                is_uncut && self.root_revisions.add_state(key, write_id, None);
        }
    }

    /// Records the roots that the writes up to `write_id` have moved into or out of `former_overflow`.
    pub(super) fn record_overflow(&mut self, write_id: MutationId, former_overflow: &Overflow) {
        let overflow = self.list_overflow();
        self.is_history_changed |=
            self.overflow_revisions.add_difference(write_id, former_overflow, &overflow);
    }
}
