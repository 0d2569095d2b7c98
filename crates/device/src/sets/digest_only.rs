//! Large sets without rows, for a simulator that runs thousands of devices on one machine.
//!
//! A light device takes its first manifest as installed, and checks that deltas decode and chain to
//! each confirmed digest. For a later manifest it sends the sketches of a *reference*, which one
//! device of the process computed from a real download, so that the node does its real work.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use bytes::Bytes;
use muster_plan::{DefinitionId, Value, encode_row};
use muster_protocol::{ChunkInfo, Sketch, get_chunk_hash};

use super::reconciliation::Comparison;
use super::{SetError, WorkingSet, compute_digest};

type Reference = OnceLock<Vec<(ChunkInfo, Sketch)>>;
/// The weak pointer is alive while a device downloads the reference.
type SharedReference = (Arc<Reference>, Weak<()>);
/// A query's definition and encoded claims.
type ReferenceKey = (DefinitionId, Vec<u8>);

/// The references that the light devices of one process share.
#[derive(Debug, Default)]
pub struct DigestOnlySets {
    references: Mutex<BTreeMap<ReferenceKey, SharedReference>>,
}

pub(super) enum Role {
    Install,
    Download { reference: Arc<Reference>, sketches: BTreeMap<usize, Sketch>, _claim: Arc<()> },
    Compare(Arc<Reference>),
}

impl DigestOnlySets {
    pub const fn new() -> Self {
        Self { references: Mutex::new(BTreeMap::new()) }
    }
}

impl WorkingSet {
    /// Call it after `start_reconciliation`. `is_new` means that the store had no such set.
    pub fn assign_light_role(&mut self, parameters: &[Value], is_new: bool) {
        let (Some(sets), Some(reconciliation)) =
            (self.format.faults.digest_only_sets, &mut self.reconciliation)
        else {
            return;
        };
        let plan = &self.format.plan;
        let claims =
            plan.parameters.iter().zip(parameters).filter(|(parameter, _)| parameter.is_claim);
        let key =
            (plan.id, encode_row(&claims.map(|(_, value)| value.clone()).collect::<Vec<_>>()));
        let mut references = sets.references.lock().expect("no device panics with the lock");
        let (reference, downloader) = references.entry(key).or_default();
        reconciliation.light_role = Some(match reference.get() {
            Some(_) if !is_new => Role::Compare(reference.clone()),
            None if is_new && downloader.strong_count() == 0 => {
                let claim = Arc::new(());
                *downloader = Arc::downgrade(&claim);
                Role::Download {
                    reference: reference.clone(),
                    sketches: BTreeMap::new(),
                    _claim: claim,
                }
            }
            _ => Role::Install,
        });
    }
}

impl Role {
    /// Where a boundary has moved, the sketch is that of the reference's chunk with the last key.
    pub fn compare_chunk(&self, chunks: &[ChunkInfo], index: usize) -> Comparison {
        let reference = match self {
            Self::Install => return Comparison::Equal,
            Self::Download { .. } => return Comparison::Different(None),
            Self::Compare(reference) => reference.get().map_or(&[][..], Vec::as_slice),
        };
        let chunk = &chunks[index];
        let position = reference.partition_point(|(known, _)| known.last_key < chunk.last_key);
        match reference.get(position) {
            Some((known, _)) if known == chunk => Comparison::Equal,
            known => Comparison::Different(known.map(|(_, sketch)| sketch.clone())),
        }
    }

    /// Returns whether the answer is acceptable.
    pub fn receive_chunk(
        &mut self,
        set: &WorkingSet,
        chunks: &[ChunkInfo],
        index: usize,
        entries: &[Bytes],
    ) -> Result<bool, SetError> {
        let Self::Download { reference, sketches, .. } = self else { return Ok(true) };
        sketches.insert(index, set.create_sketch(entries)?);
        if sketches.len() == chunks.len() {
            reference
                .get_or_init(|| chunks.iter().cloned().zip(sketches.values().cloned()).collect());
        }
        Ok(get_chunk_hash(compute_digest(entries)) == chunks[index].hash)
    }
}
