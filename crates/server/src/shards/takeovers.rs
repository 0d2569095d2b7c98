//! Taking devices' write streams over from the other shards. A takeover commits on every shard, so those that wait share
//! their transactions.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Mutex;
use std::time::SystemTime;

use futures_util::future::{join_all, try_join_all};
use tokio::sync::{Notify, oneshot};
use tokio_postgres::types::{Json, Type};
use uuid::Uuid;

use super::{GENERATION_SQL, Shard, Shards};
use crate::ServerError;
use crate::connections::session::lock;

const ATTEMPT_COUNT_MAX: usize = 3;
/// A ballot's low bits are random, so that two attempts in one millisecond differ.
const BALLOT_RANDOM_BITS: u32 = 20;
/// The lookups of reconnecting devices wait for a batch on the same connection.
const BATCH_DEVICE_COUNT_MAX: usize = 32;
/// Beyond it, the oldest device is left to its next connection.
const QUEUE_DEVICE_COUNT_MAX: usize = 100_000;

const RELEASE_SQL: &str = "
    SELECT highest_ballot, verdicts FROM unnest($1, $2) WITH ORDINALITY AS own (subject, device_id, ordinal),
    LATERAL muster.release_device(subject, device_id, $3)
    WHERE (SELECT set_config('muster.acquirer_id', $4::text, true)) IS NOT NULL ORDER BY ordinal";
const ACQUIRE_SQL: &str = "
    SELECT muster.acquire_device(subject, device_id, $3, key, ARRAY(SELECT json_array_elements_text(verdicts)))
    FROM unnest($1, $2, $4, $5) WITH ORDINALITY AS own (subject, device_id, key, verdicts, ordinal) ORDER BY ordinal";

/// All nodes lock the devices of a batch in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Takeover {
    pub subject: String,
    pub device_id: Uuid,
    pub key: String,
}

type Request = (Takeover, oneshot::Sender<Result<bool, ServerError>>);

#[derive(Default)]
pub(super) struct TakeoverQueue {
    /// Of the devices without mutations, and of those with some.
    requests: Mutex<[VecDeque<Request>; 2]>,
    wakeup: Notify,
}

impl TakeoverQueue {
    /// Devices with mutations come first, unless they have stopped waiting.
    fn take_batch(&self) -> Vec<Request> {
        let [without_mutations, with_mutations] = &mut *lock(&self.requests);
        let waiting =
            std::iter::from_fn(|| with_mutations.pop_front()).filter(|item| !item.1.is_closed());
        let requests = waiting.chain(std::iter::from_fn(|| without_mutations.pop_front()));
        let mut batch = Vec::from_iter(requests.take(BATCH_DEVICE_COUNT_MAX));
        batch.sort_by(|left, right| left.0.cmp(&right.0));
        batch
    }
}

impl Shards {
    /// Returns whether this shard has taken the device. Without `has_mutations`, the takeover also runs if the
    /// caller stops waiting. It would otherwise be left to the device's first write, which may come in a storm.
    pub(super) async fn queue_takeover(
        &self,
        takeover: Takeover,
        has_mutations: bool,
    ) -> Result<bool, ServerError> {
        let (sender, receiver) = oneshot::channel();
        {
            let requests = &mut lock(&self.takeover_queue.requests)[usize::from(has_mutations)];
            if requests.len() == QUEUE_DEVICE_COUNT_MAX {
                requests.pop_front();
            }
            requests.push_back((takeover, sender));
        }
        self.takeover_queue.wakeup.notify_one();
        receiver.await.unwrap_or(Ok(false))
    }

    /// Never returns.
    pub(super) async fn run_takeovers(&self) {
        loop {
            let (takeovers, senders): (Vec<_>, Vec<_>) =
                self.takeover_queue.take_batch().into_iter().unzip();
            if takeovers.is_empty() {
                self.takeover_queue.wakeup.notified().await;
                continue;
            }
            let outcomes = match self.run_ballots(&Vec::from_iter(&takeovers)).await {
                Ok(outcomes) => outcomes.into_iter().map(Ok).collect(),
                Err(error) if takeovers.len() == 1 => vec![Err(error)],
                // The error may be that of one device.
                Err(_) => {
                    join_all(
                        takeovers
                            .iter()
                            .map(async |takeover| Ok(self.run_ballots(&[takeover]).await?[0])),
                    )
                    .await
                }
            };
            for (sender, outcome) in senders.into_iter().zip(outcomes) {
                let _ = sender.send(outcome);
            }
        }
    }

    /// Returns whether this shard has taken each device.
    pub(super) async fn run_ballots(
        &self,
        takeovers: &[&Takeover],
    ) -> Result<Vec<bool>, ServerError> {
        // A shard that has not answered yet may be a copy too.
        let shards = self.others.iter().chain([&self.own]);
        let unread = shards.filter(|shard| shard.state.load().database_id.is_none());
        try_join_all(unread.map(Shard::refresh_state)).await?;
        if self.has_unrepaired_copy() {
            return Err(ServerError::Operation(
                "a shard still has the history of the one from which it was copied".into(),
            ));
        }
        let mut are_taken = vec![false; takeovers.len()];
        let (mut indexes, mut highest_ballot) = (Vec::from_iter(0..takeovers.len()), 0);
        for _ in 0..ATTEMPT_COUNT_MAX {
            let keys = BTreeSet::from_iter(indexes.iter().map(|&index| &*takeovers[index].key));
            let outdated_keys = try_join_all(keys.into_iter().map(async |key| {
                Ok::<_, ServerError>(self.has_later_assignment(key).await?.then_some(key))
            }))
            .await?;
            indexes.retain(|&index| !outdated_keys.contains(&Some(&takeovers[index].key)));
            if indexes.is_empty() {
                break;
            }
            let ballot = create_ballot(highest_ballot);
            let candidates = Vec::from_iter(indexes.iter().map(|&index| takeovers[index]));
            let ballots = self.run_ballot(&candidates, ballot).await?;
            for (index, highest) in std::mem::take(&mut indexes).into_iter().zip(ballots) {
                are_taken[index] = highest == Some(ballot);
                if let Some(highest) = highest.filter(|&highest| highest != ballot) {
                    highest_ballot = highest.max(highest_ballot);
                    indexes.push(index);
                }
            }
        }
        Ok(are_taken)
    }

    /// Asks the shards, because one may have been unreachable since this node started.
    pub(super) async fn has_later_assignment(&self, key: &str) -> Result<bool, ServerError> {
        let parameters = [(&key as _, Type::TEXT)];
        let shards = [&self.own].into_iter().chain(&self.others);
        let results =
            try_join_all(shards.map(|shard| shard.connection.query(GENERATION_SQL, &parameters)))
                .await?;
        let mut generations = results.iter().map(|rows| rows[0].get::<_, i64>(0));
        let own_generation = generations.next();
        Ok(generations.max() > own_generation)
    }

    /// Returns the highest ballot seen for each device, or `None` if this shard does not serve its key.
    async fn run_ballot(
        &self,
        takeovers: &[&Takeover],
        ballot: i64,
    ) -> Result<Vec<Option<i64>>, ServerError> {
        let (subjects, ids): (Vec<_>, Vec<_>) =
            takeovers.iter().map(|takeover| (&*takeover.subject, takeover.device_id)).unzip();
        let own_id = self.own.state.load().database_id.unwrap_or_default();
        let parameters = [
            (&subjects as _, Type::TEXT_ARRAY),
            (&ids as _, Type::UUID_ARRAY),
            (&ballot as _, Type::INT8),
            (&own_id as _, Type::UUID),
        ];
        let releases =
            self.others.iter().map(|shard| shard.connection.query(RELEASE_SQL, &parameters));
        let releases = try_join_all(releases).await?;
        let list_rows = |index: usize| releases.iter().map(move |rows| &rows[index]);
        let mut ballots: Vec<Option<i64>> = (0..takeovers.len())
            .map(|index| list_rows(index).map(|row| row.get(0)).max())
            .collect();

        let indexes =
            Vec::from_iter((0..takeovers.len()).filter(|&index| ballots[index] <= Some(ballot)));
        let (subjects, ids, keys, verdicts): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) = (indexes.iter())
            .map(|&index| {
                let verdicts = Vec::<&str>::from_iter(list_rows(index).map(|row| row.get(1)));
                (subjects[index], ids[index], &*takeovers[index].key, Json(verdicts))
            })
            .collect();
        let parameters = [
            (&subjects as _, Type::TEXT_ARRAY),
            (&ids as _, Type::UUID_ARRAY),
            (&ballot as _, Type::INT8),
            (&keys as _, Type::TEXT_ARRAY),
            (&verdicts as _, Type::JSON_ARRAY),
        ];
        for (&index, row) in
            indexes.iter().zip(self.own.connection.query(ACQUIRE_SQL, &parameters).await?)
        {
            ballots[index] = row.get(0);
        }
        Ok(ballots)
    }
}

/// The clock only makes a first attempt likely to succeed; safety does not depend on it.
fn create_ballot(highest_ballot: i64) -> i64 {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
    let round = now_ms.max((highest_ballot >> BALLOT_RANDOM_BITS) + 1);
    round << BALLOT_RANDOM_BITS | rand::random_range(0..1 << BALLOT_RANDOM_BITS)
}
