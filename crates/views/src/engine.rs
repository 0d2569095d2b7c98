//! The interface of the view engine.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use muster_plan::{QueryPlan, Value};
use muster_protocol::{DeviceId, Digest, Position, ServerMessage, StreamState, SubscriptionId};
use muster_stream::{
    EvaluationRequest, FetchError, FetchRequest, FetchResult, Owner, SchedulingClass, SetCommand,
    SetReport, StreamEvent,
};

use crate::error::ViewError;
use crate::ids::SessionId;
use crate::maintainer::Maintainer;
use crate::message::PendingMessage;
use crate::pacing::Activity;
use crate::progress::StreamProgress;
use crate::registry::Failure;
use crate::session::EngineSession;
use crate::sets::Sets;
use crate::verdicts::{VerdictContext, Verdicts};
use crate::{EncodedFetch, EngineOptions, FetchEncoder, ProgressCallback};

/// How often the engine looks for statements that no device waits for.
const CLEANUP_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub enum Output {
    /// Run it and pass exactly one result to [`Engine::handle_fetch_result`].
    Fetch(FetchRequest),
    /// Run it and pass exactly one result to [`Engine::handle_evaluation`].
    Evaluate(EvaluationRequest),
    /// Commit a barrier with this number or a higher one, until the stream carries it.
    Barrier(u64),
    Send(SessionId, PendingMessage),
    /// For the node's set tracker. Only if [`EngineOptions::large_sets`] is set.
    Set(SetCommand),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    pub view_count: usize,
    pub session_count: usize,
    /// An estimate of the views' memory.
    pub memory_bytes: usize,
    /// The part of it that eviction cannot free.
    pub subscribed_bytes: usize,
    /// Slices that are queued or being fetched.
    pub pending_fetch_count: usize,
    /// `None` while the stream is interrupted.
    pub position: Option<Position>,
}

/// Maintains a partition's views and decides its devices' checkpoints.
///
/// Pass it any number of inputs, call [`Self::advance`], then drain [`Self::poll_output`]. Call
/// `advance` again at [`Self::get_deadline`]. Inputs for a closed session are ignored.
pub struct Engine {
    pub(crate) options: EngineOptions,
    pub(crate) maintainer: Maintainer,
    verdict_context: VerdictContext,
    pub(crate) sessions: HashMap<SessionId, EngineSession>,
    /// Sessions with the barrier that their first checkpoint follows, in barrier order.
    opening_sessions: VecDeque<(u64, SessionId)>,
    timers: BinaryHeap<Reverse<(Duration, SessionId)>>,
    activity: Activity,
    next_cleanup_at: Duration,
    pub(crate) sets: Sets,
    outputs: VecDeque<Output>,
}

impl Engine {
    pub fn new(options: EngineOptions) -> Self {
        let verdict_context = VerdictContext::new(options.verdict_row_count_max);
        Self {
            maintainer: Maintainer::new(
                options.clone(),
                verdict_context.plans.short_streams.clone(),
            ),
            activity: Activity::new(options.activity_counter.clone()),
            options,
            verdict_context,
            sessions: HashMap::default(),
            opening_sessions: VecDeque::new(),
            timers: BinaryHeap::new(),
            next_cleanup_at: Duration::ZERO,
            sets: Sets::default(),
            outputs: VecDeque::new(),
        }
    }

    /// Call it before any input. Without a callback, the engine is never overloaded.
    pub fn set_progress_callback(&mut self, callback: ProgressCallback) {
        self.maintainer.registry.report_progress = callback;
    }

    pub fn handle_stream_event(&mut self, event: StreamEvent) {
        if matches!(event, StreamEvent::Reset(_) | StreamEvent::Resume(_)) {
            // No barrier was committed during the interruption, so until one is released, the time
            // of a position could be far older than its commits.
            let barrier = self.maintainer.barriers.request();
            for (&id, session) in &mut self.sessions {
                session.barrier = barrier;
                self.opening_sessions.push_back((barrier, id));
            }
            self.sets.handle_reset();
        }
        self.maintainer.handle_stream_event(event);
    }

    pub fn handle_fetch_result(&mut self, id: u64, result: Result<FetchResult, FetchError>) {
        let encoder = self.get_fetch_encoder(id);
        self.handle_encoded_fetch(id, result.map(|result| encoder.encode_result(result)));
    }

    /// With [`Self::handle_encoded_fetch`], it splits [`Self::handle_fetch_result`] so that another
    /// thread can do the part that depends on the number of rows.
    pub fn get_fetch_encoder(&self, id: u64) -> FetchEncoder {
        self.maintainer.get_fetch_encoder(id)
    }

    /// `None` once the engine no longer needs the result of fetch `id`, so that the driver may end it.
    pub fn get_fetch_owner(&self, id: u64) -> Option<Owner> {
        self.maintainer.get_fetch_owner(id)
    }

    /// `None` once the engine no longer needs the result of evaluation `id`.
    pub fn get_evaluation_class(&self, id: u64) -> Option<(SchedulingClass, Owner)> {
        self.maintainer.registry.evaluations.get_scheduling_class(id)
    }

    pub fn handle_encoded_fetch(&mut self, id: u64, result: Result<EncodedFetch, FetchError>) {
        self.maintainer.handle_fetch_result(id, result);
    }

    /// `duration` is the time that PostgreSQL has spent on the run.
    pub fn handle_reexecution(
        &mut self,
        id: u64,
        result: Result<EncodedFetch, FetchError>,
        duration: Duration,
    ) {
        self.maintainer.reexecution_results.push((id, result, duration));
    }

    pub fn handle_set_report(&mut self, report: SetReport) {
        self.sets.handle_report(report, &mut self.maintainer.registry);
    }

    pub fn open_session(
        &mut self,
        session: SessionId,
        subject: &str,
        device_id: DeviceId,
        streams: Vec<StreamState>,
        known_epoch: Option<u64>,
    ) {
        self.maintainer.registry.owners.insert(session, subject.into());
        let mut verdicts =
            Verdicts::new(subject, device_id, streams, known_epoch, &self.verdict_context);
        verdicts.subscribe(session, &mut self.verdict_context, &mut self.maintainer.registry);
        let barrier = self.maintainer.barriers.request();
        self.opening_sessions.push_back((barrier, session));
        self.sessions.insert(session, EngineSession::new(session, verdicts, barrier));
    }

    /// `parameters` has every parameter of `plan`, with checked types.
    pub fn subscribe(
        &mut self,
        session: SessionId,
        id: SubscriptionId,
        plan: Arc<QueryPlan>,
        parameters: Vec<Value>,
        digest: Option<Digest>,
    ) {
        self.add_subscription(session, id, &plan, parameters.into(), digest, false);
    }

    /// Subscribes a device that stores the membership as a large set.
    pub fn subscribe_to_set(
        &mut self,
        session: SessionId,
        id: SubscriptionId,
        plan: Arc<QueryPlan>,
        parameters: Vec<Value>,
        digest: Option<Digest>,
    ) {
        self.add_subscription(session, id, &plan, parameters.into(), digest, true);
    }

    fn add_subscription(
        &mut self,
        session: SessionId,
        id: SubscriptionId,
        plan: &Arc<QueryPlan>,
        parameters: Arc<[Value]>,
        digest: Option<Digest>,
        is_stored_as_set: bool,
    ) {
        let registry = &mut self.maintainer.registry;
        let Some(state) = self.sessions.get_mut(&session) else { return };
        state.remove_subscription(session, id, registry);
        if registry.is_refused(plan, &parameters) {
            let error = ViewError::OutOfMemory.to_wire_error(&plan.name);
            self.outputs.push_back(Output::Send(
                session,
                ServerMessage::SubscriptionError { id, error }.into(),
            ));
            return;
        }
        let view =
            registry.subscribe((session, state.get_priority()), plan, parameters, is_stored_as_set);
        let is_set = registry.get_view(view).is_some_and(|view| view.is_set());
        // A device cannot apply a set's delta to a list, or a list's to a set.
        let digest = digest.filter(|_| is_set == is_stored_as_set);
        state.add_subscription(id, view, digest, registry);
        registry.woken_sessions.push(session);
    }

    pub fn unsubscribe(&mut self, session: SessionId, id: SubscriptionId) {
        if let Some(state) = self.sessions.get_mut(&session) {
            state.remove_subscription(session, id, &mut self.maintainer.registry);
            self.maintainer.registry.woken_sessions.push(session);
        }
    }

    pub fn handle_summary(
        &mut self,
        session: SessionId,
        id: SubscriptionId,
        short_hashes: Vec<u32>,
    ) {
        if let Some(state) = self.sessions.get_mut(&session) {
            state.handle_summary(id, short_hashes);
            self.maintainer.registry.woken_sessions.push(session);
        }
    }

    /// While an update of a list is being transferred apart from its checkpoint, no checkpoint names
    /// that list or waits for it. The first one afterwards names it.
    pub fn set_transferring(
        &mut self,
        session: SessionId,
        id: SubscriptionId,
        is_transferring: bool,
    ) {
        if let Some(state) = self.sessions.get_mut(&session) {
            state.set_transferring(id, is_transferring);
            self.maintainer.registry.woken_sessions.push(session);
        }
    }

    pub fn handle_acknowledgement(&mut self, session: SessionId) {
        if let Some(state) = self.sessions.get_mut(&session)
            && state.handle_acknowledgement(&self.options)
        {
            self.maintainer.registry.woken_sessions.push(session);
        }
    }

    /// The times that the session's device gets count from `origin`, at which its `Hello` arrived.
    pub fn set_time_origin(&mut self, session: SessionId, origin: Duration) {
        if let Some(state) = self.sessions.get_mut(&session) {
            state.time_origin = origin;
        }
    }

    pub fn close_session(&mut self, session: SessionId) {
        if let Some(state) = self.sessions.remove(&session) {
            state.close(session, &mut self.maintainer.registry);
            self.maintainer.registry.owners.remove(&session);
        }
    }

    /// Turns the inputs so far into outputs. `now` is monotonic.
    pub fn advance(&mut self, now: Duration) {
        self.maintainer.registry.now = now;
        self.activity.advance(now, &self.options);
        self.maintainer.reload_suspended_views();
        if now >= self.next_cleanup_at {
            self.next_cleanup_at = now + CLEANUP_INTERVAL;
            self.maintainer.drop_abandoned_statements();
        }
        self.maintainer.finish_reexecutions(now);
        self.maintainer.install_reexecutions();
        self.maintainer.registry.flush();
        self.report_failures();
        while let Some(request) =
            self.maintainer.poll_fetch(now).or_else(|| self.maintainer.poll_reexecution(now))
        {
            self.outputs.push_back(Output::Fetch(request));
        }
        while let Some(request) = self.maintainer.registry.evaluations.poll_request(now) {
            self.outputs.push_back(Output::Evaluate(request));
        }
        if self.get_barrier_deadline().is_some_and(|deadline| deadline <= now) {
            self.maintainer.barriers.request();
        }
        self.outputs.extend(self.maintainer.barriers.issue(now).map(Output::Barrier));
        if let Some(position) = self.options.large_sets.and(self.maintainer.position) {
            let progress =
                StreamProgress { position, time: self.maintainer.barriers.released_time };
            self.sets.advance(progress, &mut self.maintainer.registry);
        }
        for session in self.take_due_sessions(now) {
            (self.maintainer.registry.report_progress)();
            self.serve_session(session, now);
        }
        self.outputs.extend(self.sets.commands.drain(..).map(Output::Set));
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let timer = self.timers.peek().map(|Reverse((deadline, _))| *deadline);
        timer
            .into_iter()
            .chain(self.maintainer.get_deadline())
            .chain(self.maintainer.registry.evaluations.get_deadline())
            .chain(
                self.maintainer.position.and(self.maintainer.registry.reexecutions.get_deadline()),
            )
            .chain(self.get_barrier_deadline())
            .min()
    }

    fn get_barrier_deadline(&self) -> Option<Duration> {
        let is_needed = !self.sessions.is_empty() && self.maintainer.position.is_some();
        is_needed.then(|| self.maintainer.barriers.get_deadline())
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Makes [`EngineOptions::memory_bytes_max`] the budget of this engine and the `others`. Its
    /// subscribed views have an even share of it, or whatever the others' subscribed views leave if
    /// that is more. Views without subscribers share the rest.
    pub fn share_memory(&mut self, others: &[Statistics]) {
        let engine_count = others.len() + 1;
        let other_bytes: usize = others.iter().map(|other| other.memory_bytes).sum();
        let subscribed_bytes: usize = others.iter().map(|other| other.subscribed_bytes).sum();
        let get_share =
            |total: usize| total.saturating_sub(subscribed_bytes).max(total / engine_count);
        let (registry, budget) = (&mut self.maintainer.registry, self.options.memory_bytes_max);
        let own_bytes = registry.get_subscribed_bytes();
        let idle_share = budget.saturating_sub(subscribed_bytes + own_bytes) / engine_count;
        let guaranteed_bytes = (own_bytes + idle_share).min(budget / engine_count);
        registry.memory_bytes_max = budget.saturating_sub(other_bytes).max(guaranteed_bytes);
        registry.hydrated_bytes_max = get_share(budget);
        registry.subscribed_bytes_max =
            get_share(crate::registry::get_subscribed_bytes_max(budget));
    }

    pub fn get_statistics(&self) -> Statistics {
        Statistics {
            view_count: self.maintainer.registry.get_view_count(),
            session_count: self.sessions.len(),
            memory_bytes: self.maintainer.registry.get_memory_bytes(),
            subscribed_bytes: self.maintainer.registry.get_subscribed_bytes(),
            pending_fetch_count: self.maintainer.get_pending_slice_count(),
            position: self.maintainer.position,
        }
    }

    fn report_failures(&mut self) {
        for failure in std::mem::take(&mut self.maintainer.registry.failures) {
            for &session in &failure.subscribers {
                self.report_failure(session, &failure);
            }
        }
    }

    fn report_failure(&mut self, session: SessionId, failure: &Failure) {
        let Some(state) = self.sessions.get_mut(&session) else { return };
        if state.verdicts.has_view(failure.id) {
            match failure.error {
                ViewError::TooManyRows(_) => state.verdicts.mark_as_long(&mut self.verdict_context),
                _ => self.maintainer.delay_fetches(),
            }
            state.verdicts.subscribe(
                session,
                &mut self.verdict_context,
                &mut self.maintainer.registry,
            );
        }
        for id in state.remove_view(failure.id) {
            if matches!(failure.error, ViewError::Large) {
                let parameters = failure.parameters.clone();
                self.add_subscription(session, id, &failure.plan, parameters, None, true);
            } else {
                let error = failure.error.to_wire_error(&failure.plan.name);
                let message = ServerMessage::SubscriptionError { id, error };
                self.outputs.push_back(Output::Send(session, message.into()));
            }
        }
        self.maintainer.registry.woken_sessions.push(session);
    }

    fn take_due_sessions(&mut self, now: Duration) -> Vec<SessionId> {
        let mut due = std::mem::take(&mut self.maintainer.registry.woken_sessions);
        // Each commit of a depot changes the views of all its devices, and a poll reads every view.
        let is_unpaced = |session: &SessionId| {
            self.sessions.get(session).is_some_and(|state| state.paced_until <= now)
        };
        due.extend(self.maintainer.registry.shared_change_sessions.drain(..).filter(is_unpaced));
        let barriers = &self.maintainer.barriers;
        while let Some((_, session)) =
            self.opening_sessions.pop_front_if(|(barrier, _)| barriers.is_released(*barrier))
        {
            due.push(session);
        }
        while let Some(&Reverse((deadline, session))) = self.timers.peek()
            && deadline <= now
        {
            self.timers.pop();
            if let Some(state) = self.sessions.get_mut(&session)
                && state.timer == Some(deadline)
            {
                state.timer = None;
                due.push(session);
            }
        }
        due.sort_unstable();
        due.dedup();
        due
    }

    fn serve_session(&mut self, session: SessionId, now: Duration) {
        let Maintainer { registry, barriers, position, .. } = &mut self.maintainer;
        let (Some(state), Some(position)) = (self.sessions.get_mut(&session), *position) else {
            return;
        };
        let request = state.resolve_digests(now, registry);
        self.outputs.extend(request.map(|message| Output::Send(session, message.into())));
        if !barriers.is_released(state.barrier) {
            return;
        }
        let progress = StreamProgress { position, time: barriers.released_time };
        state.verdicts.set_epoch(position.epoch);
        state.verdicts.subscribe(session, &mut self.verdict_context, registry);
        let (checkpoint, deadline) =
            state.poll_checkpoint(progress, now, &mut self.activity, &self.options, registry);
        let confirmation = state.poll_confirmation(progress, now, checkpoint.is_some(), registry);
        if let Some(options) = &self.options.large_sets {
            state.update_set_targets(session, progress, options, registry, &mut self.sets.commands);
        }
        let link_positions =
            checkpoint.as_ref().and_then(|_| state.take_link_positions(position, registry));
        let messages = [
            link_positions.map(PendingMessage::from),
            checkpoint
                .as_ref()
                .and_then(|_| state.list_result_times(registry))
                .map(PendingMessage::from),
            checkpoint,
            confirmation.map(|confirmation| ServerMessage::Confirmation(confirmation).into()),
        ];
        self.outputs
            .extend(messages.into_iter().flatten().map(|message| Output::Send(session, message)));
        if let Some(deadline) = deadline.into_iter().chain(state.get_confirmation_deadline()).min()
            && state.timer.is_none_or(|timer| deadline < timer)
        {
            state.timer = Some(deadline);
            self.timers.push(Reverse((deadline, session)));
        }
    }
}
