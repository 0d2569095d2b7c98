//! Keeps a node's released position through a restart, and holds its sessions while the database lacks that.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use muster_postgres::ReleasedHistory;
use muster_protocol::{ErrorCode, WireError};
use muster_stream::StreamEvent;

use crate::connections::session::Session;
use crate::error::create_error;
use crate::node::Node;

const SAVE_INTERVAL: Duration = Duration::from_millis(20);
const RECORD_SIZE_MAX: usize = 384;
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const FILE_NAME: &str = "released-history";

/// A damaged file counts as missing, like one on an empty disk.
pub(crate) fn read_history(data_directory: &Path) -> Option<ReleasedHistory> {
    let bytes = std::fs::read(data_directory.join(FILE_NAME)).ok()?;
    let (checksum, content) = bytes.split_first_chunk()?;
    let length = (0..=content.len().min(RECORD_SIZE_MAX))
        .find(|&length| blake3::hash(&content[..length]) == *checksum)?;
    // A record of 0.3.0 lacks the commit and the branches.
    postcard::from_bytes(&[&content[..length], &[0; 15]].concat()).ok()
}

/// It needs no fsync, because the record that it overwrites is true as well.
fn write_history(path: &Path, history: ReleasedHistory) -> std::io::Result<()> {
    let content = postcard::to_extend(&history, Vec::new()).map_err(std::io::Error::other)?;
    let mut file = std::fs::File::options().create(true).write(true).truncate(false).open(path)?;
    file.write_all(&[blake3::hash(&content).as_bytes(), &content[..]].concat())
}

pub(crate) async fn save_history_periodically(node: Arc<Node>) {
    let path = node.data_directory.join(FILE_NAME);
    let mut saved = None;
    loop {
        tokio::time::sleep(SAVE_INTERVAL).await;
        let history = node.database.get_released_history();
        if saved == Some(history) {
            continue;
        }
        let own_path = path.clone();
        let result = tokio::task::spawn_blocking(move || write_history(&own_path, history)).await;
        match result.unwrap_or_else(|error| Err(error.into())) {
            Ok(()) => saved = Some(history),
            Err(error) => {
                tracing::warn!(%error, ?path, "cannot save the released position");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

/// A session that opens during a hold gets no rows, so it ends when a hold begins or ends.
pub(crate) fn check_hold(node: &Node, session: &Session) -> Result<(), WireError> {
    let is_held = session.history.get_hold_time(node).is_some();
    if session.is_held.load(Ordering::Relaxed) == is_held && !session.history.is_outdated(node) {
        return Ok(());
    }
    Err(create_error(ErrorCode::Unavailable, "the database was restored"))
}

/// Runs before the views get `event`, so no earlier session gets the rows of a server with an old disk.
pub(crate) fn close_outdated_sessions(node: &Node, event: &StreamEvent) {
    if matches!(event, StreamEvent::Reset(_) | StreamEvent::Resume(_)) {
        for session in node.sessions.list_sessions() {
            if let Err(error) = check_hold(node, &session) {
                session.close(error.into());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_of_0_3_0_is_read_without_a_commit() {
        // The database's id, the position, the timeline, the mark and the earlier epochs.
        let fields = ([7u8; 16], (1u64 << 52, 900u64), 2u32, (800u64, 5i64), [3u64; 8]);
        let content = postcard::to_extend(&fields, Vec::new()).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let bytes =
            [blake3::hash(&content).as_bytes(), &content[..], b"end of a longer record"].concat();
        std::fs::write(directory.path().join(FILE_NAME), bytes).unwrap();
        let actual = postcard::to_extend(&read_history(directory.path()).unwrap(), Vec::new());
        assert_eq!(
            actual,
            postcard::to_extend(&(fields, (0u64, 0u32, 0i64), [0i64; 12]), Vec::new())
        );
    }
}
