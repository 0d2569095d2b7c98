//! The device behind a JavaScript interface. `src/worker` of the web SDK drives it.

#![cfg(target_arch = "wasm32")]

mod file;
mod file_system;
mod replacement;

use std::time::Duration;

use muster_device::encryption::EncryptionKey;
use muster_device::json::javascript::{JavaScriptAdapter, format_device_status};
use muster_device::{
    Action, AttachmentCommand, Config, Device, Error, Request, StorageLimits, Time,
};
use muster_plan::Catalog;
use serde::Deserialize;
use serde_json::{Value as Json, json};
use wasm_bindgen::prelude::*;

use crate::file_system::FileSystem;

/// Chromium grants a file at least 1 MB and then powers of two, so this holds about as much as the
/// default does on a disk. With SQLite's overhead, the file must stay below 8 MB.
const RESERVED_SIZE: u64 = 7936 << 10;

#[wasm_bindgen(typescript_custom_section)]
const SOCKET_INTERFACE: &str = "export interface Socket {
  dial(connection: bigint, url: string): void;
  send(connection: bigint, frame: Uint8Array<ArrayBuffer>): void;
  disconnect(connection: bigint): void;
}";

#[wasm_bindgen]
extern "C" {
    /// Performs the device's actions. Its methods must not call the device.
    #[wasm_bindgen(typescript_type = "Socket")]
    pub type Socket;
    #[wasm_bindgen(method)]
    fn dial(this: &Socket, connection: u64, url: &str);
    #[wasm_bindgen(method)]
    fn send(this: &Socket, connection: u64, frame: Vec<u8>);
    #[wasm_bindgen(method)]
    fn disconnect(this: &Socket, connection: u64);

    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn get_monotonic_ms() -> f64;
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Options {
    urls: Vec<String>,
    token: Option<String>,
    is_online: bool,
    attachment_cache_size: Option<u64>,
    encryption_key: Option<Vec<u8>>,
    previous_encryption_key: Option<Vec<u8>>,
}

#[wasm_bindgen]
pub struct WasmDevice {
    device: Device,
    file_system: FileSystem,
    adapter: JavaScriptAdapter,
    refusals: Vec<Json>,
}

#[wasm_bindgen]
impl WasmDevice {
    /// `options` is JSON, and `seed` is 32 random bytes. Throws an object with `code` and `message`.
    #[wasm_bindgen(constructor)]
    pub fn open(
        mut file_system: FileSystem,
        options: &str,
        catalog: Option<String>,
        seed: &[u8],
    ) -> Result<WasmDevice, JsValue> {
        let device = open_device(&mut file_system, options, catalog, seed).map_err(|error| {
            let error = json!({"code": error.get_code(), "message": error.to_string()});
            js_sys::JSON::parse(&error.to_string()).unwrap_or_else(|exception| exception)
        })?;
        let (adapter, refusals) = Default::default();
        Ok(Self { device, file_system, adapter, refusals })
    }

    #[wasm_bindgen(js_name = handleRequest)]
    pub fn handle_request(&mut self, request: &str) {
        match self.adapter.json.parse_request(request.as_bytes()) {
            Ok(request) => self.device.handle_request(request, get_time()),
            Err(refusal) => self.refusals.push(refusal),
        }
    }

    /// The request `add_attachment`, with bytes in place of their base64.
    #[wasm_bindgen(js_name = addAttachment)]
    pub fn add_attachment(&mut self, draft_id: f64, offset: u32, bytes: Vec<u8>, is_last: bool) {
        let (draft_id, offset, bytes) = (draft_id as u64, offset.into(), bytes.into());
        self.adapter.json.expect_response(Json::Null);
        let command = AttachmentCommand::Add { draft_id, offset, bytes, is_last };
        self.device.handle_request(Request::Attachment(command), get_time());
    }

    /// The bytes that belong to the last response of `takeOutputs`.
    #[wasm_bindgen(js_name = takeBytes)]
    pub fn take_bytes(&mut self) -> Option<Vec<u8>> {
        self.adapter.read_bytes.take().map(Vec::from)
    }

    #[wasm_bindgen(js_name = handleConnected)]
    pub fn handle_connected(&mut self, connection: u64) {
        self.device.handle_connected(connection, get_time());
    }

    #[wasm_bindgen(js_name = handleFrame)]
    pub fn handle_frame(&mut self, connection: u64, frame: &[u8]) {
        self.device.handle_frame(connection, frame, get_time());
    }

    #[wasm_bindgen(js_name = handleDisconnected)]
    pub fn handle_disconnected(&mut self, connection: u64, reason: &str) {
        self.device.handle_disconnected(connection, reason, get_time());
    }

    #[wasm_bindgen(js_name = handleTimeout)]
    pub fn handle_timeout(&mut self) {
        self.device.handle_timeout(get_time());
    }

    /// The value of `performance.now()` at which to call `handleTimeout`.
    #[wasm_bindgen(js_name = getDeadline)]
    pub fn get_deadline(&self) -> f64 {
        self.device.get_deadline().as_secs_f64() * 1000.0
    }

    #[wasm_bindgen(js_name = performActions)]
    pub fn perform_actions(&mut self, socket: &Socket) {
        while let Some(action) = self.device.poll_action(get_time()) {
            match action {
                Action::Dial { connection, url } => socket.dial(connection, &url),
                Action::Send { connection, frame } => socket.send(connection, frame),
                Action::Disconnect { connection } => socket.disconnect(connection),
            }
        }
    }

    #[wasm_bindgen(js_name = takeOutputs)]
    pub fn take_outputs(&mut self) -> Vec<String> {
        self.file_system.write_buffers();
        let mut lines = Vec::from_iter(self.refusals.drain(..).map(|line| line.to_string()));
        while let Some(output) = self.device.poll_output() {
            self.adapter.append_lines(&output, self.device.get_catalog(), &mut lines);
        }
        lines
    }

    /// JSON, or `undefined` if the store cannot be read.
    #[wasm_bindgen(js_name = getStatus)]
    pub fn get_status(&self) -> Option<String> {
        format_device_status(&self.device).map(|status| status.to_string())
    }

    #[wasm_bindgen(js_name = getStoreId)]
    pub fn get_store_id(&self) -> String {
        hex::encode(self.device.get_device_id().0)
    }

    /// The `basis` of a write of an application that has all outputs so far.
    #[wasm_bindgen(js_name = getBasis)]
    pub fn get_basis(&self) -> String {
        self.device.get_basis().to_string()
    }

    /// JSON: the id and the confirmation time of each query that is `current`.
    #[wasm_bindgen(js_name = getConfirmations)]
    pub fn get_confirmations(&mut self) -> String {
        json!(self.device.list_confirmation_times()).to_string()
    }

    /// Returns whether cached data has given way.
    #[wasm_bindgen(js_name = freeDiskSpace)]
    pub fn free_disk_space(&mut self) -> bool {
        self.device.free_disk_space()
    }

    /// Whether a list, a verdict or a catalog has found the disk full since the last call.
    #[wasm_bindgen(js_name = takeSpaceShortage)]
    pub fn take_space_shortage(&mut self) -> bool {
        self.device.take_space_shortage()
    }

    #[wasm_bindgen(js_name = deferEviction)]
    pub fn defer_eviction(&mut self, is_deferred: bool) {
        self.device.defer_eviction(is_deferred);
    }
}

fn open_device(
    file_system: &mut FileSystem,
    options: &str,
    catalog: Option<String>,
    seed: &[u8],
) -> Result<Device, Error> {
    let refuse = |error: &dyn ToString| Error::InvalidOption(error.to_string());
    let Options {
        urls,
        token,
        is_online,
        attachment_cache_size,
        encryption_key,
        previous_encryption_key,
    } = serde_json::from_str(options).map_err(|error| refuse(&error))?;
    let catalog = catalog.map(|json| Catalog::from_json(json.as_bytes())).transpose();
    let mut storage = StorageLimits { reserved_size: RESERVED_SIZE, ..Default::default() };
    attachment_cache_size.inspect(|&size| storage.attachment_cache_size = size);
    let config = Config {
        store_path: "store".into(),
        urls,
        token,
        catalog: catalog.map_err(|error| refuse(&error))?,
        is_online,
        seed: seed.try_into().map_err(|error| refuse(&error))?,
        time_zone: get_utc_offset,
        storage,
        faults: Default::default(),
    };
    let convert_key =
        |bytes: Option<Vec<u8>>| bytes.as_deref().map(EncryptionKey::from_bytes).transpose();
    let (key, previous_key) = (convert_key(encryption_key)?, convert_key(previous_encryption_key)?);
    file_system.unlock_store(key, previous_key, config.token.as_deref())?;
    Device::open(config, get_time())
}

/// 0 outside the range of a JavaScript `Date`.
fn get_utc_offset(unix_s: i64) -> i32 {
    let date = js_sys::Date::new(&JsValue::from_f64(unix_s as f64 * 1000.0));
    (date.get_timezone_offset() * -60.0).round() as i32
}

fn get_time() -> Time {
    Time {
        monotonic: Duration::from_secs_f64(get_monotonic_ms() / 1000.0),
        unix_ms: js_sys::Date::now() as u64,
    }
}
