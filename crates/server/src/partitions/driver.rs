//! The thread of one partition, between the connections and the database.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use muster_protocol::{ErrorCode, ListTransferEvent};
use muster_stream::{FetchError, SetCommand, SetId, SetReport};
use muster_views::{AdmissionQueue, EncodedFetch, Engine, Output};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{Command, Context, Job, SessionStart};
use crate::connections::session::{Session, lock};
use crate::definitions::BoundSubscription;
use crate::error::create_error;
use crate::metrics::PartitionMetrics;

/// The inputs of each kind that one step takes, so that none starves the others.
const BATCH_SIZE: usize = 256;
/// The same for jobs, each of which costs as much as many other inputs.
const JOB_BATCH_SIZE: usize = 16;
/// A step takes no further stream event after this time.
const STREAM_TIME_SLICE: Duration = Duration::from_millis(50);
const STATISTICS_INTERVAL: Duration = Duration::from_millis(20);

/// Returns when `commands` has no sender. A panic costs only this partition's views and sessions.
pub(super) fn run_partition(
    index: usize,
    context: &Arc<Context>,
    mut commands: mpsc::Receiver<Command>,
) {
    let mut options = context.options.clone();
    options.large_sets.iter_mut().for_each(|sets| sets.partition_index = index);
    loop {
        let (completion_sender, completions) = mpsc::channel(BATCH_SIZE);
        let (mut engine, own_context) = (Engine::new(options.clone()), context.clone());
        engine.set_progress_callback(Arc::new(move || {
            let watchdog = &own_context.watchdogs[index];
            watchdog.record_progress();
            watchdog.is_overloaded()
        }));
        let driver = Driver {
            index,
            context,
            engine,
            admission: AdmissionQueue::default(),
            completion_sender,
            statements: HashMap::default(),
            sessions: HashMap::default(),
            metrics: context.metrics.get_partition_metrics(index),
        };
        let run = || context.runtime.get_handle().block_on(driver.run(&mut commands, completions));
        if catch_unwind(AssertUnwindSafe(run)).is_ok() || commands.is_closed() {
            return;
        }
        tracing::error!(partition = index, "a partition panicked; it starts again without views");
        context.metrics.partition_resets.get_or_create(&[("cause", "panic")]).inc();
        context.stream.restart_partition(index);
    }
}

#[derive(PartialEq, Eq, Hash)]
enum StatementId {
    Fetch(u64),
    Evaluation(u64),
}

enum Completion {
    Rows(u64, Result<EncodedFetch, FetchError>),
    /// With its execution time.
    Reexecution(u64, Result<EncodedFetch, FetchError>, Duration),
    Values(u64, Result<Vec<muster_plan::Value>, FetchError>),
    Set(SetReport),
}

/// Dropping it ends the connection, so a panic leaves no device waiting for a lost engine.
struct OpenSession {
    session: Arc<Session>,
    has_checkpoint: bool,
}

impl Drop for OpenSession {
    fn drop(&mut self) {
        let reason = "the node has lost this device's views";
        self.session.close(create_error(ErrorCode::Unavailable, reason).into());
    }
}

struct Driver<'a> {
    index: usize,
    context: &'a Arc<Context>,
    engine: Engine,
    admission: AdmissionQueue<Job>,
    completion_sender: mpsc::Sender<Completion>,
    /// Dropping a task ends its statement.
    statements: HashMap<StatementId, AbortOnDropHandle<()>>,
    sessions: HashMap<u64, OpenSession>,
    metrics: PartitionMetrics,
}

impl Driver<'_> {
    async fn run(
        mut self,
        commands: &mut mpsc::Receiver<Command>,
        mut completions: mpsc::Receiver<Completion>,
    ) -> Option<()> {
        let Context { started_at, stream, watchdogs, .. } = &**self.context;
        let mut set_reports = self.context.sets.subscribe();
        let (mut statistics_at, mut has_more_inputs) = (*started_at, false);
        loop {
            let deadline = self.engine.get_deadline().map(|deadline| *started_at + deadline);
            let (mut command, mut completion) = (None, None);
            tokio::select! {
                received = commands.recv() => command = Some(received?),
                received = completions.recv() => completion = received,
                Some(report) = set_reports.recv() => completion = Some(Completion::Set(report)),
                () = stream.wait_for_events(self.index) => {}
                () = std::future::ready(()), if has_more_inputs => {}
                () = tokio::time::sleep_until(deadline.unwrap_or(*started_at)), if deadline.is_some() => {}
            }
            let step_started_at = Instant::now();
            let watchdog = &watchdogs[self.index];
            let _step = watchdog.start_step();
            if !self.sessions.is_empty() {
                watchdog.run_hook();
            }
            watchdog.start_backlog();
            let has_backlog = self.handle_stream_events(step_started_at + STREAM_TIME_SLICE);
            take_batch(completion, &mut completions).for_each(|item| self.handle_completion(item));
            if !has_backlog {
                watchdog.end_backlog();
            }
            while let Ok(report) = set_reports.try_recv() {
                self.engine.handle_set_report(report);
            }
            take_batch(command, commands).for_each(|command| self.handle_command(command));
            has_more_inputs = self.run_jobs() || has_backlog;
            self.engine.advance(started_at.elapsed());
            while let Some(output) = self.engine.poll_output() {
                self.handle_output(output);
            }
            if step_started_at >= statistics_at {
                self.publish_statistics();
                self.statements.retain(|id, _| match *id {
                    StatementId::Fetch(id) => self.engine.get_fetch_owner(id).is_some(),
                    StatementId::Evaluation(id) => self.engine.get_evaluation_class(id).is_some(),
                });
                statistics_at = step_started_at + STATISTICS_INTERVAL;
            }
            self.metrics.busy_seconds.inc_by(step_started_at.elapsed().as_secs_f64());
        }
    }

    /// Returns whether more events may be waiting at `deadline`.
    fn handle_stream_events(&mut self, deadline: Instant) -> bool {
        while let Some(event) = self.context.stream.take_event(self.index) {
            self.engine.handle_stream_event(event);
            if Instant::now() >= deadline {
                return true;
            }
        }
        false
    }

    fn publish_statistics(&mut self) {
        let own_statistics = self.engine.get_statistics();
        let mut statistics = lock(&self.context.statistics);
        statistics[self.index] = own_statistics;
        let mut others = statistics.clone();
        others.swap_remove(self.index);
        self.engine.share_memory(&others);
        self.metrics.queued_jobs.set(self.admission.get_job_count() as i64);
    }

    fn handle_completion(&mut self, completion: Completion) {
        match completion {
            Completion::Rows(id, result) => self.engine.handle_encoded_fetch(id, result),
            Completion::Reexecution(id, result, duration) => {
                self.engine.handle_reexecution(id, result, duration);
            }
            Completion::Values(id, result) => self.engine.handle_evaluation(id, result),
            Completion::Set(report) => self.engine.handle_set_report(report),
        }
    }

    /// Returns whether another job may be admissible.
    fn run_jobs(&mut self) -> bool {
        let now = self.context.started_at.elapsed();
        for _ in 0..JOB_BATCH_SIZE {
            match self.admission.poll_job(&self.engine, now) {
                Some(Job::Open(start, admission)) => {
                    if admission.send(()).is_ok() {
                        self.open_session(*start);
                    }
                }
                Some(Job::Call(function)) => function(&mut self.engine),
                None => return false,
            }
        }
        true
    }

    fn open_session(&mut self, start: SessionStart) {
        let SessionStart { session, hello_received_at, known_epoch, subscriptions } = start;
        let (id, device_id, streams) = (session.id, session.device_id, session.streams.clone());
        let token = session.token.load_full();
        self.context.metrics.admission_seconds.observe(session.opened_at.elapsed().as_secs_f64());
        self.sessions.insert(id, OpenSession { session, has_checkpoint: false });
        self.engine.open_session(id, &token.subject, device_id, streams, known_epoch);
        self.engine.set_time_origin(id, hello_received_at - self.context.started_at);
        self.handle_command(Command::Subscribe(id, subscriptions));
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Enqueue(priority, job) => {
                self.admission.push_job(job, priority, self.context.started_at.elapsed());
            }
            Command::Subscribe(session, subscriptions) => {
                for BoundSubscription { id, plan, parameters, digest, is_large_set } in
                    subscriptions
                {
                    let subscribe =
                        if is_large_set { Engine::subscribe_to_set } else { Engine::subscribe };
                    subscribe(&mut self.engine, session, id, plan, parameters, digest);
                }
            }
            Command::Unsubscribe(session, ids) => {
                ids.into_iter().for_each(|id| self.engine.unsubscribe(session, id));
            }
            Command::Summary(session, id, short_hashes) => {
                self.engine.handle_summary(session, id, short_hashes);
            }
            Command::Acknowledge(session) => self.engine.handle_acknowledgement(session),
            Command::ListTransfer(session, ListTransferEvent { id, is_transferring }) => {
                self.engine.set_transferring(session, id, is_transferring);
            }
            Command::Close(session) => match self.sessions.remove(&session) {
                Some(_) => self.engine.close_session(session),
                None => self.admission.retain_jobs(
                    |job| !matches!(job, Job::Open(_, admission) if admission.is_closed()),
                ),
            },
            Command::Call(function) => function(&mut self.engine),
        }
    }

    fn admit_build(&mut self, set: &SetId) -> Result<(), FetchError> {
        // The node that wrote its hint has counted it.
        if self.engine.is_set_prefetched(set) || self.context.sets.store.has_set(set) {
            return Ok(());
        }
        let subscribers = self.engine.list_set_subscribers(set).iter();
        let mut subjects = subscribers
            .filter_map(|id| self.sessions.get(id))
            .map(|open| open.session.token.load().subject.clone());
        // A device that subscribes before the engine has this answer gets another build.
        let unused = || FetchError::Transient("the large set has no subscriber".into());
        let first = subjects.next().ok_or_else(unused)?;
        match subjects.all(|other| other == first) {
            true => {
                lock(&self.context.set_quota).record_build(first, set).map_err(FetchError::Query)
            }
            false => Ok(()),
        }
    }

    fn handle_set_command(&mut self, command: SetCommand) {
        if let SetCommand::Load(query) | SetCommand::Copy(query, _) = &command
            && let Err(error) = self.admit_build(&query.id)
        {
            let report = SetReport::Failed(query.id.clone(), error);
            return drop(self.spawn_task(async { Completion::Set(report) }));
        }
        self.context.sets.send_command(command);
    }

    fn spawn_task(
        &self,
        task: impl Future<Output = Completion> + Send + 'static,
    ) -> JoinHandle<()> {
        let sender = self.completion_sender.clone();
        self.context.runtime.get_handle().spawn(async move { drop(sender.send(task.await).await) })
    }

    fn handle_output(&mut self, output: Output) {
        let Context { database, metrics, .. } = &**self.context;
        match output {
            Output::Fetch(request) => {
                let (database, fetch_seconds) = (database.clone(), metrics.fetch_seconds.clone());
                let (id, encoder) = (request.id, self.engine.get_fetch_encoder(request.id));
                let Some(owner) = self.engine.get_fetch_owner(id) else { return };
                let task = self.spawn_task(async move {
                    let started_at = Instant::now();
                    let (result, duration) = match request.is_reexecution() {
                        true => {
                            let (result, duration) = database.reexecute(request, &owner).await;
                            (result, Some(duration))
                        }
                        false => (database.fetch_for_owner(request, &owner).await, None),
                    };
                    fetch_seconds.observe(started_at.elapsed().as_secs_f64());
                    let result = result.map(|result| encoder.encode_result(result));
                    match duration {
                        Some(duration) => Completion::Reexecution(id, result, duration),
                        None => Completion::Rows(id, result),
                    }
                });
                self.statements.insert(StatementId::Fetch(id), AbortOnDropHandle::new(task));
            }
            Output::Evaluate(request) => {
                let (id, database) = (request.id, database.clone());
                let Some((scheduling_class, owner)) = self.engine.get_evaluation_class(id) else {
                    return;
                };
                let task = self.spawn_task(async move {
                    Completion::Values(
                        id,
                        database.evaluate_for_owner(request, scheduling_class, &owner).await,
                    )
                });
                self.statements.insert(StatementId::Evaluation(id), AbortOnDropHandle::new(task));
            }
            Output::Barrier(number) => database.request_barrier(number),
            Output::Set(command) => self.handle_set_command(command),
            Output::Send(id, message) => {
                let Some(open) = self.sessions.get_mut(&id) else { return };
                if message.is_checkpoint() && !std::mem::replace(&mut open.has_checkpoint, true) {
                    let elapsed = open.session.opened_at.elapsed();
                    metrics.first_checkpoint_seconds.observe(elapsed.as_secs_f64());
                }
                open.session.send_message(message);
            }
        }
    }
}

fn take_batch<T>(first: Option<T>, receiver: &mut mpsc::Receiver<T>) -> impl Iterator<Item = T> {
    first.into_iter().chain(std::iter::from_fn(|| receiver.try_recv().ok()).take(BATCH_SIZE))
}
