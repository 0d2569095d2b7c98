//! The application's handles to one store and its connection.

use std::sync::Arc;

use muster_device::{Request, Response};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};

use crate::dispatch::{Command, Dispatcher, Reply, Requester};
use crate::events::create_event_feed;
use crate::expiry::ExpiringResult;
use crate::timing::SharedTiming;
use crate::{
    ConnectionStatus, ConnectionTiming, DeliveryLog, DeviceId, Driver, Error, Events, JsonObject,
    MutationId, Options, PendingWrite, QueryId, QueryResult, RejectionReport, ResultChange,
    RowPage, SyncStatus, Verdict, WriteBasis,
};

const UNANSWERED_REQUEST_COUNT_MAX: usize = 1024;

/// Clones share one store. It closes on [`Client::close`], or when the last client and the last
/// subscription are dropped.
#[derive(Clone)]
pub struct Client {
    device_id: DeviceId,
    /// Bounded by `permits`, plus one command per dropped subscription.
    commands: mpsc::UnboundedSender<Command>,
    permits: Arc<Semaphore>,
    timing: SharedTiming,
    /// It changes whenever the status of the device or of an attachment may have.
    pub(crate) status_changes: watch::Receiver<()>,
    deliveries: Arc<DeliveryLog>,
    /// It replaces that of `deliveries`.
    fixed_basis: Option<WriteBasis>,
}

impl Client {
    /// Opens or creates the store. It does not wait for the network.
    pub async fn open(options: Options) -> Result<Client, Error> {
        Ok(Self::start_dispatcher(options, false).await?.0)
    }

    /// Also returns every event from the opening on, in order.
    pub async fn open_with_events(options: Options) -> Result<(Client, Events), Error> {
        Self::start_dispatcher(options, true).await
    }

    async fn start_dispatcher(
        options: Options,
        has_events: bool,
    ) -> Result<(Client, Events), Error> {
        let driver = Driver::open(options).await?;
        let deliveries = Arc::new(DeliveryLog::new(driver.get_basis()));
        let (event_sender, events) = create_event_feed(deliveries.clone());
        let (device_id, timing) = (driver.get_device_id(), driver.share_timing());
        let (commands, receiver) = mpsc::unbounded_channel();
        let (status_sender, status_changes) = watch::channel(());
        let event_sender = has_events.then_some(event_sender);
        let dispatcher = Dispatcher::new(driver, event_sender, status_sender, deliveries.clone());
        tokio::spawn(dispatcher.run(receiver));
        let client = Self {
            device_id,
            commands,
            permits: Arc::new(Semaphore::new(UNANSWERED_REQUEST_COUNT_MAX)),
            timing,
            status_changes,
            deliveries,
            fixed_basis: None,
        };
        Ok((client, events))
    }

    /// For an SDK in another language, which then marks the results itself as it hands them on.
    #[doc(hidden)]
    pub fn attach_wrapper(&self) -> Arc<DeliveryLog> {
        self.deliveries.attach_wrapper();
        self.deliveries.clone()
    }

    /// A clone whose writes have `basis`, which such an SDK has read on its caller's thread.
    #[doc(hidden)]
    pub fn with_basis(&self, basis: WriteBasis) -> Client {
        Client { fixed_basis: Some(basis), ..self.clone() }
    }

    pub fn get_device_id(&self) -> DeviceId {
        self.device_id
    }

    /// `arguments` is a JSON object. The stored result is available at once, also offline.
    pub async fn subscribe(
        &self,
        name: &str,
        arguments: serde_json::Value,
    ) -> Result<Subscription, Error> {
        let arguments = require_object(name, arguments)?;
        match self.send_request(Request::Subscribe { name: name.into(), arguments }).await? {
            Reply::Subscription(subscription) => Ok(subscription),
            _ => unreachable!("responses are in the order of the requests"),
        }
    }

    /// Returns after the store's fsync, with the write already shown in every result.
    pub async fn mutate(
        &self,
        name: &str,
        arguments: serde_json::Value,
    ) -> Result<MutationId, Error> {
        let arguments = require_object(name, arguments)?;
        match self.send_request(Request::Mutate { name: name.into(), arguments }).await? {
            Reply::Response(Response::Saved(mutation_id)) => Ok(mutation_id),
            _ => unreachable!("responses are in the order of the requests"),
        }
    }

    /// Up to `limit` rows of `subscription` from row `offset` on, with the pending writes applied.
    pub async fn get_page(
        &self,
        subscription: &Subscription,
        offset: u64,
        limit: u64,
    ) -> Result<RowPage, Error> {
        let (name, arguments) = subscription.get_name_and_arguments();
        self.request_rows(Request::GetPage { name, arguments, offset, limit }).await
    }

    /// The row of `subscription` whose primary key has the values of `key`: a page of 0 or 1 rows.
    pub async fn get_row(
        &self,
        subscription: &Subscription,
        key: &[serde_json::Value],
    ) -> Result<RowPage, Error> {
        let (name, arguments) = subscription.get_name_and_arguments();
        self.request_rows(Request::GetRow { name, arguments, key: key.to_vec() }).await
    }

    async fn request_rows(&self, request: Request) -> Result<RowPage, Error> {
        match self.send_request(request).await? {
            Reply::Response(Response::Rows(page)) => Ok(page),
            _ => unreachable!("responses are in the order of the requests"),
        }
    }

    /// The rejections that are not acknowledged, oldest first.
    pub async fn get_rejections(&self) -> Result<Vec<RejectionReport>, Error> {
        match self.send_request(Request::GetRejections).await? {
            Reply::Response(Response::Rejections(reports)) => Ok(reports),
            _ => unreachable!("responses are in the order of the requests"),
        }
    }

    /// Deletes the report from the store.
    pub async fn acknowledge_rejection(&self, mutation_id: MutationId) -> Result<(), Error> {
        self.send_request(Request::AcknowledgeRejection(mutation_id)).await.map(drop)
    }

    /// The writes that have no verdict, oldest first. [`SyncStatus::blocked_write`] says why the
    /// first one waits.
    pub async fn get_pending_writes(&self) -> Result<Vec<PendingWrite>, Error> {
        match self.send_request(Request::GetPendingWrites).await? {
            Reply::Response(Response::PendingWrites(writes)) => Ok(writes),
            _ => unreachable!("responses are in the order of the requests"),
        }
    }

    /// Asks the server to reject a pending write as `discarded`. It stays pending and shown until
    /// its verdict, and is applied if an earlier push has already reached the database.
    pub async fn discard_write(&self, mutation_id: MutationId) -> Result<(), Error> {
        self.send_request(Request::DiscardWrite(mutation_id)).await.map(drop)
    }

    /// Takes a write back at once, without a rejection. It fails with the code `cannot_undo` if the write may have
    /// been sent, which includes each one of an earlier opening, or if a later write is not undone.
    pub async fn undo_write(&self, mutation_id: MutationId) -> Result<(), Error> {
        self.send_request(Request::UndoWrite(mutation_id)).await.map(drop)
    }

    /// Returns once the write has its verdict. It waits for a network, also while the device is set offline.
    pub async fn wait_for_verdict(&self, mutation_id: MutationId) -> Result<Verdict, Error> {
        let mut changes = self.status_changes.clone();
        loop {
            changes.mark_unchanged();
            match self.send_request(Request::GetVerdict(mutation_id)).await? {
                Reply::Response(Response::Verdict(Some(verdict))) => return Ok(verdict),
                _ => changes.changed().await.map_err(|_| Error::Closed)?,
            }
        }
    }

    pub async fn get_status(&self) -> Result<SyncStatus, Error> {
        match self.send_request(Request::GetStatus).await? {
            Reply::Response(Response::Status(status)) => Ok(status),
            _ => unreachable!("responses are in the order of the requests"),
        }
    }

    /// Returns once [`SyncStatus::is_synced`] holds, so a background task can then end. It waits for
    /// a network, and fails with [`Error::CannotSync`] if only the application can make it connect.
    pub async fn wait_for_sync(&self) -> Result<(), Error> {
        let mut changes = self.status_changes.clone();
        loop {
            changes.mark_unchanged();
            let status = self.get_status().await?;
            match status.connection {
                _ if status.is_synced => return Ok(()),
                ConnectionStatus::Connecting | ConnectionStatus::Connected => {}
                connection => return Err(Error::CannotSync(connection)),
            }
            changes.changed().await.map_err(|_| Error::Closed)?;
        }
    }

    /// The steps of the last attempt to connect, to find out why a reconnect was slow.
    pub fn get_connection_timing(&self) -> ConnectionTiming {
        self.timing.update(|timing| *timing)
    }

    /// `true` dials at once, without backoff. `false` drops the connection.
    pub async fn set_online(&self, is_online: bool) -> Result<(), Error> {
        self.send_request(Request::SetOnline(is_online)).await.map(drop)
    }

    /// The subject must stay the same. With unchanged claims the connection stays open.
    pub async fn set_token(&self, token: &str) -> Result<(), Error> {
        self.send_request(Request::SetToken(token.into())).await.map(drop)
    }

    /// Forgets the token and deletes every row. Undecided writes and unacknowledged rejections stay
    /// for their author, and [`Self::get_status`] counts them. `set_token` signs in again.
    pub async fn sign_out(&self) -> Result<(), Error> {
        self.send_request(Request::SignOut).await.map(drop)
    }

    /// Returns when the store can be opened again.
    pub async fn close(&self) {
        if self.commands.send(Command::Close).is_ok() {
            self.commands.closed().await;
        }
    }

    pub(crate) async fn send_request(&self, request: Request) -> Result<Reply, Error> {
        let request =
            request.with_basis(self.fixed_basis.unwrap_or_else(|| self.deliveries.get_basis()));
        let is_acknowledgement = matches!(request, Request::AcknowledgeRejection(_));
        let _permit = self.permits.clone().acquire_owned().await.map_err(|_| Error::Closed)?;
        let (reply, receiver) = oneshot::channel();
        let preloaded_query = match &request {
            Request::Preload { name, arguments } => Some((name.clone(), arguments.clone())),
            _ => None,
        };
        let requester =
            Requester { reply, commands: self.commands.clone(), preloaded_query, _permit };
        self.commands.send(Command::Run(request, requester)).map_err(|_| Error::Closed)?;
        let (reply, number) = receiver.await.map_err(|_| Error::Closed)?;
        let is_shown = matches!(
            reply,
            Ok(Reply::Response(Response::Rows(_) | Response::Verdict(Some(Verdict::Rejected(_)))))
        );
        if is_shown || is_acknowledgement {
            self.deliveries.mark_returned(number);
        }
        reply
    }
}

pub(crate) fn require_object(
    name: &str,
    arguments: serde_json::Value,
) -> Result<JsonObject, Error> {
    match arguments {
        serde_json::Value::Object(object) => Ok(object),
        _ => Err(Error::InvalidArguments {
            definition: name.into(),
            reason: "expected a JSON object".into(),
        }),
    }
}

/// A live query. Dropping it unsubscribes.
pub struct Subscription {
    results: watch::Receiver<ExpiringResult>,
    returned: Option<Arc<QueryResult>>,
    commands: mpsc::UnboundedSender<Command>,
    deliveries: Arc<DeliveryLog>,
}

impl Subscription {
    pub(crate) fn new(
        results: watch::Receiver<ExpiringResult>,
        commands: mpsc::UnboundedSender<Command>,
        deliveries: Arc<DeliveryLog>,
    ) -> Self {
        Self { results, returned: None, commands, deliveries }
    }

    fn get_name_and_arguments(&self) -> (String, JsonObject) {
        let result = &self.results.borrow().result;
        (result.name.to_string(), JsonObject::clone(&result.arguments))
    }

    pub fn get_query_id(&self) -> QueryId {
        self.results.borrow().result.query_id
    }

    pub fn get_result(&self) -> Arc<QueryResult> {
        self.get_expiring_result().get_result()
    }

    #[doc(hidden)]
    pub fn get_expiring_result(&self) -> ExpiringResult {
        let newest = self.results.borrow();
        self.deliveries.mark_returned(newest.number);
        newest.clone()
    }

    /// The newest result that this method has not returned yet; the first call returns at once.
    pub async fn wait_for_change(&mut self) -> Result<ResultChange, Error> {
        let returned = self.returned.clone();
        let is_new = |result: &QueryResult| {
            !returned.as_ref().is_some_and(|returned| returned.is_same(result))
        };
        let result = self.wait_until(is_new).await?;
        Ok(ResultChange { previous: self.returned.replace(result.clone()), result })
    }

    /// Returns the newest result as soon as it satisfies `predicate`.
    pub async fn wait_until(
        &mut self,
        mut predicate: impl FnMut(&QueryResult) -> bool,
    ) -> Result<Arc<QueryResult>, Error> {
        loop {
            self.results.mark_unchanged();
            let result = self.get_result();
            if predicate(&result) {
                return Ok(result);
            }
            self.results.changed().await.map_err(|_| Error::Closed)?;
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        // It fails only if the client is closed.
        let _ = self.commands.send(Command::Unsubscribe(self.get_name_and_arguments()));
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[tokio::test]
    async fn a_subscription_does_not_start_from_the_channel_of_a_dropped_one() {
        let directory = tempfile::tempdir().unwrap();
        let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/../device/tests/fixtures/0.1.0");
        for name in ["store", "store-confirmed"] {
            std::fs::copy(format!("{fixture}/{name}"), directory.path().join(name)).unwrap();
        }
        let options =
            Options::new(directory.path().join("store"), vec!["ws://node.invalid".into()], None);
        let client = Client::open(Options { is_online: false, ..options }).await.unwrap();
        // The derived query keeps the id of its parent in use.
        let _derived = client.subscribe("nonzero_readings", json!({})).await.unwrap();
        let first = client.subscribe("all_readings", json!({})).await.unwrap();
        // `drop` unsubscribes before the receiver is closed, and its thread can be preempted in between.
        let (first_result, receiver) = (first.get_result(), first.results.clone());
        drop(first);
        client.mutate("set_amount", json!({"id": 1, "amount": 9})).await.unwrap();
        let second = client.subscribe("all_readings", json!({})).await.unwrap();
        assert_eq!(second.get_query_id(), first_result.query_id);
        // The old channel would have `first_result` until the notification that follows the response.
        assert!(!second.results.same_channel(&receiver), "the subscription has the old channel");
        assert!(!second.get_result().is_same(&first_result), "the result lacks the write");
    }
}
