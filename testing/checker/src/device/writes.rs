//! Reconstructs a device's writes from its log, and checks that each was decided and reported (P1).

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use serde_json::Value;

use super::{Position, Snapshot};
use crate::application::{Mutation, MutationStatement, Query};
use crate::error::{CheckError, Result};
use crate::history::State;
use crate::interface::{CheckReport, Rule};
use crate::log::{Event, JsonObject, LocalId, Record, Start, StoreOrigin};
use crate::shard::{Shard, merge_parameters};

pub(crate) struct Write {
    pub device: u32,
    pub time_us: u64,
    pub local_id: LocalId,
    pub mutation: Arc<Mutation>,
    pub parameters: JsonObject,
    /// The device's last token has other claims.
    pub has_outdated_claims: bool,
    pub stream_id: String,
    pub sequence: u64,
    /// The index of the push that decided it.
    pub push: Option<usize>,
    /// The first state that has its verdict, or `State::MAX`.
    pub decided_state: State,
    pub rejection_code: Option<String>,
    /// The write whose value its guard compares with an argument, if that write was pending when
    /// this one was made and was then rejected.
    pub rests_on: OnceLock<LocalId>,
    /// It compares such a value, and no result had reflected that rejection when the application made it.
    pub follows_unshown_rejection: OnceLock<bool>,
    pub context: OnceLock<WriteContext>,
}

/// What a device held when it made a write.
pub(crate) struct WriteContext {
    /// The results that have rows.
    pub results: Vec<Arc<Snapshot>>,
    /// The positions that the write's images can be from: those of the device's results, and those
    /// of the pending writes that name the same row.
    pub image_positions: Vec<Position>,
    /// The write before it in the store, with its own context.
    pub previous: Option<Arc<Write>>,
}

impl Write {
    /// Whether a parameter that may name a row has the same value in both writes.
    pub fn shares_argument(&self, other: &Self) -> bool {
        self.parameters.iter().any(|(name, value)| {
            !name.starts_with("auth_")
                && (value.is_string() || value.is_number())
                && other.parameters.get(name) == Some(value)
        })
    }

    /// Whether its guard compares an argument with a column that `earlier` assigned in that row.
    pub fn reads_value_of(&self, earlier: &Self) -> bool {
        self.mutation.statements.iter().any(|statement| {
            earlier.mutation.statements.iter().any(|other| {
                statement.table == other.table
                    && statement.guarded_columns.iter().any(|&c| other.find_assignment(c).is_some())
                    && self
                        .get_key(statement)
                        .is_some_and(|key| earlier.get_key(other) == Some(key))
            })
        })
    }

    fn get_key(&self, statement: &MutationStatement) -> Option<Vec<&Value>> {
        statement.key_parameters.as_ref()?.iter().map(|name| self.parameters.get(name)).collect()
    }

    pub fn is_rejected(&self) -> bool {
        self.rejection_code.is_some()
    }

    pub fn affects_query(&self, query: &Query) -> bool {
        self.mutation.statements.iter().any(|statement| query.reads_table(statement.table))
    }
}

impl Drop for WriteContext {
    /// Unlinks the chain of earlier writes without recursion.
    fn drop(&mut self) {
        let mut previous = self.previous.take();
        while let Some(mut write) = previous.and_then(Arc::into_inner) {
            previous = write.context.get_mut().and_then(|context| context.previous.take());
        }
    }
}

impl std::fmt::Display for Write {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let parameters = serde_json::Value::from(self.parameters.clone());
        write!(formatter, "write {} ({} {parameters})", self.local_id, self.mutation.name)
    }
}

/// Whether the store has the write `local_id`, whose outcome a killed process did not log.
/// `records` begins with the next process's `Start`. `None` if they do not tell.
fn infer_saved(records: &[Record], local_id: LocalId) -> Option<bool> {
    for record in records {
        match &record.event {
            Event::Start(start) if start.store != StoreOrigin::Kept => return None,
            Event::WriteSaved { local_id: next_id, .. } => return Some(*next_id > local_id),
            Event::Checkpoint { watermark, .. } if *watermark >= local_id => return Some(true),
            _ => {}
        }
    }
    None
}

/// Returns each saved write with the index of the record from which the store is known to have it.
pub(super) fn list_writes(shard: &Shard, records: &[Record]) -> Result<Vec<(usize, Arc<Write>)>> {
    let mut starts = records.iter().filter_map(|record| match &record.event {
        Event::Start(start) => Some(start),
        _ => None,
    });
    let Some(last_start) = starts.next_back() else { return Ok(Vec::new()) };
    let logged_ids: HashSet<&str> = (records.iter())
        .filter_map(|record| match &record.event {
            Event::WriteSaved { stream_id, .. } => Some(stream_id.as_str()),
            _ => None,
        })
        .collect();
    let stream_ids = shard.streams.ids_by_subject.get(&last_start.subject).into_iter().flatten();
    let mut unlogged_ids = stream_ids.filter(|id| !logged_ids.contains(id.as_str())).peekable();

    let mut writes = Vec::new();
    let (mut attempt, mut last_id) = (None, 0);
    // The stream of the current process, and its last sequence.
    let mut stream: Option<(&str, u64)> = None;
    for (index, record) in records.iter().enumerate() {
        let mut saved = None;
        match &record.event {
            Event::WriteAttempt { .. } => attempt = Some(record),
            Event::WriteFailed { .. } => attempt = None,
            Event::WriteSaved { local_id, stream_id, sequence } => {
                stream = Some((stream_id, *sequence));
                saved = Some((*local_id, stream_id.as_str(), *sequence));
            }
            Event::Start(_) if attempt.is_some() => {
                let (stream_id, last_sequence) =
                    stream.unwrap_or_else(|| (unlogged_ids.peek().map_or("", |id| id.as_str()), 0));
                let is_decided = shard.streams.find_push(stream_id, last_sequence + 1).is_some();
                if infer_saved(&records[index..], last_id + 1).unwrap_or(is_decided) {
                    saved = Some((last_id + 1, stream_id, last_sequence + 1));
                    unlogged_ids.next_if(|_| stream.is_none());
                }
            }
            _ => {}
        }
        if let Some(identity) = saved {
            last_id = identity.0;
            writes.push((index, create_write(shard, last_start, attempt.take(), identity)?));
        }
        if let Event::Start(start) = &record.event {
            (attempt, stream) = (None, None);
            last_id = last_id.min(get_last_kept_id(start.store));
        }
    }
    Ok(writes)
}

/// The writes after this one were only on a disk that was wiped or replaced.
pub(super) fn get_last_kept_id(store: StoreOrigin) -> LocalId {
    match store {
        StoreOrigin::Empty => 0,
        StoreOrigin::Kept => LocalId::MAX,
        StoreOrigin::Restored { last_local_id } => last_local_id,
    }
}

fn create_write(
    shard: &Shard,
    last_start: &Start,
    attempt: Option<&Record>,
    (local_id, stream_id, sequence): (LocalId, &str, u64),
) -> Result<Arc<Write>> {
    let device = last_start.device;
    let Some(Record { time_us, event: Event::WriteAttempt { mutation, arguments, claims } }) =
        attempt
    else {
        return Err(CheckError::Input(format!(
            "write {local_id} of device {device} has no attempt"
        )));
    };
    let mutation = (shard.application.mutations.get(mutation))
        .ok_or_else(|| CheckError::Input(format!("mutations.sql has no mutation {mutation}")))?;
    let push = shard.streams.find_push(stream_id, sequence);
    let stream = shard.streams.by_id.get(stream_id);
    Ok(Arc::new(Write {
        device,
        time_us: *time_us,
        local_id,
        mutation: mutation.clone(),
        parameters: merge_parameters(arguments.clone(), claims),
        has_outdated_claims: *claims != last_start.claims,
        stream_id: stream_id.to_owned(),
        sequence,
        push,
        decided_state: push.map_or(State::MAX, |index| shard.streams.pushes[index].state),
        rejection_code: stream.and_then(|stream| stream.rejections.get(&sequence).cloned()),
        rests_on: OnceLock::new(),
        follows_unshown_rejection: OnceLock::new(),
        context: OnceLock::new(),
    }))
}

/// `writes` are those of the device's last store, in order.
pub(super) fn check_outcomes(
    writes: &[Arc<Write>],
    reported_ids: &HashSet<LocalId>,
    report: &mut CheckReport,
) {
    let mut last_push = Some(0);
    for write in writes {
        let problem = match (write.push, &write.rejection_code) {
            (None, _) => Some("was saved, but the database neither applied nor rejected it".into()),
            (Some(push), _) if last_push.is_none_or(|last| push < last) => {
                Some("was decided before the write that precedes it on the device".into())
            }
            (_, Some(code)) if !reported_ids.contains(&write.local_id) => {
                Some(format!("was rejected with {code}, but the device did not report that"))
            }
            _ => None,
        };
        last_push = write.push;
        if let (Some(id), Some(_), None) = (write.rests_on.get(), write.push, &write.rejection_code)
        {
            let message = format!("{write} was applied, but rests on the rejected write {id}");
            report.add_violation(Rule::Dependency, write.device, write.time_us, message);
        }
        if let Some(problem) = problem {
            report.add_violation(
                Rule::ExactlyOnce,
                write.device,
                write.time_us,
                format!("{write} {problem}"),
            );
        }
    }
}
