//! Keeps each device's views on its second node too, so that a node's death costs no hydration.
//!
//! A node writes a *hint* for each subject that it serves into `muster.view_hints`: the names of its
//! views, for the device's first and for its second node. Each node prefetches the views of
//! its hints, behind the devices that are connecting. A lost or outdated hint only costs time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::try_join_all;
use muster_plan::{DefinitionId, encode_row};
use muster_postgres::PooledStatement;
use muster_views::{Priority, ViewName};
use tokio_postgres::types::Type;

use crate::ServerError;
use crate::connections::session::{Session, lock};
use crate::node::Node;
use crate::placement::{LoadMonitor, Profile, Role, Route};
use crate::registry::POLL_INTERVAL;

/// Well below the time for which the engine retains a prefetched view.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3600);
const WRITE_BATCH_SIZE: usize = 256;
/// One batch per interval takes about one core of PostgreSQL.
const LOAD_BATCH_SIZE: i64 = 64;
/// The subjects of other nodes in a batch of a busy node, which has one such batch per `POLL_INTERVAL`.
const BUSY_BATCH_SIZE: i64 = 8;
/// A node that becomes busy takes none for this long. The first subjects cost most, because each
/// brings the views of its group (journal/hydration.md).
const BUSY_DELAY: Duration = Duration::from_secs(10);
const LOAD_INTERVAL: Duration = Duration::from_millis(150);
/// The parameters in one hint. Views beyond it are left out.
const HINT_SIZE_MAX: usize = 32 << 10;

/// A view in a hint: its definition, its encoded parameters, and whether it is a large set.
type HintedView = (DefinitionId, Bytes, bool);

#[derive(Default)]
pub(crate) struct HintState {
    pub route: Route,
    /// The device has its first route. No other may precede it.
    pub has_welcome: bool,
    /// `None` if the session's views or `route` have changed since the last hint.
    pub written_at: Option<Instant>,
}

impl HintState {
    fn is_due(&self) -> bool {
        self.written_at.is_none_or(|time| time.elapsed() > RENEWAL_INTERVAL)
    }
}

/// Returns once the other ready nodes have taken the hints that exist now. In a rolling restart,
/// the previous node is still prefetching the views of this one's devices.
pub(crate) async fn wait_for_peer_prefetches(node: &Node) -> Result<(), ServerError> {
    let sql = "SELECT FROM muster.view_hints JOIN muster.live_nodes USING (url)
        WHERE is_ready AND url <> $1 AND NOT is_loaded
          AND written_at < now() - $2 * interval '1 second' LIMIT 1";
    let started_at = Instant::now();
    loop {
        let elapsed_s = started_at.elapsed().as_secs_f64();
        let parameters = [(&node.url as _, Type::TEXT), (&elapsed_s as _, Type::FLOAT8)];
        if node.control.query(sql, &parameters).await?.is_empty() {
            return Ok(());
        }
        tokio::time::sleep(LOAD_INTERVAL).await;
    }
}

pub(crate) async fn keep_views_warm(node: Arc<Node>) {
    let mut exchange = HintExchange {
        load: LoadMonitor::new(&node),
        node,
        reset_count: None,
        epoch: None,
        expired_at: None,
    };
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if exchange.node.find_problem().is_none()
            && let Err(error) = exchange.exchange_hints().await
        {
            tracing::warn!(%error, "cannot exchange view hints with the database");
        }
    }
}

struct HintExchange {
    node: Arc<Node>,
    load: LoadMonitor,
    /// The stream's reset count and epoch at the last exchange.
    reset_count: Option<u64>,
    epoch: Option<u64>,
    expired_at: Option<Instant>,
}

impl HintExchange {
    async fn exchange_hints(&mut self) -> Result<(), ServerError> {
        self.recover_hints().await?;
        let sessions = self.node.sessions.list_sessions().into_iter();
        let mut sessions: Vec<_> =
            sessions.filter(|session| lock(&session.hint).is_due()).collect();
        sessions.sort_unstable_by_key(|session| session.partition_index);
        let by_partition =
            sessions.chunk_by(|left, right| left.partition_index == right.partition_index);
        for sessions in Vec::from_iter(by_partition.flat_map(|item| item.chunks(WRITE_BATCH_SIZE)))
        {
            self.write_hints(sessions).await?;
        }
        let started_at = Instant::now();
        while self.load_hints().await? && started_at.elapsed() < 2 * POLL_INTERVAL {
            tokio::time::sleep(LOAD_INTERVAL).await;
        }
        Ok(())
    }

    /// A reset of the stream discards the views, and a new epoch may have emptied the table.
    async fn recover_hints(&mut self) -> Result<(), ServerError> {
        let epoch = self.node.partitions.get_statistics().position.map(|position| position.epoch);
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            for session in self.node.sessions.list_sessions() {
                lock(&session.hint).written_at = None;
            }
        }
        let reset_count = Some(self.node.metrics.count_resets());
        if self.reset_count != reset_count {
            let sql = "UPDATE muster.view_hints SET is_loaded = false WHERE url = $1";
            self.node
                .database
                .query(PooledStatement::BACKGROUND, sql, &[(&self.node.url, Type::TEXT)])
                .await?;
            self.reset_count = reset_count;
        }
        if self.expired_at.is_none_or(|time| time.elapsed() > RENEWAL_INTERVAL) {
            let sql = "DELETE FROM muster.view_hints WHERE written_at < now() - interval '1 day'";
            self.node.database.query(PooledStatement::BACKGROUND, sql, &[]).await?;
            self.expired_at = Some(Instant::now());
        }
        Ok(())
    }

    /// `sessions` belong to one partition. Each is marked before its views are listed, so that a
    /// concurrent subscription causes another hint.
    async fn write_hints(&self, sessions: &[Arc<Session>]) -> Result<(), ServerError> {
        let mark_sessions =
            |time| sessions.iter().for_each(|session| lock(&session.hint).written_at = time);
        mark_sessions(Some(Instant::now()));
        self.insert_hints(sessions).await.inspect_err(|_| mark_sessions(None))
    }

    async fn insert_hints(&self, sessions: &[Arc<Session>]) -> Result<(), ServerError> {
        let ids: Vec<u64> = sessions.iter().map(|session| session.id).collect();
        let view_lists = self.node.partitions[sessions[0].partition_index].call_engine(|engine| {
            Vec::from_iter(ids.into_iter().map(|id| engine.list_session_views(id)))
        });
        // One row per subject, in the same order on every node, so that writers cannot deadlock.
        let mut hints = BTreeMap::new();
        for (session, views) in sessions.iter().zip(view_lists.await?) {
            let mut hint = lock(&session.hint);
            let Some(views) = views.filter(|views| !views.is_empty()) else {
                hint.written_at = None;
                continue;
            };
            let subject = session.token.load().subject.clone();
            hints.insert(subject, (hint.route.holder_urls.clone(), encode_hint(&views)));
        }
        let subjects: Vec<&str> = hints.keys().map(|subject| &**subject).collect();
        let [first_urls, second_urls] =
            [0, 1].map(|index| Vec::from_iter(hints.values().map(|(urls, _)| urls.get(index))));
        let views = Vec::from_iter(hints.values().map(|(_, views)| views));
        let sql = "
            INSERT INTO muster.view_hints AS old
            SELECT subject, is_second, url, views, url = $1, now()
            FROM unnest($2, $3, $4, $5)
                    WITH ORDINALITY AS hint (subject, first_url, second_url, views, number),
                LATERAL (VALUES (false, first_url), (true, second_url)) AS node (is_second, url)
            WHERE url IS NOT NULL ORDER BY number, is_second
            ON CONFLICT (subject, is_second) DO UPDATE SET url = excluded.url,
                views = excluded.views, is_loaded = excluded.is_loaded, written_at = now()
            WHERE (old.url, old.views) <> (excluded.url, excluded.views)
                OR old.written_at < now() - interval '30 minutes'";
        let parameters = [
            (&self.node.url as _, Type::TEXT),
            (&subjects as _, Type::TEXT_ARRAY),
            (&first_urls as _, Type::TEXT_ARRAY),
            (&second_urls as _, Type::TEXT_ARRAY),
            (&views as _, Type::BYTEA_ARRAY),
        ];
        if !hints.is_empty() {
            self.node.database.query(PooledStatement::BACKGROUND, sql, &parameters).await?;
        }
        Ok(())
    }

    /// Prefetches one batch, the node's own devices first. Returns whether more may be waiting.
    async fn load_hints(&mut self) -> Result<bool, ServerError> {
        // PostgreSQL may scan a plain subquery many times, each with a LIMIT of its own.
        let sql = "
            WITH batch AS MATERIALIZED (
                SELECT subject, is_second FROM muster.view_hints WHERE url = $1 AND NOT is_loaded
                ORDER BY is_second LIMIT $2 FOR UPDATE SKIP LOCKED)
            UPDATE muster.view_hints SET is_loaded = true
            WHERE (subject, is_second) IN (
                SELECT * FROM batch WHERE NOT is_second UNION ALL (SELECT * FROM batch WHERE is_second LIMIT $3))
            RETURNING subject, is_second, views";
        let second_count = match self.load.get_busy_duration(&self.node) {
            Some(duration) if duration < BUSY_DELAY => 0,
            Some(_) => BUSY_BATCH_SIZE,
            None => LOAD_BATCH_SIZE,
        };
        let parameters = [
            (&self.node.url as _, Type::TEXT),
            (&LOAD_BATCH_SIZE as _, Type::INT8),
            (&second_count as _, Type::INT8),
        ];
        let rows = self.node.database.query(PooledStatement::BACKGROUND, sql, &parameters).await?;
        let definitions = self.node.definitions.load_full();
        let mut views_by_partition = vec![Vec::new(); self.node.partitions.len()];
        for row in &rows {
            let keys = postcard::from_bytes::<Vec<HintedView>>(row.get(2)).unwrap_or_default();
            let views = keys.iter().filter_map(|(id, parameters, is_set)| {
                definitions.bind_view(*id, parameters, *is_set)
            });
            let views = Vec::from_iter(views);
            let profile = Profile::from_views(row.get(0), &views);
            let role = if row.get(1) { Role::Second } else { Role::First };
            let index = lock(&self.node.directory).assign_partition(&profile, role, Instant::now());
            views_by_partition[index].extend(views);
        }
        let pairs = self.node.partitions.iter().zip(views_by_partition);
        let calls = pairs.filter(|(_, views)| !views.is_empty()).map(|(partition, views)| {
            partition.schedule_call(Priority::Prefetch, move |engine| {
                views.iter().for_each(|view| engine.prefetch_view(view))
            })
        });
        try_join_all(Vec::from_iter(calls)).await?;
        Ok(rows.len() as i64 == LOAD_BATCH_SIZE)
    }
}

fn encode_hint(views: &[ViewName]) -> Vec<u8> {
    let mut size = 0;
    let views =
        views.iter().map(|view| (view.plan.id, encode_row(&view.parameters).into(), view.is_set));
    let views: Vec<HintedView> = views
        .take_while(|(_, parameters, _): &HintedView| {
            size += parameters.len();
            size <= HINT_SIZE_MAX
        })
        .collect();
    postcard::to_stdvec(&views).expect("a list of known length can be serialized")
}
