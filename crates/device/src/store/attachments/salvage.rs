//! Copies the files that a damaged database of attachments still has into a new one, which then replaces it.
//!
//! A chunk has its digest, and the digests give a file's hash. The indexes have the rest of a lost row.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use muster_plan::AttachmentHash;
use muster_protocol::{
    ATTACHMENT_CHUNK_SIZE, AttachmentProof, append_item, count_chunks, hash_chunk,
};
use rusqlite::params_from_iter;
use rusqlite::types::Value::{Blob, Integer, Null, Text};

use super::{AttachmentStore, FORMAT, FileId, FileState, IS_PINNED, PAGE_SIZE, UseState};
use crate::store::damage::{check_integrity, ignore_corruption};
use crate::store::directory::{delete_database, has_log, replace_database};
use crate::store::files::{ATTACHMENTS_SUFFIX, SALVAGE_SUFFIX};
use crate::store::raw_file::RawFile;
use crate::store::raw_records::{Record, scan_records};
use crate::store::{append_suffix, open_connection, read_version};
use crate::{Error, MutationId};

const ONLY_COPY_STATES: &str = "('local', 'due')";

fn is_salvaged(state: &str) -> bool {
    use FileState::*;
    FileState::parse_name(state).is_ok_and(|state| !matches!(state, Draft | Deleted | Partial))
}

impl AttachmentStore {
    /// Like [`Self::open_existing`], for the store at `store_path`. It salvages a damaged database, and then also returns the damage.
    /// With `checks_chunks`, it reads every page.
    pub fn open_salvaged(
        store_path: &Path,
        checks_chunks: bool,
    ) -> Result<(Option<Self>, Option<Error>), Error> {
        let open = || Self::open_existing(&append_suffix(store_path, ATTACHMENTS_SUFFIX));
        let store = open();
        let check = store.as_ref().map_err(Error::clone);
        let Err(damage @ Error::StoreCorrupt(_)) = check
            .and_then(|store| store.iter().try_for_each(|store| store.check_tables(checks_chunks)))
        else {
            return Ok((store?, None));
        };
        // That moves the WAL into the file.
        drop(store);
        // After a failure, as on a full disk, the next opening tries again.
        let _ = salvage_database(store_path, true).or_else(|_| salvage_database(store_path, false));
        delete_database(store_path, SALVAGE_SUFFIX)?;
        Ok((open()?, Some(damage)))
    }

    /// Reads each page that leads to an unsent file's chunks, or with `checks_chunks` every page.
    pub fn check_tables(&self, checks_chunks: bool) -> Result<(), Error> {
        if checks_chunks {
            return check_integrity(&self.connection, None);
        }
        check_integrity(&self.connection, Some("files"))?;
        check_integrity(&self.connection, Some("uses"))?;
        match self.list_incomplete_files(ONLY_COPY_STATES)?.len() {
            0 => Ok(()),
            count => {
                Err(Error::from_corruption(format!("{count} unsent attachments lack a chunk")))
            }
        }
    }

    /// `states` is a SQL list.
    fn list_incomplete_files(&self, states: &str) -> Result<Vec<FileId>, Error> {
        let sql = format!(
            "SELECT id, size, (SELECT count(digest) FROM chunks WHERE file_id = id) FROM files WHERE state IN {states}"
        );
        let rows = self.query_rows::<(FileId, u64, u32)>(&sql, [])?.into_iter();
        Ok(rows.filter(|&(_, size, count)| count != count_chunks(size)).map(|row| row.0).collect())
    }

    /// Inserts the rows of `files` and `uses`, and those that only an index still has. Returns the ids of
    /// the inserted files, and the uses that have lost their proofs.
    fn copy_rows(
        &self,
        file: &RawFile,
        keeps_cache: bool,
    ) -> Result<(BTreeSet<FileId>, BTreeSet<Use>), Error> {
        let (mut indexed_files, mut lost_uses) = (BTreeMap::new(), BTreeSet::new());
        scan_records::<{ PAGE_SIZE as usize }>(file, |Record { rowid, mut values }| {
            let sql = match (rowid, &values[..]) {
                (
                    Some(id),
                    [Null, Blob(hash), Integer(0..), Text(state), Integer(0..), Null | Integer(_)],
                ) if hash.len() == 32 && is_salvaged(state) => {
                    values[0] = Integer(id);
                    "INSERT OR IGNORE INTO files VALUES (?, ?, ?, ?, ?, ?)"
                }
                (Some(_), [Integer(id @ 0..), Blob(hash), Text(state), Blob(_)])
                    if hash.len() == 32 && (*id == 0 || UseState::parse_name(state).is_ok()) =>
                {
                    "INSERT OR IGNORE INTO uses VALUES (?, ?, ?, ?)"
                }
                (None, [Text(state), Integer(used_at_ms @ 0..), Integer(id)])
                    if is_salvaged(state) =>
                {
                    indexed_files.insert(*id, (state.clone(), *used_at_ms));
                    return Ok(());
                }
                (None, [Integer(id @ 0..), Blob(hash), Integer(_)]) => {
                    lost_uses.extend(hash[..].try_into().map(|hash| (id.cast_unsigned(), hash)));
                    return Ok(());
                }
                _ => return Ok(()),
            };
            self.execute_statement(sql, params_from_iter(values)).map(drop)
        })?;
        for (id, (state, used_at_ms)) in indexed_files {
            let sql = "INSERT OR IGNORE INTO files VALUES (?, NULL, 0, ?, ?, NULL)";
            self.execute_statement(sql, (id, state, used_at_ms))?;
        }
        for key in self.query_rows("SELECT mutation_id, hash FROM uses", [])? {
            lost_uses.remove(&key);
        }
        if !keeps_cache {
            let sql = format!("DELETE FROM files WHERE state = 'downloaded' AND NOT {IS_PINNED}");
            self.execute_statement(&sql, [])?;
        }
        let ids = self.query_rows("SELECT id FROM files", [])?.into_iter().map(|(id,)| id);
        Ok((ids.collect(), lost_uses))
    }

    /// Inserts the intact chunks of the files `ids`.
    fn copy_chunks(&self, file: &RawFile, ids: &BTreeSet<FileId>) -> Result<(), Error> {
        scan_records::<{ PAGE_SIZE as usize }>(file, |record| match &record.values[..] {
            [Integer(id), Integer(index), Blob(digest), Blob(content)]
                if ids.contains(id) && content.len() <= ATTACHMENT_CHUNK_SIZE =>
            {
                let index = u32::try_from(*index).ok();
                let index = index.filter(|&index| hash_chunk(index, content) == digest[..]);
                index.map_or(Ok(()), |index| self.save_chunk(*id, index, content))
            }
            _ => Ok(()),
        })
    }

    /// Gives each file whose row was lost the hash and the size of its chunks.
    fn restore_hashes(&self) -> Result<(), Error> {
        let sql = "SELECT id, (SELECT coalesce(sum(length(content)), 0) FROM chunks WHERE file_id = id) FROM files WHERE hash IS NULL";
        for (id, size) in self.query_rows::<(FileId, u64)>(sql, [])? {
            if let Some((outline, _)) = ignore_corruption(self.load_outline(id, size))? {
                let sql = "UPDATE OR IGNORE files SET hash = ?, size = ? WHERE id = ?";
                self.execute(sql, (outline.hash.0, outline.size, id))?;
            }
        }
        self.execute("UPDATE files SET state = 'deleted' WHERE hash IS NULL", []).map(drop)
    }

    /// The write counts as pending until its verdict is read. Without the file, a node tries the device's subscriptions.
    fn restore_use(&self, (id, hash): Use) -> Result<(), Error> {
        let file = self.find_file(AttachmentHash(hash))?;
        let outline = file.map(|file| ignore_corruption(self.load_outline(file.id, file.size)));
        let proof =
            outline.transpose()?.flatten().map(|(_, preimage)| AttachmentProof::Content(preimage));
        let mut bytes = Vec::new();
        append_item(&Vec::from_iter(proof), &mut bytes);
        let sql = "INSERT INTO uses VALUES (?1, ?2, iif(?1 = 0, 'erased', 'pending'), ?3)";
        self.execute_statement(sql, (id, hash, bytes)).map(drop)
    }
}

/// Whether `file` has a row of `files`, whatever its state.
fn has_cached_file(file: &RawFile) -> Result<bool, Error> {
    let mut has_row = false;
    scan_records::<{ PAGE_SIZE as usize }>(file, |record| {
        has_row |= matches!(&record.values[..], [Null, _, Integer(_), Text(state), ..] if FileState::parse_name(state).is_ok());
        Ok(())
    })?;
    Ok(has_row)
}

/// The primary key of a row of `uses`.
type Use = (MutationId, [u8; 32]);

/// Changes nothing but the file with [`SALVAGE_SUFFIX`] unless it succeeds. Without `keeps_cache`, it needs
/// no space for the downloaded files that no write names.
fn salvage_database(store_path: &Path, keeps_cache: bool) -> Result<(), Error> {
    // The file lacks the pages of a WAL that could not be copied, and the new one must not get them.
    let refuse = |reason| Err(Error::from_corruption(reason));
    if has_log(store_path, ATTACHMENTS_SUFFIX)? {
        return refuse("its WAL is not copied");
    }
    delete_database(store_path, SALVAGE_SUFFIX)?;
    {
        let connection = open_connection(&append_suffix(store_path, ATTACHMENTS_SUFFIX))?;
        let file = RawFile::new(&connection)?;
        let store = AttachmentStore::create(&append_suffix(store_path, SALVAGE_SUFFIX))?;
        let (ids, lost_uses) = store.run_transaction(|| store.copy_rows(&file, keeps_cache))?;
        // A file without any record may have another key, or be another program's.
        if read_version(&connection, &FORMAT).is_err() && ids.is_empty() && !has_cached_file(&file)?
        {
            return refuse("it has no file");
        }
        store.copy_chunks(&file, &ids)?;
        store.run_durable_transaction(|| {
            store.restore_hashes()?;
            for id in store.list_incomplete_files(ONLY_COPY_STATES)? {
                store.set_file_state(id, FileState::Damaged)?;
            }
            for id in store.list_incomplete_files("('uploaded', 'downloaded', 'added_again')")? {
                store.delete_file(id)?;
            }
            lost_uses.into_iter().try_for_each(|key| store.restore_use(key))
        })?;
    }
    if has_log(store_path, SALVAGE_SUFFIX)? {
        return refuse("the WAL of its copy is not copied");
    }
    replace_database(store_path, ATTACHMENTS_SUFFIX, SALVAGE_SUFFIX)
}
