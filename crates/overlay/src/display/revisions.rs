//! What the undecided writes have replaced in the retained rows, so that an undo can restore it.
//!
//! A retained row has the effects of the writes that it was shown with, and no other copy may have its values.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::decision::{Decider, Previous};
use super::entry::ValueOrdinals;
use super::retained::RetainedRoot;
use super::{Display, PendingEntry};
use crate::MutationId;
use crate::log::Log;
use crate::tables::Key;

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
            if was_shown { overflow.insert(key) } else { overflow.remove(&key) };
        }
    }
}

/// What the store had of a root, with the value ordinals that the encoding of [`RetainedRoot`] omits.
pub(super) type RootState = Option<(RetainedRoot, Vec<ValueOrdinals>)>;

/// The state of a root before a decision changes it.
pub(super) struct RootRevision {
    write_id: MutationId,
    state: RootState,
    /// It is the root's last confirmed entry, which is newer than every earlier revision.
    is_member: bool,
}

impl Display {
    /// Returns what an undo needs if `entry` replaces that of `previous`.
    pub(super) fn create_revision(
        &self,
        decider: &Decider,
        key: &Key,
        previous: &Previous,
        entry: Option<&PendingEntry>,
    ) -> Option<RootRevision> {
        let (log, decided_id) = (decider.rows.log, decider.environment.decided_id);
        let find_last_write = || {
            let entries = previous.entry.into_iter().chain(entry);
            let rows = entries.flat_map(|item| item.written_rows.iter().chain(&item.watched_rows));
            rows.filter_map(|row| log.get_write_ids(row, decided_id).last().copied()).max()
        };
        let has_left = previous.entry.is_some() && decider.rows.members.get_row(key).is_none();
        if let Some(member) = previous.member.filter(|_| has_left) {
            let progress = self.shown_progress;
            let state = Some(RetainedRoot::from_member(key, member, progress).with_ordinals());
            return Some(RootRevision { write_id: find_last_write()?, state, is_member: true });
        }
        let [old, new] = [previous.entry, entry].map(|item| {
            let item = item.filter(|item| item.history.is_some())?;
            Some(item.row.as_ref().map(|row| row.get_fields()))
        });
        if old == new {
            return None;
        }
        let shown_id = match self.result {
            None if previous.entry.is_none() => 0,
            _ => previous.recent.shown_id,
        };
        let write_id = log.find_last_write_after(shown_id.max(decided_id));
        // A checkpoint can give a row the values of a write, but its refusal or removal outlasts an undo.
        let write_id = write_id.or_else(|| new.flatten().and_then(|_| find_last_write()))?;
        let root = old.and_then(|_| self.export_root(key, false));
        Some(RootRevision { write_id, state: root.map(RetainedRoot::with_ordinals), is_member: false })
    }

    pub(super) fn add_revision(&mut self, key: &Key, revision: Option<RootRevision>) {
        let Some(RootRevision { write_id, state, is_member }) = revision else { return };
        if is_member {
            self.root_revisions.remove_key(key);
        }
        self.is_history_changed |= self.root_revisions.add_state(key, write_id, state);
    }

    /// Records the roots that the writes up to `write_id` have moved into or out of `former_overflow`.
    pub(super) fn record_overflow(&mut self, write_id: MutationId, former_overflow: &Overflow) {
        let overflow = self.list_overflow();
        self.is_history_changed |=
            self.overflow_revisions.add_difference(write_id, former_overflow, &overflow);
    }
}
