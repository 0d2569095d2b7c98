//! The arguments and results of one call of `muster.push`.

use std::ops::Range;

use foldhash::HashSet;
use muster_protocol::{StreamCursor, StreamId, Wait};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::ToSql;
use uuid::Uuid;

use super::Conditions;
use super::exclusion::Sharing;
use super::locks::LockKey;
use super::queue::{Group, Job};
use super::request::{Mutation, PushOutcome, PushRequest};
use crate::Options;
use crate::error::Error;
use crate::pool::DatabaseSession;
use crate::procedures::get_mutation_id;
use crate::sql::escape_nul;

/// The failure of one call makes its whole set run again singly.
const SET_LENGTH_MAX: usize = 64;
/// A serialization failure means that a concurrent write has committed, so the next attempt need not wait.
const SERIALIZATION_RETRY_COUNT_MAX: usize = 32;
const UNDECLARED_RESTORE_REASON: &str =
    "the database lacks a write that was confirmed, and no operator has declared a restore";
const PARAMETERS_SQL: &str = "$1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, \
    $16, $17, $18, $19, $20, $21, $22, $23, $24";

/// The pushes of one transaction, as the parallel arrays that `apply_pushes.sql` describes.
#[derive(Default)]
pub(super) struct Batch {
    subjects: Vec<String>,
    device_ids: Vec<Uuid>,
    stream_ids: Vec<Uuid>,
    previous_stream_ids: Vec<Uuid>,
    previous_sequences: Vec<i64>,
    first_sequences: Vec<i64>,
    mutation_counts: Vec<i32>,
    loss_times: Vec<Option<i64>>,
    push_indexes: Vec<i32>,
    mutation_sequences: Vec<i64>,
    mutation_ids: Vec<Option<i64>>,
    set_lengths: Vec<i32>,
    argument_offsets: Vec<i32>,
    arguments: Vec<Option<String>>,
    codes: Vec<Option<String>>,
    reasons: Vec<Option<String>>,
    checks: Vec<Option<String>>,
    dependent_indexes: Vec<i32>,
    dependency_stream_ids: Vec<Uuid>,
    dependency_sequences: Vec<i64>,
    distinct_mutation_ids: Vec<i64>,
    lock_keys: Vec<LockKey>,
    savepoint_interval: i32,
    claims: Vec<String>,
    /// In the form that `hidden_dependencies.sql` describes.
    bases: Vec<serde_json::Value>,
    has_leading_write: bool,
    /// Its only mutation may be from a lost history, or in doubt after a rejection.
    is_serializable: bool,
    #[cfg(feature = "test-faults")]
    faults: crate::Faults,
}

pub(super) struct BatchOutcome {
    /// One per push.
    pub outcomes: Vec<PushOutcome>,
    /// That of its mutation, if the database has run a batch of one.
    pub sharing: Option<Sharing>,
}

impl Batch {
    pub fn new(group: &Group, options: &Options) -> Self {
        let mut batch = Self {
            lock_keys: group.lock_keys.iter().copied().collect(),
            savepoint_interval: options.push_savepoint_interval.clamp(1, 1 << 16) as i32,
            has_leading_write: group.has_leading_write,
            is_serializable: group.jobs.iter().any(Job::needs_serializable_transaction),
            #[cfg(feature = "test-faults")]
            faults: options.faults,
            ..Self::default()
        };
        for job in &group.jobs {
            let start = batch.codes.len();
            batch.add_push(&job.request, job.range.clone());
            if job.is_leading && (job.range.len() > 1 || group.jobs.len() > 1) {
                batch.checks.resize(batch.checks.len().max(start + 1), None);
                let checks = batch.checks[start].as_deref().and_then(|own| own.parse().ok());
                let mut checks: serde_json::Value = checks.unwrap_or_default();
                checks["is_leading"] = true.into();
                batch.checks[start] = Some(checks.to_string());
            }
            if options.has_set_based_pushes {
                batch.mark_sets(job, start);
            }
        }
        if !batch.bases.is_empty() {
            batch
                .claims
                .push(serde_json::Value::Array(std::mem::take(&mut batch.bases)).to_string());
        }
        batch
    }

    /// Makes sets of `job`'s mutations, which begin at index `start` of the batch. A set has
    /// consecutive calls of one definition with equal claims that update or delete different rows.
    fn mark_sets(&mut self, job: &Job, start: usize) {
        let (mut set_start, mut row_keys) = (start, HashSet::default());
        for (index, request_index) in (start..).zip(job.range.clone()) {
            let Mutation::Run { plan, .. } = &job.request.mutations[request_index] else {
                continue;
            };
            let list_keys = || job.locks.list_row_keys(request_index..request_index + 1);
            let list_claims = |index: usize| {
                let arguments = &self.arguments[self.argument_offsets[index] as usize..];
                let pairs = plan.parameters.iter().zip(arguments);
                pairs.filter(|(parameter, _)| parameter.is_claim).map(|(_, argument)| argument)
            };
            let is_plain = |index: usize| {
                let conditions = job.request.conditions.get(&(job.range.start + index - start));
                self.codes[index].is_none() && conditions.is_none_or(Conditions::can_run_in_set)
            };
            let set_length = self.set_lengths[set_start] as usize;
            if set_start + set_length == index
                && set_length < SET_LENGTH_MAX
                && self.mutation_ids[set_start] == self.mutation_ids[index]
                && [set_start, index].iter().all(|&index| is_plain(index))
                && list_claims(set_start).eq(list_claims(index))
                && !list_keys().any(|key| row_keys.contains(&key))
            {
                self.set_lengths[set_start] += 1;
            } else {
                set_start = index;
                row_keys.clear();
            }
            row_keys.extend(list_keys());
        }
    }

    /// Adds the mutations of `request` with the indexes in `range`.
    fn add_push(&mut self, request: &PushRequest, range: Range<usize>) {
        let previous = request
            .previous
            .unwrap_or(StreamCursor { stream_id: StreamId::default(), sequence: 0 });
        self.subjects.push(request.subject.to_string());
        self.claims.push(request.claims_json.to_string());
        self.device_ids.push(Uuid::from_bytes(request.device_id.0));
        self.stream_ids.push(Uuid::from_bytes(request.stream_id.0));
        self.previous_stream_ids.push(Uuid::from_bytes(previous.stream_id.0));
        self.previous_sequences.push(previous.sequence.try_into().unwrap_or(i64::MAX));
        self.first_sequences.push(request.first_sequence as i64 + range.start as i64);
        self.mutation_counts.push(range.len() as i32);
        self.loss_times.push(request.lost_after_us);
        self.add_bases(request, &range);
        for index in range {
            self.push_indexes.push(self.subjects.len() as i32);
            self.mutation_sequences.push(request.first_sequence as i64 + index as i64);
            self.set_lengths.push(1);
            self.add_mutation(&request.mutations[index]);
            if let Some(conditions) = request.conditions.get(&index) {
                self.add_conditions(&request.mutations[index], conditions);
            }
        }
    }

    /// The mutations of `request` in `range` are about to be added.
    fn add_bases(&mut self, request: &PushRequest, range: &Range<usize>) {
        let mut end = range.end;
        for (&start, basis) in request.bases.range(..range.end).rev() {
            let start = start.max(range.start);
            if start == end {
                break;
            }
            let [first_index, last_index] =
                [start + 1, end].map(|own| self.codes.len() + own - range.start);
            self.bases.push(serde_json::json!({
                "first_index": first_index,
                "last_index": last_index,
                "first_sequence": basis.first_undecided_sequence,
                "epoch": basis.position.epoch.cast_signed(),
                "lsn": basis.position.lsn,
                "has_unshown_guard": basis.has_unshown_guard,
                "precedes_unshown_guard": basis.precedes_unshown_guard,
            }));
            end = start;
        }
    }

    /// `mutation` is the last one of the batch.
    fn add_conditions(&mut self, mutation: &Mutation, conditions: &Conditions) {
        let Mutation::Run { plan, parameters } = mutation else { return };
        for cursor in &conditions.dependencies {
            self.dependent_indexes.push(self.codes.len() as i32);
            self.dependency_stream_ids.push(Uuid::from_bytes(cursor.stream_id.0));
            self.dependency_sequences.push(cursor.sequence.cast_signed());
        }
        if let Some(checks) = conditions.encode_checks(plan, parameters) {
            self.checks.resize(self.codes.len() - 1, None);
            self.checks.push(Some(checks));
        }
    }

    fn add_mutation(&mut self, mutation: &Mutation) {
        let (call, mut rejection) = match mutation {
            Mutation::Run { plan, parameters } => (Some((plan, parameters)), None),
            Mutation::Reject { code, reason, call } => (
                call.as_ref().map(|(plan, parameters)| (plan, parameters)),
                Some((code.clone(), escape_nul(reason))),
            ),
            Mutation::Tombstone => (None, None),
        };
        self.mutation_ids.push(call.map(|(plan, _)| get_mutation_id(plan)));
        self.argument_offsets.push(self.arguments.len() as i32);
        if let Some((plan, values)) = call {
            for (index, parameter) in plan.parameters.iter().enumerate() {
                let value = values.get(index);
                let mut text =
                    value.and_then(|value| value.to_postgres_text(&parameter.value_type));
                // PostgreSQL would refuse the whole batch.
                if let Some(text) = text.as_mut().filter(|text| text.contains('\0')) {
                    *text = escape_nul(text);
                    let reason = format!("argument {} contains a NUL character", parameter.name);
                    rejection.get_or_insert(("22021".to_owned(), reason));
                }
                self.arguments.push(text);
            }
        }
        if let (Some(&Some(id)), None) = (self.mutation_ids.last(), &rejection)
            && !self.distinct_mutation_ids.contains(&id)
        {
            self.distinct_mutation_ids.push(id);
        }
        let (code, reason) = rejection.unzip();
        self.codes.push(code);
        self.reasons.push(reason);
    }

    /// Commits the batch and returns the outcome of each push.
    pub async fn apply(&self, session: &mut DatabaseSession) -> Result<BatchOutcome, Error> {
        let mut retry_count = if self.is_serializable { SERIALIZATION_RETRY_COUNT_MAX } else { 0 };
        loop {
            match self.apply_once(session).await {
                Err(error)
                    if error.get_code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE)
                        && retry_count > 0
                        && session.is_reusable =>
                {
                    retry_count -= 1;
                }
                result => return result,
            }
        }
    }

    async fn apply_once(&self, session: &mut DatabaseSession) -> Result<BatchOutcome, Error> {
        let parameters: [&(dyn ToSql + Sync); 24] = [
            &self.subjects,
            &self.device_ids,
            &self.stream_ids,
            &self.previous_stream_ids,
            &self.previous_sequences,
            &self.first_sequences,
            &self.mutation_counts,
            &self.loss_times,
            &self.push_indexes,
            &self.mutation_sequences,
            &self.mutation_ids,
            &self.set_lengths,
            &self.argument_offsets,
            &self.codes,
            &self.reasons,
            &self.checks,
            &self.arguments,
            &self.dependent_indexes,
            &self.dependency_stream_ids,
            &self.dependency_sequences,
            &self.distinct_mutation_ids,
            &self.lock_keys,
            &self.savepoint_interval,
            &self.claims,
        ];
        #[cfg(feature = "test-faults")]
        if self.faults.skip_deduplication {
            return self.apply_without_deduplication(session, &parameters).await;
        }
        let procedure = if self.is_serializable { "push_serializable" } else { "push" };
        let sql = format!("CALL muster.{procedure}({PARAMETERS_SQL}, NULL, NULL)");
        session.record_column_version().await?;
        let statement = session.prepare(&sql).await?;
        // An exclusive mutation is alone or leading. The reset is sent with the call, so that a
        // paused node keeps no lock of the session either.
        let (row, reset_result) = tokio::join!(
            biased;
            session.get_client().query_one(&statement, &parameters),
            async { if self.mutation_ids.len() == 1 || self.has_leading_write { session.reset_state().await } else { Ok(()) } },
        );
        let row = row.map_err(Error::from);
        session.is_reusable &=
            reset_result.is_ok() && !row.as_ref().is_err_and(Error::is_outdated_session);
        Ok(self.read_outcomes(&row?))
    }

    /// Moves each stream back to just before its push, in the transaction that applies the batch.
    #[cfg(feature = "test-faults")]
    async fn apply_without_deduplication(
        &self,
        session: &DatabaseSession,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<BatchOutcome, Error> {
        const REWIND_SQL: &str = "
            WITH pushes AS (SELECT * FROM unnest($1::uuid[], $2::bigint[]) AS p (id, first)),
            deletion AS (DELETE FROM muster.rejections USING pushes
                         WHERE stream_id = id AND sequence >= first)
            UPDATE muster.write_streams SET sequence = first - 1 FROM pushes
            WHERE stream_id = id AND sequence >= first";
        let client = session.get_client();
        client.batch_execute("BEGIN").await?;
        let result = async {
            client.execute(REWIND_SQL, &[&self.stream_ids, &self.first_sequences]).await?;
            let sql = format!("SELECT * FROM muster.apply_pushes({PARAMETERS_SQL})");
            client.query_one(&sql, parameters).await
        }
        .await;
        client.batch_execute("COMMIT").await?;
        Ok(self.read_outcomes(&result?))
    }

    fn read_outcomes(&self, row: &tokio_postgres::Row) -> BatchOutcome {
        let (statuses, sequences): (Vec<&str>, Vec<i64>) = (row.get(0), row.get(1));
        let sharing = (self.mutation_ids.len() == 1).then(|| match statuses.last().copied() {
            Some("exclusive") => Sharing::Exclusive,
            Some("leading") => Sharing::Leading,
            _ => Sharing::Unrestricted,
        });
        let outcomes = (statuses.into_iter().zip(sequences).enumerate())
            .map(|(index, (status, sequence))| {
                let create_cursor = |ids: &[Uuid]| StreamCursor {
                    stream_id: StreamId(ids[index].into_bytes()),
                    sequence: sequence as u64,
                };
                match status {
                    "committed" => PushOutcome::Committed(create_cursor(&self.stream_ids)),
                    "behind" => PushOutcome::Behind(create_cursor(&self.stream_ids)),
                    "restore_not_declared" => {
                        let StreamCursor { stream_id, sequence } = create_cursor(&self.stream_ids);
                        let cursor = StreamCursor { stream_id, sequence: sequence + 1 };
                        let (code, reason) =
                            (status.to_owned(), UNDECLARED_RESTORE_REASON.to_owned());
                        let detail = format!("{reason}; if it was restored, run muster restore");
                        PushOutcome::Waiting { wait: Wait { cursor, code, reason }, detail }
                    }
                    _ => PushOutcome::Behind(create_cursor(&self.previous_stream_ids)),
                }
            })
            .collect();
        BatchOutcome { outcomes, sharing }
    }
}
