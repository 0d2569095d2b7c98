//! One digest in `Hello` for all the lists that a device had at the end of its previous connection.
//!
//! The digest covers each list's query and membership, so a node that remembers anything else
//! notices that and asks for the subscriptions.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use muster_plan::DefinitionId;
use xxhash_rust::xxh3::xxh3_128;

use crate::{Digest, Subscription, SubscriptionId, append_item};

/// Identifies a query on any connection with the same claims.
pub(super) type QueryKey = (DefinitionId, Bytes);

/// The digests that one checkpoint has replaced.
pub(super) type ReplacedDigests = Vec<(SubscriptionId, Option<Digest>)>;

/// `lists` are in the order of their ids. Those without a membership are left out.
pub(super) fn hash_lists<'a>(
    lists: impl Iterator<Item = (&'a QueryKey, Option<Digest>)>,
) -> Option<Digest> {
    let mut bytes = Vec::new();
    lists.filter(|(_, digest)| digest.is_some()).for_each(|list| append_item(&list, &mut bytes));
    (!bytes.is_empty()).then(|| Digest(xxh3_128(&bytes).to_le_bytes()))
}

/// What a node has sent on a connection that has ended.
#[derive(Default)]
pub(super) struct PreviousLists {
    pub lists: BTreeMap<SubscriptionId, (QueryKey, Option<Digest>)>,
    /// Oldest first. The device may have any number of these checkpoints.
    pub unacknowledged: VecDeque<ReplacedDigests>,
}

impl PreviousLists {
    pub fn get_size(&self) -> usize {
        let get_size = |list: &(QueryKey, _)| 2 * size_of_val(list) + list.0.1.len();
        self.lists.values().map(get_size).sum()
    }

    /// Adds the lists that `expected` stands for, with the lowest ids that `subscriptions` lacks.
    pub fn restore(mut self, expected: Digest, subscriptions: &mut Vec<Subscription>) -> bool {
        while hash_lists(self.lists.values().map(|(query, digest)| (query, *digest)))
            != Some(expected)
        {
            let Some(replaced) = self.unacknowledged.pop_back() else { return false };
            for (id, digest) in replaced {
                self.lists.entry(id).and_modify(|list| list.1 = digest);
            }
        }
        let used_ids = std::collections::BTreeSet::from_iter(
            subscriptions.iter().map(|subscription| subscription.id),
        );
        let ids = (0..).filter(|id| !used_ids.contains(id));
        let lists = self.lists.into_values().filter(|(_, digest)| digest.is_some());
        subscriptions.extend(lists.zip(ids).map(|(((definition, arguments), digest), id)| {
            Subscription { id, definition, arguments, digest, is_large_set: false }
        }));
        subscriptions.sort_by_key(|subscription| subscription.id);
        true
    }
}
