//! The arguments and the result of one call of `muster.push_writes`.

use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use foldhash::HashSet;
use muster_plan::DefinitionId;
use muster_protocol::{Basis, StreamCursor, StreamId, Wait};
use muster_writes::{Attempts, Progress, PushOutcome, StopReason, TransactionResult};
use serde_json::{Value as Json, json};
use tokio_postgres::Row;
use tokio_postgres::types::ToSql;
use uuid::Uuid;

use super::request::{Mutation, PushRequest};
use crate::error::Error;
use crate::pool::DatabaseSession;
use crate::procedures::get_mutation_id;
use crate::sql::{escape_nul, join};

const UNDECLARED_RESTORE_REASON: &str =
    "the database lacks a write that was confirmed, and no operator has declared a restore";
/// Those of `muster.apply_push`.
const PARAMETERS_SQL: &str =
    "$1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16, $17, $18";

/// The writes of one transaction, in the form that `apply_push.sql` describes.
pub(super) struct Call<'a> {
    request: &'a PushRequest,
    first_sequence: i64,
    lock_keys: &'a [i64],
    is_serializable: bool,
    writes: WriteArrays,
    bases: Option<Json>,
    #[cfg(feature = "test-faults")]
    faults: crate::Faults,
}

#[derive(Default)]
struct WriteArrays {
    mutation_ids: Vec<Option<i64>>,
    argument_offsets: Vec<i32>,
    arguments: Vec<Option<String>>,
    checks: Vec<Option<String>>,
    dependent_indexes: Vec<i32>,
    dependency_stream_ids: Vec<Uuid>,
    dependency_sequences: Vec<i64>,
}

impl WriteArrays {
    /// Adds the mutation of `request` at `index`.
    fn add_write(&mut self, request: &PushRequest, index: usize) {
        let (call, mut rejection) = match &request.mutations[index] {
            Mutation::Run { plan, parameters } => (Some((plan, parameters)), None),
            Mutation::Reject { code, reason, call } => (
                call.as_ref().map(|(plan, parameters)| (plan, parameters)),
                Some(json!({"code": code, "reason": escape_nul(reason)})),
            ),
            Mutation::Tombstone => (None, None),
        };
        self.mutation_ids.push(call.map(|(plan, _)| get_mutation_id(plan)));
        self.argument_offsets.push(self.arguments.len() as i32);
        let mut checks = None;
        if let Some((plan, values)) = call {
            if let (None, Some(conditions)) = (&rejection, request.conditions.get(&index)) {
                checks = conditions.encode_checks(plan, values);
                for cursor in &conditions.dependencies {
                    self.dependent_indexes.push(self.mutation_ids.len() as i32);
                    self.dependency_stream_ids.push(Uuid::from_bytes(cursor.stream_id.0));
                    self.dependency_sequences.push(cursor.sequence.cast_signed());
                }
            }
            for (index, parameter) in plan.parameters.iter().enumerate() {
                let value = values.get(index);
                let mut text =
                    value.and_then(|value| value.to_postgres_text(&parameter.value_type));
                // PostgreSQL would refuse the whole call.
                if let Some(text) = text.as_mut().filter(|text| text.contains('\0')) {
                    *text = escape_nul(text);
                    let reason = format!("argument {} contains a NUL character", parameter.name);
                    rejection.get_or_insert(json!({"code": "22021", "reason": reason}));
                }
                self.arguments.push(text);
            }
        }
        let call_ids = call.filter(|(plan, _)| plan.is_transaction()).map(|(plan, _)| {
            json!(format!(
                "{{{}}}",
                join(&plan.calls, |item| i64::from_be_bytes(item.id.0).to_string())
            ))
        });
        for (name, value) in [("call_ids", call_ids), ("rejection", rejection)] {
            let Some(value) = value else { continue };
            let mut object: Json = checks.and_then(|text| text.parse().ok()).unwrap_or_default();
            object[name] = value;
            checks = Some(object.to_string());
        }
        if checks.is_some() {
            self.checks.resize(self.mutation_ids.len() - 1, None);
            self.checks.push(checks);
        }
    }
}

/// The bases of the mutations in `range`, in the form that `divergences.sql` describes.
fn encode_bases(request: &PushRequest, range: &Range<usize>) -> Option<Json> {
    let first_start = request.bases.range(..=range.start).next_back().map(|(&start, _)| start);
    let bases = request.bases.range(first_start.unwrap_or(range.start)..range.end);
    // A device of 0.4.0 sends none until a write follows an undecided one.
    let first_basis = (request.bases.values().next().filter(|_| first_start.is_none()))
        .map(|basis| (0, Basis { first_undecided_sequence: i64::MAX as u64, ..*basis }));
    let bases = first_basis.into_iter().chain(bases.map(|(&start, &basis)| (start, basis)));
    let mut bases = bases.map(|(start, basis)| (start.max(range.start), basis)).peekable();
    let mut runs = Vec::<(usize, Basis, Vec<usize>)>::new();
    let get_index = |position: usize| position - range.start + 1;
    while let Some((start, basis)) = bases.next() {
        let common_basis = Basis { has_unshown_guard: false, ..basis };
        if runs.last().is_none_or(|(_, last_basis, _)| *last_basis != common_basis) {
            runs.push((start, common_basis, Vec::new()));
        }
        if let Some((_, _, indexes)) = runs.last_mut().filter(|_| basis.has_unshown_guard) {
            let end = bases.peek().map_or(range.end, |(next_start, _)| *next_start);
            indexes.extend((start..end).map(get_index));
        }
    }
    let bases = Vec::from_iter(runs.into_iter().map(|(start, basis, unshown_guard_indexes)| {
        json!({
            "first_index": get_index(start),
            "first_sequence": basis.first_undecided_sequence,
            "epoch": basis.position.epoch.cast_signed(),
            "lsn": basis.position.lsn,
            "unshown_guard_indexes": unshown_guard_indexes,
            "precedes_unshown_guard": basis.precedes_unshown_guard,
        })
    }));
    (!bases.is_empty()).then(|| bases.into())
}

impl<'a> Call<'a> {
    #[cfg_attr(not(feature = "test-faults"), expect(unused_variables))]
    pub fn new(transaction: &'a super::Transaction, options: &crate::Options) -> Self {
        let (request, range) = (&transaction.get_payload().request, transaction.get_range());
        let mut writes = WriteArrays::default();
        range.clone().for_each(|index| writes.add_write(request, index));
        Self {
            request,
            first_sequence: request.first_sequence as i64 + range.start as i64,
            lock_keys: transaction.get_lock_keys(),
            is_serializable: transaction.is_serializable(),
            writes,
            bases: encode_bases(request, &range),
            #[cfg(feature = "test-faults")]
            faults: options.faults,
        }
    }

    /// Makes one attempt at the transaction, and keeps `plain_mutation_ids` up to date.
    pub async fn run(
        &self,
        session: &mut DatabaseSession,
        attempts: &Attempts,
        plain_mutation_ids: &Mutex<HashSet<i64>>,
    ) -> Result<TransactionResult, Error> {
        let (request, writes) = (self.request, &self.writes);
        let previous = request.previous;
        let parameters: [&(dyn ToSql + Sync); 19] = [
            &&*request.subject,
            &Uuid::from_bytes(request.device_id.0),
            &Uuid::from_bytes(request.stream_id.0),
            &previous.map(|cursor| Uuid::from_bytes(cursor.stream_id.0)),
            &previous.map(|cursor| cursor.sequence.try_into().unwrap_or(i64::MAX)),
            &self.first_sequence,
            &request.lost_after_us,
            &&*request.claims_json,
            &self.lock_keys,
            &writes.mutation_ids,
            &writes.argument_offsets,
            &writes.arguments,
            &writes.checks,
            &writes.dependent_indexes,
            &writes.dependency_stream_ids,
            &writes.dependency_sequences,
            &self.bases,
            &json!(attempts.get_diagnoses()),
            &self.is_serializable,
        ];
        #[cfg(feature = "test-faults")]
        if self.faults.skip_deduplication {
            return self.run_without_deduplication(session, &parameters[..18]).await;
        }
        let sql = format!(
            "CALL muster.push_writes({PARAMETERS_SQL}, $19, NULL, NULL, NULL, NULL, NULL, NULL)"
        );
        let statement = session.prepare(&sql).await?;
        let mutation_ids = || writes.mutation_ids.iter().flatten();
        let expects_code = {
            let plain_ids = plain_mutation_ids.lock().unwrap();
            !mutation_ids().all(|id| plain_ids.contains(id))
        };
        // The reset is sent with the call, so that a paused node keeps no lock of the session either.
        let (row, mut reset_result) = tokio::join!(
            biased;
            session.get_client().query_one(&statement, &parameters),
            async { if expects_code { session.reset_state().await } else { Ok(()) } },
        );
        if let Some(row) = row.as_ref().ok().filter(|row| !row.get::<_, bool>(4)) {
            plain_mutation_ids
                .lock()
                .unwrap()
                .extend(row.get::<_, Option<Vec<i64>>>(2).into_iter().flatten());
        } else if !expects_code {
            plain_mutation_ids
                .lock()
                .unwrap()
                .retain(|id| !mutation_ids().any(|other| other == id));
            reset_result = session.reset_state().await;
        }
        session.is_reusable &= reset_result.is_ok();
        Ok(self.read_result(&row?))
    }

    /// Moves the stream back to just before the push, in the transaction that applies it.
    #[cfg(feature = "test-faults")]
    async fn run_without_deduplication(
        &self,
        session: &DatabaseSession,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<TransactionResult, Error> {
        const REWIND_SQL: &str = "
            WITH deletion AS (DELETE FROM muster.rejections WHERE stream_id = $1 AND sequence >= $2)
            UPDATE muster.write_streams SET sequence = $2 - 1 WHERE stream_id = $1 AND sequence >= $2";
        let (client, stream_id) =
            (session.get_client(), Uuid::from_bytes(self.request.stream_id.0));
        client.batch_execute("BEGIN").await?;
        let result = async {
            client.execute(REWIND_SQL, &[&stream_id, &self.first_sequence]).await?;
            let sql = format!("SELECT * FROM muster.apply_push({PARAMETERS_SQL})");
            client.query_one(&sql, parameters).await
        }
        .await;
        client.batch_execute("COMMIT").await?;
        Ok(self.read_result(&result?))
    }

    fn read_result(&self, row: &Row) -> TransactionResult {
        let (status, sequence) = (row.get::<_, &str>(0), row.get::<_, i64>(1).cast_unsigned());
        let stream_id = self.request.stream_id;
        let stop_reason = match status {
            "committed" => None,
            "error" => Some(StopReason::Error),
            "needs_serializable" => Some(StopReason::NeedsSerializable),
            "restore_not_declared" => {
                let cursor = StreamCursor { stream_id, sequence: sequence + 1 };
                let (code, reason) = (status.to_owned(), UNDECLARED_RESTORE_REASON.to_owned());
                let detail = format!("{reason}; if it was restored, run muster restore");
                let wait = Wait { cursor, code, reason };
                return TransactionResult::Ended(PushOutcome::Waiting { wait, detail });
            }
            _ => {
                let previous = self.request.previous.filter(|_| status == "previous_behind");
                let stream_id: StreamId = previous.map_or(stream_id, |cursor| cursor.stream_id);
                let cursor = StreamCursor { stream_id, sequence };
                return TransactionResult::Ended(PushOutcome::Behind(cursor));
            }
        };
        let examined_ids = row.get::<_, Option<Vec<i64>>>(2).into_iter().flatten();
        let commits_alone = (examined_ids.map(|id| DefinitionId(id.to_be_bytes())))
            .zip(row.get::<_, Option<Vec<bool>>>(3).into_iter().flatten())
            .collect();
        // The database's clock can be set back.
        let execution_time = (row.get::<_, Option<f64>>(5))
            .and_then(|time_s| Duration::try_from_secs_f64(time_s).ok());
        TransactionResult::Committed(Progress {
            sequence,
            stop_reason,
            commits_alone,
            execution_time,
        })
    }
}
