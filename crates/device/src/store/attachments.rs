//! The file that holds attachments, in chunks, and the writes that name them.

use std::path::Path;

use bytes::Bytes;
use muster_plan::AttachmentHash;
use muster_protocol::{AttachmentProof, Outline, Preimage, append_item, count_chunks, hash_chunk};
use rusqlite::{Connection, OptionalExtension, Params};

use super::wal::truncate_wal;
use super::{Format, Queue, open_connection, prepare_file, read_version};
use crate::{Error, MutationId};

const FORMAT: Format = Format {
    application_id: i32::from_be_bytes(*b"MstA"),
    migrations: &["
        CREATE TABLE files (
            id INTEGER PRIMARY KEY, hash BLOB UNIQUE, size INTEGER NOT NULL, state TEXT NOT NULL,
            used_at_ms INTEGER NOT NULL, orphaned_at_ms INTEGER);
        CREATE INDEX files_by_state ON files (state, used_at_ms);
        CREATE TABLE chunks (
            file_id INTEGER, number INTEGER, digest BLOB NOT NULL, content BLOB NOT NULL,
            PRIMARY KEY (file_id, number));
        CREATE TABLE uses (
            mutation_id INTEGER, hash BLOB, state TEXT NOT NULL, proofs BLOB NOT NULL,
            PRIMARY KEY (mutation_id, hash));
        CREATE INDEX uses_by_hash ON uses (hash);
        CREATE INDEX uses_by_state ON uses (state, mutation_id);
    "],
};

/// A pending write or an unacknowledged rejection names the file.
const IS_PINNED: &str = "EXISTS (SELECT 1 FROM uses WHERE uses.hash = files.hash AND uses.state IN ('pending', 'reported'))";
const IS_CACHED: &str = "state IN ('partial', 'uploaded', 'downloaded')";
const IS_UNSENT: &str = "(state = 'due' OR state = 'local'
    AND EXISTS (SELECT 1 FROM uses WHERE uses.hash = files.hash AND uses.state = 'pending'))";
/// Deleting them moves as many pages through the WAL, which must fit into a part of the reserve.
const DELETED_CHUNK_COUNT_MAX: u32 = 2;

/// Defines an enum whose variants are stored as the given names.
macro_rules! define_states {
    ($(#[$meta:meta])* $name:ident { $($(#[$doc:meta])* $variant:ident = $text:literal,)* }) => {
        $(#[$meta])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum $name { $($(#[$doc])* $variant,)* }

        impl $name {
            fn get_name(self) -> &'static str {
                match self { $(Self::$variant => $text,)* }
            }

            fn parse_name(name: &str) -> Result<Self, Error> {
                match name {
                    $($text => Ok(Self::$variant),)*
                    _ => Err(Error::from_corruption(format!("an attachment has the state {name:?}"))),
                }
            }
        }
    };
}

define_states! {
    FileState {
        /// It is being added, and has no hash yet.
        Draft = "draft",
        /// It has no hash any longer, and its chunks are being deleted.
        Deleted = "deleted",
        /// Some chunks are downloaded.
        Partial = "partial",
        /// It was added here, and no accepted write has named it since.
        Local = "local",
        /// An accepted write names it, and no node has confirmed it since.
        Due = "due",
        /// A node has confirmed it, and the write that names it can still be replayed.
        Uploaded = "uploaded",
        Downloaded = "downloaded",
        /// The only copy does not match its hash.
        Damaged = "damaged",
    }
}

define_states! {
    /// That of the write.
    UseState {
        Pending = "pending",
        Accepted = "accepted",
        /// It is rejected, and the application has not acknowledged that.
        Reported = "reported",
        Acknowledged = "acknowledged",
    }
}

#[derive(Clone, Copy)]
pub(crate) struct FileRecord {
    pub id: FileId,
    pub hash: AttachmentHash,
    pub size: u64,
    pub state: FileState,
}

pub(crate) type FileId = i64;

/// Only the methods that say so are durable when they return.
pub(crate) struct AttachmentStore {
    connection: Connection,
}

impl AttachmentStore {
    /// `None` if nothing was ever stored. Most stores have no attachment, and then no such file.
    pub fn open_existing(path: &Path) -> Result<Option<Self>, Error> {
        // A browser has every file from the start, and only SQLite can read it.
        if !cfg!(target_arch = "wasm32") && !path.exists() {
            return Ok(None);
        }
        let connection = open_connection(path)?;
        (read_version(&connection, &FORMAT)? > 0).then(|| Self::prepare(connection)).transpose()
    }

    pub fn create(path: &Path) -> Result<Self, Error> {
        let connection = open_connection(path)?;
        connection.execute_batch("PRAGMA page_size = 16384; PRAGMA auto_vacuum = FULL")?;
        Self::prepare(connection)
    }

    fn prepare(mut connection: Connection) -> Result<Self, Error> {
        prepare_file(&mut connection, &FORMAT)?;
        super::wal::truncate_wal_at_limit(&mut connection)?;
        connection.pragma_update(None, "synchronous", "NORMAL")?;
        Ok(Self { connection })
    }

    fn execute(&self, sql: &str, values: impl Params) -> Result<usize, Error> {
        Ok(self.connection.prepare_cached(sql)?.execute(values)?)
    }

    fn query_rows<T>(&self, sql: &str, values: impl Params) -> Result<Vec<T>, Error>
    where
        T: for<'a> TryFrom<&'a rusqlite::Row<'a>, Error = rusqlite::Error>,
    {
        let mut statement = self.connection.prepare_cached(sql)?;
        Ok(statement.query_map(values, |row| row.try_into())?.collect::<Result<_, _>>()?)
    }

    fn query_hashes(&self, sql: &str, values: impl Params) -> Result<Vec<AttachmentHash>, Error> {
        Ok(self
            .query_rows(sql, values)?
            .into_iter()
            .map(|(bytes,)| AttachmentHash(bytes))
            .collect())
    }

    fn run_transaction<T>(&self, run: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        let transaction = self.connection.unchecked_transaction()?;
        let result = run()?;
        transaction.commit()?;
        Ok(result)
    }

    /// It makes every earlier transaction durable too.
    fn run_durable_transaction(
        &self,
        run: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.connection.pragma_update(None, "synchronous", "FULL")?;
        let result = self.run_transaction(run);
        self.connection.pragma_update(None, "synchronous", "NORMAL")?;
        // If that fails, the transaction is durable in the WAL.
        let _ = self.truncate_log();
        result
    }

    /// Returns whether that has freed space.
    pub fn truncate_log(&self) -> Result<bool, Error> {
        truncate_wal(&self.connection)
    }

    pub fn find_file(&self, hash: AttachmentHash) -> Result<Option<FileRecord>, Error> {
        let row =
            self.query_rows("SELECT id, size, state FROM files WHERE hash = ?", [hash.0])?.pop();
        let create_record = |(id, size, state): (_, _, String)| {
            Ok(FileRecord { id, hash, size, state: FileState::parse_name(&state)? })
        };
        row.map(create_record).transpose()
    }

    /// A draft has no `hash`.
    pub fn create_file(
        &self,
        hash: Option<AttachmentHash>,
        size: u64,
        now_ms: u64,
    ) -> Result<FileId, Error> {
        let state = if hash.is_some() { FileState::Partial } else { FileState::Draft };
        let sql = "INSERT INTO files (hash, size, state, used_at_ms) VALUES (?, ?, ?, ?)";
        self.execute(sql, (hash.map(|hash| hash.0), size, state.get_name(), now_ms))?;
        Ok(self.connection.last_insert_rowid())
    }

    /// Durable. The draft replaces any earlier copy, which may be damaged or incomplete.
    pub fn finish_draft(&self, id: FileId, hash: AttachmentHash, size: u64) -> Result<(), Error> {
        self.run_durable_transaction(|| {
            let earlier = self.find_file(hash)?;
            let is_due = match earlier.map(|file| file.state) {
                Some(FileState::Damaged) => self.has_use(hash, UseState::Accepted)?,
                state => state == Some(FileState::Due),
            };
            earlier.iter().try_for_each(|file| self.delete_file(file.id))?;
            let state = if is_due { FileState::Due } else { FileState::Local };
            let sql = "UPDATE files SET hash = ?, size = ?, state = ? WHERE id = ?";
            self.execute(sql, (hash.0, size, state.get_name(), id)).map(drop)
        })
    }

    pub fn set_file_state(&self, id: FileId, state: FileState) -> Result<(), Error> {
        self.execute("UPDATE files SET state = ? WHERE id = ?", (state.get_name(), id)).map(drop)
    }

    pub fn record_access(&self, id: FileId, now_ms: u64) -> Result<(), Error> {
        let sql = "UPDATE files SET used_at_ms = ?, orphaned_at_ms = NULL WHERE id = ?";
        self.execute(sql, (now_ms, id)).map(drop)
    }

    /// [`Self::delete_chunks`] then frees its space.
    pub fn delete_file(&self, id: FileId) -> Result<(), Error> {
        self.execute("UPDATE files SET hash = NULL, state = 'deleted' WHERE id = ?", [id]).map(drop)
    }

    pub fn delete_drafts(&self) -> Result<(), Error> {
        self.execute("UPDATE files SET state = 'deleted' WHERE state = 'draft'", []).map(drop)
    }

    /// One short step. Returns whether a deleted file was left.
    pub fn delete_chunks(&self) -> Result<bool, Error> {
        let sql = "SELECT id FROM files WHERE state = 'deleted' LIMIT 1";
        let Some((id,)) = self.query_rows::<(FileId,)>(sql, [])?.pop() else { return Ok(false) };
        let sql = "DELETE FROM chunks WHERE rowid IN (
            SELECT rowid FROM chunks WHERE file_id = ? ORDER BY number DESC LIMIT ?)";
        if self.execute(sql, (id, DELETED_CHUNK_COUNT_MAX))? == 0 {
            self.execute("DELETE FROM files WHERE id = ?", [id])?;
        }
        Ok(true)
    }

    pub fn save_chunk(&self, id: FileId, index: u32, bytes: &[u8]) -> Result<(), Error> {
        let sql = "INSERT OR IGNORE INTO chunks VALUES (?, ?, ?, ?)";
        self.execute(sql, (id, index, hash_chunk(index, bytes), bytes)).map(drop)
    }

    /// Fails with `StoreCorrupt` unless the chunk has the bytes that were saved.
    pub fn load_chunk(&self, id: FileId, index: u32) -> Result<Bytes, Error> {
        let sql = "SELECT digest, content FROM chunks WHERE file_id = ? AND number = ?";
        match self.query_rows::<([u8; 32], Vec<u8>)>(sql, (id, index))?.pop() {
            Some((digest, bytes))
                if bytes.len() <= muster_protocol::ATTACHMENT_CHUNK_SIZE
                    && hash_chunk(index, &bytes) == digest =>
            {
                Ok(bytes.into())
            }
            _ => Err(Error::from_corruption(format!("chunk {index} of an attachment is damaged"))),
        }
    }

    pub fn list_chunk_indexes(&self, id: FileId) -> Result<Vec<u32>, Error> {
        let rows = self.query_rows("SELECT number FROM chunks WHERE file_id = ?", [id])?;
        Ok(rows.into_iter().map(|(index,)| index).collect())
    }

    /// The outline and the preimage of the saved chunks, whose hash may not be the expected one.
    pub fn load_outline(&self, id: FileId, size: u64) -> Result<(Outline, Preimage), Error> {
        let rows =
            self.query_rows("SELECT digest FROM chunks WHERE file_id = ? ORDER BY number", [id])?;
        let digests = Vec::from_iter(rows.into_iter().map(|(digest,)| digest));
        if digests.len() != count_chunks(size) as usize {
            return Err(Error::from_corruption("an attachment lacks a chunk"));
        }
        let preimage = match Preimage::from_digests(&digests) {
            Some(preimage) => preimage,
            None => Preimage::from_content(&self.load_chunk(id, 0)?),
        };
        Ok((Outline { hash: preimage.get_hash(), size, digests }, preimage))
    }

    /// Oldest first.
    pub fn list_files(&self, state: FileState, count: usize) -> Result<Vec<AttachmentHash>, Error> {
        let sql = "SELECT hash FROM files WHERE state = ? ORDER BY used_at_ms, id LIMIT ?";
        self.query_hashes(sql, (state.get_name(), i64::try_from(count).unwrap_or(-1)))
    }

    /// The count and the size of the files that a write names, and that no node has confirmed.
    pub fn measure_unsent_files(&self) -> Result<(u64, u64), Error> {
        let sql = format!("SELECT count(*), coalesce(sum(size), 0) FROM files WHERE {IS_UNSENT}");
        Ok(self.query_rows(&sql, [])?[0])
    }

    /// The size of the files that can be downloaded again, and that were used since `start_ms`.
    pub fn measure_cache(&self, start_ms: u64) -> Result<u64, Error> {
        let sql = format!(
            "SELECT coalesce(sum(size), 0) FROM files WHERE {IS_CACHED} AND used_at_ms >= ?"
        );
        Ok(self.query_rows::<(u64,)>(&sql, [start_ms])?[0].0)
    }

    /// The files that can be downloaded again and that no write needs, least recently used first.
    pub fn list_evictable_files(&self) -> Result<Vec<AttachmentHash>, Error> {
        let sql = format!(
            "SELECT hash FROM files WHERE {IS_CACHED} AND NOT {IS_PINNED} ORDER BY used_at_ms, id"
        );
        self.query_hashes(&sql, [])
    }

    /// Deletes the files that were added and that nothing has needed since `before_ms`. One that is
    /// newly unneeded has been so since `start_ms`.
    pub fn delete_orphans(&self, start_ms: u64, before_ms: u64) -> Result<(), Error> {
        let is_orphan = format!("state IN ('local', 'damaged') AND NOT {IS_PINNED}");
        let sql = format!(
            "UPDATE files SET orphaned_at_ms = CASE WHEN orphaned_at_ms IS NULL THEN ? END
             WHERE ({is_orphan}) = (orphaned_at_ms IS NULL)"
        );
        self.execute(&sql, [start_ms])?;
        self.execute(
            "UPDATE files SET hash = NULL, state = 'deleted' WHERE orphaned_at_ms < ?",
            [before_ms],
        )?;
        Ok(())
    }

    /// Durable. Replaces what an earlier attempt to save the write has left.
    pub fn save_uses(
        &self,
        id: MutationId,
        uses: &[(AttachmentHash, Vec<AttachmentProof>)],
    ) -> Result<(), Error> {
        self.run_durable_transaction(|| {
            self.delete_uses_after(id - 1)?;
            uses.iter().try_for_each(|(hash, proofs)| {
                let mut bytes = Vec::new();
                append_item(proofs, &mut bytes);
                self.execute("UPDATE files SET orphaned_at_ms = NULL WHERE hash = ?", [hash.0])?;
                self.execute("INSERT INTO uses VALUES (?, ?, 'pending', ?)", (id, hash.0, bytes))
                    .map(drop)
            })
        })
    }

    pub fn delete_uses_after(&self, id: MutationId) -> Result<(), Error> {
        self.execute("DELETE FROM uses WHERE mutation_id > ?", [id]).map(drop)
    }

    /// Forgets the writes up to `id` that pin no file.
    pub fn expire_uses(&self, id: MutationId) -> Result<(), Error> {
        self.execute(
            "DELETE FROM uses WHERE state IN ('accepted', 'acknowledged') AND mutation_id <= ?",
            [id],
        )?;
        let sql = "UPDATE files SET state = 'downloaded'
            WHERE state = 'uploaded' AND NOT EXISTS (SELECT 1 FROM uses WHERE uses.hash = files.hash)";
        self.execute(sql, []).map(drop)
    }

    pub fn has_use(&self, hash: AttachmentHash, state: UseState) -> Result<bool, Error> {
        let sql = "SELECT 1 FROM uses WHERE hash = ? AND +state = ? LIMIT 1";
        Ok(!self.query_rows::<(u8,)>(sql, (hash.0, state.get_name()))?.is_empty())
    }

    /// A damaged proof is omitted, so a node rejects its write.
    pub fn load_proofs(
        &self,
        first_id: MutationId,
        last_id: MutationId,
    ) -> Result<Vec<AttachmentProof>, Error> {
        let sql = "SELECT proofs FROM uses WHERE mutation_id BETWEEN ? AND ?";
        let rows = self.query_rows::<(Vec<u8>,)>(sql, [first_id, last_id])?;
        let proofs = rows.iter().filter_map(|(bytes,)| postcard::from_bytes::<Vec<_>>(bytes).ok());
        Ok(proofs.flatten().collect())
    }

    /// The writes whose state may have changed, now that those up to `verified_id` have their verdicts.
    pub fn list_open_uses(
        &self,
        verified_id: MutationId,
    ) -> Result<Vec<(MutationId, UseState)>, Error> {
        let sql =
            "SELECT mutation_id, state FROM uses WHERE state = 'pending' AND mutation_id <= ?1
            UNION SELECT mutation_id, state FROM uses WHERE state = 'accepted' AND mutation_id > ?1
            UNION SELECT mutation_id, state FROM uses WHERE state IN ('reported', 'acknowledged')";
        let rows = self.query_rows::<(_, String)>(sql, [verified_id])?;
        rows.into_iter().map(|(id, state)| Ok((id, UseState::parse_name(&state)?))).collect()
    }

    /// Returns the hashes that the write names. The files of an accepted write are offered to a
    /// node even if one has confirmed them before, because they may have been orphans since.
    pub fn set_use_state(
        &self,
        id: MutationId,
        state: UseState,
    ) -> Result<Vec<AttachmentHash>, Error> {
        self.run_transaction(|| {
            if state == UseState::Accepted {
                let sql = "UPDATE files SET state = 'due' WHERE +state IN ('local', 'uploaded', 'downloaded')
                    AND hash IN (SELECT hash FROM uses WHERE mutation_id = ?)";
                self.execute(sql, [id])?;
            }
            self.query_hashes("UPDATE uses SET state = ? WHERE mutation_id = ? RETURNING hash", (state.get_name(), id))
        })
    }
}

impl Queue {
    /// The state of a write that has its verdict. `None` if it has expired without a report.
    pub fn load_use_state(&self, id: MutationId) -> Result<Option<UseState>, Error> {
        let sql = "SELECT 1 FROM rejections WHERE mutation_id = ?";
        if self.connection.prepare_cached(sql)?.exists([id])? {
            return Ok(Some(UseState::Reported));
        }
        let mut statement = self
            .connection
            .prepare_cached("SELECT is_rejected OR plan_id = ? FROM mutations WHERE id = ?")?;
        let is_rejected =
            statement.query_row((super::UNDONE_PLAN_ID.0, id), |row| row.get(0)).optional()?;
        Ok(is_rejected.map(
            |is_rejected| if is_rejected { UseState::Acknowledged } else { UseState::Accepted },
        ))
    }
}
