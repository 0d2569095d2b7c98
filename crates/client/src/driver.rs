//! Gives a device its clock, its random seed and its network.

use std::time::SystemTime;

use muster_device::{Action, Config, Device, Output, Request, Time};
use tokio::time::Instant;

use crate::timing::SharedTiming;
use crate::transport::{Connection, Transport, TransportEvent};
use crate::{DeviceId, Error, Options};

/// The layer below [`crate::Client`], for programs that pass requests and outputs through.
///
/// Repeat: take the outputs with [`Self::poll_output`], then race [`Self::wait_for_input`] against
/// the next request. Only that method may be cancelled.
pub struct Driver {
    /// `None` only while a blocking thread has it.
    device: Option<Box<Device>>,
    clock: Clock,
    transport: Transport,
    connection: Option<Connection>,
}

/// Something that happened to the connection, or a timeout.
pub struct Input(Option<TransportEvent>);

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

impl Driver {
    pub async fn open(options: Options) -> Result<Self, Error> {
        let Options { store_path, urls, token, catalog, is_online, storage, faults, .. } = options;
        let transport = Transport::new(options.connector, options.root_certificates)?;
        let clock = Clock { start: Instant::now(), offset_ms: faults.get_clock_offset_ms() };
        let seed = rand::random();
        let config = Config { store_path, urls, token, catalog, is_online, seed, storage, faults };
        let device =
            run_blocking(move || Device::open(config, clock.get_time()).map(Box::new)).await?;
        let mut driver = Self { device: Some(device), clock, transport, connection: None };
        driver.run_device(|_, _| {}).await;
        Ok(driver)
    }

    pub fn get_device_id(&mut self) -> DeviceId {
        self.get_device().get_device_id()
    }

    pub(crate) fn share_timing(&self) -> SharedTiming {
        self.transport.timing.clone()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.get_device().poll_output()
    }

    /// Cancel safe. The result must be passed to [`Self::handle_input`].
    pub async fn wait_for_input(&mut self) -> Input {
        let deadline = self.clock.start + self.get_device().get_deadline();
        let receive_event = async {
            match &mut self.connection {
                Some(connection) => connection.incoming.recv().await,
                None => None,
            }
        };
        tokio::select! {
            Some(event) = receive_event => Input(Some(event)),
            () = tokio::time::sleep_until(deadline) => Input(None),
        }
    }

    pub async fn handle_input(&mut self, input: Input) {
        if self.retry_dial(&input) {
            return;
        }
        let connection = self.connection.as_ref();
        let id = connection.map_or(0, |connection| connection.id);
        let read_at = connection.map(|connection| connection.get_read_time() - self.clock.start);
        let frame_start = matches!(input.0, Some(TransportEvent::Frame(_))).then(Instant::now);
        self.run_device(move |device, now| match input.0 {
            Some(TransportEvent::Connected) => device.handle_connected(id, now),
            Some(TransportEvent::Frame(frame)) => device.handle_frame(id, &frame, now),
            Some(TransportEvent::Disconnected(reason)) => {
                device.handle_disconnected(id, &reason, now)
            }
            Some(TransportEvent::Unreachable(_)) | None => {
                device.handle_partial_frame(
                    id,
                    Time { monotonic: read_at.unwrap_or_default(), ..now },
                );
                device.handle_timeout(now);
            }
        })
        .await;
        if let Some(start) = frame_start {
            self.transport.timing.update(|timing| timing.frame_handling += start.elapsed());
        }
    }

    /// Returns whether `input` only ended or began an attempt to connect. That needs no store, so
    /// an offline device's frequent attempts wake no blocking thread.
    fn retry_dial(&mut self, input: &Input) -> bool {
        let (now, id) = (self.clock.get_time(), self.connection.as_ref().map(|c| c.id));
        let device = self.get_device();
        match (&input.0, id) {
            (Some(TransportEvent::Unreachable(reason)), Some(id)) => {
                device.handle_unreachable(id, reason, now)
            }
            (None, None) => {}
            _ => return false,
        }
        let actions = Vec::from_iter(std::iter::from_fn(|| device.poll_action(now)));
        let has_actions = !actions.is_empty();
        self.perform_actions(actions);
        has_actions
    }

    pub async fn handle_request(&mut self, request: Request) {
        self.run_device(|device, now| device.handle_request(request, now)).await;
    }

    /// Returns when the store can be opened again.
    pub async fn close(self) {
        let Self { device, connection, .. } = self;
        drop(connection);
        run_blocking(move || drop(device)).await;
    }

    fn get_device(&mut self) -> &mut Device {
        self.device.as_mut().expect("a method of Driver was cancelled")
    }

    /// Runs `handle` off the runtime's workers, because the store blocks, and performs the actions.
    async fn run_device(&mut self, handle: impl FnOnce(&mut Device, Time) + Send + 'static) {
        let (mut device, clock) =
            (self.device.take().expect("a method of Driver was cancelled"), self.clock);
        let (device, actions) = run_blocking(move || {
            handle(&mut device, clock.get_time());
            let actions: Vec<_> =
                std::iter::from_fn(|| device.poll_action(clock.get_time())).collect();
            (device, actions)
        })
        .await;
        self.device = Some(device);
        self.perform_actions(actions);
    }

    fn perform_actions(&mut self, actions: Vec<Action>) {
        for action in actions {
            match action {
                Action::Dial { connection, url } => {
                    self.connection = Some(self.transport.dial_node(connection, url))
                }
                Action::Disconnect => self.connection = None,
                Action::Send(frame) => {
                    if let Some(connection) = &mut self.connection {
                        connection.send_frame(frame);
                    }
                }
            }
        }
    }
}

async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task.
        Err(Err(_)) => std::future::pending().await,
    }
}
