//! Gives a device its clock, its random seed and its network.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::stream::{BoxStream, Peekable, poll_fn};
use futures_util::{FutureExt, StreamExt};
use muster_device::encryption::unlock_own_store;
use muster_device::{
    Action, Config, ConnectionId, Device, Expiration, Output, Request, Time, WriteBasis,
};
use muster_transport::Ticket;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::Instant;

use crate::expiry::ExpiringOutputs;
use crate::timing::SharedTiming;
use crate::transport::{Connection, Dial, Network, TransportEvent, load_ticket, save_ticket};
use crate::{DeviceId, Error, Options, QueryId};

/// A write waits for one batch of frames.
const FRAME_BATCH_SIZE_MAX: usize = 256 << 10;
/// A device that returns within this time expires its results itself.
const STALL_DURATION_MIN: Duration = Duration::from_millis(50);

/// The layer below [`crate::Client`], for programs that pass requests and outputs through.
///
/// Repeat: take the outputs with [`Self::poll_output`], then race [`Self::wait_for_input`] against
/// the next request. Only that method may be cancelled.
pub struct Driver {
    /// `None` exactly while `task` has it.
    device: Option<Box<Device>>,
    task: Option<DeviceTask>,
    /// The store of a simulator's light device never blocks, so its calls need no `task`.
    is_light: bool,
    device_id: DeviceId,
    /// The requests that have arrived during `task`.
    queued_requests: VecDeque<Request>,
    outputs: ExpiringOutputs,
    /// That of the device when it produced the last of `outputs`.
    basis: WriteBasis,
    clock: Clock,
    network: Arc<Network>,
    /// The connection, or the attempts.
    connections: BTreeMap<ConnectionId, Connection>,
    events: Peekable<BoxStream<'static, (ConnectionId, TransportEvent)>>,
    network_changes: BoxStream<'static, ()>,
    ticket: Option<Ticket>,
    /// An encrypted store has none, because the ticket's secret decrypts early data.
    ticket_path: Option<PathBuf>,
}

/// One call of the device, on a blocking thread.
struct DeviceTask {
    handle: JoinHandle<TaskResult>,
    started_at: Instant,
}

type TaskResult = (Box<Device>, Vec<Action>, BTreeMap<QueryId, Expiration>);

/// Something that happened to the network or a connection, or a timeout.
pub struct Input(InputKind);

enum InputKind {
    Transport(ConnectionId, TransportEvent),
    NetworkChange,
    Timeout,
    /// A busy driver has outputs, or can run its next request.
    Progress,
}

#[derive(Clone, Copy)]
struct Clock {
    start: Instant,
    offset_ms: i64,
}

impl Clock {
    fn get_time(&self) -> Time {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let unix_ms = (unix_time.as_millis() as u64).saturating_add_signed(self.offset_ms);
        Time { monotonic: self.start.elapsed(), unix_ms }
    }
}

/// That of the system's time zone, and 0 outside the range of its calendar.
fn get_utc_offset(unix_s: i64) -> i32 {
    let time = chrono::DateTime::from_timestamp(unix_s, 0);
    time.map_or(0, |time| time.with_timezone(&chrono::Local).offset().local_minus_utc())
}

impl Driver {
    pub async fn open(options: Options) -> Result<Self, Error> {
        let Options { store_path, urls, token, catalog, is_online, storage, faults, .. } = options;
        let network_changes = options.connector.watch_network().fuse().boxed();
        let (network, mut events) =
            Network::new(options.connector, options.transport, options.root_certificates)?;
        let ticket_path = muster_device::get_ticket_path(&store_path);
        let clock = Clock { start: Instant::now(), offset_ms: faults.get_clock_offset_ms() };
        let seed = rand::random();
        let time_zone = get_utc_offset;
        let config = Config {
            store_path,
            urls,
            token,
            catalog,
            is_online,
            seed,
            time_zone,
            storage,
            faults,
        };
        let (key, previous_key) = (options.encryption_key, options.previous_encryption_key);
        let is_encrypted = key.is_some();
        let opening = move || {
            let _unlocked = unlock_own_store(
                &config.store_path,
                key.as_ref(),
                previous_key.as_ref(),
                config.token.as_deref(),
            )?;
            Device::open(config, clock.get_time()).map(Box::new)
        };
        let device = join_task(&mut spawn_blocking(opening)).await?;
        if is_encrypted {
            save_ticket(ticket_path.clone(), None).await;
        }
        let mut driver = Self {
            device_id: device.get_device_id(),
            basis: device.get_basis(),
            device: Some(device),
            task: None,
            is_light: faults.is_light(),
            queued_requests: VecDeque::new(),
            outputs: ExpiringOutputs::default(),
            clock,
            network,
            connections: BTreeMap::new(),
            events: poll_fn(move |context| events.poll_recv(context)).boxed().peekable(),
            network_changes,
            ticket: load_ticket(&ticket_path).await,
            ticket_path: (!is_encrypted).then_some(ticket_path),
        };
        driver.run_device(|_, _| {}).await;
        Ok(driver)
    }

    pub fn get_device_id(&self) -> DeviceId {
        self.device_id
    }

    /// Whether an input or a request is unfinished. A `handle_*` method returns early if a result
    /// stops being current while the device waits for its disk, or once a write is shown. Further requests are then queued.
    pub fn is_busy(&self) -> bool {
        self.is_device_busy() || !self.queued_requests.is_empty()
    }

    fn is_device_busy(&self) -> bool {
        self.device.as_ref().is_none_or(|device| device.has_unfinished_request())
    }

    /// For reading the device's state. It is `None` while the device runs.
    pub fn get_idle_device(&mut self) -> Option<&mut Device> {
        self.device.as_deref_mut()
    }

    pub(crate) fn share_timing(&self) -> SharedTiming {
        self.network.timing.clone()
    }

    /// When the last result of the query `id` stops being `Current`, and its `confirmed_at_ms` from then on.
    pub(crate) fn find_result_deadline(&self, id: QueryId) -> Option<(Instant, u64)> {
        let Expiration { deadline, confirmed_at_ms, .. } = self.outputs.find_expiration(id)?;
        Some((self.clock.start.checked_add(deadline)?, confirmed_at_ms))
    }

    pub(crate) fn repeat_results(&mut self, ids: &[QueryId]) {
        self.outputs.notify_results(ids, self.clock.start.elapsed());
    }

    /// The basis of a write of an application that has all outputs so far. A caller whose outputs take time
    /// to reach the application gives each request an earlier one, with [`Request::with_basis`].
    pub fn get_basis(&self) -> WriteBasis {
        self.basis
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.poll_output()
    }

    /// Cancel safe. The result must be passed to [`Self::handle_input`].
    pub async fn wait_for_input(&mut self) -> Input {
        if self.is_busy() {
            self.wait_for_task().await;
            return Input(InputKind::Progress);
        }
        let deadline = self.clock.start + self.get_device().get_deadline();
        Input(tokio::select! {
            Some((id, event)) = self.events.next() => InputKind::Transport(id, event),
            Some(()) = self.network_changes.next() => InputKind::NetworkChange,
            () = tokio::time::sleep_until(deadline) => InputKind::Timeout,
        })
    }

    pub async fn handle_input(&mut self, Input(input): Input) {
        while self.is_device_busy() && !matches!(input, InputKind::Progress) {
            self.wait_for_task().await;
            self.finish_request().await;
        }
        match input {
            InputKind::Progress => self.run_queued_request().await,
            _ if self.continue_dialling(&input) => {}
            InputKind::Transport(id, event) => self.handle_event(id, event).await,
            InputKind::NetworkChange => self.run_after_reads(Device::handle_network_change).await,
            InputKind::Timeout => self.run_after_reads(Device::handle_timeout).await,
        }
    }

    async fn handle_event(&mut self, id: ConnectionId, event: TransportEvent) {
        match event {
            TransportEvent::Ticket(ticket) => {
                if let Some(path) = self.ticket_path.clone() {
                    save_ticket(path, ticket.as_ref()).await;
                }
                self.ticket = ticket;
            }
            _ if !self.connections.contains_key(&id) => {}
            TransportEvent::Writable => {
                self.run_device(move |device, now| device.handle_writable(id, now)).await
            }
            TransportEvent::Connected(steps) => {
                self.network.timing.update(|timing| *timing = steps);
                self.run_device(move |device, now| device.handle_connected(id, now)).await
            }
            TransportEvent::Frame(frame) => {
                let frames = self.take_frames(id, frame);
                let start = Instant::now();
                self.run_device(move |device, now| device.handle_frames(id, &frames, now)).await;
                self.network.timing.update(|timing| {
                    timing.first_frame_at.get_or_insert(start.into_std());
                    timing.frame_handling += start.elapsed();
                });
            }
            TransportEvent::Disconnected(reason) => {
                self.run_device(move |device, now| device.handle_disconnected(id, &reason, now))
                    .await
            }
        }
    }

    /// `first` and the frames that are waiting behind it, so that a busy device catches up in one step.
    fn take_frames(&mut self, id: ConnectionId, first: Bytes) -> Vec<Bytes> {
        let (mut size, mut frames) = (first.len(), vec![first]);
        let is_frame = |next: &(ConnectionId, TransportEvent)| matches!(next, (own, TransportEvent::Frame(_)) if *own == id);
        while size < FRAME_BATCH_SIZE_MAX
            && let Some(Some((_, TransportEvent::Frame(frame)))) =
                Pin::new(&mut self.events).next_if(is_frame).now_or_never()
        {
            size += frame.len();
            frames.push(frame);
        }
        frames
    }

    /// Tells the device when bytes last arrived, because `handle` may end a silent connection.
    async fn run_after_reads(&mut self, handle: fn(&mut Device, Time)) {
        let read_times = Vec::from_iter(
            self.connections
                .iter()
                .map(|(&id, connection)| (id, connection.get_read_time() - self.clock.start)),
        );
        self.run_device(move |device, now| {
            for (id, monotonic) in read_times {
                device.handle_partial_frame(id, Time { monotonic, ..now });
            }
            handle(device, now);
        })
        .await
    }

    /// Returns whether `input` only ended or began an attempt while the link is down. That needs no
    /// store, so an offline device's attempts wake no blocking thread.
    fn continue_dialling(&mut self, input: &InputKind) -> bool {
        let now = self.clock.get_time();
        let device = self.get_device();
        match input {
            _ if !device.is_link_down() => return false,
            InputKind::Transport(id, TransportEvent::Disconnected(reason)) => {
                device.handle_disconnected(*id, reason, now)
            }
            InputKind::Timeout => {}
            _ => return false,
        }
        let actions = Vec::from_iter(std::iter::from_fn(|| device.poll_action(now)));
        let has_actions = !actions.is_empty();
        self.perform_actions(actions);
        has_actions
    }

    pub async fn handle_request(&mut self, request: Request) {
        self.queued_requests.push_back(request.with_basis(self.basis));
        self.run_queued_request().await;
    }

    async fn run_queued_request(&mut self) {
        if self.is_device_busy() {
            self.finish_request().await;
        } else if let Some(request) = self.queued_requests.pop_front() {
            let handle = if self.is_light { Device::handle_request } else { Device::start_request };
            self.run_device(move |device, now| handle(device, request, now)).await;
        }
    }

    async fn finish_request(&mut self) {
        if self.device.as_ref().is_some_and(|device| device.has_unfinished_request()) {
            self.run_device(|device, _| device.finish_request()).await;
        }
    }

    /// Returns when the store can be opened again.
    pub async fn close(mut self) {
        while self.task.is_some() {
            self.wait_for_task().await;
        }
        let Self { device, connections, .. } = self;
        drop(connections);
        join_task(&mut spawn_blocking(move || drop(device))).await;
    }

    fn get_device(&mut self) -> &mut Device {
        self.device.as_mut().expect("a method of Driver was cancelled")
    }

    /// Runs `handle` off the runtime's workers, because the store blocks, and performs the actions.
    async fn run_device(&mut self, handle: impl FnOnce(&mut Device, Time) + Send + 'static) {
        let (mut device, clock) =
            (self.device.take().expect("a method of Driver was cancelled"), self.clock);
        let run_step = move || {
            handle(&mut device, clock.get_time());
            let actions: Vec<_> =
                std::iter::from_fn(|| device.poll_action(clock.get_time())).collect();
            let expirations = device.list_expirations();
            (device, actions, expirations)
        };
        if self.is_light {
            return self.finish_task(run_step());
        }
        self.task =
            Some(DeviceTask { handle: spawn_blocking(run_step), started_at: Instant::now() });
        self.wait_for_task().await;
    }

    /// Cancel safe. Returns when the task has ended, or a result has expired.
    async fn wait_for_task(&mut self) {
        let Some(DeviceTask { handle, started_at }) = &mut self.task else { return };
        let result = match self.outputs.get_deadline() {
            Some(deadline) => {
                let deadline = (self.clock.start + deadline).max(*started_at + STALL_DURATION_MIN);
                tokio::time::timeout_at(deadline, join_task(handle)).await.ok()
            }
            None => Some(join_task(handle).await),
        };
        match result {
            Some(result) => self.finish_task(result),
            None => self.outputs.update_statuses(self.clock.start.elapsed()),
        }
    }

    fn finish_task(&mut self, (mut device, actions, expirations): TaskResult) {
        let now = self.clock.start.elapsed();
        self.outputs.add_outputs(std::iter::from_fn(|| device.poll_output()), expirations, now);
        self.basis = device.get_basis();
        (self.device, self.task) = (Some(device), None);
        self.perform_actions(actions);
    }

    fn perform_actions(&mut self, actions: Vec<Action>) {
        for action in actions {
            match action {
                Action::Dial { connection, url } => {
                    let dial = Dial {
                        id: connection,
                        url,
                        ticket: self.ticket.clone().filter(|ticket| !ticket.is_expired()),
                        is_oldest: self.connections.is_empty(),
                        is_link_down: self.get_device().is_link_down(),
                    };
                    self.connections.insert(connection, self.network.start_dial(dial));
                }
                Action::Disconnect { connection } => _ = self.connections.remove(&connection),
                Action::Send { connection, frame } => {
                    if let Some(connection) = self.connections.get(&connection) {
                        connection.send_frame(frame);
                    }
                }
            }
        }
    }
}

async fn join_task<T>(handle: &mut JoinHandle<T>) -> T {
    match handle.await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task.
        Err(Err(_)) => std::future::pending().await,
    }
}
