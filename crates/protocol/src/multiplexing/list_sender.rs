//! Takes large updates out of checkpoints, so that they delay no other list.
//!
//! Such an update is a transfer of its own. Until it has been sent, no checkpoint names its list,
//! and the device only keeps it. The first checkpoint that names the list again applies it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::{
    Checkpoint, Confirmation, Digest, MembershipUpdate, PartialTransfer, ServerMessage,
    Subscription, SubscriptionId, encode_server_frame,
};

use super::channel::{Channel, get_encoded_size};
use super::repeated_lists::{PreviousLists, QueryKey, ReplacedDigests};
use super::transfer::Transfer;

/// The engine creates no update for a list while one is being transferred, so that changes merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListTransferEvent {
    pub id: SubscriptionId,
    pub is_transferring: bool,
}

#[derive(Clone)]
pub(super) struct UpdateTransfer {
    query: QueryKey,
    /// The digests before and after the update.
    digests: (Option<Digest>, Digest),
    pub transfer: Transfer,
}

struct List {
    query: QueryKey,
    /// What the device has once everything so far has arrived.
    digest: Option<Digest>,
    /// No checkpoint has named the list since one of its updates became a transfer.
    is_withheld: bool,
}

#[derive(Default)]
pub(super) struct ListSender {
    lists: BTreeMap<SubscriptionId, List>,
    /// No queue is empty.
    queues: BTreeMap<SubscriptionId, VecDeque<UpdateTransfer>>,
    /// Wholly sent, each with the total of sent bytes at its end.
    unacknowledged: VecDeque<(u64, UpdateTransfer)>,
    /// From the previous connection. A list may have changed since, so a new update would differ.
    interrupted: Vec<UpdateTransfer>,
    /// One per checkpoint that the device has not acknowledged.
    pub replaced_digests: VecDeque<ReplacedDigests>,
    pub events: VecDeque<ListTransferEvent>,
}

impl ListSender {
    pub fn new(interrupted: Vec<UpdateTransfer>) -> Self {
        Self { interrupted, ..Self::default() }
    }

    pub fn retain_interrupted(&mut self, partials: &[PartialTransfer]) {
        self.interrupted.retain(|update| {
            partials.iter().any(|partial| partial.transfer_id == update.transfer.id)
        });
    }

    pub fn list_unfinished(&self) -> Vec<UpdateTransfer> {
        let unacknowledged = self.unacknowledged.iter().map(|(_, update)| update);
        let queued = self.queues.values().filter_map(VecDeque::front);
        unacknowledged.chain(queued).chain(&self.interrupted).cloned().collect()
    }

    pub fn iter_queued_transfers(&mut self) -> impl Iterator<Item = &mut Transfer> {
        self.queues.values_mut().flatten().map(|update| &mut update.transfer)
    }

    pub fn copy_lists(&self) -> PreviousLists {
        let lists = self.lists.iter().map(|(&id, list)| (id, (list.query.clone(), list.digest)));
        PreviousLists { lists: lists.collect(), unacknowledged: self.replaced_digests.clone() }
    }

    /// If the device has the start of an interrupted update, sends the rest, and subscribes to what
    /// follows it.
    pub fn add_subscription(&mut self, subscription: &mut Subscription, channel: &mut Channel) {
        if subscription.is_large_set || self.lists.len() > crate::QUERY_COUNT_MAX {
            return;
        }
        let query = (subscription.definition, subscription.arguments.clone());
        let mut resumed =
            Vec::from_iter(self.interrupted.extract_if(.., |update| update.query == query));
        resumed.retain_mut(|update| {
            update.digests.0 == subscription.digest
                && update.transfer.resume(&mut channel.peer_partials)
        });
        let resumed = resumed.pop();
        subscription.digest =
            resumed.as_ref().map(|update| update.digests.1).or(subscription.digest);
        let list = List { query, digest: subscription.digest, is_withheld: resumed.is_some() };
        self.lists.insert(subscription.id, list);
        resumed.into_iter().for_each(|update| self.enqueue(subscription.id, update));
    }

    pub fn remove_subscription(&mut self, id: SubscriptionId) {
        self.lists.remove(&id);
        self.queues.remove(&id);
    }

    /// The node does not know the membership that the transfers of `id` lead to.
    pub fn cancel_transfers(&mut self, id: SubscriptionId) {
        if self.queues.remove(&id).is_some() {
            self.events.push_back(ListTransferEvent { id, is_transferring: false });
        }
    }

    fn enqueue(&mut self, id: SubscriptionId, update: UpdateTransfer) {
        let queue = self.queues.entry(id).or_default();
        if queue.is_empty() {
            self.events.push_back(ListTransferEvent { id, is_transferring: true });
        }
        queue.push_back(update);
    }

    fn start_transfer(&mut self, mut update: MembershipUpdate, channel: &mut Channel) {
        let id = std::mem::take(&mut update.id);
        let Some(list) = self.lists.get_mut(&id) else { return };
        list.is_withheld = true;
        let (query, digests) =
            (list.query.clone(), (list.digest.replace(update.digest), update.digest));
        let transfer =
            channel.start_transfer(encode_server_frame(&[ServerMessage::Update(update)]));
        self.enqueue(id, UpdateTransfer { query, digests, transfer });
    }

    /// Removes the lists that are being transferred. The engine may not have learnt of that yet.
    pub fn withhold_lists(&mut self, checkpoint: &mut Checkpoint, channel: &mut Channel) {
        if self.queues.is_empty() {
            return;
        }
        checkpoint.unchanged.retain(|id| !self.queues.contains_key(id));
        let is_queued = |update: &mut MembershipUpdate| self.queues.contains_key(&update.id);
        for update in Vec::from_iter(checkpoint.updates.extract_if(.., is_queued)) {
            self.start_transfer(update, channel);
        }
    }

    /// Turns the largest updates into transfers, until the others have at most `size_max` bytes.
    pub fn split_checkpoint(
        &mut self,
        checkpoint: &mut Checkpoint,
        size_max: usize,
        channel: &mut Channel,
    ) {
        checkpoint.updates.sort_by_cached_key(get_encoded_size);
        let mut size = 0;
        let fitting = checkpoint.updates.iter().take_while(|update| {
            size += get_encoded_size(update);
            size <= size_max
        });
        for update in checkpoint.updates.split_off(fitting.count()) {
            self.start_transfer(update, channel);
        }
    }

    /// `checkpoint` is sent as it is.
    pub fn record_checkpoint(&mut self, checkpoint: &Checkpoint) {
        let get_digest =
            |update: &MembershipUpdate| Some((update.id, self.lists.get(&update.id)?.digest));
        self.replaced_digests.push_back(checkpoint.updates.iter().filter_map(get_digest).collect());
        let updates = checkpoint.updates.iter().map(|update| (update.id, Some(update.digest)));
        for (id, digest) in updates.chain(checkpoint.unchanged.iter().map(|&id| (id, None))) {
            if let Some(list) = self.lists.get_mut(&id) {
                (list.digest, list.is_withheld) = (digest.or(list.digest), false);
            }
        }
    }

    /// The engine takes a list for delivered once it is in a checkpoint.
    pub fn correct_confirmation(&self, confirmation: &mut Confirmation) {
        let withheld = self.lists.iter().filter(|(_, list)| list.is_withheld);
        confirmation.behind.extend(withheld.map(|(&id, _)| id));
    }

    pub fn handle_acknowledgement(&mut self, channel: &Channel) {
        let (acknowledged_size, _) = channel.window.get_totals();
        self.unacknowledged.retain(|(end, _)| *end > acknowledged_size);
    }

    /// The next piece of the list that has the fewest bytes left.
    pub fn poll_frame(&mut self, channel: &mut Channel, now: Duration) -> Option<Vec<u8>> {
        let queues = self.queues.iter_mut();
        let (&id, queue) = queues.min_by_key(|(_, queue)| queue[0].transfer.get_unsent_size())?;
        let frame =
            channel.create_piece_frame::<ServerMessage>(&mut queue[0].transfer, Some(id), now);
        let sent = queue.pop_front_if(|update| update.transfer.get_unsent_size() == 0);
        self.unacknowledged.extend(sent.map(|update| (channel.window.get_totals().1, update)));
        if queue.is_empty() {
            self.cancel_transfers(id);
        }
        Some(frame)
    }
}
