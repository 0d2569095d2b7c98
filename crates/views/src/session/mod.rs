//! One connected device: what it has, and when it gets its next checkpoint.

mod confirmations;
mod reexecuted;
mod set_subscription;
mod sets;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use muster_protocol::{Checkpoint, Digest, LinkPosition, Position, ServerMessage, SubscriptionId};

use self::set_subscription::SetSubscription;
use crate::EngineOptions;
use crate::ids::{SessionId, ViewId};
use crate::message::PendingMessage;
use crate::pacing::{Activity, ChangeScope, Pacer};
use crate::progress::StreamProgress;
use crate::registry::Registry;
use crate::retention::Retention;
use crate::scheduler::Priority;
use crate::subscription::{Base, Subscription, SubscriptionState};
use crate::verdicts::Verdicts;
use crate::version::Version;
use crate::view::ViewName;

/// A checkpoint is built in memory. Beyond this size, it leaves its other large updates to the next.
const CHECKPOINT_BYTES_MAX: usize = 64 << 20;
const SMALL_UPDATE_BYTES_MAX: usize = 64 << 10;
/// Uploading and running this many mutations takes about as long as the download of a checkpoint
/// (journal/storm-pipeline.md).
const OVERLAPPED_MUTATION_COUNT_MIN: u64 = 96;

/// Without its summary by then, the device gets the whole list. Each entry adds the time that a link of 4 kbit/s needs.
const SUMMARY_TIMEOUT: Duration = Duration::from_secs(15);
const SUMMARY_TIMEOUT_PER_ENTRY: Duration = Duration::from_millis(10);

pub(crate) struct EngineSession {
    pub verdicts: Verdicts,
    /// Checkpoints follow this barrier, so they have every commit before the connection and before
    /// the stream's last start.
    pub barrier: u64,
    /// The deadline that is in the engine's timer queue.
    pub timer: Option<Duration>,
    /// If pacing delayed the last poll's checkpoint, the time until which it did.
    pub paced_until: Duration,
    pub time_origin: Duration,
    /// When the device was last told the time of all its memberships.
    confirmed_at: Duration,
    /// The offset of its rounds within their interval.
    phase: Duration,
    subscriptions: Vec<Subscription>,
    sets: Vec<SetSubscription>,
    /// For each unacknowledged checkpoint, the versions that it replaced. The device may still
    /// resume from them.
    unacknowledged: VecDeque<Vec<(ViewId, Arc<Version>)>>,
    pacer: Pacer,
    /// Since when a checkpoint has been waiting for a view or for the backlog.
    waiting_since: Option<Duration>,
    /// Until when checkpoints and large sets wait for the backlog. The first poll sets it.
    backlog_deadline: Option<Duration>,
    /// When all requested summaries are overdue.
    summary_deadline: Option<Duration>,
}

impl EngineSession {
    pub fn new(id: SessionId, verdicts: Verdicts, barrier: u64) -> Self {
        Self {
            verdicts,
            barrier,
            timer: None,
            paced_until: Duration::ZERO,
            time_origin: Duration::ZERO,
            confirmed_at: Duration::ZERO,
            phase: confirmations::get_phase(id),
            subscriptions: Vec::new(),
            sets: Vec::new(),
            unacknowledged: VecDeque::new(),
            pacer: Pacer::default(),
            waiting_since: None,
            backlog_deadline: None,
            summary_deadline: None,
        }
    }

    pub fn add_subscription(
        &mut self,
        id: SubscriptionId,
        view: ViewId,
        digest: Option<Digest>,
        registry: &mut Registry,
    ) {
        debug_assert!(self.subscriptions.iter().all(|other| other.id != id));
        debug_assert!(self.sets.iter().all(|other| other.id != id));
        if registry.get_view(view).is_some_and(|view| view.is_set()) {
            return self.sets.push(SetSubscription::new(id, view, digest));
        }
        let version = digest.and_then(|digest| registry.resume_version(view, digest));
        let base = version.map(Base::Version).or(digest.map(Base::Digest)).unwrap_or(Base::Absent);
        self.subscriptions.push(Subscription {
            id,
            view,
            base,
            is_confirmed: false,
            is_behind: true,
            is_transferring: false,
            transferred_versions: Vec::new(),
            link_position: None,
            is_reexecuted: registry
                .get_view(view)
                .is_some_and(|view| view.program.plan.reexecution.is_some()),
            required_position: None,
        });
    }

    pub fn remove_subscription(
        &mut self,
        session: SessionId,
        id: SubscriptionId,
        registry: &mut Registry,
    ) {
        for subscription in self.subscriptions.extract_if(.., |subscription| subscription.id == id)
        {
            subscription.release(session, registry, Retention::Unsubscribed);
        }
        for set in self.sets.extract_if(.., |set| set.id == id) {
            registry.unsubscribe(session, set.view, Retention::Unsubscribed);
        }
    }

    /// Removes the subscriptions to a view that no longer exists, and returns their ids.
    pub fn remove_view(&mut self, view: ViewId) -> Vec<SubscriptionId> {
        self.unacknowledged.iter_mut().for_each(|bases| bases.retain(|(other, _)| *other != view));
        let removed = self.subscriptions.extract_if(.., |subscription| subscription.view == view);
        let removed_sets = self.sets.extract_if(.., |set| set.view == view);
        removed.map(|subscription| subscription.id).chain(removed_sets.map(|set| set.id)).collect()
    }

    pub fn close(self, session: SessionId, registry: &mut Registry) {
        self.verdicts.unsubscribe(session, registry);
        for set in &self.sets {
            registry.unsubscribe(session, set.view, Retention::Disconnected);
        }
        for (view, version) in self.unacknowledged.into_iter().flatten() {
            registry.retain_version(view, version);
        }
        for subscription in self.subscriptions {
            subscription.release(session, registry, Retention::Disconnected);
        }
    }

    pub fn iter_views(&self) -> impl Iterator<Item = ViewId> {
        let lists = self.subscriptions.iter().map(|subscription| subscription.view);
        lists.chain(self.sets.iter().map(|set| set.view))
    }

    /// A query that follows a device's confirmed lists is one that its user has just opened. The lists
    /// that `Hello` has omitted can arrive after the first checkpoint, and are no such queries.
    pub fn get_priority(&self) -> Priority {
        if self.has_confirmed_list() { Priority::Urgent } else { self.verdicts.get_priority() }
    }

    fn has_confirmed_list(&self) -> bool {
        self.subscriptions.iter().any(|subscription| subscription.is_confirmed)
    }

    pub fn handle_summary(&mut self, id: SubscriptionId, short_hashes: Vec<u32>) {
        if let Some(subscription) = self.subscriptions.iter_mut().find(|other| other.id == id)
            && matches!(subscription.base, Base::SummaryRequested)
        {
            subscription.base = Base::Summary(short_hashes);
        }
    }

    pub fn set_transferring(&mut self, id: SubscriptionId, is_transferring: bool) {
        if let Some(subscription) = self.subscriptions.iter_mut().find(|other| other.id == id) {
            (subscription.is_transferring, subscription.is_behind) = (is_transferring, true);
            let replaced = (self.unacknowledged.iter().flatten())
                .filter(|(view, _)| is_transferring && *view == subscription.view);
            subscription.transferred_versions = replaced.map(|(_, item)| item.clone()).collect();
        }
    }

    /// Returns whether checkpoints were waiting for it.
    pub fn handle_acknowledgement(&mut self, options: &EngineOptions) -> bool {
        let was_blocked = self.unacknowledged.len() >= options.unacknowledged_count_max;
        self.unacknowledged.pop_front();
        was_blocked
    }

    /// Compares the device's digests with the views that have become ready, and asks for a summary
    /// of the memberships that this node does not know. The confirmations' timer makes the engine call it again.
    pub fn resolve_digests(
        &mut self,
        now: Duration,
        registry: &mut Registry,
    ) -> Option<ServerMessage> {
        let mut ids = Vec::new();
        let is_overdue = self.summary_deadline.take_if(|deadline| *deadline <= now).is_some();
        for subscription in &mut self.subscriptions {
            if is_overdue && matches!(subscription.base, Base::SummaryRequested) {
                subscription.base = Base::Absent;
            }
            if let Base::Digest(digest) = subscription.base
                && let Some(version) = registry.publish(subscription.view)
            {
                subscription.base = if let Some(base) =
                    registry.resume_version(subscription.view, digest)
                {
                    Base::Version(base)
                } else if version.is_small() {
                    Base::Absent
                } else {
                    ids.push(subscription.id);
                    let start = self.summary_deadline.unwrap_or(now).max(now + SUMMARY_TIMEOUT);
                    let entry_count = version.entries.len() as u32;
                    self.summary_deadline = Some(start + SUMMARY_TIMEOUT_PER_ENTRY * entry_count);
                    Base::SummaryRequested
                };
            }
        }
        (!ids.is_empty()).then_some(ServerMessage::RequestSummary(ids))
    }

    /// Returns the checkpoint that is due, if any, and the time at which to call again even if no
    /// view has changed.
    pub fn poll_checkpoint(
        &mut self,
        StreamProgress { position, time, .. }: StreamProgress,
        now: Duration,
        activity: &mut Activity,
        options: &EngineOptions,
        registry: &mut Registry,
    ) -> (Option<PendingMessage>, Option<Duration>) {
        self.paced_until = Duration::ZERO;
        if self.unacknowledged.len() >= options.unacknowledged_count_max {
            return (None, None);
        }
        let Some(rejection_version) = self.verdicts.refresh(registry) else { return (None, None) };
        self.raise_required_positions(position);
        #[cfg(feature = "test-faults")]
        if options.faults.send_unready_view_as_empty
            && let Some(checkpoint) =
                self.empty_unready_views(position, &rejection_version, registry)
        {
            return (Some(checkpoint), Some(now));
        }

        self.backlog_deadline.get_or_insert(now + options.checkpoint_timeout);
        let backlog_deadline = self.get_backlog_deadline(now);
        if let Some(deadline) = backlog_deadline
            && !self.can_overlap_backlog(options)
        {
            self.waiting_since.get_or_insert(now);
            self.paced_until = deadline;
            return (None, Some(deadline));
        }
        let paced_at = self.pacer.get_due_time(
            (self.get_change_scope(registry), self.phase),
            activity,
            options,
        );
        if now < paced_at && backlog_deadline.is_none() && !self.is_urgent(registry) {
            self.paced_until = paced_at;
            return (None, Some(paced_at));
        }
        let is_ready: Vec<bool> = self.subscriptions.iter().map(|s| s.is_ready(registry)).collect();
        match self.get_timeout(&is_ready, options) {
            Some(timeout) => {
                let deadline = *self.waiting_since.get_or_insert(now) + timeout;
                if now < deadline {
                    return (None, Some(deadline));
                }
            }
            None => self.waiting_since = None,
        }
        let (versions, has_postponed) = self.publish_versions(&is_ready, registry);
        let checkpoint =
            self.create_checkpoint((position, time), versions, &rejection_version, registry);
        if checkpoint.is_some() {
            if self.sets.is_empty() || !self.pacer.has_sent() {
                self.confirmed_at = now;
            }
            self.pacer.record_checkpoint(now, activity, options);
            if self.get_timeout(&is_ready, options).is_none() {
                self.waiting_since = None;
            }
        }
        (checkpoint, has_postponed.then_some(now).or(backlog_deadline))
    }

    /// The end of the wait for the backlog, while that lasts.
    fn get_backlog_deadline(&self, now: Duration) -> Option<Duration> {
        self.backlog_deadline.filter(|&end| now < end && !self.verdicts.is_backlog_decided())
    }

    /// Whether the link can carry a checkpoint while the rest of the backlog arrives and runs. The
    /// device stores it together with the last one, which must not wait for an acknowledgement.
    fn can_overlap_backlog(&self, options: &EngineOptions) -> bool {
        let [decided_count, remaining_count] = self.verdicts.count_backlog_progress();
        remaining_count >= OVERLAPPED_MUTATION_COUNT_MIN
            && (!self.pacer.has_sent() || decided_count >= OVERLAPPED_MUTATION_COUNT_MIN)
            && self.unacknowledged.len() + 1 < options.unacknowledged_count_max
    }

    /// The message that must precede a checkpoint at `position`, if a link position has changed.
    pub fn take_link_positions(
        &mut self,
        position: Position,
        registry: &mut Registry,
    ) -> Option<ServerMessage> {
        let named = self.subscriptions.iter_mut().filter(|subscription| !subscription.is_behind);
        let changes = Vec::from_iter(named.filter_map(|subscription| {
            let program = registry.get_view(subscription.view)?.program.clone();
            let position = registry.router.get_link_position(&program, position)?;
            (subscription.link_position.replace(position) != Some(position))
                .then_some(LinkPosition { id: subscription.id, position })
        }));
        (!changes.is_empty()).then_some(ServerMessage::LinkPositions(changes))
    }

    pub fn inspect(
        &self,
        is_barrier_released: bool,
        options: &EngineOptions,
        registry: &mut Registry,
    ) -> Vec<SubscriptionState> {
        let inspect_subscription = |subscription: &Subscription| {
            let view = registry.get_view(subscription.view)?;
            let is_sent = !subscription.is_behind && subscription.has_latest(view);
            let waiting_for = match subscription.base {
                _ if !is_barrier_released => Some("the change stream to reach its connection"),
                _ if !view.is_ready() => Some("rows from the database"),
                Base::SummaryRequested => Some("the device's summary of its rows"),
                _ if subscription.is_transferring => Some("the link to carry its rows"),
                _ if is_sent => None,
                _ if self.unacknowledged.len() >= options.unacknowledged_count_max => {
                    Some("the device to acknowledge earlier checkpoints")
                }
                _ => Some("the next checkpoint"),
            };
            Some(SubscriptionState { id: subscription.id, view: ViewName::new(view), waiting_for })
        };
        let mut states: Vec<_> =
            self.subscriptions.iter().filter_map(inspect_subscription).collect();
        states.extend(self.sets.iter().filter_map(|set| {
            let view = registry.get_view(set.view)?;
            let waiting_for = (!view.is_ready()).then_some("the large set to be built");
            Some(SubscriptionState { id: set.id, view: ViewName::new(view), waiting_for })
        }));
        states
    }

    fn get_change_scope(&self, registry: &Registry) -> ChangeScope {
        let has_private_change = |subscription: &Subscription| {
            let view = registry.get_private_view(subscription.view);
            view.is_some_and(|view| !subscription.has_latest(view))
        };
        if self.subscriptions.iter().any(has_private_change) {
            ChangeScope::Private
        } else {
            ChangeScope::Shared
        }
    }

    /// Whether the user is waiting for this checkpoint, so that pacing does not apply.
    fn is_urgent(&self, registry: &mut Registry) -> bool {
        (self.verdicts.has_changes() && self.verdicts.is_backlog_decided())
            || self.subscriptions.iter().any(|s| s.is_behind && s.is_ready(registry))
    }

    /// How long the checkpoint waits for what is missing, so that the lists move together. It does not
    /// wait again for a list that an earlier one has left behind.
    fn get_timeout(&self, is_ready: &[bool], options: &EngineOptions) -> Option<Duration> {
        let has_confirmed = self.has_confirmed_list();
        let unready = self.subscriptions.iter().zip(is_ready).filter(|(_, is_ready)| !**is_ready);
        let timeouts = unready.filter_map(|(subscription, _)| match subscription.base {
            _ if subscription.is_reexecuted => None,
            _ if subscription.is_transferring || (has_confirmed && subscription.is_behind) => None,
            Base::Absent => Some(options.first_hydration_timeout),
            _ => Some(options.checkpoint_timeout),
        });
        timeouts.max()
    }

    /// By subscription, the version that the next checkpoint names, and whether it postpones any.
    fn publish_versions(
        &self,
        is_ready: &[bool],
        registry: &mut Registry,
    ) -> (Vec<Option<Arc<Version>>>, bool) {
        let (mut byte_count, mut has_postponed) = (0, false);
        let versions = self.subscriptions.iter().zip(is_ready).map(|(subscription, &is_ready)| {
            let version = is_ready.then(|| registry.publish(subscription.view))??;
            let size = subscription.base.estimate_update_size(&version);
            if size > SMALL_UPDATE_BYTES_MAX {
                if byte_count > 0 && byte_count + size > CHECKPOINT_BYTES_MAX {
                    has_postponed = true;
                    return None;
                }
                byte_count += size;
            }
            Some(version)
        });
        (versions.collect(), has_postponed)
    }

    fn create_checkpoint(
        &mut self,
        (position, time): (Position, Duration),
        versions: Vec<Option<Arc<Version>>>,
        rejection_version: &Version,
        registry: &mut Registry,
    ) -> Option<PendingMessage> {
        let has_news = self.subscriptions.iter().zip(&versions).any(|(subscription, version)| {
            version.as_ref().is_some_and(|v| subscription.is_behind || !subscription.has_version(v))
        });
        if self.pacer.has_sent() && !has_news && !self.verdicts.has_changes() {
            return None;
        }
        let verdicts =
            self.verdicts.take_changes(position, self.convert_to_ms(time), rejection_version);
        let (mut updates, mut unchanged, mut replaced) = (Vec::new(), Vec::new(), Vec::new());
        for (subscription, version) in self.subscriptions.iter_mut().zip(versions) {
            subscription.is_behind = version.is_none();
            let Some(version) = version else { continue };
            debug_assert!(!subscription.is_transferring);
            debug_assert!(!matches!(subscription.base, Base::Digest(_) | Base::SummaryRequested));
            subscription.is_confirmed = true;
            if subscription.has_version(&version) {
                unchanged.push(subscription.id);
                subscription.base = Base::Version(version);
                continue;
            }
            if let Base::Version(base) = &subscription.base {
                replaced.push((subscription.view, base.clone()));
            }
            updates.push(subscription.advance_to(version, registry));
        }
        self.unacknowledged.push_back(replaced);

        let message = ServerMessage::Checkpoint(Checkpoint { unchanged, ..verdicts });
        Some(PendingMessage { message, updates })
    }

    #[cfg(feature = "test-faults")]
    fn empty_unready_views(
        &mut self,
        position: Position,
        rejection_version: &Version,
        registry: &mut Registry,
    ) -> Option<PendingMessage> {
        let empty = Arc::new(Version::create_empty(true));
        let mut updates = Vec::new();
        for subscription in &mut self.subscriptions {
            if !subscription.is_ready(registry) && !subscription.has_version(&empty) {
                subscription.base = Base::Absent;
                updates.push(subscription.advance_to(empty.clone(), registry));
            }
        }
        if updates.is_empty() {
            return None;
        }
        let verdicts = self.verdicts.take_changes(position, 0, rejection_version);
        self.subscriptions.iter_mut().for_each(|subscription| subscription.is_behind = true);
        self.unacknowledged.push_back(Vec::new());
        Some(PendingMessage { message: ServerMessage::Checkpoint(verdicts), updates })
    }
}
