//! Keeps each device's views on its second node too, so that a node's death costs no hydration.
//!
//! A node writes a *hint* for each subject that it serves into `muster.view_hints`: the names of its
//! views, once for itself and once for the device's second node. Each node prefetches the views of
//! its hints while it has no other fetches. A lost or outdated hint only costs time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use muster_plan::{DefinitionId, encode_row};
use muster_views::ViewName;
use tokio_postgres::types::Type;

use crate::ServerError;
use crate::control::{ControlConnection, Durability};
use crate::node::Node;
use crate::registry::POLL_INTERVAL;
use crate::session::{Session, lock};

/// Well below the time for which the engine retains a prefetched view.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3600);
const WRITE_BATCH_SIZE: usize = 256;
/// One batch per interval takes about one core of PostgreSQL.
const LOAD_BATCH_SIZE: i64 = 16;
const LOAD_INTERVAL: Duration = Duration::from_millis(50);
/// Above this, devices are waiting for fetches, and prefetching pauses.
const PENDING_FETCH_COUNT_MAX: usize = 64;
/// The parameters in one hint. Views beyond it are left out.
const HINT_SIZE_MAX: usize = 32 << 10;

/// A view in a hint: its definition, its encoded parameters, and whether it is a large set.
type HintedView = (DefinitionId, Bytes, bool);

#[derive(Default)]
pub(crate) struct HintState {
    /// The node that the device tries if this one fails.
    pub second_url: Option<String>,
    /// `None` if the session's views or `second_url` have changed since the last hint.
    pub written_at: Option<Instant>,
}

pub(crate) async fn keep_views_warm(node: Arc<Node>) {
    let mut warmer = Warmer {
        connection: ControlConnection::new(&node.config.database_url, Durability::Disposable),
        node,
        reset_count: None,
        epoch: None,
        expired_at: None,
        waiting_sets: BTreeMap::new(),
    };
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if warmer.node.find_problem().is_none()
            && let Err(error) = warmer.exchange_hints().await
        {
            tracing::warn!(%error, "cannot exchange view hints with the database");
        }
    }
}

struct Warmer {
    node: Arc<Node>,
    connection: ControlConnection,
    /// The stream's reset count and epoch at the last exchange.
    reset_count: Option<u64>,
    epoch: Option<u64>,
    expired_at: Option<Instant>,
    /// Large sets are prefetched one at a time.
    waiting_sets: BTreeMap<HintedView, ViewName>,
}

impl Warmer {
    async fn exchange_hints(&mut self) -> Result<(), ServerError> {
        self.recover_hints().await?;
        let sessions = self.node.sessions.list_sessions().into_iter();
        let sessions: Vec<_> = sessions.filter(|session| self.needs_hint(session)).collect();
        for sessions in sessions.chunks(WRITE_BATCH_SIZE) {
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
        let epoch = self.node.engine.get_statistics().position.map(|position| position.epoch);
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.connection.disconnect();
            for session in self.node.sessions.list_sessions() {
                lock(&session.hint).written_at = None;
            }
        }
        let reset_count = Some(self.node.metrics.stream_resets.get());
        if self.reset_count != reset_count {
            let sql = "UPDATE muster.view_hints SET is_loaded = false WHERE url = $1";
            self.connection.query(sql, &[(&self.node.url, Type::TEXT)]).await?;
            self.reset_count = reset_count;
        }
        if self.expired_at.is_none_or(|time| time.elapsed() > RENEWAL_INTERVAL) {
            let sql = "DELETE FROM muster.view_hints WHERE written_at < now() - interval '1 day'";
            self.connection.query(sql, &[]).await?;
            self.expired_at = Some(Instant::now());
        }
        Ok(())
    }

    /// Also replaces a second node that has left.
    fn needs_hint(&self, session: &Session) -> bool {
        let (mut hint, router) = (lock(&session.hint), lock(&self.node.router));
        if !hint.second_url.as_ref().is_some_and(|url| router.has_peer(url))
            && let urls = router.get_other_urls(self.node.get_affinity(&session.token.load()))
            && let Some(url) = urls.into_iter().next()
        {
            *hint = HintState { second_url: Some(url), written_at: None };
        }
        hint.written_at.is_none_or(|time| time.elapsed() > RENEWAL_INTERVAL)
    }

    async fn write_hints(&self, sessions: &[Arc<Session>]) -> Result<(), ServerError> {
        let ids: Vec<u64> = sessions.iter().map(|session| session.id).collect();
        let view_lists = self.node.engine.call_engine(|engine| {
            Vec::from_iter(ids.into_iter().map(|id| engine.list_session_views(id)))
        });
        // One row per subject, in the same order on every node, so that writers cannot deadlock.
        let mut hints = BTreeMap::new();
        for (session, views) in sessions.iter().zip(view_lists.await?) {
            let Some(views) = views.filter(|views| !views.is_empty()) else { continue };
            let mut hint = lock(&session.hint);
            hint.written_at = Some(Instant::now());
            let subject = session.token.load().subject.clone();
            hints.insert(subject, (hint.second_url.clone(), encode_hint(&views)));
        }
        let subjects: Vec<&str> = hints.keys().map(|subject| &**subject).collect();
        let (second_urls, views): (Vec<_>, Vec<_>) =
            hints.values().map(|(url, views)| (url, views)).unzip();
        let sql = "
            INSERT INTO muster.view_hints
            SELECT subject, is_second, url, views, NOT is_second, now()
            FROM unnest($2, $3, $4) WITH ORDINALITY AS hint (subject, second_url, views, number),
                LATERAL (VALUES (false, $1), (true, second_url)) AS node (is_second, url)
            WHERE url IS NOT NULL ORDER BY number, is_second
            ON CONFLICT (subject, is_second) DO UPDATE SET url = excluded.url,
                views = excluded.views, is_loaded = excluded.is_loaded, written_at = now()";
        let parameters = [
            (&self.node.url as _, Type::TEXT),
            (&subjects as _, Type::TEXT_ARRAY),
            (&second_urls as _, Type::TEXT_ARRAY),
            (&views as _, Type::BYTEA_ARRAY),
        ];
        if !hints.is_empty() {
            self.connection.query(sql, &parameters).await?;
        }
        Ok(())
    }

    /// Prefetches one batch, the node's own devices first. Returns whether more may be waiting.
    async fn load_hints(&mut self) -> Result<bool, ServerError> {
        let engine = &self.node.engine;
        let statistics = engine.call_engine(|engine| engine.get_statistics()).await?;
        if statistics.pending_fetch_count > PENDING_FETCH_COUNT_MAX {
            return Ok(true);
        }
        // PostgreSQL may scan a plain subquery many times, each with a LIMIT of its own.
        let sql = "
            WITH batch AS MATERIALIZED (
                SELECT subject, is_second FROM muster.view_hints WHERE url = $1 AND NOT is_loaded
                ORDER BY is_second LIMIT $2 FOR UPDATE SKIP LOCKED)
            UPDATE muster.view_hints SET is_loaded = true
            WHERE (subject, is_second) IN (TABLE batch) RETURNING views";
        let parameters = [(&self.node.url as _, Type::TEXT), (&LOAD_BATCH_SIZE as _, Type::INT8)];
        let rows = self.connection.query(sql, &parameters).await?;
        let definitions = self.node.definitions.load_full();
        let mut views = std::mem::take(&mut self.waiting_sets);
        for row in &rows {
            for key in postcard::from_bytes::<Vec<HintedView>>(row.get(0)).unwrap_or_default() {
                views.extend(definitions.bind_view(key.0, &key.1, key.2).map(|view| (key, view)));
            }
        }
        let waiting_sets = engine.call_engine(|engine| {
            views.retain(|_, view| !engine.prefetch_view(view));
            views
        });
        self.waiting_sets = waiting_sets.await?;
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
