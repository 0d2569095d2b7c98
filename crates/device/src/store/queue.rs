//! The file that holds what cannot be downloaded again: writes, verdicts and the device's identity.

use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use foldhash::HashMap;
use muster_overlay::{Mutation, MutationImages};
use muster_plan::{DefinitionId, MutationPlan, Value, decode_row};
use muster_protocol::{DatabaseId, DeviceId, PushedMutation, StreamCursor, StreamId};
use rusqlite::{Connection, OptionalExtension};

use super::ShownState;
use super::copies::{COPY_PAGE_COUNT, delete_damaged_bookkeeping, repair_tables};
use super::damage::{hash_bytes, read_verified_bytes};
use super::earlier_claims::RecentTokens;
use super::schema_copy::open_repaired_file;
use super::undone_writes::{UNDONE_PLAN_ID, create_undone_plan};
use super::{Format, Verdicts, decode_json, encode_json, prepare_file};
use crate::{Error, JsonObject, MutationId};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Stream {
    pub id: StreamId,
    /// The mutation with sequence 1.
    pub first_id: MutationId,
}

const FORMAT: Format = Format {
    application_id: i32::from_be_bytes(*b"MstQ"),
    migrations: &[
        "
        CREATE TABLE device (
            id BLOB NOT NULL, claims TEXT NOT NULL,
            decided_id INTEGER NOT NULL, verified_id INTEGER NOT NULL, database_id BLOB);
        CREATE TABLE catalog (id INTEGER PRIMARY KEY CHECK (id = 1), json BLOB NOT NULL);
        CREATE TABLE streams (first_mutation_id INTEGER PRIMARY KEY, id BLOB NOT NULL);
        CREATE TABLE plans (id BLOB PRIMARY KEY, json TEXT NOT NULL);
        CREATE TABLE mutations (
            id INTEGER PRIMARY KEY, is_rejected INTEGER NOT NULL, plan_id BLOB NOT NULL,
            base_id INTEGER NOT NULL, ordinal INTEGER NOT NULL,
            parameters BLOB NOT NULL, images BLOB NOT NULL);
        CREATE TABLE decisions (through_id INTEGER PRIMARY KEY, decided_at_ms INTEGER NOT NULL);
        CREATE TABLE rejections (
            mutation_id INTEGER PRIMARY KEY, stream_id BLOB NOT NULL, sequence INTEGER NOT NULL,
            name TEXT NOT NULL, arguments TEXT NOT NULL, code TEXT NOT NULL, reason TEXT NOT NULL);
    ",
        "ALTER TABLE device ADD is_verified INTEGER NOT NULL DEFAULT 0;
     ALTER TABLE device ADD is_signed_out INTEGER NOT NULL DEFAULT 0;
     ALTER TABLE device ADD erased_through_id INTEGER;",
        "
        ALTER TABLE device ADD decided_at_us INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE device ADD lost_after_us INTEGER NOT NULL DEFAULT 0;
        ALTER TABLE mutations ADD is_withdrawable INTEGER NOT NULL DEFAULT 0;
        CREATE INDEX withdrawable_mutations ON mutations (id) WHERE is_withdrawable;
        CREATE TABLE receipts (
            last_id INTEGER PRIMARY KEY, first_id INTEGER NOT NULL, stream_id BLOB NOT NULL,
            first_sequence INTEGER NOT NULL, last_sequence INTEGER NOT NULL,
            decided_at_us INTEGER NOT NULL, is_time_exact INTEGER NOT NULL, proof BLOB NOT NULL);
        CREATE TABLE discards (mutation_id INTEGER PRIMARY KEY);
        CREATE TABLE rejected_dependencies (
            mutation_id INTEGER, rejected_id INTEGER, PRIMARY KEY (mutation_id, rejected_id))
            WITHOUT ROWID;
    ",
        super::shown_writes::MIGRATION,
        super::verdicts::MIGRATION,
        super::earlier_claims::MIGRATION,
        super::damage::MIGRATION,
        super::shown_positions::MIGRATION,
        super::reported_writes::MIGRATION,
        super::shown_positions::BASIS_MIGRATION,
    ],
};

/// Streams whose mutations have all expired are kept up to this count, to send tombstones in them.
const EXPIRED_STREAM_COUNT_MAX: u64 = 1000;

/// Invariant: the stored mutations have consecutive ids, and include every undecided one.
pub(crate) struct Queue {
    pub(super) connection: Connection,
    /// Plans that are in the file.
    pub(super) plans: HashMap<DefinitionId, Arc<MutationPlan>>,
    /// It bounds only new mutations: a full queue must still store the verdicts that let it shrink.
    size_max: u64,
    pub recent_tokens: RecentTokens,
    /// By the hash of each query that was open when the store was last used: the last verdict then.
    pub(super) interrupted_queries: HashMap<i64, MutationId>,
    /// Set once a screen has waited for a write. Until then, preparing the WAL would only cost an fsync.
    pub prepares_log: bool,
}

/// Whose store this is, and what remains to be done about a change of the claims.
#[derive(Clone)]
pub(crate) struct Access {
    /// Those of the last token; after signing out, only its subject.
    pub claims: JsonObject,
    /// Whether the stored queries were checked against `claims` after a node accepted them.
    pub is_verified: bool,
    pub is_signed_out: bool,
    /// The last mutation whose images may have rows of queries that were deleted by that check.
    pub erased_through_id: Option<MutationId>,
}

pub(crate) struct QueueState {
    pub device_id: DeviceId,
    pub database_id: Option<DatabaseId>,
    pub access: Access,
    pub verdicts: Verdicts,
    pub streams: Vec<Stream>,
    pub last_id: MutationId,
    /// The checkpoint ordinal when the last mutation was made.
    pub ordinal: u64,
}

pub(crate) struct StoredMutation {
    pub mutation: Mutation,
    pub images: MutationImages,
    pub is_rejected: bool,
    /// See [`super::is_conflict_free`].
    pub is_conflict_free: bool,
    /// The stored parameters do not have their checksum, so `mutation` has only unknown ones.
    pub is_damaged: bool,
    /// No verdict up to this mutation has changed since the images were taken.
    pub base_id: MutationId,
    /// The application had the verdicts up to this mutation.
    pub shown_decided_id: MutationId,
}

impl Queue {
    /// `new_device_id` is used only if the store is new.
    pub fn open(
        path: &Path,
        size_max: u64,
        new_device_id: DeviceId,
    ) -> Result<(Self, QueueState), Error> {
        let (mut connection, is_intact) = open_repaired_file(path)?;
        prepare_file(&mut connection, &FORMAT)?;
        super::wal::truncate_wal_at_limit(&mut connection)?;
        if !is_intact {
            repair_tables(&mut connection)?;
        }
        delete_damaged_bookkeeping(&connection)?;
        connection.execute(
            "INSERT INTO device (id, claims, decided_id, verified_id)
             SELECT ?, '{}', 0, 0 WHERE NOT EXISTS (SELECT 1 FROM device)",
            [new_device_id.0],
        )?;
        let (device_id, decided_id, verified_id, database_id): (_, _, _, Option<_>) = connection
            .query_row(
                "SELECT id, decided_id, verified_id, database_id FROM device",
                [],
                |row| row.try_into(),
            )?;
        let sql = "SELECT claims, is_verified, is_signed_out, erased_through_id FROM device";
        let (claims, is_verified, is_signed_out, erased_through_id): (String, _, _, _) =
            connection.query_row(sql, [], |row| row.try_into())?;
        let sql = "SELECT decided_at_us, lost_after_us FROM device";
        let (decided_at_us, lost_after_us) = connection.query_row(sql, [], |row| row.try_into())?;
        let last_mutation = connection
            .query_row("SELECT id, ordinal FROM mutations ORDER BY id DESC LIMIT 1", [], |row| {
                row.try_into()
            })
            .optional()?;
        let (last_id, ordinal) = last_mutation.unwrap_or((decided_id, 0));
        let streams = connection
            .prepare("SELECT id, first_mutation_id FROM streams ORDER BY first_mutation_id")?
            .query_map([], |row| Ok(Stream { id: StreamId(row.get(0)?), first_id: row.get(1)? }))?
            .collect::<Result<_, _>>()?;
        let state = QueueState {
            device_id: DeviceId(device_id),
            database_id: database_id.map(DatabaseId),
            access: Access {
                claims: decode_json(&claims)?,
                is_verified,
                is_signed_out,
                erased_through_id,
            },
            verdicts: Verdicts { decided_id, verified_id, decided_at_us, lost_after_us },
            streams,
            last_id,
            ordinal,
        };
        let (plans, recent_tokens) = Default::default();
        let interrupted_queries = HashMap::default();
        let queue = Self {
            connection,
            plans,
            recent_tokens,
            size_max,
            interrupted_queries,
            prepares_log: false,
        };
        queue.flush_log();
        Ok((queue, state))
    }

    pub fn save_access(&mut self, access: &Access) -> Result<(), Error> {
        let Access { claims, is_verified, is_signed_out, erased_through_id } = access;
        self.connection.execute(
            "UPDATE device SET claims = ?, is_verified = ?, is_signed_out = ?, erased_through_id = ?",
            (encode_json(claims), is_verified, is_signed_out, erased_through_id),
        )?;
        self.flush_log();
        Ok(())
    }

    pub fn save_database_id(&mut self, id: DatabaseId) -> Result<(), Error> {
        self.connection.execute("UPDATE device SET database_id = ?", [id.0])?;
        Ok(())
    }

    /// Expires the decided mutations up to `through_id` at once. [`Self::wipe_images`] must follow.
    pub fn erase_decided_mutations(&mut self, through_id: MutationId) -> Result<(), Error> {
        self.expire_mutations(through_id, i64::MAX.cast_unsigned())?;
        let expired_id = self.get_expired_id()?;
        self.connection.execute("UPDATE mutations SET base_id = max(base_id, ?)", [expired_id])?;
        Ok(())
    }

    /// Returns `None` also for a damaged one.
    pub fn load_catalog(&self) -> Result<Option<Vec<u8>>, Error> {
        let read_json = |row: &rusqlite::Row| Ok(read_verified_bytes(row, 0).map(Vec::from));
        let json = self.connection.query_row("SELECT json, checksum FROM catalog", [], read_json);
        Ok(json.optional()?.flatten())
    }

    pub fn save_catalog(&mut self, json: &[u8]) -> Result<(), Error> {
        self.connection
            .execute("REPLACE INTO catalog VALUES (1, ?, ?)", (json, hash_bytes(json)))?;
        Ok(())
    }

    /// Returns after the fsync, or false at `size_max`. `parameters` is the encoding of `mutation.parameters`.
    /// The mutation rests on `rejected_ids`.
    pub fn save_mutation(
        &mut self,
        mutation: &Mutation,
        parameters: &[u8],
        images: &MutationImages,
        cursor: StreamCursor,
        ShownState { ordinal, position, oldest_lsn, decided_id, .. }: ShownState,
        rejected_ids: &[MutationId],
    ) -> Result<bool, Error> {
        let Mutation { id, plan, .. } = mutation;
        let transaction = self.connection.transaction()?;
        if cursor.sequence == 1 {
            transaction.execute(
                "INSERT INTO streams (first_mutation_id, id) VALUES (?, ?)",
                (id, cursor.stream_id.0),
            )?;
        }
        // A stored plan with the same id may lack the predictions.
        if !self.plans.get(&plan.id).is_some_and(|stored| Arc::ptr_eq(stored, plan)) {
            let sql = "INSERT INTO plans VALUES (?, ?, ?)
                       ON CONFLICT DO UPDATE SET json = ?2, checksum = ?3 WHERE (json, checksum) IS NOT (?2, ?3)";
            let json = encode_json(plan);
            transaction.execute(sql, (plan.id.0, &json, hash_bytes(&json)))?;
        }
        let encoded_images = images.to_bytes();
        transaction
            .prepare_cached(
                "INSERT INTO mutations VALUES (?, 0, ?, ?, ?, ?, ?, 0, ?, ?, ?, ?, ?, ?)",
            )?
            .execute((
                id,
                plan.id.0,
                images.get_decided_id(),
                ordinal,
                parameters,
                &encoded_images,
                hash_bytes(parameters),
                hash_bytes(&encoded_images),
                position.epoch.cast_signed(),
                position.lsn.cast_signed(),
                oldest_lsn.cast_signed(),
                decided_id + 1,
            ))?;
        for rejected_id in rejected_ids {
            transaction
                .execute("REPLACE INTO rejected_dependencies VALUES (?, ?)", (id, rejected_id))?;
        }
        // The root pages of the copies are a fixed cost, which a small `size_max` could not cover.
        let sql = "SELECT max(page_count - freelist_count - ?, 0) * page_size
                   FROM pragma_page_count, pragma_freelist_count, pragma_page_size";
        if self.size_max
            < transaction.prepare_cached(sql)?.query_row([COPY_PAGE_COUNT], |row| row.get(0))?
        {
            return Ok(false);
        }
        super::wal::allocate_pages(&transaction)?;
        transaction.commit().map_err(Error::from).inspect_err(|error| {
            // On a full disk the transaction is not whole, and the page would look like progress.
            if *error != Error::StoreFull {
                // The request repeats it, and reports a failure.
                let _ = self.overwrite_failed_commit();
            }
        })?;
        self.plans.insert(plan.id, plan.clone());
        Ok(true)
    }

    /// If only its fsync has failed, a transaction is whole in the WAL, and the recovery after a crash
    /// would commit it. The next one starts at the same offset, and so breaks its chain of checksums.
    pub fn overwrite_failed_commit(&self) -> Result<(), Error> {
        // Otherwise the fsync of an empty WAL's header could fail before the frame is written.
        self.rewrite_version("OFF")
    }

    /// Appends one frame to the WAL, and changes nothing. `synchronous` is a value of that pragma.
    pub(super) fn rewrite_version(&self, synchronous: &str) -> Result<(), Error> {
        let sql = format!("PRAGMA user_version = {}", FORMAT.migrations.len());
        let _ = self.connection.pragma_update(None, "synchronous", synchronous);
        let result = self.connection.execute_batch(&sql);
        // It reads no page, and is refused only inside a transaction, where the first one is too.
        let _ = self.connection.pragma_update(None, "synchronous", "FULL");
        Ok(result?)
    }

    /// The stored mutations among `ids`, in order.
    pub fn load_mutations(
        &mut self,
        ids: RangeInclusive<MutationId>,
    ) -> Result<Vec<StoredMutation>, Error> {
        read_mutations(&self.connection, &mut self.plans, ids)
    }

    /// A non-empty prefix of `ids` as the wire carries it, and its size, which stops growing at
    /// `size_max`. A rejected or damaged mutation goes as a discard, and an expired or undone one as a tombstone.
    pub fn load_push(
        &self,
        ids: RangeInclusive<MutationId>,
        size_max: usize,
    ) -> Result<(Vec<PushedMutation>, usize), Error> {
        let mut statement = self.connection.prepare_cached(
            "SELECT coalesce(is_rejected, 0) OR ?1 IN discards, plan_id, parameters, parameters_checksum
             FROM (SELECT 1) LEFT JOIN mutations ON id = ?1",
        )?;
        let (mut mutations, mut size) = (Vec::new(), 0);
        for id in ids {
            mutations.push(statement.query_row([id], |row| {
                Ok(match (row.get(0)?, row.get(1)?, read_verified_bytes(row, 2)) {
                    (_, Some(plan_id), _) if DefinitionId(plan_id) == UNDONE_PLAN_ID => {
                        PushedMutation::Tombstone
                    }
                    (false, Some(plan_id), Some(parameters)) => {
                        size += parameters.len();
                        let parameters = parameters.to_vec().into();
                        PushedMutation::Run { definition: DefinitionId(plan_id), parameters }
                    }
                    (false, None, _) => PushedMutation::Tombstone,
                    _ => PushedMutation::Discard,
                })
            })?);
            if size >= size_max {
                break;
            }
        }
        Ok((mutations, size))
    }

    /// The bytes of the encoded parameters of `ids`.
    pub fn measure_parameters(&self, ids: RangeInclusive<MutationId>) -> Result<usize, Error> {
        let sql = "SELECT total(length(parameters)) FROM mutations WHERE id BETWEEN ? AND ?";
        let mut statement = self.connection.prepare_cached(sql)?;
        Ok(statement.query_row(ids.into_inner(), |row| row.get::<_, f64>(0))? as usize)
    }

    /// Every mutation up to this one has expired.
    pub fn get_expired_id(&self) -> Result<MutationId, Error> {
        let sql = "SELECT coalesce((SELECT min(id) - 1 FROM mutations), decided_id) FROM device";
        Ok(self.connection.prepare_cached(sql)?.query_row([], |row| row.get(0))?)
    }

    /// The overlay of a membership with this watermark needs every mutation after the returned one.
    /// The images of a rejected mutation restore later ones, and may have the values of an earlier rejected one.
    pub fn get_log_start(&self, watermark: MutationId) -> Result<MutationId, Error> {
        let mut statement = self.connection.prepare_cached(
            "SELECT start_id, (SELECT min(id) - 1 FROM mutations WHERE id > start_id AND id <= ?1 AND is_rejected)
             FROM (SELECT min(?1, coalesce((SELECT base_id FROM mutations WHERE id = ?1 + 1), ?1)) AS start_id)",
        )?;
        let (mut start_id, mut next_id) = (watermark, Some(watermark));
        while let Some(id) = next_id {
            let own_start_id;
            (own_start_id, next_id) = statement.query_row([id], |row| row.try_into())?;
            start_id = start_id.min(own_start_id);
        }
        Ok(start_id)
    }

    /// Deletes the mutations up to `through_id` that were decided before `before_ms`.
    pub fn expire_mutations(
        &mut self,
        through_id: MutationId,
        before_ms: u64,
    ) -> Result<(), Error> {
        // A prefix of the decisions, so that one made with a wrong clock expires no earlier one.
        // A receipt has the database's time, so that it does not expire early itself.
        let expired_id: MutationId = self.connection.query_row(
            "SELECT min(?1, coalesce(max(through_id), 0)) FROM decisions
             WHERE through_id < coalesce(
                 (SELECT min(through_id) FROM decisions WHERE decided_at_ms >= ?2), through_id + 1)
               AND through_id < coalesce(
                 (SELECT min(first_id) FROM receipts WHERE decided_at_us / 1000 >= ?2), through_id + 1)",
            (through_id, before_ms),
            |row| row.get(0),
        )?;
        self.move_arguments_to_reports(expired_id)?;
        let transaction = self.connection.transaction()?;
        super::shown_writes::delete_oldest(&transaction)?;
        if transaction.execute("DELETE FROM mutations WHERE id <= ?", [expired_id])? > 0 {
            for sql in [
                "DELETE FROM decisions WHERE through_id <= ?",
                "DELETE FROM receipts WHERE last_id <= ?",
                "DELETE FROM rejected_dependencies WHERE mutation_id <= ?",
            ] {
                transaction.execute(sql, [expired_id])?;
            }
            transaction
                .execute("DELETE FROM plans WHERE id NOT IN (SELECT plan_id FROM mutations)", [])?;
            transaction.execute(
                "DELETE FROM streams WHERE first_mutation_id < (
                     SELECT first_mutation_id FROM streams WHERE first_mutation_id <= ?
                     ORDER BY first_mutation_id DESC LIMIT 1 OFFSET ?)",
                (expired_id, EXPIRED_STREAM_COUNT_MAX),
            )?;
            self.plans.clear();
        }
        Ok(transaction.commit()?)
    }
}

/// `plans` is a cache.
pub(super) fn read_mutations(
    connection: &Connection,
    plans: &mut HashMap<DefinitionId, Arc<MutationPlan>>,
    ids: RangeInclusive<MutationId>,
) -> Result<Vec<StoredMutation>, Error> {
    let mut statement = connection.prepare_cached(
            "SELECT id, plan_id, parameters, parameters_checksum, images, images_checksum, is_rejected, base_id,
                    coalesce(first_undecided_id - 1, base_id)
             FROM mutations WHERE id BETWEEN ? AND ? ORDER BY id",
        )?;
    let mutations = statement.query_and_then(ids.into_inner(), |row| {
        let (id, plan_id, is_rejected, base_id) =
            (row.get(0)?, row.get(1)?, row.get(6)?, row.get(7)?);
        let plan = match plans.entry(DefinitionId(plan_id)) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => entry.insert(load_plan(connection, plan_id)?).clone(),
        };
        let parameters = read_verified_bytes(row, 2).and_then(|bytes| decode_row(bytes).ok());
        let is_damaged = parameters.is_none();
        let parameters = parameters.unwrap_or_else(|| vec![Value::Unknown; plan.parameters.len()]);
        // A write needs no images, as after an erasure.
        let images = (read_verified_bytes(row, 4).filter(|_| !is_damaged))
            .and_then(|bytes| MutationImages::from_bytes(bytes).ok())
            .unwrap_or_else(|| MutationImages::create_empty(base_id));
        let mutation = Mutation { id, plan, parameters };
        let is_conflict_free = row.get::<_, i64>(6)? == i64::from(super::verdicts::CONFLICT_FREE);
        Ok(StoredMutation {
            mutation,
            images,
            is_rejected,
            is_conflict_free,
            is_damaged,
            base_id,
            shown_decided_id: row.get(8)?,
        })
    })?;
    mutations.collect()
}

fn load_plan(connection: &Connection, id: [u8; 8]) -> Result<Arc<MutationPlan>, Error> {
    if DefinitionId(id) == UNDONE_PLAN_ID {
        return Ok(create_undone_plan());
    }
    connection.query_row_and_then("SELECT json, checksum FROM plans WHERE id = ?", [id], |row| {
        let json = read_verified_bytes(row, 0)
            .ok_or_else(|| Error::from_corruption("a write's plan does not match its checksum"))?;
        serde_json::from_slice(json).map_err(Error::from_corruption)
    })
}
