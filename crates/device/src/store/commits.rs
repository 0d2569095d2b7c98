//! The commits that the device has seen. They are stored with the memberships that they cover.

use muster_protocol::{Commit, DatabaseId, SeenCommits, decode_items};

use super::ConfirmedStore;
use super::damage::{hash_bytes, read_verified_bytes};
use crate::Error;

pub(super) const MIGRATION: &str = "
    ALTER TABLE owner ADD commits BLOB;
    ALTER TABLE owner ADD commits_checksum INTEGER";

impl ConfirmedStore {
    pub fn get_seen_commits(&self) -> &SeenCommits {
        &self.seen_commits
    }

    /// The next membership's transaction stores it.
    pub fn add_commit(&mut self, database_id: DatabaseId, commit: Commit) {
        self.seen_commits.add_commit(database_id, commit);
    }

    /// A damaged list counts as empty, and so proves nothing.
    pub(super) fn load_commits(&self) -> Result<SeenCommits, Error> {
        let decode = |row: &rusqlite::Row| {
            Ok(read_verified_bytes(row, 0).and_then(|bytes| decode_items(bytes).ok()?.pop()))
        };
        let sql = "SELECT commits, commits_checksum FROM owner";
        Ok(self.connection.query_row(sql, [], decode)?.unwrap_or_default())
    }
}

pub(super) fn write_commits(
    transaction: &rusqlite::Connection,
    commits: &SeenCommits,
) -> Result<(), Error> {
    let mut bytes = Vec::new();
    muster_protocol::append_item(commits, &mut bytes);
    let sql = "UPDATE owner SET commits = ?1, commits_checksum = ?2 WHERE commits IS NOT ?1";
    transaction.prepare_cached(sql)?.execute((&bytes, hash_bytes(&bytes)))?;
    Ok(())
}
