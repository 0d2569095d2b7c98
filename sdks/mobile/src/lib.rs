//! `muster_client` behind UniFFI. It only adapts types; `kotlin/` and `swift/` wrap the generated bindings.

mod attachments;
mod network;
mod react_native;
mod records;
mod subscriptions;
mod values;

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use muster_client::{Catalog, Client, DeliveryLog, Error, Event, Events, Options, Transaction};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

pub use crate::react_native::{call_bridge, close_bridge};
use crate::records::{
    Activity, CoreCall, CoreError, CoreResult, Download, PendingWrite, Rejection, SyncStatus,
    Verdict,
};
use crate::subscriptions::CoreSubscription;
use crate::values::{CoreValue, encode_arguments};

uniffi::setup_scaffolding!();

/// Runs the drivers. The other futures only wait on channels, so any thread may poll them.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build();
    runtime.expect("cannot start the tokio runtime")
});

#[derive(uniffi::Object)]
pub struct CoreClient {
    client: Client,
    deliveries: Arc<DeliveryLog>,
    activity: watch::Receiver<Activity>,
    /// Weak, so that the receivers fail when the store closes.
    publisher: Weak<watch::Sender<Activity>>,
}

#[derive(serde::Deserialize)]
#[serde(rename_all = "camelCase")]
struct OpenArguments {
    store_path: String,
    urls: Vec<String>,
    token: Option<String>,
    catalog_json: Option<String>,
    is_online: bool,
    attachment_cache_size: Option<u64>,
    encryption_key: Option<Vec<u8>>,
    previous_encryption_key: Option<Vec<u8>>,
}

impl OpenArguments {
    fn into_options(self) -> Result<Options, Error> {
        let mut options = Options::new(self.store_path, self.urls, self.token);
        options.connector = Arc::new(network::PlatformConnector);
        options.is_online = self.is_online;
        options.encryption_key = convert_key(self.encryption_key)?;
        options.previous_encryption_key = convert_key(self.previous_encryption_key)?;
        self.attachment_cache_size.inspect(|&size| options.storage.attachment_cache_size = size);
        let catalog = self.catalog_json.map(|json| Catalog::from_json(json.as_bytes())).transpose();
        options.catalog =
            catalog.map_err(|error| Error::InvalidOption(format!("catalog: {error}")))?;
        Ok(options)
    }
}

#[uniffi::export]
#[allow(clippy::too_many_arguments, reason = "they are the named arguments of `Client.open`")]
pub async fn open_client(
    store_path: String,
    urls: Vec<String>,
    token: Option<String>,
    catalog_json: Option<String>,
    is_online: bool,
    attachment_cache_size: Option<u64>,
    encryption_key: Option<Vec<u8>>,
    previous_encryption_key: Option<Vec<u8>>,
) -> Result<Arc<CoreClient>, CoreError> {
    let arguments = OpenArguments {
        store_path,
        urls,
        token,
        catalog_json,
        is_online,
        attachment_cache_size,
        encryption_key,
        previous_encryption_key,
    };
    let options = arguments.into_options()?;
    let opening = RUNTIME.spawn(Client::open_with_events(options));
    let (client, events) = opening.await.map_err(|error| Error::Store(error.to_string()))??;
    let deliveries = client.attach_wrapper();
    let (sender, activity) = watch::channel(Activity::default());
    let sender = Arc::new(sender);
    let publisher = Arc::downgrade(&sender);
    RUNTIME.spawn(publish_activity(events, sender));
    Ok(Arc::new(CoreClient { client, deliveries, activity, publisher }))
}

#[uniffi::export]
pub fn delete_store(
    store_path: String,
    discards_writes: bool,
    encryption_key: Option<Vec<u8>>,
) -> Result<(), CoreError> {
    let key = convert_key(encryption_key)?;
    Ok(muster_client::delete_encrypted_store(store_path.as_ref(), key.as_ref(), discards_writes)?)
}

fn convert_key(bytes: Option<Vec<u8>>) -> Result<Option<muster_client::EncryptionKey>, Error> {
    bytes.as_deref().map(muster_client::EncryptionKey::from_bytes).transpose()
}

/// Conflates the events, so that a slow collector cannot fill their queue.
async fn publish_activity(mut events: Events, sender: Arc<watch::Sender<Activity>>) {
    while let Ok(event) = events.receive_event().await {
        sender.send_modify(|activity| {
            activity.event_count += 1;
            if let Event::Download { name, arguments, progress, .. } = event {
                let download = Download::new(&name, &arguments, progress);
                activity.downloads.retain(|other| other.is_running_beside(&download));
                activity.downloads.push(download);
            }
        });
    }
}

impl CoreClient {
    /// For a change for which the device has no event.
    fn publish_change(&self) {
        if let Some(publisher) = self.publisher.upgrade() {
            publisher.send_modify(|activity| activity.event_count += 1);
        }
    }
}

#[uniffi::export]
impl CoreClient {
    pub async fn subscribe(
        &self,
        name: String,
        arguments: HashMap<String, CoreValue>,
    ) -> Result<Arc<CoreSubscription>, CoreError> {
        let subscription =
            self.client.subscribe(&name, encode_arguments(&name, arguments)?).await?;
        Ok(Arc::new(CoreSubscription::new(subscription)))
    }

    pub async fn preload_query(
        &self,
        name: String,
        arguments: HashMap<String, CoreValue>,
    ) -> Result<Arc<CorePreload>, CoreError> {
        let _preload =
            self.client.preload_query(&name, encode_arguments(&name, arguments)?).await?;
        Ok(Arc::new(CorePreload { _preload }))
    }

    /// Call it as the application gets a result with this `notification_number`. `None` stands for all so far.
    pub fn mark_shown(&self, notification_number: Option<u64>) {
        self.deliveries.mark_shown(notification_number.unwrap_or(u64::MAX));
    }

    /// Call it on the thread on which the application makes a write, before any suspension.
    pub fn get_basis(&self) -> String {
        self.deliveries.get_basis().to_string()
    }

    pub async fn mutate(
        &self,
        name: String,
        arguments: HashMap<String, CoreValue>,
        basis: String,
    ) -> Result<u64, CoreError> {
        let client = self.client.with_basis(basis.parse()?);
        Ok(client.mutate(&name, encode_arguments(&name, arguments)?).await?)
    }

    pub async fn run_transaction(
        &self,
        calls: Vec<CoreCall>,
        basis: String,
    ) -> Result<u64, CoreError> {
        let mut transaction = Transaction::new();
        for CoreCall { name, arguments } in calls {
            transaction.mutate(&name, encode_arguments(&name, arguments)?);
        }
        Ok(self.client.with_basis(basis.parse()?).run_transaction(&transaction).await?)
    }

    pub async fn wait_for_verdict(&self, mutation_id: u64) -> Result<Verdict, CoreError> {
        Ok(self.client.wait_for_verdict(mutation_id).await?.into())
    }

    pub async fn undo_write(&self, mutation_id: u64) -> Result<(), CoreError> {
        self.client.undo_write(mutation_id).await?;
        self.publish_change();
        Ok(())
    }

    pub async fn get_page(
        &self,
        name: String,
        arguments: HashMap<String, CoreValue>,
        offset: u64,
        limit: u64,
    ) -> Result<CoreResult, CoreError> {
        let subscription =
            self.client.subscribe(&name, encode_arguments(&name, arguments)?).await?;
        let page = self.client.get_page(&subscription, offset, limit).await?;
        Ok(CoreResult::new(&page.result, &page.rows, self.deliveries.get_last_number()))
    }

    pub async fn get_status(&self) -> Result<SyncStatus, CoreError> {
        Ok(self.client.get_status().await?.into())
    }

    pub async fn wait_for_sync(&self) -> Result<(), CoreError> {
        Ok(self.client.wait_for_sync().await?)
    }

    pub async fn get_rejections(&self) -> Result<Vec<Rejection>, CoreError> {
        Ok(self.client.get_rejections().await?.into_iter().map(Rejection::from).collect())
    }

    pub async fn acknowledge_rejection(&self, mutation_id: u64) -> Result<(), CoreError> {
        self.client.acknowledge_rejection(mutation_id).await?;
        self.publish_change();
        Ok(())
    }

    pub async fn get_pending_writes(&self) -> Result<Vec<PendingWrite>, CoreError> {
        match self.client.get_pending_writes().await {
            // The flow outlasts a sign-out, as that of the rejections does.
            Err(Error::SignedOut) => Ok(Vec::new()),
            writes => Ok(writes?.into_iter().map(PendingWrite::from).collect()),
        }
    }

    pub async fn discard_write(&self, mutation_id: u64) -> Result<(), CoreError> {
        self.client.discard_write(mutation_id).await?;
        self.publish_change();
        Ok(())
    }

    pub async fn set_online(&self, is_online: bool) -> Result<(), CoreError> {
        Ok(self.client.set_online(is_online).await?)
    }

    pub async fn set_token(&self, token: String) -> Result<(), CoreError> {
        Ok(self.client.set_token(&token).await?)
    }

    pub async fn sign_out(&self) -> Result<(), CoreError> {
        Ok(self.client.sign_out().await?)
    }

    /// Returns as soon as the number of events differs from `event_count`.
    pub async fn wait_for_activity(&self, event_count: Option<u64>) -> Result<Activity, CoreError> {
        let mut receiver = self.activity.clone();
        let activity =
            receiver.wait_for(|activity| Some(activity.event_count) != event_count).await;
        Ok(activity.map_err(|_| Error::Closed)?.clone())
    }

    /// Like [`Self::wait_for_activity`], and returns after a second at the latest. The device has no
    /// event for a change of `last_error`, and Swift cannot cancel a call.
    pub async fn poll_activity(&self, event_count: Option<u64>) -> Result<Activity, CoreError> {
        let timeout = {
            let _context = RUNTIME.enter();
            tokio::time::timeout(Duration::from_secs(1), self.wait_for_activity(event_count))
        };
        timeout.await.unwrap_or_else(|_| Ok(self.activity.borrow().clone()))
    }

    /// Returns when the store can be opened again.
    pub async fn close_store(&self) {
        self.client.close().await;
    }
}

/// Destroying it ends the preload.
#[derive(uniffi::Object)]
pub struct CorePreload {
    _preload: muster_client::Preload,
}
