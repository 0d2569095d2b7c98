//! Large sets in the engine. Their rows are in the driver's set store; the engine turns the
//! stream's old and new row images into deltas and digests, which needs no stored row.

use std::sync::Arc;

use bytes::Bytes;
use muster_plan::{DecodeError, DefinitionId, QueryPlan, Value};
use muster_protocol::{Digest, EntryChange, Position, SubscriptionId, append_item, create_patch};

use crate::{SessionId, Snapshot};

/// A query's definition and its encoded parameters.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SetId(pub DefinitionId, pub Bytes);

/// What the set store has to do, in this order.
#[derive(Debug)]
pub enum SetCommand {
    /// Read the set in one snapshot and answer with [`crate::Engine::handle_set_build`]. Later
    /// records continue from the digest of this build.
    Build {
        build_id: u64,
        set: SetId,
        plan: Arc<QueryPlan>,
        parameters: Arc<[Value]>,
    },
    Append {
        set: SetId,
        records: Vec<SetRecord>,
    },
    /// Bring the subscription to the digest, and confirm it. It supersedes an earlier target.
    Send {
        session: SessionId,
        id: SubscriptionId,
        set: SetId,
        target: SetTarget,
    },
}

#[derive(Clone, Debug)]
pub struct SetTarget {
    /// The digest that the device subscribed with.
    pub initial_digest: Option<Digest>,
    pub digest: Digest,
    pub position: Position,
    pub sequences: Vec<u64>,
}

#[derive(Clone, Debug)]
pub struct SetBuild {
    pub epoch: u64,
    pub snapshot: Snapshot,
    pub digest: Digest,
}

/// Uncompressed changes, and the set's digest after them. Each transaction ends a record, so every
/// node that followed the set knows the digests that any other node has confirmed.
#[derive(Clone, Debug, PartialEq)]
pub struct SetRecord {
    pub digest: Digest,
    pub changes: Bytes,
}

/// Collects changes into records of a bounded size.
pub struct SetRecordWriter {
    digest: Digest,
    changes: Vec<u8>,
    records: Vec<SetRecord>,
    byte_count: usize,
}

impl SetRecordWriter {
    pub fn new(digest: Digest) -> Self {
        Self { digest, changes: Vec::new(), records: Vec::new(), byte_count: 0 }
    }

    /// The size of the finished records.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// `old` and `new` are entries with the same key.
    pub fn add_change(
        &mut self,
        plan: &QueryPlan,
        old: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Result<(), DecodeError> {
        const RECORD_SIZE_MAX: usize = 64 << 10;
        let change = match (old, new) {
            _ if old == new => return Ok(()),
            (Some(old), Some(new)) => EntryChange::Patch {
                key: plan.get_entry_key(old)?.into(),
                patch: create_patch(old, new)?.into(),
            },
            (Some(old), None) => EntryChange::Delete(plan.get_entry_key(old)?.into()),
            (None, new) => EntryChange::Put(Bytes::copy_from_slice(new.unwrap_or_default())),
        };
        old.inspect(|old| self.digest.remove_entry(old));
        new.inspect(|new| self.digest.add_entry(new));
        append_item(&change, &mut self.changes);
        if self.changes.len() >= RECORD_SIZE_MAX {
            self.end_record();
        }
        Ok(())
    }

    pub fn end_record(&mut self) {
        if !self.changes.is_empty() {
            let changes = Bytes::copy_from_slice(&self.changes);
            self.records.push(SetRecord { digest: self.digest, changes });
            self.byte_count += self.changes.len();
            self.changes.clear();
        }
    }

    pub fn finish(mut self) -> Vec<SetRecord> {
        self.end_record();
        self.records
    }
}

#[derive(Default)]
pub(crate) struct SetState {
    /// The build that the images were collected for.
    pub build_id: Option<u64>,
    /// Counts the times that subscribers were told to move on.
    pub round: u64,
    /// `None` until the build has finished.
    digest: Option<Digest>,
    /// Entries that left or entered, in stream order, and are not in a record yet.
    images: Vec<Image>,
}

struct Image {
    xid: u32,
    is_insertion: bool,
    entry: Vec<u8>,
}

impl SetState {
    pub fn get_digest(&self) -> Option<Digest> {
        self.digest
    }

    pub fn clear(&mut self) {
        *self = Self { round: self.round, ..Self::default() };
    }

    pub fn add_image(&mut self, xid: u32, is_insertion: bool, entry: Vec<u8>) {
        self.images.push(Image { xid, is_insertion, entry });
    }

    pub fn finish_build(&mut self, snapshot: &Snapshot, digest: Digest) {
        self.images.retain(|image| !snapshot.is_visible(image.xid));
        self.digest = Some(digest);
    }

    pub fn take_records(&mut self, plan: &QueryPlan) -> Result<Vec<SetRecord>, DecodeError> {
        let Some(digest) = self.digest else { return Ok(Vec::new()) };
        let mut writer = SetRecordWriter::new(digest);
        for transaction in std::mem::take(&mut self.images).chunk_by(|a, b| a.xid == b.xid) {
            let mut images = transaction.iter().peekable();
            while let Some(image) = images.next() {
                if image.is_insertion {
                    writer.add_change(plan, None, Some(&image.entry))?;
                    continue;
                }
                let key = plan.get_entry_key(&image.entry);
                let new = images
                    .next_if(|next| next.is_insertion && plan.get_entry_key(&next.entry) == key);
                writer.add_change(plan, Some(&image.entry), new.map(|new| &new.entry[..]))?;
            }
            writer.end_record();
        }
        let records = writer.finish();
        self.digest = Some(records.last().map_or(digest, |record| record.digest));
        Ok(records)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.images.last().map_or(0, |image| (image.entry.len() + 48) * self.images.len())
    }
}

/// The entry of a row of a single-table query.
pub fn encode_set_entry(
    plan: &QueryPlan,
    row: &[Value],
    parameters: &[Value],
    output: &mut Vec<u8>,
) -> Result<(), muster_plan::EvaluationError> {
    let scope = muster_plan::RowScope { row, parameters };
    for field in &plan.fields {
        match &field.expr {
            muster_plan::Expr::Column(column) => {
                muster_plan::encode_value(&row[column.column], output)
            }
            expr => muster_plan::encode_value(&expr.evaluate(&scope)?, output),
        }
    }
    Ok(())
}
