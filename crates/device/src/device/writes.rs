//! Saving writes, pushing them, and recording their verdicts.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_overlay::Mutation;
use muster_plan::{bind_parameters, encode_row, parse_arguments};
use muster_protocol::{
    ClientMessage, Push, PushReply, Rejection, StreamCursor, check_decoded_size,
};

use super::Device;
use super::set_reads::SetLookup;
use crate::query::Query;
use crate::store::{StoredMutation, Verdicts};
use crate::{Error, Event, JsonObject, MUTATION_SIZE_MAX, MutationId, RejectionReport, SavedWrite};

const PUSH_MUTATION_COUNT_MAX: u64 = 500;
/// A push ends with the mutation that takes it past this many bytes.
const PUSH_SIZE_MAX: usize = 256 << 10;

impl Device {
    pub(super) fn save_write(
        &mut self,
        name: &str,
        arguments: JsonObject,
    ) -> Result<MutationId, Error> {
        let catalog = self.catalog.as_ref().ok_or(Error::NoCatalog)?;
        let plan =
            catalog.find_mutation(name).ok_or_else(|| Error::UnknownMutation(name.into()))?.clone();
        let parameters = parse_arguments(&plan.parameters, &arguments)
            .and_then(|values| bind_parameters(&plan.parameters, values, &self.claims))
            .map_err(|error| Error::from_arguments(&plan.name, error))?;
        let encoded_parameters = encode_row(&parameters);
        if encoded_parameters.len() > MUTATION_SIZE_MAX {
            return Err(Error::LimitExceeded(format!(
                "the arguments of {name} have {} bytes, more than {MUTATION_SIZE_MAX}",
                encoded_parameters.len()
            )));
        }
        check_decoded_size(&parameters, MUTATION_SIZE_MAX).map_err(Error::LimitExceeded)?;
        let mutation_id = self.streams.get_last_id() + 1;
        let cursor = self.streams.get_cursor(mutation_id);
        let name = plan.name.clone();
        let mutation = Mutation { id: mutation_id, plan, parameters };
        let sets = self.queries.values().filter_map(Query::get_shown_set).collect();
        let lookup = SetLookup { store: &self.confirmed, sets, failure: None.into() };
        let images = self
            .overlay
            .prepare_mutation(&mutation, &lookup)
            .map_err(|error| Error::from_arguments(&name, error))?;
        let lookup_failure = lookup.failure.into_inner();
        self.queue.save_mutation(&mutation, &encoded_parameters, &images, cursor, self.ordinal)?;
        self.streams.append_mutation();
        let plan = mutation.plan.clone();
        self.overlay.add_mutation(mutation, &images, false);
        // A row that could not be read is only unknown to the overlay, so the write stands.
        lookup_failure.into_iter().for_each(|error| self.recover_set(None, error));
        self.show_write_in_sets(&plan);
        let StreamCursor { stream_id, sequence } = cursor;
        self.emit_event(Event::WriteSaved(SavedWrite {
            mutation_id,
            stream_id,
            sequence,
            name,
            arguments,
        }));
        Ok(mutation_id)
    }

    /// Gives the overlay the mutations that a membership with this watermark needs.
    pub(super) fn load_log(&mut self, watermark: MutationId) -> Result<(), Error> {
        let start = self.queue.get_log_start(watermark)?;
        if start < self.log_start {
            for stored in self.queue.load_mutations(start + 1..=self.log_start)? {
                self.overlay.add_mutation(stored.mutation, &stored.images, stored.is_rejected);
            }
            self.log_start = start;
        }
        Ok(())
    }

    pub(super) fn create_pushes(&mut self, messages: &mut Vec<ClientMessage>) -> Result<(), Error> {
        let Some(session) = &mut self.session else { return Ok(()) };
        let range_end = self.streams.get_range_end(&session.stream_range);
        while let Some(first_id) =
            session.push_window.get_next_id(self.now.monotonic).filter(|&id| id <= range_end)
        {
            let last_id =
                self.streams.get_stream_end(first_id).min(first_id + PUSH_MUTATION_COUNT_MAX - 1);
            let (mutations, size) = self.queue.load_push(first_id..=last_id, PUSH_SIZE_MAX)?;
            session.push_window.record_push(first_id + mutations.len() as u64 - 1, size);
            let StreamCursor { stream_id, sequence } = self.streams.get_cursor(first_id);
            let previous = self.streams.get_previous_cursor(first_id);
            messages.push(ClientMessage::Push(Push {
                epoch: self.push_epoch,
                stream_id,
                previous,
                first_sequence: sequence,
                mutations,
            }));
        }
        Ok(())
    }

    pub(super) fn receive_push_reply(&mut self, reply: PushReply) {
        let Some(session) = &mut self.session else { return };
        let window = &mut session.push_window;
        let retry_after_ms = match reply {
            PushReply::Committed(cursor) => {
                let id = self.streams.get_id_at(cursor).unwrap_or(0);
                window.record_commit(id, self.now.monotonic);
                self.last_error = None;
                #[cfg(feature = "test-faults")]
                if self.faults.retire_on_ack {
                    self.retire_without_checkpoint(id);
                }
                return;
            }
            // If the server is even behind the verdicts, a checkpoint shows it and starts a replay.
            PushReply::Behind(cursor) => {
                window.rewind_to(
                    self.streams.get_id_at(cursor).unwrap_or(0).max(self.verdicts.verified_id),
                );
                0
            }
            PushReply::OtherEpoch(epoch) => {
                self.push_epoch = epoch;
                session.is_push_epoch_ahead = session.checkpoint_epoch != Some(epoch);
                return window.record_other_epoch(self.now.monotonic);
            }
            PushReply::Retry(error) => {
                self.last_error = Some(error.message);
                error.retry_after_ms
            }
        };
        window.record_failure(
            Duration::from_millis(retry_after_ms.into()),
            &mut self.random,
            self.now.monotonic,
        );
    }

    #[cfg(feature = "test-faults")]
    fn retire_without_checkpoint(&mut self, watermark: MutationId) {
        use muster_overlay::{Checkpoint, EntriesChange, QueryUpdate};
        let confirmed = self
            .queries
            .iter()
            .filter(|(_, query)| query.confirmed.is_some() && !query.is_rebinding());
        let updates = confirmed
            .map(|(&query, _)| QueryUpdate { query, change: EntriesChange::Unchanged })
            .collect();
        let checkpoint =
            Checkpoint { ordinal: self.ordinal, watermark, rejected_ids: Vec::new(), updates };
        if let Ok(prepared) = self.overlay.prepare_checkpoint(checkpoint) {
            self.overlay.apply_checkpoint(prepared);
        }
    }

    /// Stores the verdicts up to `watermark`, and returns the rejections that are new.
    pub(super) fn save_verdicts(
        &mut self,
        watermark: MutationId,
        rejections: &BTreeMap<MutationId, Rejection>,
    ) -> Result<Vec<RejectionReport>, Error> {
        let mut reports = Vec::new();
        for (&id, rejection) in rejections {
            let stored = self.queue.load_mutations(id..=id)?.pop();
            if let Some(StoredMutation { mutation, is_rejected: false, .. }) = stored {
                reports.push(create_report(&mutation, rejection));
            }
        }
        let verdicts = Verdicts {
            decided_id: self.verdicts.decided_id.max(watermark),
            verified_id: watermark,
        };
        if verdicts != self.verdicts || !reports.is_empty() {
            self.queue.save_verdicts(verdicts, &reports, self.now.unix_ms)?;
            self.verdicts = verdicts;
        }
        Ok(reports)
    }

    /// The database has lost the mutations after `watermark`. The next connection pushes them again,
    /// and also reports the stream before theirs, which may have lost mutations too.
    pub(super) fn start_replay(&mut self, watermark: MutationId) -> Result<(), Error> {
        let verified_id = self.verdicts.verified_id;
        let first_mutation_id = watermark + 1;
        let lost_id = self.queue.get_expired_id()?.min(verified_id);
        let StreamCursor { stream_id, sequence } = self.streams.get_cursor(first_mutation_id);
        let loss = (watermark < lost_id).then(|| RejectionReport {
            mutation_id: first_mutation_id,
            stream_id,
            sequence,
            name: "".into(),
            arguments: JsonObject::new(),
            code: "lost".into(),
            reason: format!(
                "the database lost mutations {first_mutation_id} to {lost_id} in a restore, and \
                 they have expired from this device"
            ),
        });
        let verdicts = Verdicts { verified_id: watermark, ..self.verdicts };
        self.queue.save_verdicts(verdicts, loss.as_slice(), self.now.unix_ms)?;
        self.verdicts = verdicts;
        self.emit_event(Event::Replay {
            first_mutation_id,
            mutation_count: verified_id - watermark,
        });
        if let Some(report) = loss {
            self.emit_event(Event::Rejection(report));
        }
        self.close_link();
        Ok(())
    }
}

fn create_report(mutation: &Mutation, rejection: &Rejection) -> RejectionReport {
    let values = mutation.plan.parameters.iter().zip(&mutation.parameters);
    let arguments = values
        .filter(|(parameter, _)| !parameter.is_claim)
        .map(|(parameter, value)| {
            (parameter.name.to_string(), value.to_json(&parameter.value_type))
        })
        .collect();
    RejectionReport {
        mutation_id: mutation.id,
        stream_id: rejection.stream_id,
        sequence: rejection.sequence,
        name: mutation.plan.name.clone(),
        arguments,
        code: rejection.code.clone(),
        reason: rejection.reason.clone(),
    }
}
