//! A driver behind one function of strings, which React Native's module exports as it is.
//! `sdks/web/src/native/device.ts` calls it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use base64::prelude::{BASE64_STANDARD, Engine};
use muster_client::{Driver, Error};
use muster_device::json::format_error;
use muster_device::json::javascript::{JavaScriptAdapter, format_device_status};
use serde::Deserialize;
use serde_json::{Value as Json, json};
use tokio::sync::{Notify, mpsc, watch};

use crate::{OpenArguments, RUNTIME};

/// The driver waits while JavaScript is this far behind.
const UNREAD_BATCH_COUNT_MAX: usize = 256;

static STORES: Mutex<BTreeMap<u32, Arc<Store>>> = Mutex::new(BTreeMap::new());
static NEXT_STORE_ID: AtomicU32 = AtomicU32::new(1);
/// The calls of [`close_bridge`]. It changes only under the lock of [`STORES`].
static RELOAD_COUNT: AtomicU32 = AtomicU32::new(0);

struct Store {
    /// The caller sends a request only after the response to the previous one.
    requests: mpsc::UnboundedSender<String>,
    batches: tokio::sync::Mutex<mpsc::Receiver<Batch>>,
    close_request: Arc<Notify>,
    /// Its sender is dropped when the store can be opened again.
    release: watch::Receiver<()>,
}

/// The outputs of one step, and the members of the header that the step has changed.
struct Batch {
    header: serde_json::Map<String, Json>,
    lines: Vec<String>,
}

#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "snake_case")]
enum Call {
    Open(OpenArguments),
    Send { id: u32, request: String },
    Receive { id: u32 },
    Close { id: u32 },
    Delete { path: PathBuf },
}

/// `call` is JSON. The result is a header in JSON, which has `error` after a failure, and for
/// `receive` the device's lines, each after a line feed.
#[uniffi::export]
pub async fn call_bridge(call: String) -> String {
    let reload_count = RELOAD_COUNT.load(Ordering::Relaxed);
    let result = match serde_json::from_str(&call) {
        Ok(call) => RUNTIME.spawn(run_call(call, reload_count)).await.unwrap_or_else(|panic| {
            Err(Error::Store(format!("the native module has failed: {panic}")))
        }),
        Err(error) => Err(Error::InvalidOption(error.to_string())),
    };
    result.unwrap_or_else(|error| format_error(&Json::Null, &error).to_string())
}

/// Starts to close every store, because its JavaScript runtime has ended, as at a reload.
#[uniffi::export]
pub fn close_bridge() {
    let mut stores = lock_stores();
    RELOAD_COUNT.fetch_add(1, Ordering::Relaxed);
    std::mem::take(&mut *stores).values().for_each(|store| store.close_request.notify_one());
}

fn lock_stores() -> MutexGuard<'static, BTreeMap<u32, Arc<Store>>> {
    STORES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// `reload_count` is the value of [`RELOAD_COUNT`] when the call was made.
async fn run_call(call: Call, reload_count: u32) -> Result<String, Error> {
    let find_store = |id| lock_stores().get(&id).cloned().ok_or(Error::Closed);
    match call {
        Call::Open(arguments) => {
            return Ok(json!({"id": open_store(arguments, reload_count).await?}).to_string());
        }
        Call::Receive { id } => return receive_batches(&*find_store(id)?).await,
        Call::Send { id, request } => {
            find_store(id)?.requests.send(request).map_err(|_| Error::Closed)?
        }
        Call::Close { id } => {
            let store = lock_stores().remove(&id).ok_or(Error::Closed)?;
            store.close_request.notify_one();
            _ = store.release.clone().changed().await;
        }
        Call::Delete { path } => {
            let deletion = RUNTIME.spawn_blocking(move || muster_client::delete_store(&path, true));
            deletion.await.map_err(|error| Error::Store(error.to_string()))??
        }
    }
    Ok("{}".into())
}

async fn open_store(arguments: OpenArguments, reload_count: u32) -> Result<u32, Error> {
    let options = arguments.into_options()?;
    if let Some(directory) = options.store_path.parent() {
        std::fs::create_dir_all(directory)
            .map_err(|error| Error::Store(format!("cannot create {directory:?}: {error}")))?;
    }
    let mut driver = Driver::open(options).await?;
    let (requests, request_receiver) = mpsc::unbounded_channel();
    let (batch_sender, batches) = mpsc::channel(UNREAD_BATCH_COUNT_MAX);
    let (close_request, (release_sender, release)) = (Arc::<Notify>::default(), watch::channel(()));
    let store =
        Store { requests, batches: batches.into(), close_request: close_request.clone(), release };
    RUNTIME.spawn(async move {
        tokio::select! {
            () = run_driver(&mut driver, request_receiver, batch_sender) => {}
            () = close_request.notified() => {}
        }
        driver.close().await;
        drop(release_sender);
    });
    let id = NEXT_STORE_ID.fetch_add(1, Ordering::Relaxed);
    let mut stores = lock_stores();
    // No runtime is left that could close the store.
    if RELOAD_COUNT.load(Ordering::Relaxed) != reload_count {
        store.close_request.notify_one();
        return Err(Error::Closed);
    }
    stores.insert(id, Arc::new(store));
    Ok(id)
}

async fn run_driver(
    driver: &mut Driver,
    mut requests: mpsc::UnboundedReceiver<String>,
    batches: mpsc::Sender<Batch>,
) {
    let (mut adapter, mut lines) = (JavaScriptAdapter::default(), Vec::new());
    let mut sent_state = serde_json::Map::new();
    loop {
        let outputs = Vec::from_iter(std::iter::from_fn(|| driver.poll_output()));
        // A running device has no output other than the expiry of results, which needs no catalog.
        let device = driver.get_idle_device();
        let catalog = device.as_ref().and_then(|device| device.get_catalog());
        outputs.iter().for_each(|output| adapter.append_lines(output, catalog, &mut lines));
        let mut header = serde_json::Map::from_iter(device.into_iter().flat_map(|device| {
            [
                ("storeId".into(), hex::encode(device.get_device_id().0).into()),
                ("status".into(), format_device_status(device).into()),
                ("basis".into(), device.get_basis().to_string().into()),
                ("confirmations".into(), json!(device.list_confirmation_times())),
            ]
        }));
        header.retain(|name, value| {
            sent_state.insert(name.clone(), value.clone()).as_ref() != Some(value)
        });
        let bytes = adapter.read_bytes.take();
        header.extend(bytes.map(|byte| ("bytes".into(), BASE64_STANDARD.encode(byte).into())));
        if !(header.is_empty() && lines.is_empty())
            && batches.send(Batch { header, lines: std::mem::take(&mut lines) }).await.is_err()
        {
            return;
        }
        tokio::select! {
            input = driver.wait_for_input() => driver.handle_input(input).await,
            Some(line) = requests.recv(), if !driver.is_busy() => {
                match adapter.json.parse_request(line.as_bytes()) {
                    Ok(request) => driver.handle_request(request).await,
                    Err(refusal) => lines.push(refusal.to_string()),
                }
            }
        }
    }
}

/// Waits for a batch, and merges all that are unread.
async fn receive_batches(store: &Store) -> Result<String, Error> {
    let mut batches = Vec::new();
    if store.batches.lock().await.recv_many(&mut batches, UNREAD_BATCH_COUNT_MAX).await == 0 {
        return Err(Error::Closed);
    }
    let header =
        Json::from_iter(batches.iter_mut().flat_map(|batch| std::mem::take(&mut batch.header)));
    let lines = batches.into_iter().flat_map(|batch| batch.lines);
    Ok(Vec::from_iter(std::iter::once(header.to_string()).chain(lines)).join("\n"))
}
