//! The task that owns a client's driver, and routes its outputs to the handles that wait for them.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use muster_device::{Output, Request, Response};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot, watch};

use crate::deliveries::{DeliveryLog, has_other_rows};
use crate::events::EventSender;
use crate::expiry::ExpiringResult;
use crate::{Driver, Error, Event, JsonObject, Preload, QueryId, Subscription};

pub(crate) enum Command {
    Run(Request, Requester),
    /// A [`Subscription`] was dropped.
    Unsubscribe((String, JsonObject)),
    /// A [`Preload`] was dropped.
    EndPreload((String, JsonObject)),
    Close,
}

pub(crate) struct Requester {
    /// It also gets the number of the last notification of the [`DeliveryLog`].
    pub reply: oneshot::Sender<(Result<Reply, Error>, u64)>,
    pub commands: mpsc::UnboundedSender<Command>,
    /// `Some` if the request starts a preload.
    pub preloaded_query: Option<(String, JsonObject)>,
    pub _permit: OwnedSemaphorePermit,
}

pub(crate) enum Reply {
    /// Built here, so that a caller that was cancelled drops it and thereby unsubscribes.
    Subscription(Subscription),
    Preload(Preload),
    Response(Response),
}

pub(crate) struct Dispatcher {
    driver: Driver,
    /// One per unanswered request, in order.
    requesters: VecDeque<Option<Requester>>,
    results: HashMap<QueryId, watch::Sender<ExpiringResult>>,
    events: Option<EventSender>,
    status_changes: watch::Sender<()>,
    /// The last one that the device has reported.
    confirmation_revision: u64,
    deliveries: Arc<DeliveryLog>,
    /// The last notification of `deliveries` that is published.
    notification_number: u64,
}

impl Dispatcher {
    pub fn new(
        driver: Driver,
        events: Option<EventSender>,
        status_changes: watch::Sender<()>,
        deliveries: Arc<DeliveryLog>,
    ) -> Self {
        Self {
            driver,
            requesters: VecDeque::new(),
            results: HashMap::new(),
            events,
            status_changes,
            confirmation_revision: 0,
            deliveries,
            notification_number: 0,
        }
    }

    /// `commands` closes after the store does.
    pub async fn run(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        let mut follows_input = false;
        loop {
            self.send_outputs();
            // A command waits for at most one input, although a large set always has another.
            let accepts_input = !std::mem::take(&mut follows_input) || commands.is_empty();
            tokio::select! {
                input = self.driver.wait_for_input(), if accepts_input => {
                    self.driver.handle_input(input).await;
                    follows_input = true;
                }
                command = commands.recv() => {
                    let (request, requester) = match command {
                        Some(Command::Run(request, requester)) => (request, Some(requester)),
                        Some(Command::Unsubscribe(query)) => (self.release_query(query), None),
                        Some(Command::EndPreload((name, arguments))) => {
                            (Request::EndPreload { name, arguments }, None)
                        }
                        Some(Command::Close) | None => break,
                    };
                    self.requesters.push_back(requester);
                    self.driver.handle_request(request).await;
                }
            }
        }
        // The subscriptions keep their last results, which must not stay `Current`.
        self.events = None;
        self.requesters.push_back(None);
        self.driver.handle_request(Request::SetOnline(false)).await;
        self.send_outputs();
        while self.driver.is_busy() {
            let input = self.driver.wait_for_input().await;
            self.driver.handle_input(input).await;
            self.send_outputs();
        }
        self.driver.close().await;
        drop(commands);
    }

    fn send_outputs(&mut self) {
        let outputs = Vec::from_iter(std::iter::from_fn(|| self.driver.poll_output()));
        let is_numbered =
            |output: &&Output| matches!(output, Output::Event(event) if changes_rows(event));
        let notification_count = outputs.iter().filter(is_numbered).count() as u64;
        self.deliveries.add_step(self.driver.get_basis(), notification_count);
        for output in outputs {
            match output {
                Output::Response(response) => self.send_response(response),
                Output::Event(event) => self.send_event(event),
            }
        }
        if let Some(device) = self.driver.get_idle_device() {
            let revision = device.get_confirmation_revision();
            if std::mem::replace(&mut self.confirmation_revision, revision) != revision {
                self.status_changes.send_replace(());
            }
        }
        // A confirmation that changes no row extends a deadline without an output.
        let mut restored_ids = Vec::new();
        for (&id, sender) in &self.results {
            let deadline = self.driver.find_result_deadline(id);
            if sender.send_if_modified(|result| result.set_deadline(deadline)) {
                restored_ids.push(id);
            }
        }
        // A reader that calls `get_result` after each event would otherwise keep the expired status.
        if !restored_ids.is_empty() {
            self.driver.repeat_results(&restored_ids);
            self.send_outputs();
        }
    }

    fn release_query(&mut self, (name, arguments): (String, JsonObject)) -> Request {
        self.results.retain(|_, sender| !sender.is_closed());
        self.status_changes.send_replace(());
        Request::Unsubscribe { name, arguments }
    }

    fn send_response(&mut self, response: Result<Response, Error>) {
        let Some(Requester { reply, commands, preloaded_query, .. }) =
            self.requesters.pop_front().flatten()
        else {
            return;
        };
        let number = self.notification_number;
        let response = response.map(|response| match response {
            Response::Subscribed { result, is_shared } => {
                // A dropped subscription can unsubscribe before its receiver is closed.
                if !is_shared {
                    self.results.remove(&result.query_id);
                }
                let deadline = self.driver.find_result_deadline(result.query_id);
                let sender = self.results.entry(result.query_id).or_insert_with(|| {
                    watch::Sender::new(ExpiringResult { result, deadline, number })
                });
                Reply::Subscription(Subscription::new(
                    sender.subscribe(),
                    commands,
                    self.deliveries.clone(),
                ))
            }
            response => match preloaded_query {
                Some(query) => Reply::Preload(Preload { query, commands }),
                None => Reply::Response(response),
            },
        });
        // It fails only if the caller was cancelled.
        let _ = reply.send((response, number));
    }

    fn send_event(&mut self, event: Event) {
        self.status_changes.send_replace(());
        let is_numbered = changes_rows(&event);
        self.notification_number += u64::from(is_numbered);
        if let Event::Notification(changes) = &event {
            for change in changes {
                if let Some(sender) = self.results.get(&change.result.query_id) {
                    let deadline = self.driver.find_result_deadline(change.result.query_id);
                    let number = match has_other_rows(change) {
                        true => self.notification_number,
                        false => sender.borrow().number,
                    };
                    sender.send_replace(ExpiringResult {
                        result: change.result.clone(),
                        deadline,
                        number,
                    });
                }
            }
        }
        if let Some(events) = &self.events {
            let number = is_numbered.then_some(self.notification_number);
            events.send_event(event, number, |id| self.results.contains_key(id));
        }
    }
}

fn changes_rows(event: &Event) -> bool {
    matches!(event, Event::Notification(changes) if changes.iter().any(has_other_rows))
}
