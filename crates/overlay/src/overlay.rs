//! The entry point.
#![allow(unused_variables)]

use std::sync::Arc;

use bytes::Bytes;
use muster_plan::{QueryPlan, Value};

use crate::*;

/// The memberships and the mutation log of one device.
///
/// Every change has a fallible `prepare_*` step that alters nothing visible, so that the caller
/// can commit to its store before the step that applies it.
///
/// - Opening: `add_mutation` for the log, then `add_query` and `set_membership`.
/// - A write: `prepare_mutation`, store it with the images, `add_mutation`.
/// - A checkpoint: `prepare_checkpoint`; if it holds a query, wait for the next checkpoint or the
///   hold timeout; store the queries that are not held; `apply_checkpoint`; `prune_log`.
/// - After any of them: `take_changed_results`, which is one notification.
pub struct Overlay {}

/// The rows that a mutation read, as they were on the device when it was made.
#[derive(Clone, Debug, PartialEq)]
pub struct MutationImages {}

impl MutationImages {
    /// A versioned encoding for the store.
    pub fn to_bytes(&self) -> Vec<u8> {
        unimplemented!()
    }
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, OverlayError> {
        unimplemented!()
    }
    /// The watermark when the mutation was made. While this mutation is in a query's overlay, the
    /// log needs every mutation after this id, to rebase the images if one of them is rejected.
    pub fn get_decided_id(&self) -> MutationId {
        unimplemented!()
    }
}

/// A decoded checkpoint. It is valid until the next call that changes the overlay.
pub struct PreparedCheckpoint {}

impl PreparedCheckpoint {
    /// The queries that `apply_checkpoint` leaves behind, because the checkpoint would remove a row
    /// with a mutation that it does not reflect.
    pub fn get_held_queries(&self) -> &[QueryId] {
        unimplemented!()
    }
}

impl Overlay {
    pub fn new(options: OverlayOptions) -> Self {
        unimplemented!()
    }

    /// Registers or replaces a query, with no membership. `parameters` includes the claims.
    pub fn add_query(
        &mut self,
        id: QueryId,
        plan: Arc<QueryPlan>,
        parameters: Vec<Value>,
    ) -> Result<(), OverlayError> {
        unimplemented!()
    }

    /// Registers a query whose plan has a `parent`. Its result follows the result of `parent_id`.
    pub fn add_derived_query(
        &mut self,
        id: QueryId,
        plan: Arc<QueryPlan>,
        parameters: Vec<Value>,
        parent_id: QueryId,
    ) -> Result<(), OverlayError> {
        unimplemented!()
    }

    pub fn remove_query(&mut self, id: QueryId) {
        unimplemented!()
    }

    /// Loads a stored membership. The log must have the mutations after its watermark.
    pub fn set_membership(
        &mut self,
        id: QueryId,
        membership: Membership,
    ) -> Result<(), OverlayError> {
        unimplemented!()
    }

    /// Returns `None` if the query has no membership.
    pub fn get_progress(&self, id: QueryId) -> Option<Progress> {
        unimplemented!()
    }

    /// Returns the confirmed encoded entry with this key, for example to apply a patch to it.
    pub fn get_entry(&self, id: QueryId, key: &[u8]) -> Option<Vec<u8>> {
        unimplemented!()
    }

    /// Removes the rejected mutations up to `through_id` from the overlay of a query that failed.
    pub fn roll_back_query(&mut self, id: QueryId, through_id: MutationId) {
        unimplemented!()
    }

    /// Computes the images that a new mutation stores. Its id must be above every id in the log.
    pub fn prepare_mutation(
        &mut self,
        mutation: &Mutation,
        lookup: &dyn RowLookup,
    ) -> Result<MutationImages, OverlayError> {
        unimplemented!()
    }

    /// Adds a new or stored mutation to the log, in any order. An id that it has is ignored.
    pub fn add_mutation(&mut self, mutation: Mutation, images: &MutationImages, is_rejected: bool) {
        unimplemented!()
    }

    /// Drops the mutations that no query needs, and returns the id up to which none is needed:
    /// the next opening may load only later ones. `external_watermark` is the lowest watermark
    /// of the memberships that are not in the overlay, if there are any.
    pub fn prune_log(&mut self, external_watermark: Option<MutationId>) -> MutationId {
        unimplemented!()
    }

    pub fn prepare_checkpoint(
        &mut self,
        checkpoint: Checkpoint,
    ) -> Result<PreparedCheckpoint, OverlayError> {
        unimplemented!()
    }

    /// Records the rejections and advances the queries that are not held.
    pub fn apply_checkpoint(&mut self, checkpoint: PreparedCheckpoint) {
        unimplemented!()
    }

    /// Returns `None` if the query has no membership. An unchanged result keeps its `Arc`.
    pub fn get_result(&mut self, id: QueryId) -> Option<Arc<QueryResult>> {
        unimplemented!()
    }

    /// Returns the results that changed since the last call, in id order.
    pub fn take_changed_results(&mut self) -> Vec<(QueryId, Arc<QueryResult>)> {
        unimplemented!()
    }

    /// Returns what the pending writes do to a membership that is not in memory, in sort order
    /// with the hidden keys first. `get_entry` reads the stored entry with the given key. To show a
    /// page, drop its entries that have one of these keys and merge in the rows within its range.
    pub fn get_pending_rows(
        &mut self,
        query: &StoredQuery,
        get_entry: &mut dyn FnMut(&[u8]) -> Option<Bytes>,
    ) -> Result<Vec<PendingRow>, OverlayError> {
        unimplemented!()
    }
}

impl Row {
    /// Decodes a stored entry into the row that it shows when no write is pending.
    pub fn from_entry(plan: &QueryPlan, entry: &[u8]) -> Result<Row, OverlayError> {
        unimplemented!()
    }
}
