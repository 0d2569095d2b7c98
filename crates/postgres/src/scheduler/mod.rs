//! Shares a node's part of the shard's database connections among all its statements.
//!
//! `budget` sets the number of connections, `queue` decides who gets the next one, `pool` runs a
//! statement and preempts it if it is slow, and `monitor` observes it (journal/connection-budget.md).

mod budget;
mod link_probe;
mod monitor;
mod openings;
mod pool;
mod queue;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use muster_stream::{Owner, SchedulingClass};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_postgres::error::SqlState;
use tokio_util::task::AbortOnDropHandle;

pub use self::budget::ShardSize;
use self::budget::{Limits, divide_budget, get_share};
pub(crate) use self::link_probe::probe_link;
use self::monitor::Monitor;
use self::openings::SessionOpenings;
pub(crate) use self::pool::{Pool, Request};
use self::queue::{Queue, Share, StatementId};
use crate::Options;
use crate::connection::Connector;
use crate::error::Error;
use crate::pool::{DatabaseSession, Primary};

/// After a connection could not be opened, the node uses only its open ones for this long.
const OPEN_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Pushes wait this long for a primary that is down, by when the change stream has recognized a failover
/// and holds them. A refused one would return after its device's backoff, and not with the new primary.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(3);

/// Pushes keep the connections that they have requested for this long, because new sessions are costly.
const WRITE_REQUEST_LIFETIME: Duration = Duration::from_secs(10);

/// The statements of one class share connections. A session never changes its class.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Read,
    /// Its sessions run the application's triggers, and keep state that is costly to build.
    Write,
    /// One connection, whose process id identifies the node as a writer of set snapshots.
    SetRecord,
}

struct IdleSession {
    primary: Primary,
    /// Those of the pool that last used it.
    settings: Arc<str>,
    session: DatabaseSession,
}

/// Invariant: no session becomes idle while the idle and the leased ones fill the limit.
struct ClassState {
    budget: Limits,
    queue: Queue,
    /// The most recently used one is last.
    idle_sessions: Vec<IdleSession>,
    /// The leases that have an open session.
    busy_count: usize,
    /// Until then the queue's limits are below `budget`, because the server has refused a connection.
    restricted_until: Option<Instant>,
    /// The first of the failures to open a connection since the class last had one.
    unreachable_since: Option<Instant>,
}

impl ClassState {
    fn update_limits(&mut self, now: Instant) {
        self.restricted_until.take_if(|time| *time <= now);
        if self.restricted_until.is_none() && self.queue.get_limits() != self.budget {
            self.queue.set_limits(self.budget, now);
        }
        let scan_count = self.queue.count_running(Share::Scan);
        let idle_count_max = self.budget.size.saturating_sub(self.busy_count + scan_count);
        self.idle_sessions.drain(..self.idle_sessions.len().saturating_sub(idle_count_max));
    }
}

/// What decides the connections of each class.
struct Demand {
    shard: ShardSize,
    /// The largest count of [`Scheduler::request_write_connections`] that has not expired.
    write_count: usize,
    write_count_deadline: Instant,
}

pub(crate) struct Scheduler {
    connector: Arc<Connector>,
    primary: watch::Receiver<Primary>,
    options: Options,
    pub monitor: Monitor,
    /// It is locked before any of `classes`.
    demand: Mutex<Demand>,
    classes: [Mutex<ClassState>; 3],
    /// Runs the connections of [`Class::Read`], in place of the runtime of whoever opens one.
    pub read_runtime: OnceLock<Handle>,
    read_openings: SessionOpenings,
}

impl Scheduler {
    pub fn new(
        connector: Arc<Connector>,
        primary: watch::Receiver<Primary>,
        options: &Options,
    ) -> Arc<Self> {
        let shard = ShardSize { node_count: 1, max_connections: 1000 };
        let budgets = divide_budget(options, shard, 0);
        let create_state = |budget| ClassState {
            budget,
            queue: Queue::new(budget),
            idle_sessions: Vec::new(),
            busy_count: 0,
            restricted_until: None,
            unreachable_since: None,
        };
        Arc::new(Self {
            connector,
            primary,
            options: options.clone(),
            monitor: Monitor::default(),
            demand: Demand { shard, write_count: 0, write_count_deadline: Instant::now() }.into(),
            classes: budgets.map(|budget| create_state(budget).into()),
            read_runtime: OnceLock::new(),
            read_openings: SessionOpenings::default(),
        })
    }

    /// Call it periodically. It closes the idle connections beyond the node's new part.
    pub fn set_shard_size(&self, shard: ShardSize) {
        let (mut demand, now) = (self.demand.lock().unwrap(), Instant::now());
        demand.shard = shard;
        if demand.write_count_deadline <= now {
            // Pushes that wait for a stalled standby still have their connections.
            let running_count = self.lock_class(Class::Write).queue.count_all_running();
            demand.write_count = demand.write_count.min(running_count);
        }
        self.update_budgets(&demand, now);
        self.classes.iter().for_each(|state| state.lock().unwrap().queue.remove_old_accounts(now));
    }

    pub fn get_node_count(&self) -> usize {
        self.demand.lock().unwrap().shard.node_count
    }

    /// Raises the connections of [`Class::Write`] towards `count`, with those that no read uses or waits for.
    pub fn request_write_connections(&self, count: usize) {
        let (mut demand, now) = (self.demand.lock().unwrap(), Instant::now());
        let write_count = self.lock_class(Class::Write).budget.size;
        // A smaller count also renews a request, so that one peak does not close sessions that are in use.
        if count > divide_budget(&self.options, demand.shard, 0)[Class::Write as usize].size {
            demand.write_count_deadline = now + WRITE_REQUEST_LIFETIME;
        }
        if count > write_count {
            let read_count = self.lock_class(Class::Read).queue.count_statements();
            let unused_count = get_share(&self.options, demand.shard).saturating_sub(read_count);
            demand.write_count = demand.write_count.max(count.min(unused_count));
            self.update_budgets(&demand, now);
        }
    }

    /// Reads come first, so they close their idle connections before pushes open more.
    fn update_budgets(&self, demand: &Demand, now: Instant) {
        let budgets = divide_budget(&self.options, demand.shard, demand.write_count);
        for (state, budget) in self.classes.iter().zip(budgets) {
            let mut state = state.lock().unwrap();
            state.budget = budget;
            state.update_limits(now);
        }
    }

    /// Reserves one read connection for a scan, which opens it itself.
    pub async fn acquire_scan_lease(self: &Arc<Self>) -> Lease {
        self.acquire_lease(Class::Read, Share::Scan, Request::new(SchedulingClass::Slow)).await
    }

    /// A further lease for a scan that has one, if that leaves one for another scan.
    pub fn try_acquire_scan_lease(self: &Arc<Self>) -> Option<Lease> {
        let state = self.lock_class(Class::Read);
        let count = state.queue.count_running(Share::Scan) + state.queue.count_waiting(Share::Scan);
        let has_room = count + 1 < state.queue.get_limits().scan_count;
        drop(state);
        futures_util::FutureExt::now_or_never(has_room.then(|| self.acquire_scan_lease())?)
    }

    fn lock_class(&self, class: Class) -> MutexGuard<'_, ClassState> {
        self.classes[class as usize].lock().unwrap()
    }

    async fn acquire_lease(
        self: &Arc<Self>,
        class: Class,
        share: Share,
        Request { scheduling_class, owner, is_foreground }: Request<'_>,
    ) -> Lease {
        let (owner, now) = (owner.map(Owner::clone), Instant::now());
        let (id, admission) =
            self.lock_class(class).queue.add_statement(share, owner, is_foreground, now);
        let lease = Lease {
            scheduler: self.clone(),
            class,
            id,
            scheduling_class,
            time_slice_us: 0.into(),
            is_slow: (share == Share::Slow).into(),
            is_preempted: false.into(),
            has_session: false.into(),
        };
        admission.await.expect("only the lease removes its statement");
        self.lock_class(class).update_limits(Instant::now());
        lease
    }

    async fn open_session(
        &self,
        class: Class,
        primary: &Primary,
        settings: &Arc<str>,
    ) -> Result<DatabaseSession, Error> {
        let (connector, primary, settings) =
            (self.connector.clone(), primary.clone(), settings.clone());
        let open = async move { DatabaseSession::open(&connector, &primary, &settings).await };
        match self.read_runtime.get().filter(|_| class == Class::Read) {
            Some(runtime) => (AbortOnDropHandle::new(runtime.spawn(open)).await)
                .map_err(|_| Error::Interrupted("the node is stopping".into()))?,
            None => open.await,
        }
    }

    /// After a failure to open a connection, as at `max_connections`: returns whether the class has
    /// one that the statement can wait for. If not, another class closes one to make room.
    fn restrict_to_open_sessions(&self, class: Class) -> bool {
        let (mut state, now) = (self.lock_class(class), Instant::now());
        let open_count = state.busy_count + state.idle_sessions.len();
        if open_count > 0 {
            let limits = state.budget.restrict(open_count + state.queue.count_running(Share::Scan));
            state.restricted_until = Some(now + OPEN_RETRY_DELAY);
            state.queue.set_limits(limits, now);
            return true;
        }
        drop(state);
        let mut other =
            self.lock_class(if class == Class::Read { Class::Write } else { Class::Read });
        if other.busy_count + other.idle_sessions.len() > 1 {
            other.idle_sessions.pop();
        }
        false
    }

    /// Whatever has silently cut one connection has probably cut the idle ones too.
    fn close_idle_sessions(&self) {
        self.classes.iter().for_each(|state| state.lock().unwrap().idle_sessions.clear());
    }
}

/// A claim to one connection. Dropping it admits the next statement.
pub struct Lease {
    scheduler: Arc<Scheduler>,
    class: Class,
    id: StatementId,
    scheduling_class: SchedulingClass,
    time_slice_us: AtomicU64,
    is_slow: AtomicBool,
    is_preempted: AtomicBool,
    /// Whether it is counted in `busy_count`.
    has_session: AtomicBool,
}

impl Lease {
    /// Values below 100 ms have no effect.
    pub(crate) fn set_time_slice(&self, time_slice: Duration) {
        self.time_slice_us.store(time_slice.as_micros() as u64, Ordering::Relaxed);
    }

    /// Moves to the slow share if it can, and returns whether the statement may continue.
    pub(crate) fn try_extend(&self) -> bool {
        let is_slow = self.is_slow.load(Ordering::Relaxed)
            || self.scheduling_class != SchedulingClass::Shared
                && self.lock_class().queue.try_extend(self.id, Instant::now());
        self.is_slow.store(is_slow, Ordering::Relaxed);
        is_slow
    }

    fn lock_class(&self) -> MutexGuard<'_, ClassState> {
        self.scheduler.lock_class(self.class)
    }

    /// Prefers a session that has `settings`.
    fn take_idle_session(&self, primary: &Primary, settings: &Arc<str>) -> Option<IdleSession> {
        let mut state = self.lock_class();
        let sessions = &mut state.idle_sessions;
        sessions.retain(|session| {
            session.primary == *primary && !session.session.get_client().is_closed()
        });
        let index = sessions.iter().rposition(|session| Arc::ptr_eq(&session.settings, settings));
        let session = (!sessions.is_empty()).then(|| sessions.remove(index.unwrap_or(0)))?;
        self.set_has_session(&mut state, true);
        Some(session)
    }

    /// Returns whether the statement should wait for the primary. The engines repeat reads by themselves.
    fn record_open_failure(&self, error: &Error) -> bool {
        let is_down = error.is_transient()
            && error.get_code().is_none_or(|code| *code == SqlState::CANNOT_CONNECT_NOW);
        let since = *self.lock_class().unreachable_since.get_or_insert_with(Instant::now);
        is_down && self.class == Class::Write && since.elapsed() < OUTAGE_TIMEOUT
    }

    fn return_session(&self, session: IdleSession) {
        let mut state = self.lock_class();
        self.set_has_session(&mut state, false);
        state.idle_sessions.push(session);
        state.unreachable_since = None;
    }

    fn set_has_session(&self, state: &mut ClassState, has_session: bool) {
        let had_session = self.has_session.swap(has_session, Ordering::Relaxed);
        state.busy_count = state.busy_count + usize::from(has_session) - usize::from(had_session);
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let (mut state, now) = (self.lock_class(), Instant::now());
        self.set_has_session(&mut state, false);
        state.queue.remove_statement(self.id, self.is_preempted.load(Ordering::Relaxed), now);
        state.update_limits(now);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::{Either, join_all, select};

    use super::*;

    /// The socket is bound and does not listen, so the primary refuses connections.
    fn create_scheduler() -> (Arc<Scheduler>, watch::Sender<Primary>, tokio::net::TcpSocket) {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("postgresql://user@{}/name", socket.local_addr().unwrap());
        let connector = Arc::new(Connector::parse(&url).unwrap());
        let (endpoint, database_id) = (connector.endpoints[0].clone(), Default::default());
        let primary =
            watch::Sender::new(Primary { endpoint, database_id, epoch: 1, generation: 0 });
        (Scheduler::new(connector, primary.subscribe(), &Options::new(&url)), primary, socket)
    }

    #[tokio::test]
    async fn pushes_borrow_only_unused_read_connections_and_return_them() {
        let (scheduler, _primary, _socket) = create_scheduler();
        let shard = ShardSize { node_count: 4, max_connections: 500 };
        let get_sizes =
            || [Class::Read, Class::Write].map(|class| scheduler.lock_class(class).budget.size);
        let acquire_leases = |class, count| {
            let request = Request::new(SchedulingClass::Single);
            let scheduler = &scheduler;
            join_all((0..count).map(move |_| scheduler.acquire_lease(class, Share::Quick, request)))
        };
        scheduler.set_shard_size(shard);
        assert_eq!(get_sizes(), [12, 8]);
        let reads = acquire_leases(Class::Read, 10).await;
        scheduler.request_write_connections(100);
        assert_eq!(get_sizes(), [10, 10]);
        drop(reads);
        scheduler.request_write_connections(100);
        scheduler.set_shard_size(shard);
        assert_eq!(get_sizes(), [5, 15]);

        let writes = acquire_leases(Class::Write, 13).await;
        scheduler.demand.lock().unwrap().write_count_deadline = Instant::now();
        scheduler.set_shard_size(shard);
        assert_eq!(get_sizes(), [7, 13]);
        drop(writes);
        scheduler.set_shard_size(shard);
        assert_eq!(get_sizes(), [12, 8]);
    }

    #[tokio::test]
    async fn push_waits_a_bounded_time_for_a_primary_that_is_down_and_a_read_does_not() {
        let (scheduler, _primary, _socket) = create_scheduler();
        let run = async |class| {
            let pool = scheduler.create_pool(class, OUTAGE_TIMEOUT, "");
            pool.run(SchedulingClass::Single, async |_, _| Ok(())).await.unwrap_err()
        };
        let start_time = Instant::now();
        let first = select(Box::pin(run(Class::Read)), Box::pin(run(Class::Write))).await;
        let Either::Left((_, push)) = first else { panic!("the push has failed first") };
        assert!(push.await.is_transient() && start_time.elapsed() >= OUTAGE_TIMEOUT);
    }
}
