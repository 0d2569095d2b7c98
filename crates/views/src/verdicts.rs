//! A device's stream sequences and rejections.
//!
//! Both are ordinary views on tables of the `muster` schema, which a push writes in the same
//! transaction as its effects. A watermark therefore cannot disagree with a membership.

use std::sync::Arc;

use muster_plan::{
    Collation, Column, ColumnRef, CompareOperator, Comparison, DefinitionId, Expr, Field, Output,
    Parameter, QualifiedName, QueryPlan, SortKey, Source, Table, Type, Value, decode_row,
};
use muster_protocol::{Checkpoint, DeviceId, Position, Receipt, Rejection, StreamId, StreamState};

use crate::ids::{REJECTIONS_PLAN_ID, STREAMS_PLAN_ID, SessionId, ViewId};
use crate::registry::Registry;
use crate::retention::Retention;
use crate::scheduler::Priority;
use crate::version::Version;

pub(crate) struct VerdictPlans {
    pub streams: Arc<QueryPlan>,
    rejections: Arc<QueryPlan>,
}

impl VerdictPlans {
    pub fn new() -> Self {
        let text_columns = [("code", Type::Text(None)), ("reason", Type::Text(None))];
        let decisions_column = [("decisions", Type::Array(Type::Int8.into()))];
        Self {
            streams: create_plan(STREAMS_PLAN_ID, "write_streams", 1, &decisions_column),
            rejections: create_plan(REJECTIONS_PLAN_ID, "rejections", 2, &text_columns),
        }
    }
}

/// `SELECT stream_id, sequence, extra_columns FROM muster.TABLE WHERE subject = $1 AND device_id = $2`,
/// keyed and ordered by its first `key_field_count` fields.
fn create_plan(
    id: [u8; 8],
    table_name: &str,
    key_field_count: usize,
    extra_columns: &[(&str, Type)],
) -> Arc<QueryPlan> {
    let common_columns = [
        ("subject", Type::Text(None)),
        ("device_id", Type::Uuid),
        ("stream_id", Type::Uuid),
        ("sequence", Type::Int8),
    ];
    let columns: Vec<Column> = (common_columns.iter().chain(extra_columns))
        .map(|(name, value_type)| Column {
            name: (*name).into(),
            value_type: value_type.clone(),
            is_nullable: *name == "decisions",
        })
        .collect();
    let read_column = |column| Expr::Column(ColumnRef { source: 0, column });
    let (parameters, filter) = (columns.iter().take(2).enumerate())
        .map(|(index, Column { name, value_type, .. })| {
            let comparison = Comparison {
                operator: CompareOperator::Equal,
                operand_type: value_type.clone(),
                collation: Collation::C,
            };
            let (left, right) = (read_column(index).into(), Expr::Parameter(index).into());
            (
                Parameter {
                    name: name.clone(),
                    value_type: value_type.clone(),
                    is_claim: true,
                    has_literal_dots: false,
                    device_value: None,
                },
                Expr::Compare { comparison, left, right },
            )
        })
        .unzip();
    let fields: Vec<Field> = (columns.iter().enumerate().skip(2))
        .map(|(index, column)| Field {
            name: column.name.clone(),
            expr: read_column(index),
            value_type: column.value_type.clone(),
            is_nullable: column.is_nullable,
        })
        .collect();
    let order = (fields.iter().take(key_field_count).enumerate())
        .map(|(index, field)| SortKey {
            index,
            value_type: field.value_type.clone(),
            collation: Collation::C,
            is_descending: false,
            nulls_first: false,
        })
        .collect();
    let table = Table {
        name: QualifiedName::new("muster", table_name),
        columns,
        key: (0..2 + key_field_count).collect(),
    };
    Arc::new(QueryPlan {
        id: DefinitionId(id),
        name: table_name.into(),
        parameters,
        sources: vec![Source {
            table,
            link: None,
            filter,
            residual: Vec::new(),
            non_null_columns: Vec::new(),
        }],
        key_fields: (0..key_field_count).collect(),
        output: Output::Rows { column_count: fields.len() },
        fields,
        order,
        limit: None,
        parent: None,
        hashing: None,
        generated_columns: Vec::new(),
        reexecution: None,
        derived_orders: Vec::new(),
        spare_count: None,
    })
}

/// What one session has told its device about its mutations.
pub(crate) struct Verdicts {
    parameters: Arc<[Value]>,
    /// `decided_sequence` is the sequence of the last checkpoint.
    streams: Vec<StreamState>,
    stream_view: ViewId,
    rejection_view: ViewId,
    /// The stream view's version that was read last, and its sequence of each of `streams`.
    sequences: Option<(Arc<Version>, Vec<u64>)>,
    /// The epoch whose rejections the device has, or will have with the next checkpoint.
    epoch: Option<u64>,
    needs_every_rejection: bool,
}

impl Verdicts {
    pub fn new(
        subject: &str,
        device_id: DeviceId,
        streams: Vec<StreamState>,
        epoch: Option<u64>,
    ) -> Self {
        Self {
            parameters: [Value::Text(subject.into()), Value::Uuid(device_id.0)].into(),
            streams,
            stream_view: ViewId::default(),
            rejection_view: ViewId::default(),
            sequences: None,
            epoch,
            needs_every_rejection: false,
        }
    }

    /// Subscribes to each of the two views that does not exist, at first or after a failure.
    pub fn subscribe(&mut self, session: SessionId, plans: &VerdictPlans, registry: &mut Registry) {
        let subscriber = (session, self.get_priority());
        let views = [
            (&mut self.stream_view, &plans.streams),
            (&mut self.rejection_view, &plans.rejections),
        ];
        for (view, plan) in views {
            if registry.get_view(*view).is_none() {
                *view = registry.subscribe(subscriber, plan, self.parameters.clone(), false);
            }
        }
    }

    pub fn unsubscribe(&self, session: SessionId, registry: &mut Registry) {
        registry.unsubscribe(session, self.stream_view, Retention::Disconnected);
        registry.unsubscribe(session, self.rejection_view, Retention::Disconnected);
    }

    /// The priority of the session's hydrations.
    pub fn get_priority(&self) -> Priority {
        match self.streams.iter().any(StreamState::has_backlog) {
            true => Priority::Urgent,
            false => Priority::Normal,
        }
    }

    pub fn has_view(&self, view: ViewId) -> bool {
        view == self.stream_view || view == self.rejection_view
    }

    /// Reads the sequences at the released position. Returns the rejections' version, or `None` if
    /// one of the views is not ready.
    pub fn refresh(&mut self, registry: &mut Registry) -> Option<Arc<Version>> {
        let version = registry.publish(self.stream_view)?;
        if self.sequences.as_ref().is_none_or(|(known, _)| !Arc::ptr_eq(known, &version)) {
            let mut sequences = vec![0; self.streams.len()];
            for (index, sequence, _) in self.decode_streams(&version) {
                sequences[index] = sequence;
            }
            self.sequences = Some((version, sequences));
        }
        registry.publish(self.rejection_view)
    }

    /// After a restore, a late push can decide a mutation again without the device ever seeing the
    /// lower sequence. So the first checkpoint of another epoch repeats every rejection. It is due
    /// even if there is none, because the device may have reported one that the restore has undone.
    pub fn set_epoch(&mut self, epoch: u64) {
        self.needs_every_rejection |= self.epoch.replace(epoch) != Some(epoch);
    }

    pub fn has_changes(&self) -> bool {
        self.needs_every_rejection
            || self.pair_sequences().any(|(stream, sequence)| sequence != stream.decided_sequence)
    }

    /// Whether every mutation that the device had when it connected is decided.
    pub fn is_backlog_decided(&self) -> bool {
        self.pair_sequences().all(|(stream, sequence)| sequence >= stream.last_sequence)
    }

    /// The mutations that were decided since the last checkpoint, and those of the backlog that remain.
    pub fn count_backlog_progress(&self) -> [u64; 2] {
        self.pair_sequences().fold([0u64, 0u64], |[decided, remaining], (stream, sequence)| {
            [
                decided.saturating_add(sequence.saturating_sub(stream.decided_sequence)),
                remaining.saturating_add(stream.last_sequence.saturating_sub(sequence)),
            ]
        })
    }

    pub fn get_sequences(&self) -> Vec<u64> {
        self.pair_sequences().map(|(_, sequence)| sequence).collect()
    }

    /// A checkpoint that names no subscription, with the verdicts after those of the previous one.
    pub fn take_changes(
        &mut self,
        position: Position,
        time_ms: u64,
        rejection_version: &Version,
    ) -> Checkpoint {
        let sequences = self.get_sequences();
        let (mut rejections, mut receipts) = (Vec::new(), Vec::new());
        let has_every_rejection = self.needs_every_rejection;
        if self.has_changes() {
            let rows = self.sequences.iter().flat_map(|(version, _)| self.decode_streams(version));
            for (index, sequence, decisions) in rows {
                add_receipts(&self.streams[index], sequence, &decisions, &mut receipts);
            }
            let is_needed = |rejection: &Rejection| {
                let is_new = |stream: &StreamState| {
                    stream.stream_id == rejection.stream_id
                        && rejection.sequence > stream.decided_sequence
                };
                self.needs_every_rejection || self.streams.iter().any(is_new)
            };
            let rows = rejection_version.entries.iter().map(|entry| entry.get_row());
            rejections.extend(rows.filter_map(decode_rejection).filter(is_needed));
        }
        self.needs_every_rejection = false;
        for (stream, &sequence) in self.streams.iter_mut().zip(&sequences) {
            stream.decided_sequence = sequence;
        }
        let (updates, unchanged) = (Vec::new(), Vec::new());
        Checkpoint {
            position,
            time_ms,
            sequences,
            rejections,
            has_every_rejection,
            receipts,
            updates,
            unchanged,
        }
    }

    fn pair_sequences(&self) -> impl Iterator<Item = (&StreamState, u64)> {
        let sequences = self.sequences.iter().flat_map(|(_, sequences)| sequences);
        self.streams.iter().zip(sequences.copied())
    }

    /// The rows of this session's streams, as (stream index, sequence, decisions).
    fn decode_streams(&self, version: &Version) -> impl Iterator<Item = (usize, u64, Value)> {
        version.entries.iter().filter_map(|entry| {
            let values = decode_row(entry.get_row()).ok()?;
            let [Value::Uuid(id), Value::Int(sequence), ref decisions] = values[..] else {
                return None;
            };
            let index = self.streams.iter().position(|stream| stream.stream_id == StreamId(id))?;
            Some((index, sequence.cast_unsigned(), decisions.clone()))
        })
    }
}

/// Appends the unsigned receipts of the mutations up to `last_sequence` that the device has no verdict
/// on. `decisions` has the first sequence and the time of the stream's last transactions, newest first.
fn add_receipts(
    stream: &StreamState,
    mut last_sequence: u64,
    decisions: &Value,
    receipts: &mut Vec<Receipt>,
) {
    let Value::Array(decisions) = decisions else { return };
    let exact = decisions.as_chunks().0.iter().filter_map(|pair| match *pair {
        [Value::Int(sequence), Value::Int(time)] => Some((sequence.cast_unsigned(), time, true)),
        _ => None,
    });
    let older = exact.clone().next_back().map(|(_, time, _)| (1, time, false));
    for (first_sequence, decided_at_us, is_time_exact) in exact.chain(older) {
        let first_sequence = first_sequence.max(stream.decided_sequence.saturating_add(1));
        if first_sequence <= last_sequence {
            let (stream_id, proof) = (stream.stream_id, Default::default());
            receipts.push(Receipt {
                stream_id,
                first_sequence,
                last_sequence,
                decided_at_us,
                is_time_exact,
                proof,
            });
            last_sequence = first_sequence - 1;
        }
    }
}

fn decode_rejection(row: &[u8]) -> Option<Rejection> {
    let values = decode_row(row).ok()?;
    let [Value::Uuid(id), Value::Int(sequence), Value::Text(code), Value::Text(reason)] =
        &values[..]
    else {
        return None;
    };
    let (stream_id, sequence) = (StreamId(*id), sequence.cast_unsigned());
    Some(Rejection { stream_id, sequence, code: code.to_string(), reason: reason.to_string() })
}
