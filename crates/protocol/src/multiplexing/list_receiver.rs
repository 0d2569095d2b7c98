//! Keeps the updates that arrive as transfers until a checkpoint names their list.

use std::collections::BTreeMap;

use crate::{Checkpoint, Digest, MembershipUpdate, Subscription, SubscriptionId};

use super::repeated_lists::hash_lists;
use crate::multiplexing::repeated_lists::QueryKey;

struct List {
    query: QueryKey,
    /// The digest of the membership that the device has.
    digest: Option<Digest>,
    updates: Vec<MembershipUpdate>,
}

#[derive(Default)]
pub(super) struct ListReceiver {
    lists: BTreeMap<SubscriptionId, List>,
    /// The lists of the previous connection that have updates.
    interrupted: Vec<List>,
}

impl ListReceiver {
    pub fn start_connection(&mut self) {
        let lists = std::mem::take(&mut self.lists).into_values();
        self.interrupted = lists.filter(|list| !list.updates.is_empty()).collect();
    }

    pub fn hash_lists(&self) -> Option<Digest> {
        hash_lists(self.lists.values().map(|list| (&list.query, list.digest)))
    }

    /// Whether a list has an update that no checkpoint has named yet.
    pub fn has_waiting_update(&self) -> bool {
        self.lists.values().any(|list| !list.updates.is_empty())
    }

    /// If updates of the query are waiting, subscribes to what follows them.
    pub fn add_subscription(&mut self, subscription: &mut Subscription) {
        let (query, digest) =
            ((subscription.definition, subscription.arguments.clone()), subscription.digest);
        let is_continued = |list: &mut List| {
            list.query == query && list.digest == digest && !subscription.is_large_set
        };
        let earlier = self.interrupted.extract_if(.., is_continued).next();
        let updates = earlier.map(|list| list.updates).unwrap_or_default();
        subscription.digest = updates.last().map(|update| update.digest).or(digest);
        let digest = digest.filter(|_| !subscription.is_large_set);
        self.lists.insert(subscription.id, List { query, digest, updates });
    }

    pub fn remove_subscription(&mut self, id: SubscriptionId) {
        self.lists.remove(&id);
    }

    pub fn add_update(&mut self, id: SubscriptionId, update: MembershipUpdate) {
        self.lists.entry(id).and_modify(|list| list.updates.push(update));
    }

    /// The node continues from the device's summary, which lacks these updates.
    pub fn discard_updates(&mut self, id: SubscriptionId) {
        self.lists.entry(id).and_modify(|list| list.updates.clear());
    }

    /// Puts the waiting updates of the lists that `checkpoint` names before its own.
    pub fn complete_checkpoint(&mut self, checkpoint: &mut Checkpoint) {
        let mut earlier = Vec::new();
        let mut take_updates = |id: SubscriptionId, digest: Option<Digest>| {
            let Some(list) = self.lists.get_mut(&id) else { return false };
            let last_digest = list.updates.last().map(|update| update.digest);
            list.digest = digest.or(last_digest).or(list.digest);
            earlier.extend(list.updates.drain(..).map(|update| MembershipUpdate { id, ..update }));
            last_digest.is_some()
        };
        checkpoint.unchanged.retain(|&id| !take_updates(id, None));
        checkpoint
            .updates
            .iter()
            .for_each(|update| _ = take_updates(update.id, Some(update.digest)));
        checkpoint.updates.splice(..0, earlier);
    }
}
