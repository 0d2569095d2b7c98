//! A device without writes: it applies checkpoints, verifies their digests and computes results.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use muster_overlay::{Membership, Overlay, OverlayOptions};
use muster_plan::{QueryPlan, Value};
use muster_protocol::{
    Digest, EntryChange, MembershipChange, MembershipUpdate, apply_patch, get_short_hash,
};

pub struct Mirror {
    pub plan: Arc<QueryPlan>,
    pub zone: i64,
    pub digest: Option<Digest>,
    entries: BTreeMap<Vec<u8>, Bytes>,
    is_exhaustive: bool,
}

impl Mirror {
    pub fn new(plan: Arc<QueryPlan>, zone: i64) -> Self {
        Self { plan, zone, digest: None, entries: BTreeMap::new(), is_exhaustive: false }
    }

    pub fn get_summary(&self) -> Vec<u32> {
        self.entries.values().map(|entry| get_short_hash(entry)).collect()
    }

    /// Returns the kind of the change.
    pub fn apply_update(&mut self, update: MembershipUpdate) -> &'static str {
        let mut added = Vec::new();
        let kind = match update.change {
            MembershipChange::Replace(entries) => {
                self.entries.clear();
                added = entries;
                "replace"
            }
            MembershipChange::Reconcile { removed_indexes, entries } => {
                let mut indexes = 0..;
                self.entries.retain(|_, _| !removed_indexes.contains(&indexes.next().unwrap()));
                added = entries;
                "reconcile"
            }
            MembershipChange::Delta { changes } => {
                for change in changes {
                    match change {
                        EntryChange::Put(entry) => added.push(entry),
                        EntryChange::Patch { key, patch } => {
                            added
                                .push(apply_patch(&self.entries[&key[..]], &patch).unwrap().into());
                        }
                        EntryChange::Delete(key) => drop(self.entries.remove(&key[..]).unwrap()),
                    }
                }
                "delta"
            }
        };
        for entry in added {
            self.entries.insert(self.plan.get_entry_key(&entry).unwrap(), entry);
        }
        let mut digest = Digest::new(update.is_exhaustive);
        self.entries.values().for_each(|entry| digest.add_entry(entry));
        assert_eq!(digest, update.digest, "{} after a {kind}", self.plan.name);
        (self.digest, self.is_exhaustive) = (Some(digest), update.is_exhaustive);
        kind
    }

    pub fn get_rows(&self) -> Vec<Vec<Value>> {
        let mut overlay = Overlay::new(OverlayOptions::default());
        overlay.add_query(0, self.plan.clone(), vec![Value::Int(self.zone)]).unwrap();
        let membership = Membership {
            entries: self.entries.values().cloned().collect(),
            is_exhaustive: self.is_exhaustive,
            ..Membership::default()
        };
        overlay.set_membership(0, membership).unwrap();
        let result = overlay.get_result(0).unwrap();
        assert!(result.is_complete);
        result.rows.iter().map(|row| row.get_values().to_vec()).collect()
    }
}
