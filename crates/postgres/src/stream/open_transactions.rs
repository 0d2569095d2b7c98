//! Collects the transactions that the server sends before they end (journal/bulk-transactions.md).
//!
//! The server sends a large transaction in *blocks* while it runs, and other commits between them. At
//! its commit it becomes the same events as any other, so nothing downstream sees an open transaction.

use std::collections::{BTreeSet, VecDeque};

use bytes::{BufMut, Bytes};
use foldhash::{HashMap, HashSet};
use muster_plan::{Type, Value};
use muster_stream::RowSummary;
use tokio_postgres::Client;

use super::decoder::estimate_row_size;
use super::event::{Commit, Event};
use super::pgoutput::{
    Datum, Message, Tuple, create_truncation, get_changed_relation, get_described_relation,
    parse_message,
};
use crate::error::{Error, run_with_timeout};
use crate::pool::CONTROL_TIMEOUT;

/// The summaries may take the rows' limit divided by this.
const SUMMARY_DIVISOR: usize = 8;

/// The subtransactions among `$1` that were rolled back, and with `false` those whose status the server
/// has forgotten. One of a commit that is not visible yet is still in progress.
const ROLLBACKS_SQL: &str = "
    SELECT id::oid, status IS NOT NULL
    FROM (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint) AS next (xid),
         unnest($1::oid[]::bigint[]) AS id,
         pg_xact_status((xid + ((id - xid + 2147483648) & 4294967295) - 2147483648)::text::xid8) AS status
    WHERE status IS NULL OR status = 'aborted'";

/// Invariant: the buffered rows would take at most `row_bytes_max` when they are decoded.
pub(super) struct OpenTransactions {
    transactions: HashMap<u32, OpenTransaction>,
    /// By relation, the newest description of a transaction that has committed.
    descriptions: HashMap<u32, Description>,
    description_count: u64,
    row_bytes: usize,
    row_bytes_max: usize,
}

#[derive(Clone)]
struct Description {
    /// Orders the descriptions by their arrival.
    number: u64,
    message: Bytes,
}

#[derive(Default)]
struct OpenTransaction {
    /// With the xid of the subtransaction, if its rollback would undo the event.
    events: Vec<(Option<u32>, Event)>,
    tables: HashMap<u32, OpenTable>,
    /// It has a logical message, so the server would send it even without a row.
    has_message: bool,
}

struct OpenTable {
    description: Description,
    /// Rows under different descriptions cannot share a summary.
    has_one_description: bool,
    rows: Rows,
}

enum Rows {
    /// They are among the events, and would take this much when they are decoded.
    Buffered {
        size_bytes: usize,
    },
    /// It also covers the rows of subtransactions that are rolled back.
    Summarized(Summarizer),
    Unknown,
}

struct Summarizer {
    column_types: Vec<Option<Type>>,
    summary: RowSummary,
    buffer: Vec<u8>,
}

fn create_malformed_error() -> Error {
    Error::Interrupted("malformed pgoutput message in an open transaction".into())
}

impl OpenTransactions {
    pub fn new(row_bytes_max: usize) -> Self {
        Self {
            transactions: HashMap::default(),
            descriptions: HashMap::default(),
            description_count: 0,
            row_bytes: 0,
            row_bytes_max,
        }
    }

    /// Call it for each message of pgoutput outside a block.
    pub fn inspect_committed_message(&mut self, message: &Bytes) {
        if let Some(id) = get_described_relation(message) {
            let description = self.create_description(Bytes::copy_from_slice(message));
            self.descriptions.insert(id, description);
        }
    }

    fn create_description(&mut self, message: Bytes) -> Description {
        self.description_count += 1;
        Description { number: self.description_count, message }
    }

    /// `event` is `None` if the message is another program's. The server does not name a message's
    /// subtransaction, so an invalidation stays after a rollback to a savepoint.
    pub fn add_logical_message(&mut self, xid: u32, event: Option<Event>) {
        let transaction = self.transactions.entry(xid).or_default();
        transaction.has_message = true;
        transaction.events.extend(event.map(|event| (None, event)));
    }

    /// `message` is as it would be outside a block.
    pub fn add_message(
        &mut self,
        xid: u32,
        subtransaction_xid: u32,
        message: Bytes,
    ) -> Result<(), Error> {
        let subtransaction = Some(subtransaction_xid).filter(|candidate| *candidate != xid);
        match parse_message(&message).ok_or_else(create_malformed_error)? {
            Message::Relation(id, _) => {
                let description = self.create_description(message);
                self.transactions.entry(xid).or_default().add_description(id, description);
            }
            Message::Row { relation_id, is_insert, old, new } => {
                let transaction = self.transactions.entry(xid).or_default();
                let table = transaction.tables.get_mut(&relation_id);
                let table = table.ok_or_else(create_malformed_error)?;
                let Rows::Buffered { size_bytes } = &mut table.rows else {
                    table.summarize_row(is_insert, old, new);
                    return Ok(());
                };
                let value_count = old.iter().chain(&new).map(Vec::len).sum();
                let row_bytes = estimate_row_size(value_count, message.len());
                *size_bytes += row_bytes;
                self.row_bytes += row_bytes;
                transaction.events.push((subtransaction, Event::Data(message)));
                while self.row_bytes > self.row_bytes_max {
                    self.summarize_largest_table();
                }
            }
            Message::Truncate(_) => {
                let events = &mut self.transactions.entry(xid).or_default().events;
                events.push((subtransaction, Event::Data(message)));
            }
            Message::Other => {}
        }
        Ok(())
    }

    fn summarize_largest_table(&mut self) {
        let tables = self.transactions.iter().flat_map(|(&xid, transaction)| {
            transaction.tables.iter().map(move |(&id, table)| (table.get_row_bytes(), xid, id))
        });
        let (size_bytes, xid, id) = tables.max().expect("only tables have rows");
        tracing::info!(xid, relation_id = id, "a transaction exceeds transaction_bytes_max");
        self.row_bytes -= size_bytes;
        self.transactions.entry(xid).or_default().summarize_table(id);
    }

    /// Forgets the values of the columns that have the most, until the summaries are within their limit.
    pub fn finish_block(&mut self) {
        let tables =
            self.transactions.values_mut().flat_map(|transaction| transaction.tables.values_mut());
        let mut columns = Vec::from_iter(tables.flat_map(|table| match &mut table.rows {
            Rows::Summarized(summarizer) => summarizer.summary.columns.as_mut_slice(),
            _ => &mut [],
        }));
        columns.sort_by_key(|column| column.get_size_bytes());
        let mut size_bytes = 0;
        for column in columns {
            size_bytes += column.get_size_bytes();
            if size_bytes > self.row_bytes_max / SUMMARY_DIVISOR {
                column.forget_values();
            }
        }
    }

    pub fn abort_transaction(&mut self, xid: u32) {
        self.remove_transaction(xid);
    }

    fn remove_transaction(&mut self, xid: u32) -> Option<OpenTransaction> {
        let transaction = self.transactions.remove(&xid)?;
        self.row_bytes -= transaction.tables.values().map(OpenTable::get_row_bytes).sum::<usize>();
        Some(transaction)
    }

    /// The transaction's events. Like the server, it omits the commit of one that has no content.
    pub async fn commit_transaction(
        &mut self,
        commit: Commit,
        end_lsn: u64,
        client: &Client,
    ) -> Result<VecDeque<Event>, Error> {
        let mut transaction = self.remove_transaction(commit.xid).unwrap_or_default();
        transaction.remove_rollbacks(client).await?;
        let mut events = VecDeque::from_iter(transaction.events.into_iter().map(|(_, item)| item));
        for (id, table) in transaction.tables {
            match table.rows {
                Rows::Buffered { .. } => {}
                Rows::Summarized(Summarizer { summary, .. }) => {
                    let mut content = Vec::new();
                    content.put_u32(id);
                    summary.encode(&mut content);
                    events.push_back(Event::Summary(content.into()));
                }
                Rows::Unknown => events.push_back(Event::Data(create_truncation(id))),
            }
            // The server will not repeat a description that it has sent since this transaction's.
            match self.descriptions.get(&id) {
                Some(newer) if newer.number > table.description.number => {
                    events.push_back(Event::Data(newer.message.clone()));
                }
                _ => drop(self.descriptions.insert(id, table.description)),
            }
        }
        let is_description = |event: &Event| matches!(event, Event::Data(data) if get_described_relation(data).is_some());
        if transaction.has_message || !events.iter().all(is_description) {
            events.push_back(Event::Commit { commit, end_lsn });
        }
        Ok(events)
    }
}

impl OpenTransaction {
    fn add_description(&mut self, id: u32, description: Description) {
        self.events.push((None, Event::Data(description.message.clone())));
        let table = self.tables.entry(id).or_insert_with(|| OpenTable {
            description: description.clone(),
            has_one_description: true,
            rows: Rows::Buffered { size_bytes: 0 },
        });
        table.has_one_description &= table.description.message == description.message;
        table.description = description;
        if !table.has_one_description && matches!(table.rows, Rows::Summarized(_)) {
            table.rows = Rows::Unknown;
        }
    }

    /// Replaces the buffered rows of relation `id`.
    fn summarize_table(&mut self, id: u32) {
        let Some(table) = self.tables.get_mut(&id) else { return };
        table.rows = match parse_message(&table.description.message) {
            Some(Message::Relation(_, relation)) if table.has_one_description => {
                let columns = relation.columns.iter();
                let column_types = Vec::from_iter(
                    columns.map(|column| Type::from_oid(column.type_id, column.type_modifier)),
                );
                let summary = RowSummary::new(column_types.iter().map(Option::as_ref));
                Rows::Summarized(Summarizer { column_types, summary, buffer: Vec::new() })
            }
            _ => Rows::Unknown,
        };
        self.events.retain(|(_, event)| match event {
            Event::Data(message) if get_changed_relation(message) == Some(id) => {
                match parse_message(message) {
                    Some(Message::Row { is_insert, old, new, .. }) => {
                        table.summarize_row(is_insert, old, new)
                    }
                    _ => table.rows = Rows::Unknown,
                }
                false
            }
            _ => true,
        });
    }

    /// Asks the server, because it does not report the rollback of every subtransaction whose rows it has sent.
    async fn remove_rollbacks(&mut self, client: &Client) -> Result<(), Error> {
        let xids = BTreeSet::from_iter(self.events.iter().filter_map(|(xid, _)| *xid));
        if xids.is_empty() {
            return Ok(());
        }
        let xids = Vec::from_iter(xids);
        let query = async { client.query(ROLLBACKS_SQL, &[&xids]).await };
        let rows = run_with_timeout("reading subtransactions", CONTROL_TIMEOUT, query).await?;
        let removed_xids = HashSet::from_iter(rows.iter().map(|row| row.get::<_, u32>(0)));
        self.events.retain(|(xid, _)| xid.is_none_or(|xid| !removed_xids.contains(&xid)));
        if rows.iter().any(|row| !row.get::<_, bool>(1)) {
            self.tables.values_mut().for_each(|table| table.rows = Rows::Unknown);
        }
        Ok(())
    }
}

impl OpenTable {
    fn get_row_bytes(&self) -> usize {
        if let Rows::Buffered { size_bytes } = self.rows { size_bytes } else { 0 }
    }

    fn summarize_row(&mut self, is_insert: bool, old: Option<Tuple>, new: Option<Tuple>) {
        let Rows::Summarized(Summarizer { column_types, summary, buffer }) = &mut self.rows else {
            return;
        };
        let has_other_length =
            old.iter().chain(&new).any(|candidate| candidate.len() != column_types.len());
        if has_other_length || (old.is_none() && !is_insert) {
            self.rows = Rows::Unknown;
            return;
        }
        summary.has_insertion_or_deletion |= old.is_none() || new.is_none();
        for (index, (column, value_type)) in
            summary.columns.iter_mut().zip(column_types).enumerate()
        {
            let old_datum = old.as_ref().map(|tuple| tuple[index]);
            // The parser does not keep the bytes of a value in text format.
            let new_datum = new.as_ref().map(|tuple| tuple[index]).filter(|&candidate| {
                old_datum.is_none_or(|old| {
                    candidate == Datum::Text || (candidate != Datum::Unchanged && candidate != old)
                })
            });
            column.is_updated |= old_datum.is_some() && new_datum.is_some();
            let Some(value_type) = value_type.as_ref().filter(|_| column.is_tracked()) else {
                continue;
            };
            for datum in old_datum.into_iter().chain(new_datum) {
                let value = match datum {
                    Datum::Null => Some(Value::Null),
                    Datum::Binary(bytes) => Value::from_postgres_binary(value_type, bytes).ok(),
                    Datum::Unchanged | Datum::Text => None,
                };
                column.add_value(&value.unwrap_or(Value::Unknown), buffer);
            }
        }
    }
}
