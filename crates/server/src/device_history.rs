//! What a device has seen of the database. If the database lacks a commit of it, the device gets no
//! rows and no write of it runs, until a restore is declared. Its word affects no other device.

use std::sync::Mutex;
use std::sync::atomic::Ordering;

use muster_postgres::PooledStatement;
use muster_protocol::{Commit, ErrorCode, Position, SeenCommits, ServerMessage, WireError};
use tokio_postgres::types::{PgLsn, Type};

use crate::connections::session::{Session, lock};
use crate::error::create_error;
use crate::node::Node;

/// It has no row unless the connection leads to the server of epoch `$1`.
const LOSS_SQL: &str =
    "SELECT muster.find_undeclared_loss($2, $3, $4, $5) FROM muster.epochs WHERE epoch = $1";

pub(crate) struct DeviceHistory {
    /// The database's epoch when the session opened.
    epoch: u64,
    /// The database lacks the device's last commit, and a restore must be declared after these Unix microseconds.
    lost_after_us: Option<i64>,
    /// Includes those that the session has sent. `None` for a device before protocol version 4.
    seen_commits: Option<Mutex<SeenCommits>>,
}

impl DeviceHistory {
    pub async fn check_commits(
        node: &Node,
        mut seen_commits: Option<SeenCommits>,
    ) -> Result<Self, WireError> {
        let epoch = node.database.get_epoch();
        seen_commits.iter_mut().for_each(SeenCommits::drop_oldest);
        let last_commit = (seen_commits.as_ref())
            .and_then(|commits| commits.find_last_commit(node.database.get_database_id()));
        let lost_after_us = match last_commit.filter(|commit| commit.position.epoch != epoch) {
            Some(commit) => find_undeclared_loss(node, epoch, commit).await?,
            None => None,
        };
        Ok(Self { epoch, lost_after_us, seen_commits: seen_commits.map(Mutex::new) })
    }

    /// Present while the device must wait for a declaration after these Unix microseconds.
    pub fn get_hold_time(&self, node: &Node) -> Option<i64> {
        let undeclared =
            self.lost_after_us.filter(|&time_us| !node.database.is_restore_declared(time_us));
        undeclared.max(node.database.get_hold_time())
    }

    /// Whether the database has lost commits since the check, which the device may have seen.
    pub fn is_outdated(&self, node: &Node) -> bool {
        node.database.has_undeclared_restore() && self.epoch != node.database.get_epoch()
    }

    /// Only a device of that version or a later one sends its commits.
    pub fn has_protocol_version_4(&self) -> bool {
        self.seen_commits.is_some()
    }

    /// The commits that cover `position` and all that the device has seen since. It is empty if they are unknown.
    pub fn list_commits_from(&self, position: Position) -> Vec<Commit> {
        let commits = self.seen_commits.as_ref().map(lock);
        commits.iter().flat_map(|commits| commits.iter_commits_from(position)).collect()
    }
}

async fn find_undeclared_loss(
    node: &Node,
    epoch: u64,
    Commit { position, xid, time_us }: Commit,
) -> Result<Option<i64>, WireError> {
    let parameters = [
        (&epoch.cast_signed() as _, Type::INT8),
        (&position.epoch.cast_signed() as _, Type::INT8),
        (&PgLsn::from(position.lsn) as _, Type::PG_LSN),
        (&i64::from(xid) as _, Type::INT8),
        (&time_us as _, Type::INT8),
    ];
    let rows = node.database.query(PooledStatement::FOREGROUND, LOSS_SQL, &parameters).await;
    let rows =
        rows.inspect_err(|error| tracing::warn!(%error, "cannot check a device's last commit"));
    let row = rows.ok().and_then(|mut rows| rows.pop());
    let create_error = || create_error(ErrorCode::Unavailable, "the node cannot read the database");
    Ok(row.ok_or_else(create_error)?.get(0))
}

/// Puts the commits that cover the positions in `messages` before them. A held device keeps the one that was lost as its last.
pub(crate) fn insert_commits(node: &Node, session: &Session, messages: &mut Vec<ServerMessage>) {
    let has_position = |message: &ServerMessage| {
        matches!(message, ServerMessage::Checkpoint(_) | ServerMessage::SetData(_))
    };
    if let Some(seen_commits) = &session.history.seen_commits
        && !session.is_held.load(Ordering::Relaxed)
        && let Some(index) = messages.iter().position(has_position)
    {
        let mut commits = node.database.list_last_commits(session.history.epoch);
        let database_id = node.database.get_database_id();
        commits.retain(|&commit| lock(seen_commits).add_commit(database_id, commit));
        messages.splice(index..index, commits.into_iter().map(ServerMessage::Commit));
    }
}
