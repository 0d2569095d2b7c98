//! The commits by which a device proves what it has seen of a database.

use serde::{Deserialize, Serialize};

use crate::{DatabaseId, Position};

/// The most epochs of which a device remembers a commit.
const EPOCH_COUNT_MAX: usize = 16;

/// A database has every position up to `position` exactly if `xid` committed there at `time_us`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The end of the commit record.
    pub position: Position,
    pub xid: u32,
    /// Unix microseconds on the database's clock.
    pub time_us: i64,
}

/// The last commit that a device has seen of each recent epoch, in the order in which it saw them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeenCommits {
    #[serde(deserialize_with = "crate::frame::deserialize_items")]
    commits: Vec<(DatabaseId, Commit)>,
}

impl SeenCommits {
    /// Returns whether `commit` is new.
    pub fn add_commit(&mut self, database_id: DatabaseId, commit: Commit) -> bool {
        if self.commits.contains(&(database_id, commit)) {
            return false;
        }
        let Position { epoch, lsn } = commit.position;
        let previous = self.commits.extract_if(.., |(_, seen)| seen.position.epoch == epoch).last();
        // Another node can be behind the one that sent the previous commit.
        let later = previous.filter(|(_, seen)| seen.position.lsn > lsn);
        self.commits.push(later.unwrap_or((database_id, commit)));
        self.drop_oldest();
        true
    }

    /// Applies the limit to what a device has sent.
    pub fn drop_oldest(&mut self) {
        self.commits.drain(..self.commits.len().saturating_sub(EPOCH_COUNT_MAX));
        self.commits.shrink_to(EPOCH_COUNT_MAX);
    }

    pub(crate) fn count_commits(&self) -> usize {
        self.commits.len()
    }

    pub fn find_last_commit(&self, database_id: DatabaseId) -> Option<Commit> {
        self.commits.iter().rfind(|(id, _)| *id == database_id).map(|(_, commit)| *commit)
    }

    /// The commit at or after `position` in its epoch, and those seen later. There is none without the first.
    pub fn iter_commits_from(&self, position: Position) -> impl Iterator<Item = Commit> {
        self.commits.iter().map(|(_, commit)| *commit).skip_while(move |commit| {
            commit.position.epoch != position.epoch || commit.position.lsn < position.lsn
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn position_is_covered_by_the_last_commit_of_its_epoch_and_by_those_seen_later() {
        let mut seen = SeenCommits::default();
        for (epoch, lsn) in [(9, 10), (5, 7), (9, 30), (9, 20), (3, 4)] {
            let commit = Commit { position: Position { epoch, lsn }, xid: 3, time_us: 1 };
            assert!(seen.add_commit(DatabaseId::default(), commit));
        }
        for ((epoch, lsn), expected) in
            [((5, 7), &[7, 30, 4][..]), ((9, 25), &[30, 4]), ((9, 31), &[]), ((8, 1), &[])]
        {
            let commits = seen.iter_commits_from(Position { epoch, lsn });
            assert_eq!(Vec::from_iter(commits.map(|commit| commit.position.lsn)), expected);
        }
    }
}
