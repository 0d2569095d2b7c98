//! A device, and the node's side of its connection.

use std::collections::HashMap;
use std::sync::LazyLock;
use std::time::Duration;

use base64::Engine;
use bytes::Bytes;
pub use muster_device::*;
use muster_plan::{Catalog, Value, encode_row};
pub use muster_protocol::*;
pub use serde_json::{Value as Json, json};

const QUERIES: &str = "
-- name: stock
SELECT depot_id, part_id, quantity_on_hand FROM depot_stock WHERE depot_id = :auth_depot_id ORDER BY part_id;
-- name: low_stock
SELECT depot_id, part_id, quantity_on_hand FROM depot_stock
WHERE depot_id = :auth_depot_id AND quantity_on_hand < 10 ORDER BY part_id;
-- name: depots
SELECT region_id, id, CAST(id AS numeric) AS number FROM depots WHERE region_id = :auth_depot_id ORDER BY id;
";
const MUTATIONS: &str = "
-- name: take_part
UPDATE depot_stock SET quantity_on_hand = quantity_on_hand - 1 WHERE depot_id = :auth_depot_id AND part_id = :part_id;
";

pub static CATALOG: LazyLock<Catalog> =
    LazyLock::new(|| muster_catalog::fixtures::compile_with_wicklow_schema(QUERIES, MUTATIONS));
pub const SECOND: Duration = Duration::from_secs(1);
pub const DAY: Duration = Duration::from_secs(24 * 3600);

/// A part's id and quantity. The entries of every query have this form.
pub type Stock = (i64, i64);

pub struct Script {
    pub config: Config,
    device: Option<Device>,
    pub now: Time,
    /// The open connection or attempt, and its URL.
    /// The connection or the attempts, oldest first.
    pub links: Vec<(ConnectionId, String)>,
    pub events: Vec<Event>,
    pub responses: Vec<Result<Response, Error>>,
    /// The messages that the device has sent, since a test last took them.
    pub sent: Vec<ClientMessage>,
    pub hello: Option<Hello>,
    connected_at: Duration,
    /// Only joins the pieces of the device's messages.
    multiplexer: NodeMultiplexer,
    /// The newest subscription of each query name.
    pub subscriptions: HashMap<String, Subscription>,
    _directory: tempfile::TempDir,
}

impl Script {
    /// The device has the catalog and the URLs `ws://a` and `ws://b`, and is dialling.
    pub fn open() -> Self {
        Self::open_with(|_| {})
    }

    pub fn open_with(configure: impl FnOnce(&mut Config)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut config = Config {
            store_path: directory.path().join("store"),
            urls: vec!["ws://a".into(), "ws://b".into()],
            token: Some(create_token(json!({}))),
            catalog: Some(CATALOG.clone()),
            is_online: true,
            seed: [0; 32],
            time_zone: |_| 0,
            storage: StorageLimits { reserved_size: 0, ..StorageLimits::default() },
            faults: Faults::default(),
        };
        configure(&mut config);
        let mut script = Self {
            config,
            device: None,
            now: Time { monotonic: Duration::ZERO, unix_ms: 1_800_000_000_000 },
            links: Vec::new(),
            events: Vec::new(),
            responses: Vec::new(),
            sent: Vec::new(),
            hello: None,
            connected_at: Duration::ZERO,
            multiplexer: NodeMultiplexer::default(),
            subscriptions: HashMap::new(),
            _directory: directory,
        };
        script.reopen(&[]);
        script
    }

    /// A connected device whose queries are current with these rows.
    pub fn start(memberships: &[(&str, &[Stock])]) -> Self {
        let mut script = Self::open();
        memberships.iter().for_each(|(name, _)| script.subscribe(name));
        script.connect();
        let mut checkpoint = script.create_checkpoint(&[0]);
        checkpoint.updates =
            memberships.iter().map(|(name, rows)| script.create_replacement(name, rows)).collect();
        script.receive(ServerMessage::Checkpoint(checkpoint));
        script.sent.clear();
        script
    }

    pub fn close(&mut self) {
        (self.device, self.links) = (None, Vec::new());
    }

    pub fn reopen(&mut self, queries: &[&str]) {
        self.try_reopen().unwrap();
        queries.iter().for_each(|name| self.subscribe(name));
    }

    pub fn try_reopen(&mut self) -> Result<(), Error> {
        self.close();
        self.config.seed = blake3::hash(&self.config.seed).into();
        self.device = Some(Device::open(self.config.clone(), self.now)?);
        self.run(|_, _| {});
        Ok(())
    }

    /// Gives the device one input, and collects its actions and outputs.
    pub fn run(&mut self, handle: impl FnOnce(&mut Device, Time)) {
        let device = self.device.as_mut().unwrap();
        handle(device, self.now);
        while let Some(action) = device.poll_action(self.now) {
            match action {
                Action::Dial { connection, url } => self.links.push((connection, url)),
                Action::Disconnect { connection } => {
                    assert_eq!(self.links.extract_if(.., |link| link.0 == connection).count(), 1)
                }
                Action::Send { frame, .. } => {
                    let messages = decode_client_frame(&frame, 8 << 20).unwrap();
                    let messages =
                        self.multiplexer.receive_messages(messages, 8 << 20, self.now.monotonic);
                    for message in messages.unwrap() {
                        let subscriptions = match &message {
                            ClientMessage::Hello(hello) => {
                                &self.hello.insert(hello.clone()).subscriptions[..]
                            }
                            ClientMessage::Subscribe(subscriptions) => subscriptions,
                            ClientMessage::SeenCommits(_) => continue,
                            _ => &[],
                        };
                        for subscription in subscriptions {
                            let plan = CATALOG
                                .queries
                                .iter()
                                .find(|plan| plan.id == subscription.definition);
                            let name = plan.map_or("other", |plan| &plan.name);
                            self.subscriptions.insert(name.into(), subscription.clone());
                        }
                        self.sent.push(message);
                    }
                }
            }
        }
        while let Some(output) = device.poll_output() {
            match output {
                Output::Event(event) => self.events.push(event),
                Output::Response(response) => self.responses.push(response),
            }
        }
    }

    /// Fires every timeout on the way.
    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now.monotonic + duration;
        let mut idle_step_count = 0;
        while self.now.monotonic < end {
            let deadline = self.device.as_ref().unwrap().get_deadline();
            idle_step_count = if deadline > self.now.monotonic { 0 } else { idle_step_count + 1 };
            assert!(
                idle_step_count < 10_000,
                "a deadline that stays in the past makes a driver spin"
            );
            let next = deadline.clamp(self.now.monotonic, end);
            self.now.unix_ms += (next - self.now.monotonic).as_millis() as u64;
            self.now.monotonic = next;
            self.run(Device::handle_timeout);
        }
    }

    pub fn send_request(&mut self, request: Request) {
        self.run(|device, now| device.handle_request(request, now));
    }

    pub fn request(&mut self, request: Request) -> Result<Response, Error> {
        self.send_request(request);
        self.responses.pop().expect("the response is immediate")
    }

    pub fn subscribe(&mut self, name: &str) {
        self.request(create_subscribe(name)).unwrap();
    }

    pub fn unsubscribe(&mut self, name: &str) {
        self.request(Request::Unsubscribe { name: name.into(), arguments: JsonObject::new() })
            .unwrap();
    }

    pub fn take_part(&mut self, part_id: i64) {
        self.request(create_take_part(part_id)).unwrap();
    }

    pub fn set_online(&mut self, is_online: bool) {
        self.request(Request::SetOnline(is_online)).unwrap();
    }

    pub fn get_status(&mut self) -> SyncStatus {
        let Ok(Response::Status(status)) = self.request(Request::GetStatus) else {
            panic!("no status")
        };
        status
    }

    pub fn get_url(&self) -> Option<&str> {
        self.links.first().map(|(_, url)| url.as_str())
    }

    fn get_connection_id(&self) -> ConnectionId {
        self.links.first().expect("the device has dialled").0
    }

    /// Completes the attempt, and returns the first flight.
    pub fn connect(&mut self) -> Vec<ClientMessage> {
        let first_flight = self.open_connection();
        self.receive_welcome();
        first_flight
    }

    /// Like [`Self::connect`], without the node's answer.
    pub fn open_connection(&mut self) -> Vec<ClientMessage> {
        self.sent.clear();
        let id = self.get_connection_id();
        self.connected_at = self.now.monotonic;
        self.run(|device, now| device.handle_connected(id, now));
        std::mem::take(&mut self.sent)
    }

    pub fn receive_welcome(&mut self) {
        self.receive(ServerMessage::Welcome {
            urls: Vec::new(),
            database_id: DatabaseId([9; 16]),
            partial_transfers: Vec::new(),
        });
    }

    pub fn disconnect(&mut self) {
        let id = self.get_connection_id();
        self.run(|device, now| device.handle_disconnected(id, "reset", now));
    }

    /// Replaces the connection at once, and returns the first flight.
    pub fn reconnect(&mut self) -> Vec<ClientMessage> {
        self.set_online(false);
        self.set_online(true);
        self.connect()
    }

    pub fn receive(&mut self, message: ServerMessage) {
        self.receive_frame(&encode_server_frame(&[message]));
    }

    pub fn receive_frame(&mut self, frame: &[u8]) {
        let id = self.get_connection_id();
        self.run(|device, now| device.handle_frame(id, frame, now));
    }

    pub fn receive_frames(&mut self, frames: &[Vec<u8>]) {
        let id = self.get_connection_id();
        self.run(|device, now| device.handle_frames(id, frames, now));
    }

    /// The present, as a node would send it.
    pub fn get_time_ms(&self) -> u64 {
        (self.now.monotonic - self.connected_at).as_millis() as u64
    }

    /// The device then converts `time_ms` without an allowance for drift.
    pub fn receive_clock_reading(&mut self, time_ms: u64) {
        self.receive(ServerMessage::ClockReading { device_time_ms: time_ms, time_ms });
    }

    /// Confirms every list, as it was `age` ago.
    pub fn receive_confirmation(&mut self, age: Duration) {
        let time_ms = self.get_time_ms() - age.as_millis() as u64;
        self.receive_clock_reading(time_ms);
        self.receive(ServerMessage::Confirmation(Confirmation { time_ms, ..Default::default() }));
    }

    pub fn create_checkpoint(&self, sequences: &[u64]) -> Checkpoint {
        Checkpoint {
            position: Position { epoch: u64::MAX, lsn: self.events.len() as u64 },
            time_ms: self.get_time_ms(),
            sequences: sequences.to_vec(),
            rejections: Vec::new(),
            has_every_rejection: false,
            receipts: Vec::new(),
            updates: Vec::new(),
            unchanged: Vec::new(),
        }
    }

    pub fn receive_checkpoint(
        &mut self,
        sequences: &[u64],
        updates: Vec<MembershipUpdate>,
        unchanged: &[&str],
    ) {
        let unchanged = unchanged.iter().map(|&name| self.subscriptions[name].id).collect();
        self.receive(ServerMessage::Checkpoint(Checkpoint {
            updates,
            unchanged,
            ..self.create_checkpoint(sequences)
        }));
    }

    /// `stream_index` counts the streams of the last Hello.
    pub fn get_cursor(&self, stream_index: usize, sequence: u64) -> StreamCursor {
        StreamCursor {
            stream_id: self.hello.as_ref().unwrap().streams[stream_index].stream_id,
            sequence,
        }
    }

    pub fn create_rejection(&self, stream_index: usize, sequence: u64) -> Rejection {
        let stream_id = self.get_cursor(stream_index, sequence).stream_id;
        Rejection { stream_id, sequence, code: "no_row".into(), reason: "no row".into() }
    }

    /// An update that ends with `rows`, if `change` is right.
    pub fn create_update(
        &self,
        name: &str,
        change: MembershipChange,
        rows: &[Stock],
    ) -> MembershipUpdate {
        MembershipUpdate {
            id: self.subscriptions[name].id,
            change,
            is_exhaustive: true,
            digest: compute_digest(rows),
        }
    }

    pub fn create_replacement(&self, name: &str, rows: &[Stock]) -> MembershipUpdate {
        self.create_update(
            name,
            MembershipChange::Replace(rows.iter().map(encode_entry).collect()),
            rows,
        )
    }

    pub fn create_delta(&self, name: &str, from: &[Stock], to: &[Stock]) -> MembershipUpdate {
        let encode_key = |row: &Stock| Bytes::from(encode_row(&[Value::Int(3), Value::Int(row.0)]));
        let deleted = from.iter().filter(|old| to.iter().all(|new| new.0 != old.0));
        let mut changes: Vec<_> = deleted.map(|row| EntryChange::Delete(encode_key(row))).collect();
        for new in to.iter().filter(|new| !from.contains(new)) {
            changes.push(match from.iter().find(|old| old.0 == new.0) {
                Some(old) => {
                    let patch = create_patch(&encode_entry(old), &encode_entry(new)).unwrap();
                    EntryChange::Patch { key: encode_key(new), patch: patch.into() }
                }
                None => EntryChange::Put(encode_entry(new)),
            });
        }
        self.create_update(name, MembershipChange::Delta { changes }, to)
    }

    pub fn get_changes(&self, name: &str) -> Vec<&ResultChange> {
        let notifications = self.events.iter().flat_map(|event| match event {
            Event::Notification(changes) => &changes[..],
            _ => &[],
        });
        notifications.filter(|change| &*change.result.name == name).collect()
    }

    pub fn get_result(&self, name: &str) -> &QueryResult {
        &self.get_changes(name).last().expect("the query has a result").result
    }

    pub fn get_rows(&self, name: &str) -> Vec<Stock> {
        read_rows(self.get_result(name))
    }

    /// The rows of each result since the first confirmed one, without consecutive repetitions.
    pub fn get_history(&self, name: &str) -> Vec<Vec<Stock>> {
        let changes = self
            .get_changes(name)
            .into_iter()
            .skip_while(|change| change.result.position.is_none());
        let mut history: Vec<_> = changes.map(|change| read_rows(&change.result)).collect();
        history.dedup();
        history
    }

    pub fn get_reports(&self) -> Vec<&RejectionReport> {
        let reports = self.events.iter().filter_map(|event| match event {
            Event::Rejection(report) => Some(report),
            _ => None,
        });
        reports.collect()
    }

    pub fn take_pushes(&mut self) -> Vec<Push> {
        filter_pushes(std::mem::take(&mut self.sent))
    }
}

pub fn filter_pushes(messages: Vec<ClientMessage>) -> Vec<Push> {
    let pushes = messages.into_iter().filter_map(|message| match message {
        ClientMessage::Push(push) => Some(push),
        _ => None,
    });
    pushes.collect()
}

pub fn create_subscribe(name: &str) -> Request {
    Request::Subscribe { name: name.into(), arguments: JsonObject::new() }
}

pub fn create_take_part(part_id: i64) -> Request {
    let arguments = JsonObject::from_iter([("part_id".into(), part_id.into())]);
    Request::Mutate { name: "take_part".into(), arguments }
}

/// An unsigned token for depot 3. `claims` replaces or adds claims.
pub fn create_token(claims: Json) -> String {
    let mut payload = json!({"sub": "technician", "depot_id": 3});
    payload.as_object_mut().unwrap().extend(claims.as_object().unwrap().clone());
    format!("e30.{}.c2ln", base64::prelude::BASE64_URL_SAFE_NO_PAD.encode(payload.to_string()))
}

pub fn create_error(code: ErrorCode, retry_after_ms: u32) -> WireError {
    WireError { code, message: format!("{code:?}"), retry_after_ms }
}

pub fn encode_entry(&(part_id, quantity): &Stock) -> Bytes {
    let quantity = Value::Numeric(format!("{quantity}.000").parse().unwrap());
    encode_row(&[Value::Int(3), Value::Int(part_id), quantity]).into()
}

pub fn compute_digest(rows: &[Stock]) -> Digest {
    let mut digest = Digest::new(true);
    rows.iter().for_each(|row| digest.add_entry(&encode_entry(row)));
    digest
}

pub fn read_rows(result: &QueryResult) -> Vec<Stock> {
    let read_row = |row: &std::sync::Arc<Row>| {
        let values: Vec<Json> = result.format_row(row).into_values().collect();
        (values[1].as_i64().unwrap(), values[2].as_str().unwrap().parse::<f64>().unwrap() as i64)
    };
    result.rows.iter().map(read_row).collect()
}
