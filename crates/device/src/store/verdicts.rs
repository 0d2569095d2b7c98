//! The part of the queue's file that records what became of the writes.

use std::ops::RangeInclusive;

use muster_overlay::Mutation;
use muster_plan::{Name, Type, decode_row, encode_row};
use muster_protocol::{Receipt, StreamId};
use rusqlite::params;

use super::damage::{hash_bytes, read_verified_bytes, read_verified_texts};
use super::queue::read_mutations;
use super::reported_writes::set_reported;
use super::{Queue, decode_json, encode_json, hash_values};
use crate::write_log::format_arguments;
use crate::{Error, JsonObject, MutationId, RejectionReport};

/// A report outlasts its mutation, which expires or is erased. Version 0.1.0 had neither of the codes.
pub(super) const MIGRATION: &str = "
    ALTER TABLE rejections ADD is_withdrawable INTEGER NOT NULL DEFAULT 0;
    UPDATE rejections SET is_withdrawable = 1
    WHERE code IN ('superseded', 'lost') OR mutation_id IN (SELECT id FROM mutations WHERE is_withdrawable);";

/// A report with more JSON has empty `arguments` while its mutation is stored, because a full disk
/// has no room for the copy.
const COPIED_ARGUMENTS_SIZE_MAX: usize = 512;

/// The `is_rejected` of a mutation whose rejection [`is_conflict_free`].
pub(super) const CONFLICT_FREE: u8 = 2;

/// Whether a rejection with `code` is about the write's own values, or has ended its wait. Any other one suggests
/// that another writer has changed its row.
pub(crate) fn is_conflict_free(code: &str) -> bool {
    let has_class = |class| code.len() == 5 && code.starts_with(class);
    ["22", "23", "44", "54"].into_iter().any(has_class)
        || ["discarded", "rejected_by_operator", "damaged"].contains(&code)
}

/// Invariant: `verified_id <= decided_id`, with equality except in a replay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Verdicts {
    /// Every mutation up to this one has had a verdict. It never decreases.
    pub decided_id: MutationId,
    /// The database still has the verdicts up to this one.
    pub verified_id: MutationId,
    /// The latest time of any receipt.
    pub decided_at_us: i64,
    /// `decided_at_us` when the device last found that the database had lost a verdict.
    pub lost_after_us: i64,
}

/// What is stored with one change of [`Verdicts`].
#[derive(Default)]
pub(crate) struct VerdictRecords {
    /// The first mutation that was accepted before a restore, and that its replay rejects.
    pub revised_id: Option<MutationId>,
    pub reports: Vec<RejectionReport>,
    /// The expired mutations that one of `reports` covers.
    pub lost_ids: Vec<MutationId>,
    /// The first receipt of the mutations with these first and last ids.
    pub receipts: Vec<(MutationId, MutationId, Receipt)>,
    /// Each undecided mutation that rests on one of `reports`, with that one.
    pub dependents: Vec<(MutationId, MutationId)>,
}

impl Queue {
    pub fn save_verdicts(
        &mut self,
        verdicts: Verdicts,
        records: &VerdictRecords,
        now_ms: u64,
    ) -> Result<(), Error> {
        let Verdicts { decided_id, verified_id, decided_at_us, lost_after_us } = verdicts;
        let transaction = self.connection.transaction()?;
        let execute = |sql: &str, values: &[&dyn rusqlite::ToSql]| {
            transaction.prepare_cached(sql)?.execute(values)
        };
        execute(
            "UPDATE device SET decided_id = ?, verified_id = ?, decided_at_us = ?, lost_after_us = ?",
            params![decided_id, verified_id, decided_at_us, lost_after_us],
        )?;
        execute("REPLACE INTO decisions VALUES (?, ?)", params![decided_id, now_ms])?;
        // A write that was applied in spite of its discard is replayed like any other.
        execute("DELETE FROM discards WHERE mutation_id <= ?", params![verified_id])?;
        if let Some(id) = records.revised_id {
            execute("UPDATE mutations SET base_id = ?1 - 1 WHERE base_id >= ?1", params![id])?;
        }
        for id in records.reports.iter().map(|report| &report.mutation_id).chain(&records.lost_ids)
        {
            set_reported(&transaction, *id, true)?;
        }
        for report in &records.reports {
            let RejectionReport { mutation_id, stream_id, sequence, name, arguments, code, reason } =
                report;
            execute(
                "UPDATE mutations SET is_rejected = ?, is_withdrawable = 1 WHERE id = ?",
                params![if is_conflict_free(code) { CONFLICT_FREE } else { 1 }, mutation_id],
            )?;
            let arguments = Some(encode_json(arguments))
                .filter(|item| item.len() <= COPIED_ARGUMENTS_SIZE_MAX)
                .unwrap_or_default();
            execute(
                "INSERT OR IGNORE INTO rejections VALUES (?, ?, ?, ?, ?, ?, ?, 1, ?, ?, NULL, NULL)",
                params![
                    mutation_id,
                    stream_id.0,
                    sequence,
                    name,
                    arguments,
                    code,
                    reason,
                    hash_values(&(&**name, &*arguments)),
                    hash_values(&(&**code, &**reason))
                ],
            )?;
        }
        for (first_id, last_id, receipt) in &records.receipts {
            let Receipt {
                stream_id,
                first_sequence,
                last_sequence,
                decided_at_us,
                is_time_exact,
                proof,
            } = receipt;
            execute(
                "INSERT OR IGNORE INTO receipts VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
                params![
                    last_id,
                    first_id,
                    stream_id.0,
                    first_sequence,
                    last_sequence,
                    decided_at_us,
                    is_time_exact,
                    &proof[..]
                ],
            )?;
        }
        for (id, rejected_id) in &records.dependents {
            execute("REPLACE INTO rejected_dependencies VALUES (?, ?)", params![id, rejected_id])?;
        }
        Ok(transaction.commit()?)
    }

    /// The receipts of the mutations from `first_id` to `last_id`, in order.
    pub fn load_receipts(
        &self,
        first_id: MutationId,
        last_id: MutationId,
    ) -> Result<Vec<Receipt>, Error> {
        let mut statement = self.connection.prepare_cached(
            "SELECT first_id, stream_id, first_sequence, last_sequence, decided_at_us, is_time_exact, proof
             FROM receipts WHERE last_id >= ? ORDER BY last_id",
        )?;
        let (mut rows, mut receipts) = (statement.query([first_id])?, Vec::new());
        while let Some(row) = rows.next()?
            && row.get::<_, MutationId>(0)? <= last_id
        {
            receipts.push(Receipt {
                stream_id: StreamId(row.get(1)?),
                first_sequence: row.get(2)?,
                last_sequence: row.get(3)?,
                decided_at_us: row.get(4)?,
                is_time_exact: row.get(5)?,
                proof: row.get::<_, Vec<u8>>(6)?.into(),
            });
        }
        Ok(receipts)
    }

    /// `(mutation, the rejected one that it rests on)` for the mutations after `watermark`.
    pub fn load_rejected_dependencies(
        &self,
        watermark: MutationId,
    ) -> Result<Vec<(MutationId, MutationId)>, Error> {
        let sql =
            "SELECT mutation_id, rejected_id FROM rejected_dependencies WHERE mutation_id > ?";
        let mut statement = self.connection.prepare(sql)?;
        let rows = statement.query_map([watermark], |row| row.try_into())?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    pub fn save_discard(&mut self, id: MutationId) -> Result<(), Error> {
        self.connection.execute("INSERT OR IGNORE INTO discards VALUES (?)", [id])?;
        self.flush_log();
        Ok(())
    }

    /// The mutations whose discard is requested, in order.
    pub fn load_discards(&self) -> Result<Vec<MutationId>, Error> {
        self.load_ids("SELECT mutation_id FROM discards ORDER BY mutation_id")
    }

    /// The rejected mutations for which every database that has not applied them has a rejection.
    pub fn load_withdrawable_ids(&self) -> Result<Vec<MutationId>, Error> {
        self.load_ids(
            "SELECT id FROM mutations WHERE is_withdrawable
             UNION SELECT mutation_id FROM rejections
             WHERE is_withdrawable AND stream_id IN (SELECT id FROM streams)",
        )
    }

    fn load_ids(&self, sql: &str) -> Result<Vec<MutationId>, Error> {
        let mut statement = self.connection.prepare_cached(sql)?;
        let ids = statement.query_map([], |row| row.get(0))?;
        Ok(ids.collect::<Result<_, _>>()?)
    }

    /// Makes a rejected mutation an accepted one, and deletes its report.
    pub fn withdraw_rejection(&mut self, id: MutationId) -> Result<(), Error> {
        let transaction = self.connection.transaction()?;
        for sql in [
            "UPDATE mutations SET is_rejected = 0, is_withdrawable = 0 WHERE id = ?",
            "DELETE FROM rejections WHERE mutation_id = ?",
            "DELETE FROM rejected_dependencies WHERE rejected_id = ?",
        ] {
            transaction.execute(sql, [id])?;
        }
        set_reported(&transaction, id, false)?;
        Ok(transaction.commit()?)
    }

    pub fn load_rejections(&self) -> Result<Vec<RejectionReport>, Error> {
        self.load_reports(0..=i64::MAX.cast_unsigned())
    }

    /// A damaged report is repaired from its mutation if possible, and otherwise has the code `damaged`.
    pub fn load_reports(
        &self,
        ids: RangeInclusive<MutationId>,
    ) -> Result<Vec<RejectionReport>, Error> {
        let mut statement = self.connection.prepare(
            "SELECT mutation_id, stream_id, sequence, name, arguments, arguments_checksum,
                    code, reason, verdict_checksum, parameters, parameters_checksum
             FROM rejections WHERE mutation_id BETWEEN ? AND ? ORDER BY mutation_id",
        )?;
        let reports = statement.query_and_then(ids.into_inner(), |row| {
            let mutation_id = row.get(0)?;
            let copy = read_verified_texts(row, 3).and_then(|(name, json)| {
                Some((name.into(), decode_arguments(json, read_verified_bytes(row, 9))?, false))
            });
            let call = if copy.is_some() { copy } else { self.load_call(mutation_id)? };
            let (name, arguments, is_damaged) =
                call.unwrap_or_else(|| (Name::default(), JsonObject::new(), true));
            let (code, reason) = (read_verified_texts(row, 6).filter(|_| !is_damaged)).unwrap_or((
                "damaged",
                "the write was rejected, and its report was damaged in the device's store",
            ));
            Ok(RejectionReport {
                mutation_id,
                stream_id: StreamId(row.get(1)?),
                sequence: row.get(2)?,
                name,
                arguments,
                code: code.into(),
                reason: reason.into(),
            })
        })?;
        reports.collect()
    }

    /// The name and the arguments of a stored mutation, and whether those are damaged.
    fn load_call(&self, id: MutationId) -> Result<Option<(Name, JsonObject, bool)>, Error> {
        let stored = read_mutations(&self.connection, &mut self.plans.clone(), id..=id)?.pop();
        Ok(stored.map(|stored| {
            (
                stored.mutation.plan.name.clone(),
                format_arguments(&stored.mutation),
                stored.is_damaged,
            )
        }))
    }

    /// Call it before the mutations up to `through_id` are deleted. Each report reuses the pages of
    /// its mutation's parameters, which are unknown from then on.
    pub(super) fn move_arguments_to_reports(
        &mut self,
        through_id: MutationId,
    ) -> Result<(), Error> {
        let ids = self.load_ids("SELECT mutation_id FROM rejections WHERE arguments = ''")?;
        for id in ids.into_iter().filter(|id| *id <= through_id) {
            let stored =
                self.load_mutations(id..=id)?.pop().filter(|mutation| !mutation.is_damaged);
            let Some(mutation) = stored.map(|stored| stored.mutation) else { continue };
            let (name, (arguments, parameters)) =
                (&mutation.plan.name, encode_arguments(&mutation));
            let transaction = self.connection.transaction()?;
            transaction.execute(
                "UPDATE mutations SET parameters = x'', parameters_checksum = 0 WHERE id = ?",
                [id],
            )?;
            transaction.execute(
                "UPDATE rejections SET name = ?, arguments = ?, arguments_checksum = ?, parameters = ?,
                 parameters_checksum = ? WHERE mutation_id = ?",
                (name, &arguments, hash_values(&(&**name, &*arguments)), &parameters, parameters.as_ref().map(hash_bytes), id),
            )?;
            transaction.commit()?;
        }
        Ok(())
    }

    pub fn count_rejections(&self) -> Result<u64, Error> {
        let mut statement = self.connection.prepare_cached("SELECT count(*) FROM rejections")?;
        Ok(statement.query_row([], |row| row.get(0))?)
    }

    pub fn delete_rejection(&mut self, id: MutationId) -> Result<(), Error> {
        if self.connection.execute("DELETE FROM rejections WHERE mutation_id = ?", [id])? == 0 {
            return Err(Error::UnknownRejection(id));
        }
        self.flush_log();
        Ok(())
    }
}

/// The `json` and the `parameters` of [`decode_arguments`].
fn encode_arguments(mutation: &Mutation) -> (String, Option<Vec<u8>>) {
    if mutation.plan.is_transaction() {
        return (encode_json(&format_arguments(mutation)), None);
    }
    let pairs = mutation.plan.parameters.iter().zip(&mutation.parameters);
    let (columns, values): (Vec<_>, Vec<_>) = (pairs.filter(|(item, _)| !item.is_claim))
        .map(|(item, value)| ((&item.name, &item.value_type), value.clone()))
        .unzip();
    (encode_json(&columns), Some(encode_row(&values)))
}

/// With `parameters`, `json` has only their names and types. As JSON, a `bytea` would double in size.
fn decode_arguments(json: &str, parameters: Option<&[u8]>) -> Option<JsonObject> {
    let Some(parameters) = parameters else { return decode_json(json).ok() };
    let columns: Vec<(String, Type)> = decode_json(json).ok()?;
    let pairs = columns.into_iter().zip(decode_row(parameters).ok()?);
    Some(pairs.map(|((name, value_type), value)| (name, value.to_json(&value_type))).collect())
}
