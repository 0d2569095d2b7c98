//! One opening of a device's store: it calls the SDK, and logs and measures what the SDK reports.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use muster_checker::log::{self, LogWriter, ShownResult, SubscriptionId, get_time_us};
use muster_client::{
    AppliedCheckpoint, Client, ConnectionStatus, ConnectionTiming, Event, Events, MutationId,
    QueryId, QueryStatus, ResultChange,
};
use muster_plan::JsonObject;
use tokio::time::{Interval, MissedTickBehavior, interval};

use super::changes::{Snapshot, measure_compressed_size};
use super::results::{TrackedQuery, to_logged_position};
use super::settling::{Settling, measure_stages};
use super::{DeviceContext, DevicePlan};
use crate::child::{Progress, ResultSummary};
use crate::link::Link;
use crate::metrics::{Cause, Finished, Metric, SetConfirmed, Settled, Stages, Traffic};

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A shorter wait for a verdict or a confirmation is no [`Metric::Disturbed`].
const DISTURBANCE_MIN_US: u64 = 1_000_000;

/// Invariant: events are read only in this type's methods, and never during `subscribe`, so every
/// event about a query follows that query's `Subscribe` in the log.
pub struct LoggedClient<'a> {
    context: &'a DeviceContext,
    plan: &'a DevicePlan,
    pub client: Client,
    events: Events,
    log: Arc<LogWriter>,
    link: Link,
    clock_offset_ms: i64,
    probes: Interval,
    /// From the oldest subscription to the newest.
    pub queries: Vec<TrackedQuery>,
    next_subscription_id: SubscriptionId,
    last_saved_id: MutationId,
    watermark: MutationId,
    is_connected: bool,
    /// The next notification is caused by a checkpoint.
    checkpoint_lsn: Option<u64>,
    /// Since when the device has not been idle while its link was up.
    wait_start_us: Option<u64>,
    settlings: Vec<Settling>,
    /// With `check.measures_changes`: the rows before the reconnect.
    saved_rows: Option<Snapshot>,
    /// With `check.measures_changes`: the name and the arguments of each write.
    written_arguments: Vec<u8>,
    observed_set: Option<ObservedSet>,
    event_count: u64,
}

/// The query of the workload's set change, and the device's state when the change began.
struct ObservedSet {
    query: String,
    subscribed_us: Option<u64>,
    frame_bytes: u64,
}

impl<'a> LoggedClient<'a> {
    pub async fn new(
        context: &'a DeviceContext,
        plan: &'a DevicePlan,
        (client, events): (Client, Events),
        log: Arc<LogWriter>,
        link: Link,
        clock_offset_ms: i64,
    ) -> Result<Self> {
        let mut probes = interval(PROBE_INTERVAL);
        probes.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let status = client.get_status().await?;
        Ok(Self {
            context,
            plan,
            client,
            events,
            log,
            link,
            clock_offset_ms,
            probes,
            queries: Vec::new(),
            next_subscription_id: 0,
            last_saved_id: status.last_mutation_id,
            watermark: status.watermark,
            is_connected: false,
            checkpoint_lsn: None,
            wait_start_us: None,
            settlings: Vec::new(),
            saved_rows: None,
            written_arguments: Vec::new(),
            observed_set: None,
            event_count: 0,
        })
    }

    /// Also ends the oldest subscriptions to `name`, so that `count_max` remain.
    pub async fn subscribe(
        &mut self,
        name: &str,
        arguments: JsonObject,
        count_max: usize,
    ) -> Result<()> {
        let subscription = (self.client.subscribe(name, arguments.clone().into()).await)
            .with_context(|| format!("cannot subscribe to {name} with {arguments:?}"))?;
        if self.find_query(subscription.get_query_id()).is_some() {
            return Ok(());
        }
        self.unsubscribe(name, count_max - 1)?;
        let source_id = self.find_parent_id(name, &arguments).await?;
        let id = self.next_subscription_id;
        self.next_subscription_id += 1;
        self.log.append(log::Event::Subscribe {
            subscription: id,
            query: name.to_owned(),
            arguments: arguments.clone(),
            columns: subscription.get_result().columns.iter().map(|c| c.0.to_string()).collect(),
        })?;
        let is_large_set = self.context.simulation.large_sets.iter().any(|large| large == name);
        self.queries.push(TrackedQuery {
            id,
            name: name.to_owned(),
            arguments,
            source_id: source_id.unwrap_or(subscription.get_query_id()),
            clock_offset_ms: self.clock_offset_ms,
            subscription,
            is_large_set,
            is_observed: !is_large_set && self.context.simulation.is_observed(name),
            is_sampled: self.plan.is_sampled
                && (!is_large_set || self.context.config.workload.check.set_row_count_max > 0),
            is_full: self.plan.is_full,
            confirmed_watermark: None,
            is_opened_online: self.is_connected,
            confirmed_lsn: None,
            previous_lsn: None,
            result: None,
            row_hashes: Vec::new(),
            row_digest: log::ResultDigest::from_row_hashes(&[]),
        });
        Ok(())
    }

    /// Ends all but the newest `kept_count` subscriptions to `name`.
    pub fn unsubscribe(&mut self, name: &str, kept_count: usize) -> Result<()> {
        let count = self.queries.iter().filter(|query| query.name == name).count();
        let queries = self.queries.extract_if(.., |query| query.name == name);
        for query in queries.take(count.saturating_sub(kept_count)) {
            self.log.append(log::Event::Unsubscribe { subscription: query.id })?;
        }
        Ok(())
    }

    /// Returns `None` unless the subscribed query `name` is derived.
    async fn find_parent_id(&self, name: &str, arguments: &JsonObject) -> Result<Option<QueryId>> {
        let catalog = &self.context.catalog;
        let parent_id = catalog.find_query(name).and_then(|plan| plan.parent);
        let Some(parent) = catalog.queries.iter().find(|plan| Some(plan.id) == parent_id) else {
            return Ok(None);
        };
        let mut arguments = arguments.clone();
        arguments
            .retain(|name, _| parent.parameters.iter().any(|parameter| *parameter.name == **name));
        Ok(Some(self.client.subscribe(&parent.name, arguments.into()).await?.get_query_id()))
    }

    /// Returns once the write is saved and logged.
    pub async fn mutate(&mut self, name: &str, arguments: JsonObject) -> Result<()> {
        self.log.append(log::Event::WriteAttempt {
            mutation: name.to_owned(),
            arguments: arguments.clone(),
            claims: self.plan.get_claims(),
        })?;
        if self.context.config.workload.check.measures_changes {
            let values = Vec::from_iter(arguments.values());
            serde_json::to_writer(&mut self.written_arguments, &(name, values))?;
        }
        match self.client.mutate(name, arguments.into()).await {
            Ok(id) => {
                self.wait_until(
                    |logged_client| logged_client.last_saved_id >= id,
                    std::future::pending(),
                )
                .await
            }
            Err(error) => {
                self.log.append(log::Event::WriteFailed { error: error.to_string() })?;
                Err(error).with_context(|| format!("mutate {name} failed"))
            }
        }
    }

    /// Handles events until `future` completes.
    pub async fn wait_for<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        let mut future = pin!(future);
        loop {
            tokio::select! {
                biased;
                event = self.events.receive_event() => self.handle_event(event?).await?,
                output = &mut future => return Ok(output),
                _ = self.probes.tick(), if self.plan.is_sampled => self.log_probe()?,
            }
        }
    }

    /// Handles events until `condition` holds, or until `timeout` completes.
    pub async fn wait_until(
        &mut self,
        condition: impl Fn(&Self) -> bool,
        timeout: impl Future<Output = ()>,
    ) -> Result<()> {
        let mut timeout = pin!(timeout);
        while !condition(self) {
            tokio::select! {
                biased;
                () = &mut timeout => break,
                event = self.events.receive_event() => self.handle_event(event?).await?,
                _ = self.probes.tick(), if self.plan.is_sampled => self.log_probe()?,
            }
        }
        Ok(())
    }

    /// A light device's steps block its driver, so only the SDK's getter expires a result meanwhile.
    fn log_probe(&self) -> Result<()> {
        let is_expired = |query: &&TrackedQuery| {
            !self.plan.is_full
                && query.is_current()
                && query.subscription.get_result().status != QueryStatus::Current
        };
        let expired = self.queries.iter().filter(is_expired).map(|query| query.id).collect();
        Ok(self.log.append(log::Event::Probe { expired })?)
    }

    pub fn get_event_count(&self) -> u64 {
        self.event_count
    }

    pub fn is_idle(&self) -> bool {
        self.watermark >= self.last_saved_id && self.queries.iter().all(TrackedQuery::is_current)
    }

    /// Starts a settle time at `start_us`. The device must have no connection.
    pub async fn begin_settling(&mut self, cause: Cause, start_us: u64) -> Result<()> {
        self.queries.iter_mut().for_each(|query| query.confirmed_watermark = None);
        let (last_pending_id, traffic) = (self.last_saved_id, self.count_traffic().await?);
        let have_lists_settled = false;
        self.wait_start_us.get_or_insert(start_us);
        self.settlings.push(Settling {
            cause,
            start_us,
            last_pending_id,
            traffic,
            have_lists_settled,
        });
        Ok(())
    }

    /// Records each later confirmation of `query`.
    pub async fn observe_set(&mut self, query: &str, subscribed_us: Option<u64>) -> Result<()> {
        let frame_bytes = self.count_traffic().await?.get_frame_bytes();
        self.observed_set = Some(ObservedSet { query: query.into(), subscribed_us, frame_bytes });
        Ok(())
    }

    /// Keeps the rows, to measure what has changed once the device has settled.
    pub async fn save_rows(&mut self) -> Result<()> {
        self.saved_rows = Some(Snapshot::read(&self.client, &self.queries).await?);
        Ok(())
    }

    async fn count_traffic(&mut self) -> Result<Traffic> {
        let status = self.client.get_status().await?;
        Ok(Traffic {
            sent_bytes: status.sent_byte_count,
            received_bytes: status.received_byte_count,
            wire_bytes: self.link.get_byte_count(),
        })
    }

    async fn handle_connection_status(&mut self, status: ConnectionStatus) -> Result<()> {
        let is_connected = status == ConnectionStatus::Connected;
        let is_lost = std::mem::replace(&mut self.is_connected, is_connected) && !is_connected;
        if is_lost && !self.link.is_down() {
            self.record_disturbance(get_time_us())?;
        }
        // A device whose lists have not settled is already being timed, from an earlier start.
        let is_timed = self.settlings.iter().any(|settling| !settling.have_lists_settled);
        if is_lost && !is_timed && !self.link.is_down() && self.context.schedule.has_started() {
            let time_us = get_time_us();
            let device = self.plan.index;
            self.context.metrics.append(&Metric::Disconnected { device, time_us })?;
            self.begin_settling(Cause::ConnectionLost, time_us).await?;
        }
        Ok(())
    }

    fn record_disturbance(&self, start_us: u64) -> Result<()> {
        let (device, end_us) = (self.plan.index, get_time_us());
        self.context.metrics.append(&Metric::Disturbed { device, start_us, end_us })
    }

    fn track_wait(&mut self) -> Result<()> {
        if !self.is_idle() && !self.link.is_down() && self.context.schedule.has_started() {
            self.wait_start_us.get_or_insert_with(get_time_us);
        } else if let Some(start_us) = self.wait_start_us.take()
            && get_time_us() >= start_us + DISTURBANCE_MIN_US
        {
            self.record_disturbance(start_us)?;
        }
        Ok(())
    }

    fn find_query(&mut self, query_id: QueryId) -> Option<&mut TrackedQuery> {
        self.queries.iter_mut().find(|query| query.subscription.get_query_id() == query_id)
    }

    async fn handle_event(&mut self, event: Event) -> Result<()> {
        self.event_count += 1;
        match event {
            Event::Notification(changes) => self.handle_notification(changes)?,
            Event::Checkpoint(checkpoint) => self.handle_checkpoint(checkpoint).await?,
            Event::WriteSaved(write) => {
                (self.last_saved_id, self.checkpoint_lsn) = (write.mutation_id, None);
                self.log.append(log::Event::WriteSaved {
                    local_id: write.mutation_id,
                    stream_id: uuid::Uuid::from_bytes(write.stream_id.0).to_string(),
                    sequence: write.sequence,
                })?;
            }
            Event::Rejection(report) => self.log.append(log::Event::Rejection {
                local_id: report.mutation_id,
                code: report.code,
                reason: report.reason,
            })?,
            Event::Replay { first_mutation_id, .. } => self.watermark = first_mutation_id - 1,
            Event::Download { .. }
            | Event::Attachment(_)
            | Event::Blocked(_)
            | Event::Verdict { .. }
            | Event::RejectionWithdrawn { .. } => {}
            Event::Connection(status) => self.handle_connection_status(status).await?,
        }
        self.link.set_expects_reply(self.is_connected && self.watermark < self.last_saved_id);
        self.track_wait()
    }

    fn handle_notification(&mut self, changes: Vec<ResultChange>) -> Result<()> {
        let time_us = get_time_us();
        let (mut results, mut keys_by_lsn) = (Vec::new(), BTreeMap::<_, Vec<u64>>::new());
        for ResultChange { result, .. } in changes {
            if let Some(query) = self.find_query(result.query_id) {
                let keys = keys_by_lsn.entry(query.previous_lsn).or_default();
                results.push(query.record_result(result, keys));
            }
        }
        if !results.is_empty() {
            self.log.append(log::Event::Notification(results))?;
        }
        let Some(lsn) = self.checkpoint_lsn.filter(|_| self.context.schedule.has_started()) else {
            return Ok(());
        };
        for (previous_lsn, mut keys) in keys_by_lsn.into_iter().filter(|(_, keys)| !keys.is_empty())
        {
            keys.sort_unstable();
            keys.dedup();
            let device = self.plan.index;
            let metric = Metric::Changed { device, time_us, previous_lsn, lsn, keys };
            self.context.metrics.append(&metric)?;
        }
        Ok(())
    }

    async fn handle_checkpoint(&mut self, checkpoint: AppliedCheckpoint) -> Result<()> {
        let time_us = get_time_us();
        let AppliedCheckpoint { position, watermark, query_ids, held_query_ids } = checkpoint;
        // A large set may be confirmed at an earlier watermark than the lists.
        (self.watermark, self.checkpoint_lsn) = (self.watermark.max(watermark), Some(position.lsn));
        let mut subscriptions = Vec::new();
        for query in self.queries.iter_mut().filter(|query| query_ids.contains(&query.source_id)) {
            query.confirmed_watermark = Some(watermark);
            query.previous_lsn = query.confirmed_lsn.replace(position.lsn);
            subscriptions.push(query.id);
        }
        let is_confirmed = |name: &str| {
            self.queries.iter().any(|query| query.name == name && subscriptions.contains(&query.id))
        };
        if let Some(&ObservedSet { subscribed_us, frame_bytes, .. }) =
            self.observed_set.as_ref().filter(|set| is_confirmed(&set.query))
        {
            let frame_bytes = self.count_traffic().await?.get_frame_bytes() - frame_bytes;
            let &DevicePlan { index: device, shard, is_full, .. } = self.plan;
            let lsn = position.lsn;
            let confirmed =
                SetConfirmed { device, shard, is_full, time_us, lsn, subscribed_us, frame_bytes };
            self.context.metrics.append(&Metric::SetConfirmed(confirmed))?;
        }
        let held_queries = held_query_ids.into_iter();
        let held = held_queries.filter_map(|id| Some(self.find_query(id)?.id)).collect();
        let position = to_logged_position(position);
        self.log.append(log::Event::Checkpoint { position, watermark, subscriptions, held })?;
        self.measure_settling(time_us).await
    }

    /// Every connection since a start began after it, so each of their checkpoints includes the
    /// commits from before the start. The checker verifies that for a link's return.
    async fn measure_settling(&mut self, time_us: u64) -> Result<()> {
        let timing = self.client.get_connection_timing();
        for mut settling in std::mem::take(&mut self.settlings) {
            let [have_lists_settled, have_all_settled] = [false, true].map(|is_all| {
                (self.queries.iter().filter(|query| is_all || !query.is_large_set))
                    .all(|query| query.confirmed_watermark >= Some(settling.last_pending_id))
            });
            if have_lists_settled && !std::mem::replace(&mut settling.have_lists_settled, true) {
                let stages_us = measure_stages(&timing, settling.start_us, time_us);
                self.record_settled(&settling, false, time_us, stages_us).await?;
            }
            if !have_all_settled {
                self.settlings.push(settling);
                continue;
            }
            let traffic = self.record_settled(&settling, true, time_us, None).await?;
            if settling.cause == Cause::LinkReturned {
                Progress::Settled { device: self.plan.index }.print();
                self.measure_changes(traffic).await?;
            }
        }
        Ok(())
    }

    async fn record_settled(
        &mut self,
        &Settling { cause, start_us, traffic, .. }: &Settling,
        is_all: bool,
        time_us: u64,
        stages_us: Option<Stages>,
    ) -> Result<Traffic> {
        let (device, traffic) = (self.plan.index, self.count_traffic().await?.subtract(traffic));
        let ConnectionTiming { transport, has_early_data, .. } =
            self.client.get_connection_timing();
        let settled = Settled {
            device,
            is_all,
            cause,
            start_us,
            time_us,
            traffic,
            stages_us,
            transport,
            has_early_data,
        };
        self.context.metrics.append(&Metric::Settled(settled))?;
        Ok(traffic)
    }

    async fn measure_changes(&mut self, traffic: Traffic) -> Result<()> {
        let Some(saved_rows) = self.saved_rows.take() else { return Ok(()) };
        let rows = saved_rows.encode_changes(&Snapshot::read(&self.client, &self.queries).await?);
        let change_bytes =
            measure_compressed_size(&rows)? + measure_compressed_size(&self.written_arguments)?;
        let frame_bytes = traffic.get_frame_bytes();
        self.context.metrics.append(&Metric::ReconnectSize { frame_bytes, change_bytes })
    }

    pub fn summarize_results(&self) -> Vec<ResultSummary> {
        let summarize = |query: &TrackedQuery| {
            Some(ResultSummary {
                query: query.name.clone(),
                arguments: query.arguments.clone(),
                unordered_digest: query.get_digest()?.unordered,
                epoch: query.subscription.get_result().position.map(|position| position.epoch),
            })
        };
        self.queries.iter().filter_map(summarize).collect()
    }

    /// Logs the final results and closes the store.
    pub async fn finish(mut self) -> Result<()> {
        let status = self.client.get_status().await?;
        // The log must have every event that `status` reflects.
        self.wait_for(async {}).await?;
        let results: Vec<ShownResult> = (self.queries.iter_mut())
            .map(|query| {
                let result =
                    query.result.clone().unwrap_or_else(|| query.subscription.get_result());
                query.record_result(result, &mut Vec::new())
            })
            .collect();
        self.log.append(log::Event::Final(results))?;
        let problem = (!self.is_idle()).then(|| {
            let behind = Vec::from_iter(self.queries.iter().filter(|query| !query.is_current()));
            let first =
                behind.first().map(|q| (&q.name, q.subscription.get_result().status.clone()));
            format!("{} queries are not current, such as {first:?}; {status:?}", behind.len())
        });
        self.context.metrics.append(&Metric::Finished(Finished {
            device: self.plan.index,
            problem,
            saved_count: status.last_mutation_id,
            decided_count: status.watermark,
            rejected_count: status.rejection_count,
        }))?;
        // A device that waits behind hundreds of closing stores gets no confirmation, and is stale.
        self.context.finish_barrier.wait().await;
        self.client.close().await;
        Ok(())
    }
}
