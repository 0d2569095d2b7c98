//! The file that holds attachments, in chunks, and the writes that name them.
//!
//! On a full disk, even a deletion needs space for the WAL. So each change that adds neither a chunk
//! nor a proof borrows the reserve, and those that add one wait until the reserve is restored.

mod salvage;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;

use bytes::Bytes;
use muster_plan::AttachmentHash;
use muster_protocol::{AttachmentProof, Outline, Preimage, append_item, count_chunks, hash_chunk};
use rusqlite::{Connection, OptionalExtension, Params};

use super::wal::{truncate_wal, truncate_wal_of_page_size};
use super::{Format, Queue, Reserve, open_connection, prepare_file, read_version, reset_file};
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

const PAGE_SIZE: u64 = 16 << 10;

/// A pending write or an unacknowledged rejection names the file.
const IS_PINNED: &str = "EXISTS (SELECT 1 FROM uses WHERE uses.hash = files.hash AND uses.state IN ('pending', 'reported'))";
const IS_CACHED: &str = "state IN ('partial', 'uploaded', 'downloaded')";
const IS_ERASABLE: &str = "state IN ('partial', 'uploaded', 'downloaded', 'added_again')";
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
        /// The server has it, and it was added here since. A form may need it, so it is not evicted.
        AddedAgain = "added_again",
        /// The only copy does not match its hash, or the server has lost a file that was evicted.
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
    reserve: RefCell<Option<Reserve>>,
    /// SQLite has reported damage.
    pub is_damaged: Cell<bool>,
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
        Self::set_page_format(&connection)?;
        Self::prepare(connection)
    }

    fn set_page_format(connection: &Connection) -> Result<(), Error> {
        let sql = format!("PRAGMA page_size = {PAGE_SIZE}; PRAGMA auto_vacuum = FULL");
        Ok(connection.execute_batch(&sql)?)
    }

    fn prepare(mut connection: Connection) -> Result<Self, Error> {
        Self::prepare_tables(&mut connection)?;
        Ok(Self { connection, reserve: None.into(), is_damaged: false.into() })
    }

    fn prepare_tables(connection: &mut Connection) -> Result<(), Error> {
        prepare_file(connection, &FORMAT)?;
        truncate_wal_of_page_size::<PAGE_SIZE>(connection)?;
        Ok(connection.pragma_update(None, "synchronous", "NORMAL")?)
    }

    pub fn with_reserve(self, reserve: Reserve) -> Self {
        Self { reserve: Some(reserve).into(), ..self }
    }

    /// Deletes every file of a damaged database, and keeps the writes' records. Fails unless the table
    /// or its index shows that the server has each file.
    pub fn reset_cache(&mut self) -> Result<(), Error> {
        let count_only_copies = |access_path| {
            let sql =
                format!("SELECT count(*) FROM files {access_path} WHERE state IN ('local', 'due')");
            self.query_rows::<(u64,)>(&sql, [])
        };
        let counts = count_only_copies("NOT INDEXED")
            .or_else(|_| count_only_copies("INDEXED BY files_by_state"))?;
        if let [(count @ 1..,)] = counts[..] {
            return Err(Error::from_corruption(format!(
                "the cached attachments cannot be erased, because their damaged file has {count} unsent ones"
            )));
        }
        let uses: Vec<(MutationId, Vec<u8>, String, Vec<u8>)> =
            self.query_rows("SELECT * FROM uses", [])?;
        self.run_with_reserve(|| reset_file(&self.connection))?;
        Self::set_page_format(&self.connection)?;
        Self::prepare_tables(&mut self.connection)?;
        self.run_durable_transaction(|| {
            let sql = "INSERT INTO uses VALUES (?, ?, ?, ?)";
            uses.into_iter().try_for_each(|row| self.execute_statement(sql, row).map(drop))
        })
    }

    /// Repeats `run` in the space of the reserve if the disk is full. `run` is a whole transaction.
    fn run_with_reserve<T>(&self, run: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
        let result = run();
        let mut reserve = self.reserve.borrow_mut();
        let (Err(Error::StoreFull), Some(reserve)) = (&result, &mut *reserve) else {
            return result;
        };
        reserve.lend_blocks()?;
        let _ = truncate_wal(&self.connection);
        let result = run();
        let _ = truncate_wal(&self.connection);
        // `execute_insertion` restores what does not fit.
        let _ = reserve.restore_blocks();
        result
    }

    fn record_damage<T>(&self, result: rusqlite::Result<T>) -> Result<T, Error> {
        let result = result.map_err(Error::from);
        self.is_damaged
            .update(|was_damaged| was_damaged || matches!(result, Err(Error::StoreCorrupt(_))));
        result
    }

    fn execute_statement(&self, sql: &str, values: impl Params) -> Result<usize, Error> {
        self.record_damage(self.connection.prepare_cached(sql)?.execute(values))
    }

    fn execute(&self, sql: &str, values: impl Params + Copy) -> Result<usize, Error> {
        let run = || self.execute_statement(sql, values);
        if self.connection.is_autocommit() { self.run_with_reserve(run) } else { run() }
    }

    fn execute_insertion(&self, sql: &str, values: impl Params) -> Result<usize, Error> {
        self.reserve.borrow_mut().as_mut().map_or(Ok(()), Reserve::restore_blocks)?;
        // A failed statement leaves its pages in the WAL, where they take the space of later writes.
        self.execute_statement(sql, values).inspect_err(|_| _ = self.truncate_log())
    }

    fn query_rows<T>(&self, sql: &str, values: impl Params) -> Result<Vec<T>, Error>
    where
        T: for<'a> TryFrom<&'a rusqlite::Row<'a>, Error = rusqlite::Error>,
    {
        let mut statement = self.connection.prepare_cached(sql)?;
        self.record_damage(statement.query_map(values, |row| row.try_into())?.collect())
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
        self.record_damage(transaction.commit())?;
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
        self.run_with_reserve(|| truncate_wal(&self.connection))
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
        self.execute_insertion(sql, (hash.map(|hash| hash.0), size, state.get_name(), now_ms))?;
        Ok(self.connection.last_insert_rowid())
    }

    /// Durable. The draft replaces any earlier copy, which may be damaged or incomplete.
    pub fn finish_draft(&self, id: FileId, hash: AttachmentHash, size: u64) -> Result<(), Error> {
        self.run_durable_transaction(|| {
            let earlier = self.find_file(hash)?;
            let state = match earlier.map(|file| file.state) {
                Some(FileState::Uploaded | FileState::Downloaded | FileState::AddedAgain) => {
                    FileState::AddedAgain
                }
                Some(FileState::Due) => FileState::Due,
                _ if self.has_use(hash, UseState::Accepted)? => FileState::Due,
                _ => FileState::Local,
            };
            earlier.iter().try_for_each(|file| self.delete_file(file.id))?;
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
        self.execute("DELETE FROM uses WHERE mutation_id = 0 AND hash = (SELECT hash FROM files WHERE id = ?)", [id])?;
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
        self.execute_insertion(sql, (id, index, hash_chunk(index, bytes), bytes)).map(drop)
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

    /// The files that a node has confirmed, that a write which can still be replayed names, and that
    /// the device has deleted since. Only a device that had a file has its content as the proof.
    pub fn list_released_files(&self) -> Result<Vec<AttachmentHash>, Error> {
        let sql = "SELECT hash, proofs FROM uses WHERE state IN ('accepted', 'pending')
            AND NOT EXISTS (SELECT 1 FROM files WHERE files.hash = uses.hash) ORDER BY hash";
        let rows = self.query_rows::<([u8; 32], Vec<u8>)>(sql, [])?;
        let has_content =
            |bytes: &[u8]| matches!(decode_proofs(bytes)[..], [AttachmentProof::Content(_)]);
        let mut hashes = Vec::from_iter(
            rows.iter().filter(|row| has_content(&row.1)).map(|row| AttachmentHash(row.0)),
        );
        hashes.dedup();
        Ok(hashes)
    }

    /// Records that neither the device nor the server has the file.
    pub fn save_lost_file(&self, hash: AttachmentHash, now_ms: u64) -> Result<(), Error> {
        let sql = "INSERT INTO files (hash, size, state, used_at_ms) VALUES (?, 0, 'damaged', ?)";
        self.execute(sql, (hash.0, now_ms)).map(drop)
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

    /// The files that the server has and that no write needs.
    pub fn list_erasable_files(&self) -> Result<Vec<AttachmentHash>, Error> {
        let sql = format!("SELECT hash FROM files WHERE {IS_ERASABLE} AND NOT {IS_PINNED}");
        self.query_hashes(&sql, [])
    }

    /// Marks the files that the server may have and that a write still needs, each with a use of no write.
    /// A downloaded file is `due` from the acceptance of a write that names it until a node confirms it.
    pub fn defer_erasures(&self) -> Result<(), Error> {
        let sql = format!(
            "INSERT OR IGNORE INTO uses SELECT 0, hash, 'erased', x'' FROM files
            WHERE state = 'due' OR {IS_ERASABLE} AND {IS_PINNED}"
        );
        self.execute(&sql, []).map(drop)
    }

    /// The files of [`Self::defer_erasures`] that no write needs any longer.
    pub fn list_deferred_erasures(&self) -> Result<Vec<AttachmentHash>, Error> {
        let sql = format!(
            "SELECT hash FROM files WHERE hash IN (SELECT hash FROM uses WHERE mutation_id = 0)
            AND +{IS_ERASABLE} AND NOT {IS_PINNED}"
        );
        self.query_hashes(&sql, [])
    }

    /// Deletes the files that were added and that nothing has needed since `before_ms`. One that is
    /// newly unneeded has been so since `start_ms`.
    pub fn delete_orphans(&self, start_ms: u64, before_ms: u64) -> Result<(), Error> {
        let is_orphan = format!("state IN ('local', 'added_again', 'damaged') AND NOT {IS_PINNED}");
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
                self.execute_statement(
                    "INSERT INTO uses VALUES (?, ?, 'pending', ?)",
                    (id, hash.0, bytes),
                )
                .map(drop)
            })
        })
    }

    pub fn delete_uses_after(&self, id: MutationId) -> Result<(), Error> {
        self.execute("DELETE FROM uses WHERE mutation_id > ?", [id]).map(drop)
    }

    /// Forgets the writes up to `id` that pin no file, and whose files need no upload.
    pub fn expire_uses(&self, id: MutationId) -> Result<(), Error> {
        self.execute(
            "DELETE FROM uses WHERE mutation_id <= ? AND (state = 'acknowledged' OR state = 'accepted' AND NOT EXISTS (
                SELECT 1 FROM files WHERE files.hash = uses.hash AND files.state IN ('due', 'damaged')))",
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
        Ok(rows.iter().flat_map(|(bytes,)| decode_proofs(bytes)).collect())
    }

    pub fn measure_proofs(
        &self,
        ids: RangeInclusive<MutationId>,
    ) -> Result<BTreeMap<MutationId, usize>, Error> {
        let sql = "SELECT mutation_id, sum(length(proofs)) FROM uses WHERE mutation_id BETWEEN ? AND ? GROUP BY 1";
        Ok(BTreeMap::from_iter(self.query_rows(sql, ids.into_inner())?))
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
        let update_states = || {
            if state == UseState::Accepted {
                let sql = "UPDATE files SET state = 'due' WHERE +state IN ('local', 'uploaded', 'downloaded', 'added_again')
                    AND hash IN (SELECT hash FROM uses WHERE mutation_id = ?)";
                self.execute(sql, [id])?;
            }
            self.query_hashes(
                "UPDATE uses SET state = ? WHERE mutation_id = ? RETURNING hash",
                (state.get_name(), id),
            )
        };
        self.run_with_reserve(|| self.run_transaction(update_states))
    }
}

fn decode_proofs(bytes: &[u8]) -> Vec<AttachmentProof> {
    postcard::from_bytes(bytes).unwrap_or_default()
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
