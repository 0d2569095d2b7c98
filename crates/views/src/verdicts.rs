//! A device's stream sequences and rejections.
//!
//! Both are ordinary views on tables of the `muster` schema, which a push writes in the same
//! transaction as its effects. A watermark therefore cannot disagree with a membership.

use std::sync::Arc;

use foldhash::HashSet;
use muster_plan::{QueryPlan, Value, decode_row};
use muster_protocol::{Checkpoint, DeviceId, Position, Receipt, Rejection, StreamId, StreamState};

use crate::ids::{SessionId, ViewId};
use crate::registry::Registry;
use crate::retention::Retention;
use crate::scheduler::Priority;
use crate::verdict_plans::VerdictPlans;
use crate::version::Version;

/// What the sessions of one engine share.
pub(crate) struct VerdictContext {
    pub plans: VerdictPlans,
    row_count_max: usize,
    /// The devices whose verdicts were long. It saves their next sessions a fetch that fails.
    long_device_ids: HashSet<DeviceId>,
}

impl VerdictContext {
    const DEVICE_COUNT_MAX: usize = 100_000;

    pub fn new(row_count_max: usize) -> Self {
        Self { plans: VerdictPlans::new(), row_count_max, long_device_ids: HashSet::default() }
    }
}

/// The rows that a session's views hold.
#[derive(Clone, Copy, PartialEq)]
enum Scope {
    /// All rows of a device with short verdicts.
    Short,
    /// The session's streams, and every rejection of the device.
    EveryRejection,
    /// The session's streams, and their rejections after this sequence of the stream with this index.
    After(usize, u64),
}

/// What one session has told its device about its mutations.
pub(crate) struct Verdicts {
    subject: Value,
    device_id: DeviceId,
    /// `decided_sequence` is the sequence of the last checkpoint.
    streams: Vec<StreamState>,
    scope: Scope,
    /// Whether a view has had more rows than short verdicts do.
    is_long: bool,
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
        context: &VerdictContext,
    ) -> Self {
        Self {
            subject: Value::Text(subject.into()),
            device_id,
            streams,
            scope: Scope::Short,
            is_long: context.long_device_ids.contains(&device_id),
            stream_view: ViewId::default(),
            rejection_view: ViewId::default(),
            sequences: None,
            epoch,
            needs_every_rejection: false,
        }
    }

    /// A view of short verdicts has exceeded its rows.
    pub fn mark_as_long(&mut self, context: &mut VerdictContext) {
        if context.long_device_ids.len() >= VerdictContext::DEVICE_COUNT_MAX {
            context.long_device_ids.clear();
        }
        context.long_device_ids.insert(self.device_id);
        self.is_long = true;
    }

    /// Earlier streams than the first with a backlog get no further verdict. The sequence is rounded down,
    /// so that the view lasts for many writes and is found again by the next connection.
    fn choose_scope(&self, row_count_max: usize) -> Scope {
        if !self.is_long {
            return Scope::Short;
        } else if self.needs_every_rejection {
            return Scope::EveryRejection;
        }
        let index = self.streams.iter().position(StreamState::has_backlog);
        let index = index.unwrap_or(self.streams.len().saturating_sub(1));
        let sequence = self.streams.get(index).map_or(0, |stream| stream.decided_sequence);
        Scope::After(index, sequence - sequence % row_count_max.max(1) as u64)
    }

    /// Subscribes to each of the two views that the session lacks: at first, after a failure, and when it
    /// needs other rows. Call it between [`Self::set_epoch`] and [`Self::refresh`].
    pub fn subscribe(
        &mut self,
        session: SessionId,
        context: &mut VerdictContext,
        registry: &mut Registry,
    ) {
        let views = [self.stream_view, self.rejection_view];
        let row_counts = views.map(|id| {
            Some(
                registry
                    .get_view(id)?
                    .versions
                    .get_latest()
                    .map_or(0, |version| version.entries.len()),
            )
        });
        if !self.is_long && row_counts.iter().any(|count| *count > Some(context.row_count_max)) {
            self.mark_as_long(context);
        }
        let scope = self.choose_scope(context.row_count_max);
        if std::mem::replace(&mut self.scope, scope) == scope && !row_counts.contains(&None) {
            return;
        }
        let subscriber = (session, self.get_priority());
        [self.stream_view, self.rejection_view] =
            self.list_views(&context.plans).map(|(plan, values)| {
                let parameters =
                    [self.subject.clone(), Value::Uuid(self.device_id.0)].into_iter().chain(values);
                registry.subscribe(subscriber, plan, parameters.collect(), false)
            });
        for id in views {
            registry.unsubscribe(session, id, Retention::Unsubscribed);
            registry.remove_if_unsubscribed(id);
        }
    }

    /// The plans of the streams and the rejections, each with the values after the device's id.
    fn list_views<'a>(&self, plans: &'a VerdictPlans) -> [(&'a Arc<QueryPlan>, Vec<Value>); 2] {
        let list_ids = |first_index: usize| {
            Value::Array(
                self.streams[first_index..]
                    .iter()
                    .map(|stream| Value::Uuid(stream.stream_id.0))
                    .collect(),
            )
        };
        match self.scope {
            Scope::Short => {
                [(&plans.short_streams, Vec::new()), (&plans.short_rejections, Vec::new())]
            }
            Scope::EveryRejection => {
                [(&plans.listed_streams, vec![list_ids(0)]), (&plans.all_rejections, Vec::new())]
            }
            Scope::After(index, sequence) => {
                let first_id =
                    self.streams.get(index).map(|stream| stream.stream_id).unwrap_or_default();
                let sequence = Value::Int(sequence.try_into().unwrap_or(i64::MAX));
                let values = vec![list_ids(index), Value::Uuid(first_id.0), sequence];
                [(&plans.listed_streams, vec![list_ids(0)]), (&plans.later_rejections, values)]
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
        debug_assert!(!self.needs_every_rejection || !matches!(self.scope, Scope::After(..)));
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
