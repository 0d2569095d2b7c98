//! Turns pgoutput's messages into the changes of a transaction.

use std::sync::Arc;

use bytes::Buf;
use foldhash::HashMap;
use muster_plan::{QualifiedName, Type, Value};
use muster_stream::{BulkChange, Change, Relation, RowSummary};
use tokio_postgres::Client;

use super::pgoutput::{Datum, Message, RelationMessage, Tuple, parse_message};
use super::types::{Owner, resolve_owner, resolve_type};
use crate::error::Error;

struct TableState {
    message: RelationMessage,
    /// The table whose queries read these rows. It holds until that table is invalidated.
    owner: Option<QualifiedName>,
    relation: Option<Arc<Relation>>,
    /// `relation` matches `message` and the current definitions of its types.
    is_resolved: bool,
    /// The memory that the table's rows take in the current transaction.
    size_bytes: usize,
}

/// Invariant: `changes` has no row of a table in `invalid_tables`, and its rows take no more than
/// `size_bytes_max`.
pub(super) struct Decoder {
    tables: HashMap<u32, TableState>,
    changes: Vec<Change>,
    invalid_tables: Vec<QualifiedName>,
    /// They precede the rows in `changes`, and do not count towards `size_bytes_max`.
    bulk_changes: Vec<BulkChange>,
    /// The relations of the current transaction whose owner is unknown.
    unowned_ids: Vec<u32>,
    size_bytes: usize,
    size_bytes_max: usize,
}

impl Decoder {
    pub fn new(size_bytes_max: usize) -> Self {
        Self {
            tables: HashMap::default(),
            changes: Vec::new(),
            invalid_tables: Vec::new(),
            bulk_changes: Vec::new(),
            unowned_ids: Vec::new(),
            size_bytes: 0,
            size_bytes_max,
        }
    }

    /// `client` reads the definitions of enums and domains, and the tables of partitions.
    pub async fn handle_message(&mut self, bytes: &[u8], client: &Client) -> Result<(), Error> {
        let message = parse_message(bytes)
            .ok_or_else(|| Error::Interrupted("malformed pgoutput message".into()))?;
        match message {
            Message::Relation(id, message) => {
                let previous = self.tables.remove(&id);
                let size_bytes = previous.as_ref().map_or(0, |table| table.size_bytes);
                let relation = previous.and_then(|table| table.relation);
                let (owner, is_resolved) = (None, false);
                let table = TableState { message, owner, relation, is_resolved, size_bytes };
                self.tables.insert(id, table);
            }
            Message::Row { relation_id, is_insert, old, new } => {
                let mut table = get_table(&mut self.tables, relation_id)?;
                if !table.is_resolved {
                    self.resolve_table(relation_id, client).await?;
                    table = get_table(&mut self.tables, relation_id)?;
                }
                if table.owner.as_ref().is_none_or(|owner| self.invalid_tables.contains(owner)) {
                    return Ok(());
                }
                match table.decode_change(is_insert, old, new) {
                    Some(change) => self.add_change(relation_id, change, bytes.len())?,
                    None => {
                        table.owner.clone().into_iter().for_each(|item| self.invalidate_table(item))
                    }
                }
            }
            Message::Truncate(relation_ids) => {
                for relation_id in relation_ids {
                    if let Some(name) = self.find_owner(relation_id, client).await? {
                        self.invalidate_table(name);
                    }
                }
            }
            Message::Other => {}
        }
        Ok(())
    }

    /// The table whose queries read relation `id`. If that is unknown, invalidates the candidates.
    async fn find_owner(
        &mut self,
        id: u32,
        client: &Client,
    ) -> Result<Option<QualifiedName>, Error> {
        let table = get_table(&mut self.tables, id)?;
        if table.owner.is_none() && !self.unowned_ids.contains(&id) {
            match resolve_owner(client, id, &table.message.name).await? {
                Owner::Table(name) => table.owner = Some(name),
                Owner::AnyOf(names) => {
                    self.unowned_ids.push(id);
                    names.into_iter().for_each(|name| self.invalidate_table(name));
                    return Ok(None);
                }
            }
        }
        Ok(table.owner.clone())
    }

    /// Leaves relation `id` unresolved if its owner is unknown or invalid, or a type is missing.
    async fn resolve_table(&mut self, id: u32, client: &Client) -> Result<(), Error> {
        let owner = self.find_owner(id, client).await?;
        let Some(name) = owner.filter(|name| !self.invalid_tables.contains(name)) else {
            return Ok(());
        };
        let mut columns = Vec::new();
        for column in &get_table(&mut self.tables, id)?.message.columns {
            let value_type = resolve_type(client, column.type_id, column.type_modifier).await?;
            if value_type.is_none() {
                return Ok(());
            }
            columns.push((column.name.clone(), value_type));
        }
        // Partitions with equal columns share one `Arc`, by which the engine recognizes them.
        let relation = Arc::new(Relation { name, columns });
        let mut known = self.tables.values().filter_map(|table| table.relation.as_ref());
        let relation = known.find(|known| **known == relation).cloned().unwrap_or(relation);
        let table = get_table(&mut self.tables, id)?;
        (table.relation, table.is_resolved) = (Some(relation), true);
        Ok(())
    }

    /// `content` is that of a message with the prefix [`crate::schema::INVALIDATION_PREFIX`].
    pub fn handle_invalidation(&mut self, content: &[u8]) {
        if let Some((schema, name)) = String::from_utf8_lossy(content).split_once('\0') {
            self.invalidate_table(QualifiedName::new(schema, name));
        }
    }

    /// `content` is that of an [`super::event::Event::Summary`].
    pub async fn handle_summary(
        &mut self,
        mut content: &[u8],
        client: &Client,
    ) -> Result<(), Error> {
        let (Ok(id), Some(summary)) = (content.try_get_u32(), RowSummary::decode(content)) else {
            return Err(Error::Interrupted("malformed summary of a table's rows".into()));
        };
        if !get_table(&mut self.tables, id)?.is_resolved {
            self.resolve_table(id, client).await?;
        }
        let table = get_table(&mut self.tables, id)?;
        let is_usable = |relation: &Arc<Relation>| {
            table.is_resolved && relation.columns.len() == summary.columns.len()
        };
        match (table.owner.clone(), table.relation.clone().filter(is_usable)) {
            (None, _) => {}
            (Some(name), Some(relation)) if !self.invalid_tables.contains(&name) => {
                self.bulk_changes.push(BulkChange { relation, summary });
            }
            (Some(name), _) => self.invalidate_table(name),
        }
        Ok(())
    }

    /// Returns the transaction's changes, invalidations first, and the memory that they take.
    pub fn finish_transaction(&mut self) -> (Vec<Change>, usize) {
        // A partition may have left an invalid table, which a query during this transaction cannot see.
        for name in &self.invalid_tables {
            self.tables
                .values_mut()
                .for_each(|table| drop(table.owner.take_if(|owner| owner == name)));
        }
        let mut changes = std::mem::take(&mut self.changes);
        self.bulk_changes.retain(|bulk| !self.invalid_tables.contains(&bulk.relation.name));
        let summary_bytes: usize =
            self.bulk_changes.iter().map(|bulk| bulk.summary.get_size_bytes()).sum();
        let bulk_changes = self.bulk_changes.drain(..).map(|bulk| Change::Bulk(bulk.into()));
        let invalidations = self.invalid_tables.drain(..).map(Change::Invalidate);
        changes.splice(0..0, invalidations.chain(bulk_changes));
        if self.size_bytes > 0 {
            self.tables.values_mut().for_each(|table| table.size_bytes = 0);
        }
        self.unowned_ids.clear();
        (changes, std::mem::take(&mut self.size_bytes) + summary_bytes)
    }

    fn add_change(&mut self, id: u32, change: Change, wire_bytes: usize) -> Result<(), Error> {
        let Change::Row { old, new, .. } = &change else { return Ok(()) };
        let value_count: usize = old.iter().chain(new).map(Vec::len).sum();
        let size_bytes = estimate_row_size(value_count, wire_bytes);
        get_table(&mut self.tables, id)?.size_bytes += size_bytes;
        self.size_bytes += size_bytes;
        self.changes.push(change);
        while self.size_bytes > self.size_bytes_max
            && let Some(largest) = self.tables.values().max_by_key(|table| table.size_bytes)
            && let Some(name) = largest.owner.clone()
        {
            tracing::warn!(table = %name, "a transaction exceeds transaction_bytes_max");
            self.invalidate_table(name);
        }
        Ok(())
    }

    fn invalidate_table(&mut self, name: QualifiedName) {
        for table in self.tables.values_mut().filter(|table| table.owner.as_ref() == Some(&name)) {
            table.is_resolved = false;
            self.size_bytes -= std::mem::take(&mut table.size_bytes);
        }
        if !self.invalid_tables.contains(&name) {
            self.changes.retain(
                |change| !matches!(change, Change::Row { relation, .. } if relation.name == name),
            );
            self.invalid_tables.push(name);
        }
    }
}

/// The memory of a decoded change with `value_count` values, whose message has `wire_bytes`.
pub(super) fn estimate_row_size(value_count: usize, wire_bytes: usize) -> usize {
    size_of::<Change>() + value_count * size_of::<Value>() + wire_bytes
}

fn get_table(tables: &mut HashMap<u32, TableState>, id: u32) -> Result<&mut TableState, Error> {
    (tables.get_mut(&id))
        .ok_or_else(|| Error::Interrupted(format!("pgoutput did not describe relation {id}")))
}

impl TableState {
    /// Returns `None` if the message does not give both rows exactly.
    fn decode_change(
        &self,
        is_insert: bool,
        old_tuple: Option<Tuple>,
        new_tuple: Option<Tuple>,
    ) -> Option<Change> {
        let relation = self.relation.clone().filter(|_| self.is_resolved)?;
        let old = match &old_tuple {
            Some(tuple) => Some(decode_row(&relation, tuple, None)?),
            None if is_insert => None,
            None => return None,
        };
        let previous = old_tuple.as_deref().zip(old.as_deref());
        let new = match &new_tuple {
            Some(tuple) => Some(decode_row(&relation, tuple, previous)?),
            None => None,
        };
        Some(Change::Row { relation, old, new })
    }
}

/// `previous` is the old row of an update, which has the values that did not change.
fn decode_row(
    relation: &Relation,
    tuple: &[Datum],
    previous: Option<(&[Datum], &[Value])>,
) -> Option<Vec<Value>> {
    if tuple.len() != relation.columns.len() {
        return None;
    }
    let mut row = Vec::with_capacity(tuple.len());
    for (index, (datum, (_, value_type))) in tuple.iter().zip(&relation.columns).enumerate() {
        row.push(match (datum, value_type, previous) {
            (_, None, _) | (Datum::Text, Some(Type::Other(_)), _) => Value::Unknown,
            (Datum::Null, ..) => Value::Null,
            (_, _, Some((old_tuple, old_row)))
                if *datum == Datum::Unchanged || *datum == old_tuple[index] =>
            {
                old_row[index].clone()
            }
            (Datum::Binary(bytes), Some(value_type), _) => {
                // Such as an array of two dimensions. It concerns only the views that would show it.
                let value =
                    Value::from_postgres_binary(value_type, bytes).unwrap_or(Value::Unknown);
                // A row has the labels of the time when it was written, and a rename waits for no writer.
                let has_labels = matches!(value_type.get_scalar_type(), Type::Enum(_));
                if has_labels && value != Value::Unknown && value.check_type(value_type).is_err() {
                    return None;
                }
                value
            }
            (Datum::Unchanged | Datum::Text, ..) => return None,
        });
    }
    Some(row)
}
