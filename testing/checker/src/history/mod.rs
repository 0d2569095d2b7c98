//! The transactions that a shard committed during a run, in commit order. The file has JSON lines:
//! a header, then one line per transaction.

mod key_move;
mod pgoutput;
mod recorder;

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::Path;

use key_move::Switch;
pub use recorder::{
    NAME as RECORDING_NAME, copy_recording_to_standbys, save_history, start_recording,
};
use serde::{Deserialize, Serialize};

use crate::database::{Tuple, quote_identifier};
use crate::error::{CheckError, Result};
use crate::log::Position;

const FORMAT_VERSION: u32 = 1;

/// A database state: the number of the history's transactions that it includes.
pub(crate) type State = usize;

#[derive(Serialize, Deserialize)]
struct Header {
    format_version: u32,
    tables: Vec<Table>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Table {
    pub schema: String,
    pub name: String,
    pub columns: Vec<Column>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Column {
    pub name: String,
    pub is_key: bool,
    pub is_generated: bool,
    /// It is an identity column, or its default calls a function.
    pub has_computed_default: bool,
    /// Its default is the time of the transaction.
    #[serde(default)]
    pub has_time_default: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Transaction {
    /// The end of the commit record.
    pub lsn: u64,
    /// The commit time in microseconds since the Unix epoch.
    pub time_us: u64,
    pub changes: Vec<Change>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Change {
    /// An index into [`History::tables`].
    pub table: usize,
    pub old: Option<Tuple>,
    pub new: Option<Tuple>,
}

/// The rows of one table that differ between two states, each in the earlier and in the later one.
pub(crate) type TableDifference<'a> = Vec<[Option<&'a Tuple>; 2]>;

/// Invariant: the transactions ascend by `lsn`, on each side of `switch`.
pub(crate) struct History {
    pub tables: Vec<Table>,
    pub transactions: Vec<Transaction>,
    /// For each transaction, the latest commit time up to it. Commit times are not in WAL order.
    latest_times_us: Vec<u64>,
    switch: Option<Switch>,
}

impl Table {
    pub fn format_name(&self) -> String {
        format!("{}.{}", quote_identifier(&self.schema), quote_identifier(&self.name))
    }

    pub fn find_column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    pub fn get_key_columns(&self) -> impl Iterator<Item = &Column> + Clone {
        self.columns.iter().filter(|column| column.is_key)
    }

    pub fn is_internal(&self) -> bool {
        self.schema == "muster"
    }

    pub fn get_key<'a>(&self, tuple: &'a Tuple) -> Vec<&'a Option<String>> {
        let values = self.columns.iter().zip(tuple);
        values.filter_map(|(column, value)| column.is_key.then_some(value)).collect()
    }
}

impl History {
    pub fn load(path: &Path) -> Result<Self> {
        let create_error = |error| CheckError::History(format!("{}: {error}", path.display()));
        let mut lines =
            BufReader::new(File::open(path).map_err(CheckError::for_file(path))?).lines();
        let first_line = lines.next().transpose().map_err(CheckError::for_file(path))?;
        let header: Header =
            serde_json::from_str(&first_line.unwrap_or_default()).map_err(create_error)?;
        if header.format_version != FORMAT_VERSION {
            return Err(CheckError::History(format!(
                "{} has format version {}; expected {FORMAT_VERSION}",
                path.display(),
                header.format_version
            )));
        }
        let transactions = lines.map(|line| {
            serde_json::from_str(&line.map_err(CheckError::for_file(path))?).map_err(create_error)
        });
        Ok(Self::new(header.tables, transactions.collect::<Result<_>>()?))
    }

    fn new(tables: Vec<Table>, transactions: Vec<Transaction>) -> Self {
        let latest_times_us = transactions.iter().scan(0, |latest_us, transaction| {
            *latest_us = transaction.time_us.max(*latest_us);
            Some(*latest_us)
        });
        Self { tables, latest_times_us: latest_times_us.collect(), transactions, switch: None }
    }

    /// The last state all of whose transactions were committed before `time_us`.
    pub fn get_state_at(&self, time_us: u64) -> State {
        self.latest_times_us.partition_point(|&latest_us| latest_us < time_us)
    }

    /// A position on the target of a move from before it had the key is state 0.
    pub fn get_state(&self, Position { epoch, lsn }: Position) -> State {
        let count_transactions = |all: &[Transaction]| all.partition_point(|item| item.lsn <= lsn);
        let Some(switch) = &self.switch else { return count_transactions(&self.transactions) };
        let (source, target) = self.transactions.split_at(switch.state);
        match count_transactions(target) {
            _ if !switch.target_epochs.contains(&epoch) => count_transactions(source),
            0 => 0,
            count => switch.state + count,
        }
    }

    pub fn get_changes(&self, states: Range<State>) -> impl Iterator<Item = &Change> {
        self.transactions[states].iter().flat_map(|transaction| &transaction.changes)
    }

    /// The net effect on `table` of the transactions that lead to `states`.
    pub fn merge_table_changes(&self, table: usize, states: &[State]) -> TableDifference<'_> {
        let changes = states.iter().flat_map(|&state| self.get_changes(state - 1..state));
        let changes = changes.filter(|change| change.table == table);
        self.merge_changes(changes).remove(&table).unwrap_or_default()
    }

    /// The net effect of `changes` on each of the application's tables.
    pub fn merge_changes<'a>(
        &self,
        changes: impl Iterator<Item = &'a Change>,
    ) -> BTreeMap<usize, TableDifference<'a>> {
        let mut rows = HashMap::<_, (Option<&Tuple>, Option<&Tuple>)>::new();
        for change in changes.filter(|change| !self.tables[change.table].is_internal()) {
            let get_key = |tuple| (change.table, self.tables[change.table].get_key(tuple));
            if let Some(old) = &change.old {
                rows.entry(get_key(old)).or_insert((Some(old), None)).1 = None;
            }
            if let Some(new) = &change.new {
                rows.entry(get_key(new)).or_default().1 = Some(new);
            }
        }
        let mut differences = BTreeMap::<_, TableDifference>::new();
        for ((table, _), (old, new)) in rows.into_iter().filter(|(_, (old, new))| old != new) {
            differences.entry(table).or_default().push([old, new]);
        }
        differences
    }
}
