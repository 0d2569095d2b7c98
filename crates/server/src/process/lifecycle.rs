//! Starting a node, supervising its sessions, and draining it.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::OptionFuture;
use muster_protocol::ErrorCode;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::attachments::{ObjectStore, remove_orphans_periodically};
use crate::audit::audit_periodically;
use crate::auth::Verifier;
use crate::connections::listener::{accept_connections, bind_listener};
use crate::connections::tls::load_tls;
use crate::control::retry_until_available;
use crate::device_records::record_devices_periodically;
use crate::earlier_rejections::save_rejections;
use crate::node::Node;
use crate::operations::requests::answer_requests;
use crate::placement::warm_views::{keep_views_warm, wait_for_peer_prefetches};
use crate::placement::{exchange_censuses, update_routes};
use crate::process::admin::{NodeCell, serve_admin};
use crate::process::data_directory::DataDirectory;
use crate::process::dedicated_runtime::DedicatedRuntime;
use crate::process::huge_pages;
use crate::process::watchdog::watch_threads;
use crate::registry::{Registry, read_peers_periodically, register_node, unregister_node};
use crate::released_history::{close_outdated_sessions, read_history, save_history_periodically};
use crate::sets::{SetStorage, run_sets};
use crate::{Config, ServerError};

const STREAM_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const SESSION_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Sessions leave a draining node at this pace, so that the other nodes see no storm.
const DRAIN_INTERVAL: Duration = Duration::from_millis(1);
const DRAIN_DURATION_MAX: Duration = Duration::from_secs(10);
/// How long a stopping node serves its devices while the others prefetch their views.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(12);
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

/// Serves devices until `shutdown` completes, then sends them to the other nodes.
pub async fn run(config: Config, shutdown: impl Future<Output = ()>) -> Result<(), ServerError> {
    config.validate()?;
    let mut shutdown = pin!(shutdown);
    let tls = config.tls.as_ref().map(load_tls).transpose()?;
    let verifier = Verifier::load(&config.auth).await?;
    let data_directory = DataDirectory::open(&config)?;
    let set_storage = SetStorage::open(&config, data_directory.get_path())?;
    let attachment_objects = ObjectStore::open(&config.attachments)?;
    let (mut tasks, node_cell) = (JoinSet::new(), NodeCell::default());
    if let Some(address) = config.admin_listen {
        tasks.spawn(serve_admin(bind_listener(address)?, node_cell.clone()));
    }
    let stream_runtime =
        DedicatedRuntime::start("stream", config.limits.get_partition_count().div_ceil(2).max(2));
    let (database_config, history) = (config.clone(), read_history(data_directory.get_path()));
    let opening =
        stream_runtime.spawn(async move { Node::open_database(&database_config, history).await });
    let (database, events) = tokio::select! {
        result = opening => result.or(Err(ServerError::StreamEnded))??,
        () = &mut shutdown => return Ok(()),
    };
    let handle = database.clone();
    let result = async {
        let listener = bind_listener(config.listen)?;
        let address = listener.local_addr().unwrap_or(config.listen);
        let scheme = if tls.is_some() { "wss" } else { "ws" };
        let url = config.public_url.clone().unwrap_or_else(|| format!("{scheme}://{address}"));
        let node = Arc::new(Node::new(
            config,
            data_directory.get_path().to_owned(),
            url,
            verifier,
            (set_storage, attachment_objects),
            database,
            stream_runtime.get_handle(),
        ));
        let own_node = node.clone();
        let mut stream =
            stream_runtime.spawn(node.partitions.follow_stream(events, move |event| {
                close_outdated_sessions(&own_node, event);
                if let muster_stream::StreamEvent::Transaction(transaction) = event {
                    own_node.earlier_rejections.add_transaction(transaction);
                }
                if let Some(shards) = &own_node.shards {
                    shards.close_fenced_sessions(&own_node.sessions, event);
                }
            }));
        let mut registry = tokio::select! {
            registry = retry_until_available(|| Registry::load(&node)) => registry?,
            () = &mut shutdown => return Ok(()),
        };
        let _ = node_cell.set(node.clone());
        tasks.spawn(accept_connections(node.clone(), listener, tls));
        tasks.spawn(supervise_sessions(node.clone()));
        tasks.spawn(save_history_periodically(node.clone()));
        tasks.spawn(save_rejections(node.clone()));
        tasks.spawn(run_sets(node.clone()));
        tasks.spawn(remove_orphans_periodically(node.clone()));
        tasks.spawn(supervise_memory(node.clone()));
        tasks.spawn(read_peers_periodically(node.clone()));
        tasks.spawn(exchange_censuses(node.clone()));
        tasks.spawn(update_routes(node.clone()));
        tasks.spawn(answer_requests(node.clone()));
        tasks.spawn(record_devices_periodically(node.clone()));
        tasks.spawn(audit_periodically(node.clone()));
        if node.config.limits.warm_views {
            tasks.spawn(keep_views_warm(node.clone()));
        }
        tracing::info!(%address, url = node.url, "listening");
        let refresh = async {
            let shards =
                node.shards.as_ref().map(|shards| shards.refresh_periodically(&node.sessions));
            let key_set = node.verifier.key_set.reload_periodically();
            tokio::join!(registry.refresh_periodically(), OptionFuture::from(shards), key_set)
        };
        let stop = async {
            shutdown.await;
            drain_sessions(&node).await;
        };
        let watchdogs = node.partitions.get_watchdogs().iter().chain([&node.sets.watchdog]);
        tokio::select! {
            _ = refresh => {}
            error = watch_threads(watchdogs.collect()) => return Err(error),
            () = stop => {}
            _ = &mut stream => return Err(ServerError::StreamEnded),
            Some(Err(error)) = tasks.join_next() => std::panic::resume_unwind(error.into_panic()),
        }
        let _ = timeout(STOP_TIMEOUT, unregister_node(&node)).await;
        Ok(())
    }
    .await;
    tasks.shutdown().await;
    handle.close().await;
    result
}

/// Closes the sessions that may not continue, and all of them as soon as the stream is lost.
async fn supervise_sessions(node: Arc<Node>) {
    let (mut problem, mut checked_at) = (Some(""), Instant::now());
    loop {
        sleep(STREAM_CHECK_INTERVAL).await;
        let previous_problem = std::mem::replace(&mut problem, node.find_problem());
        if problem != previous_problem {
            match problem {
                Some(reason) => tracing::warn!(reason, "not accepting devices"),
                None => tracing::info!("accepting devices"),
            }
        } else if checked_at.elapsed() < SESSION_CHECK_INTERVAL {
            continue;
        }
        checked_at = Instant::now();
        for session in node.sessions.list_sessions() {
            if let Err(refusal) = node.check_session(&session) {
                session.close(refusal);
            }
            tokio::task::coop::consume_budget().await;
        }
    }
}

async fn supervise_memory(node: Arc<Node>) {
    let mut has_huge_pages = false;
    loop {
        sleep(SESSION_CHECK_INTERVAL).await;
        let is_large = node.partitions.get_statistics().memory_bytes >= huge_pages::VIEW_BYTES_MIN;
        if is_large && !std::mem::replace(&mut has_huge_pages, true) {
            huge_pages::allow_huge_pages(true);
        }
        node.suspend_largest_subjects().await;
    }
}

async fn drain_sessions(node: &Node) {
    if node.config.limits.warm_views && node.metrics.sessions.get() > 0 {
        let _ = timeout(HANDOVER_TIMEOUT, wait_for_peer_prefetches(node)).await;
    }
    node.is_draining.store(true, Ordering::Relaxed);
    let _ = timeout(STOP_TIMEOUT, register_node(node, &node.get_status())).await;
    let sessions = node.sessions.list_sessions();
    tracing::info!(session_count = sessions.len(), "draining");
    let interval = DRAIN_INTERVAL.min(DRAIN_DURATION_MAX / sessions.len().max(1) as u32);
    let mut next_close_at = Instant::now();
    for session in sessions {
        let (token, reason) = (session.token.load(), "the node is shutting down");
        session.close(node.refuse_with_urls(&token, ErrorCode::Unavailable, reason));
        next_close_at += interval;
        tokio::time::sleep_until(next_close_at).await;
    }
    // The last refusals have yet to be written.
    sleep(STREAM_CHECK_INTERVAL).await;
}
