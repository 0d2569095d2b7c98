//! Where a node reads transactions: its own replication slot, or another node's.

use std::sync::Arc;

use super::barrier::Barrier;
use super::context::{Slot, Upstream};
use super::decoder::Decoder;
use super::event::{Commit, Event};
use super::failover_slot;
use super::output::DecodedTransaction;
use super::relay::{Publisher, Subscription};
use super::replication::Replication;
use super::slot;
use crate::error::Error;

impl Upstream {
    /// Streams from `commit` on, which the source returns first. Returns `None` if neither the slot
    /// that the node last read nor one for failovers can send it. A slot that is not its own,
    /// or whose walsender does not end, is copied.
    pub async fn resume_source(self: &Arc<Self>, commit: Commit) -> Result<Option<Source>, Error> {
        let client = self.control.get_client();
        let Some(mut slot) = self.context.get_slot() else { return Ok(None) };
        slot.is_own = slot.is_own && slot::try_release_own_slot(client, &slot.name).await?;
        let slot = if slot::can_resume(client, &slot.name, commit.lsn).await? {
            slot
        } else {
            // A copy that starts later could skip a commit that is not visible yet.
            let lsn = self.context.progress.lock().unwrap().acknowledged_lsn;
            let Some(name) = failover_slot::find_slot(client, lsn, commit.lsn).await? else {
                return Ok(None);
            };
            Slot { name, is_own: false }
        };
        let name = if slot.is_own { slot.name.clone() } else { slot::create_slot_name() };
        let mut replication = self.connect_replication(&name, commit.lsn).await?;
        if !slot.is_own {
            slot::create_slot(self, &mut replication.connection, &name, Some(slot.name)).await?;
        }
        self.start_source(replication, name).await.map(Some)
    }

    /// Streams from this node's slot `name`, and records it as the one to resume from.
    pub async fn start_source(
        self: &Arc<Self>,
        mut replication: Replication,
        name: String,
    ) -> Result<Source, Error> {
        replication.start().await?;
        replication.slot_maintenance = failover_slot::start_maintenance(self);
        let publisher = Publisher::start(self, &name);
        self.context.set_slot(Slot { name, is_own: true });
        Ok(Source::new(self.clone(), Transport::Slot(replication.into(), publisher)))
    }
}

pub(super) enum Transport {
    /// With a publisher if this node relays the slot.
    Slot(Box<Replication>, Option<Publisher>),
    Relay(Box<Subscription>),
}

/// Every source of a primary has the same transactions in the same order, none known to be durable.
pub(super) struct Source {
    upstream: Arc<Upstream>,
    pub transport: Transport,
    decoder: Decoder,
    /// That of the last transaction read.
    pub last_commit: Option<Commit>,
}

impl Source {
    pub fn new(upstream: Arc<Upstream>, transport: Transport) -> Self {
        let decoder = Decoder::new(upstream.context.options.transaction_bytes_max);
        Self { upstream, transport, decoder, last_commit: None }
    }

    /// The source is unusable after an error, or after this future is cancelled.
    pub async fn read_transaction(&mut self) -> Result<DecodedTransaction, Error> {
        let Upstream { context, control, .. } = &*self.upstream;
        let mut barrier = None;
        let (commit, end_lsn) = loop {
            let event = match &mut self.transport {
                Transport::Relay(subscription) => {
                    let read = subscription.read_event();
                    let event = context.source_waits.measure_wait(read).await?;
                    context.activity.record_event();
                    event
                }
                Transport::Slot(replication, publisher) => {
                    let event = replication.read_event(&self.upstream).await?;
                    publisher.iter_mut().for_each(|publisher| publisher.publish_event(&event));
                    event
                }
            };
            match event {
                Event::Data(data) => {
                    self.decoder.handle_message(&data, control.get_client()).await?
                }
                Event::Summary(content) => {
                    self.decoder.handle_summary(&content, control.get_client()).await?
                }
                Event::Barrier(content) => {
                    barrier = Barrier::find(&content, context.node_id);
                }
                Event::Invalidation(content) => self.decoder.handle_invalidation(&content),
                Event::Commit { commit, end_lsn } => break (commit, end_lsn),
            }
        };
        self.last_commit = Some(commit);
        let (changes, size_bytes) = self.decoder.finish_transaction();
        Ok(DecodedTransaction { commit, end_lsn, changes, size_bytes, barrier })
    }

    /// Lets the slot advance to what this node, and each node that it relays to, no longer needs.
    pub fn acknowledge_wal(&mut self) {
        let context = &self.upstream.context;
        let lsn = context.progress.lock().unwrap().acknowledged_lsn;
        let held = context
            .held_wal
            .lock()
            .unwrap()
            .filter(|(_, until)| tokio::time::Instant::now() < *until);
        let lsn = held.map_or(lsn, |(held_lsn, _)| lsn.min(held_lsn));
        match &mut self.transport {
            Transport::Relay(subscription) => subscription.acknowledge_wal(lsn),
            Transport::Slot(replication, _) => {
                let held_lsn = context.relay.as_ref().and_then(|relay| relay.get_held_lsn());
                replication.connection.acknowledge_wal(lsn.min(held_lsn.unwrap_or(lsn)));
            }
        }
    }
}
