//! Saves a write in the write log, and shows it in the queries.

use std::sync::Arc;

use muster_overlay::Mutation;
use muster_plan::{
    Catalog, MutationPlan, TRANSACTION_NAME, TransactionCall, TransactionError, Value, encode_row,
};
use muster_protocol::{StreamCursor, check_decoded_size};

use super::Device;
use crate::queries::Queries;
use crate::store::ShownState;
use crate::{Error, Event, JsonObject, MUTATION_SIZE_MAX, MutationId, SavedWrite, WriteBasis};

impl Device {
    pub(super) fn undo_write(&mut self, id: MutationId) -> Result<(), Error> {
        self.require_signed_in()?;
        let empty = self.run_with_disk_space(|device| device.writes.undo_write(id))?;
        self.attachments.invalidate_uses();
        self.update_queries(|queries, _| queries.undo_write(empty));
        Ok(())
    }

    pub(super) fn save_write(
        &mut self,
        name: &str,
        arguments: JsonObject,
        basis: WriteBasis,
    ) -> Result<MutationId, Error> {
        self.require_signed_in()?;
        let catalog = self.queries.get_catalog().ok_or(Error::NoCatalog)?;
        let (plan, parameters) = bind_write(catalog, name, &arguments, self.queries.get_claims())?;
        let encoded_parameters = encode_row(&parameters);
        if encoded_parameters.len() > MUTATION_SIZE_MAX {
            return Err(Error::LimitExceeded(format!(
                "the arguments of {name} have {} bytes, more than {MUTATION_SIZE_MAX}",
                encoded_parameters.len()
            )));
        }
        check_decoded_size(&parameters, MUTATION_SIZE_MAX).map_err(Error::LimitExceeded)?;
        let mutation_id = self.writes.get_last_id() + 1;
        let name = plan.name.clone();
        let mutation = Mutation { id: mutation_id, plan, parameters };
        let prepare_write = |device: &mut Self, searches_sets| {
            (device.update_queries(|queries, log| {
                queries.prepare_write(log, &mutation, searches_sets)
            }))
            .map_err(|error| Error::from_arguments(&name, error))
        };
        let mut images = prepare_write(self, true)?;
        self.queries.is_starting = false;
        let position = self.queries.find_shown_position(&mutation);
        let position = position.unwrap_or(self.writes.get_received_position());
        let current = self.get_basis();
        let basis = basis.merge_with(current);
        let shown = ShownState {
            ordinal: current.ordinal,
            position,
            oldest_lsn: basis.get_oldest_lsn(position),
            decided_id: basis.decided_id,
            has_unshown_images: basis.is_behind(current),
        };
        // A store that has a write must know its subject.
        self.flush_access()?;
        self.update_queries(Queries::restore_reserve);
        self.save_attachment_uses(&mutation)?;
        let mut cursor =
            self.writes.append_mutation(&mutation, &encoded_parameters, &images, shown);
        if matches!(cursor, Ok(None) | Err(Error::StoreFull)) {
            // The images of a large set's rows justify neither an eviction nor a refusal.
            images = prepare_write(self, false)?;
            let append = |device: &mut Self| {
                device.writes.append_mutation(&mutation, &encoded_parameters, &images, shown)
            };
            cursor = self.repeat_while_full(append, Queries::free_write_space);
        }
        let StreamCursor { stream_id, sequence } = cursor?.ok_or(Error::StoreFull)?;
        self.attachments.has_unsaved_write = false;
        self.update_queries(|queries, _| queries.show_write(mutation, &images));
        self.emit_event(Event::WriteSaved(SavedWrite {
            mutation_id,
            stream_id,
            sequence,
            name,
            arguments,
        }));
        Ok(mutation_id)
    }

    /// Moves the saved write out of the WAL. It is saved even if it must stay there.
    pub(super) fn flush_write(&mut self) {
        let truncate_log = |device: &mut Self| device.writes.queue.truncate_log();
        if truncate_log(self) == Err(Error::StoreFull) {
            let _ = self.repeat_while_full(truncate_log, Queries::free_write_space);
            self.publish_changes();
        }
        self.writes.queue.prepare_log();
    }
}

/// Whether `catalog` lacks a mutation that the write names.
pub(super) fn has_unknown_mutation(catalog: &Catalog, name: &str, arguments: &JsonObject) -> bool {
    if name != TRANSACTION_NAME {
        return catalog.find_mutation(name).is_none();
    }
    let calls = TransactionCall::parse_arguments(arguments).unwrap_or_default();
    calls.iter().any(|call| catalog.find_mutation(&call.mutation).is_none())
}

/// The plan of a new write, and the values of all its parameters.
fn bind_write(
    catalog: &Catalog,
    name: &str,
    arguments: &JsonObject,
    claims: &JsonObject,
) -> Result<(Arc<MutationPlan>, Vec<Value>), Error> {
    if name != TRANSACTION_NAME {
        let plan =
            catalog.find_mutation(name).ok_or_else(|| Error::UnknownMutation(name.into()))?;
        let parameters = plan.bind_arguments(arguments, claims);
        return Ok((
            plan.clone(),
            parameters.map_err(|error| Error::from_arguments(&plan.name, error))?,
        ));
    }
    let calls = TransactionCall::parse_arguments(arguments);
    match calls.and_then(|calls| catalog.bind_transaction(&calls, claims)) {
        Ok((plan, parameters)) => Ok((plan.into(), parameters)),
        Err(TransactionError::UnknownMutation(name)) => Err(Error::UnknownMutation(name)),
        Err(error @ TransactionError::CallCount(1..)) => {
            Err(Error::LimitExceeded(error.to_string()))
        }
        Err(error) => Err(Error::from_arguments(&name.into(), error)),
    }
}
