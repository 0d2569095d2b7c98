//! What the history says about devices' writes: the changes of `muster.write_streams` and
//! `muster.rejections`.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use crate::database::Tuple;
use crate::error::{CheckError, Result};
use crate::history::{Change, History, State, Table};

/// One transaction's advance of one write stream.
pub(crate) struct Push {
    /// The first state that includes it.
    pub state: State,
    pub stream_id: String,
    /// Empty if the transaction only took the stream over from another shard.
    pub sequences: RangeInclusive<u64>,
}

#[derive(Default)]
pub(crate) struct Stream {
    pub subject: String,
    /// Indexes into [`Streams::pushes`], ascending.
    pushes: Vec<usize>,
    pub last_sequence: u64,
    /// The code of each rejection, by sequence.
    pub rejections: HashMap<u64, String>,
    /// The first state at which the sequence went back, so that writes could be applied again.
    pub regression: Option<State>,
}

#[derive(Default)]
pub(crate) struct Streams {
    /// In the order in which they were applied.
    pub pushes: Vec<Push>,
    pub by_id: HashMap<String, Stream>,
    /// The ids of each subject's streams, in the order of their first pushes.
    pub ids_by_subject: HashMap<String, Vec<String>>,
}

fn get_field<T: std::str::FromStr>(table: &Table, tuple: &Tuple, name: &str) -> Result<T> {
    let text = table.find_column(name).and_then(|index| tuple[index].as_ref());
    (text.and_then(|text| text.parse().ok()))
        .ok_or_else(|| CheckError::History(format!("a row of {} has no valid {name}", table.name)))
}

impl Streams {
    pub fn load(history: &History) -> Result<Self> {
        let mut streams = Self::default();
        for (state, transaction) in (1..).zip(&history.transactions) {
            let is_routing = |change: &Change| {
                let table = &history.tables[change.table];
                table.is_internal() && ["shard_keys", "shard_devices"].contains(&&*table.name)
            };
            let is_takeover = transaction.changes.iter().any(is_routing);
            for change in transaction.changes.iter().filter(|change| !is_routing(change)) {
                let table = &history.tables[change.table];
                let Some(row) = change.new.as_ref().filter(|_| table.is_internal()) else {
                    continue;
                };
                let stream_id: String = get_field(table, row, "stream_id")?;
                let sequence = get_field(table, row, "sequence")?;
                let stream = streams.by_id.entry(stream_id.clone()).or_default();
                if stream.subject.is_empty() {
                    stream.subject = get_field(table, row, "subject")?;
                    let ids = streams.ids_by_subject.entry(stream.subject.clone()).or_default();
                    ids.push(stream_id.clone());
                }
                if table.name == "rejections" {
                    stream.rejections.insert(sequence, get_field(table, row, "code")?);
                } else if sequence < stream.last_sequence {
                    stream.regression.get_or_insert(state);
                } else if sequence > stream.last_sequence {
                    stream.pushes.push(streams.pushes.len());
                    let last_sequence = if is_takeover { sequence } else { stream.last_sequence };
                    let sequences = last_sequence + 1..=sequence;
                    streams.pushes.push(Push { state, stream_id, sequences });
                    stream.last_sequence = sequence;
                }
            }
        }
        Ok(streams)
    }

    /// The index of the push that decided a write.
    pub fn find_push(&self, stream_id: &str, sequence: u64) -> Option<usize> {
        let pushes = &self.by_id.get(stream_id)?.pushes;
        let count = pushes.partition_point(|&index| *self.pushes[index].sequences.end() < sequence);
        pushes.get(count).copied().filter(|&index| self.pushes[index].sequences.contains(&sequence))
    }
}
