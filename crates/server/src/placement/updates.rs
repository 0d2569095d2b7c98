//! Applies a changed placement to the connected devices.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use muster_protocol::ServerMessage;

use super::{LoadMonitor, create_redirect};
use crate::connections::session::{Session, lock};
use crate::node::Node;
use crate::registry::POLL_INTERVAL;

/// The time that a device's new first node has to prefetch its views before the device moves.
const MOVE_DELAY: Duration = Duration::from_secs(60);
/// Per `POLL_INTERVAL`. A busy node moves one, so that the moves end even if it stays busy.
const MOVE_COUNT_MAX: usize = 16;

/// A device moves only because its first node changed during its connection. One that cannot reach
/// that node therefore returns once, and stays.
pub(crate) async fn update_routes(node: Arc<Node>) {
    // A session gets its `Welcome` shortly after it is routed, so each change causes two passes.
    let (mut versions, mut moves) = ([0; 3], VecDeque::<(Instant, Weak<Session>)>::new());
    let mut load = LoadMonitor::new(&node);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        versions = [lock(&node.router).version, versions[0], versions[1]];
        let now = Instant::now();
        if versions[0] != versions[2] {
            for session in node.sessions.list_sessions() {
                if update_route(&node, &session) {
                    moves.push_back((now + MOVE_DELAY, Arc::downgrade(&session)));
                }
                tokio::task::coop::consume_budget().await;
            }
        }
        for _ in 0..if load.is_busy(&node) { 1 } else { MOVE_COUNT_MAX } {
            let Some((_, session)) = moves.pop_front_if(|(time, _)| *time <= now) else { break };
            if session.upgrade().is_some_and(|session| !move_session(&node, &session)) {
                moves.push_back((now + MOVE_DELAY, session));
            }
        }
    }
}

/// Returns whether another node has become the session's first.
fn update_route(node: &Node, session: &Session) -> bool {
    let route = lock(&node.router).get_route(&session.profile);
    let mut hint = lock(&session.hint);
    if !hint.has_welcome {
        return false;
    }
    let must_move = ![&hint.route.urls[0], &node.url].contains(&&route.urls[0]);
    if route.urls != hint.route.urls {
        session.send_message(ServerMessage::Nodes(route.urls.clone()));
    }
    if route.holder_urls != hint.route.holder_urls {
        hint.written_at = None;
    }
    hint.route = route;
    must_move
}

/// Returns false if the session is pushing or downloading, and must move later.
fn move_session(node: &Node, session: &Session) -> bool {
    let is_idle = session.queued_mutation_count.load(Ordering::Relaxed) == 0
        && session.unacknowledged_set_bytes.load(Ordering::Relaxed) == 0;
    let urls = lock(&session.hint).route.urls.clone();
    if is_idle && urls[0] != node.url {
        session.close(create_redirect(urls));
    }
    is_idle
}
