//! The ordered feed of a client's events, which merges them if its reader is far behind.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use tokio::sync::watch;

use crate::{DeliveryLog, Error, Event, QueryId, ResultChange};

/// Each time that this many more events are unread, they are merged.
const UNREAD_EVENT_COUNT_MAX: usize = 65_536;

pub(crate) fn create_event_feed(deliveries: Arc<DeliveryLog>) -> (EventSender, Events) {
    let (backlog, (signal, receiver)) = (Arc::default(), watch::channel(()));
    (
        EventSender { backlog: Arc::downgrade(&backlog), signal },
        Events { backlog, signal: receiver, deliveries },
    )
}

#[derive(Default)]
struct Backlog {
    /// Each with its number in the [`DeliveryLog`], if it has one.
    events: VecDeque<(Event, Option<u64>)>,
    /// How many of the first events are left from the last merge.
    merged_count: usize,
}

/// The ordered feed of a client's events.
pub struct Events {
    backlog: Arc<Mutex<Backlog>>,
    signal: watch::Receiver<()>,
    deliveries: Arc<DeliveryLog>,
}

impl Events {
    /// Cancel safe. Fails only after the last event of a closed client.
    ///
    /// A reader that is 65,536 events behind still gets every `Rejection`, `RejectionWithdrawn` and
    /// `Replay`. It gets one `Notification` for the subscribed queries, and the last of each other event.
    pub async fn receive_event(&mut self) -> Result<Event, Error> {
        loop {
            if let Some(event) = self.take_event() {
                return Ok(event);
            }
            self.signal.changed().await.map_err(|_| Error::Closed)?;
        }
    }

    fn take_event(&self) -> Option<Event> {
        let mut backlog = self.backlog.lock().unwrap_or_else(PoisonError::into_inner);
        backlog.merged_count = backlog.merged_count.saturating_sub(1);
        let (event, number) = backlog.events.pop_front()?;
        number.inspect(|&number| self.deliveries.mark_returned(number));
        Some(event)
    }
}

pub(crate) struct EventSender {
    backlog: Weak<Mutex<Backlog>>,
    signal: watch::Sender<()>,
}

impl EventSender {
    pub fn send_event(
        &self,
        event: Event,
        number: Option<u64>,
        is_subscribed: impl Fn(&QueryId) -> bool,
    ) {
        let Some(backlog) = self.backlog.upgrade() else { return };
        let mut backlog = backlog.lock().unwrap_or_else(PoisonError::into_inner);
        if backlog.events.len() >= backlog.merged_count + UNREAD_EVENT_COUNT_MAX {
            backlog.events = merge_events(std::mem::take(&mut backlog.events), is_subscribed);
            backlog.merged_count = backlog.events.len();
        }
        backlog.events.push_back((event, number));
        self.signal.send_replace(());
    }
}

/// The notification is last, because every other event precedes the results that it causes.
fn merge_events(
    events: VecDeque<(Event, Option<u64>)>,
    is_subscribed: impl Fn(&QueryId) -> bool,
) -> VecDeque<(Event, Option<u64>)> {
    let last_number = events.iter().rev().find_map(|(_, number)| *number);
    let (mut merged, mut seen_kinds) = (VecDeque::new(), HashSet::new());
    let mut seen_hashes = HashSet::new();
    let mut changes = BTreeMap::<QueryId, ResultChange>::new();
    for (event, _) in events.into_iter().rev() {
        let kind = std::mem::discriminant(&event);
        let is_kept = match &event {
            Event::Rejection(_)
            | Event::RejectionWithdrawn { .. }
            | Event::Replay { .. }
            | Event::Verdict { .. } => true,
            Event::Notification(earlier_changes) => {
                for change in earlier_changes {
                    let newest = changes.entry(change.result.query_id).or_insert(change.clone());
                    newest.previous = change.previous.clone();
                }
                false
            }
            Event::Download { query_id, .. } => seen_kinds.insert((kind, Some(*query_id))),
            Event::Attachment(status) => seen_hashes.insert(status.hash),
            Event::Checkpoint(_)
            | Event::WriteSaved(_)
            | Event::Blocked(_)
            | Event::Connection(_) => seen_kinds.insert((kind, None)),
        };
        if is_kept {
            merged.push_front((event, None));
        }
    }
    changes.retain(|id, _| is_subscribed(id));
    if !changes.is_empty() {
        merged.push_back((Event::Notification(changes.into_values().collect()), last_number));
    }
    merged
}
