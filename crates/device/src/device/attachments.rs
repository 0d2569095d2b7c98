//! Connects the attachments with the application's requests, the write log, the queries and the link.

use muster_overlay::Mutation;
use muster_protocol::{AttachmentProof, AttachmentRequest, ClientMessage, append_item};

use super::Device;
use crate::attachments::ORPHAN_RETENTION;
use crate::queries::Queries;
use crate::{AttachmentCommand, Error, Event, Output, Response};

/// It keeps the proofs of a device's pushes within what a node holds for a connection.
const NAMED_COUNT_MAX: usize = 1000;
/// Beyond it, the proofs of one frame repeat no query. A node tries each query for every hash.
const REPEATED_ARGUMENTS_SIZE_MAX: usize = 1 << 20;
/// The proofs of one write must fit into a node's frame, beside those of a full push window.
const WRITE_PROOFS_SIZE_MAX: usize = 4 << 20;

/// Each hash of a list has a copy of the query's arguments, and all copies can exceed a frame.
fn remove_repeated_queries(proofs: &mut Vec<AttachmentProof>) {
    let (mut queries, mut repeated_size) = (foldhash::HashSet::default(), 0);
    proofs.retain(|proof| match proof {
        AttachmentProof::Query(_, query)
            if !queries.insert((query.definition, query.arguments.clone())) =>
        {
            repeated_size += size_of::<crate::AttachmentHash>() + query.arguments.len();
            repeated_size <= REPEATED_ARGUMENTS_SIZE_MAX
        }
        _ => true,
    });
}

impl Device {
    pub(super) fn run_attachment_command(
        &mut self,
        command: AttachmentCommand,
    ) -> Result<Response, Error> {
        self.require_signed_in()?;
        let Self { attachments, queries, .. } = self;
        let mut sources = None;
        let hash = match command {
            AttachmentCommand::Add { draft_id, offset, bytes, is_last } => {
                let result = self.add_bytes(draft_id, offset, &bytes, is_last);
                result.inspect_err(|_| self.attachments.discard_draft(draft_id))?
            }
            AttachmentCommand::GetStatus(hash) => Some(hash),
            AttachmentCommand::Download(hash) => {
                attachments.start_download(hash, false, || {
                    queries.find_attachment_queries(hash, &mut sources)
                })?;
                Some(hash)
            }
            AttachmentCommand::Prefetch(hashes) => {
                for hash in hashes {
                    attachments.start_download(hash, true, || {
                        queries.find_attachment_queries(hash, &mut sources)
                    })?;
                }
                None
            }
            AttachmentCommand::Read { hash, offset } => {
                return attachments.read_bytes(hash, offset).map(Response::Bytes);
            }
            AttachmentCommand::Remove(hash) => attachments.remove_file(hash).map(|()| None)?,
        };
        hash.map_or(Ok(Response::Done), |hash| {
            self.attachments.get_status(hash).map(Response::Attachment)
        })
    }

    fn add_bytes(
        &mut self,
        draft_id: u64,
        offset: u64,
        bytes: &[u8],
        is_last: bool,
    ) -> Result<Option<crate::AttachmentHash>, Error> {
        // No write could name the file, so it would never be uploaded.
        if self.queries.get_catalog().ok_or(Error::NoCatalog)?.attachment_columns.is_empty() {
            let reason = "the catalog has no attachment column; declare one in access.conf";
            return Err(Error::InvalidRequest(reason.into()));
        }
        // A store that has a file must know its subject.
        self.flush_access()?;
        // A file can be larger than all cached rows, so only other files give way to it.
        let keep_rows = |_: &mut Queries, _: &mut _| false;
        self.repeat_while_full(
            |device| device.attachments.append_to_draft(draft_id, offset, bytes),
            keep_rows,
        )?;
        self.repeat_while_full(|device| device.attachments.save_draft(draft_id, is_last), keep_rows)
    }

    /// Records which files `mutation` names, and why it may. It precedes the saving of the write.
    pub(super) fn save_attachment_uses(&mut self, mutation: &Mutation) -> Result<(), Error> {
        let Self { attachments, queries, .. } = self;
        let Mutation { id, plan, parameters } = mutation;
        let named = (plan.list_named_attachments(queries.get_attachment_columns(), parameters))
            .map_err(|error| Error::from_arguments(&plan.name, error))?;
        if named.len() > NAMED_COUNT_MAX {
            let (name, count) = (&plan.name, named.len());
            return Err(Error::LimitExceeded(format!(
                "{name} names {count} attachments, more than {NAMED_COUNT_MAX}"
            )));
        }
        let mut sources = None;
        let uses = named.into_iter().map(|named| {
            let hash = named.hash;
            Ok((
                hash,
                attachments
                    .create_proofs(named, || queries.find_attachment_queries(hash, &mut sources))?,
            ))
        });
        let uses = uses.collect::<Result<Vec<_>, Error>>()?;
        let mut proofs = Vec::from_iter(uses.iter().flat_map(|(_, proofs)| proofs.clone()));
        remove_repeated_queries(&mut proofs);
        let mut bytes = Vec::new();
        append_item(&proofs, &mut bytes);
        if bytes.len() > WRITE_PROOFS_SIZE_MAX {
            let (name, size) = (&plan.name, bytes.len());
            return Err(Error::LimitExceeded(format!(
                "the queries that return the attachments of {name} have {size} bytes of arguments, more than {WRITE_PROOFS_SIZE_MAX}"
            )));
        }
        self.repeat_while_full(
            |device| device.attachments.save_uses(*id, &uses),
            Queries::free_write_space,
        )
    }

    /// Puts the proofs of the pushes before `messages`, and the transfers' requests after them.
    pub(super) fn add_attachment_messages(
        &mut self,
        messages: &mut Vec<ClientMessage>,
    ) -> Result<(), Error> {
        let mut proofs = Vec::new();
        for message in messages.iter() {
            if let ClientMessage::Push(push) = message
                && let Some(first_id) = self.writes.find_first_id(push)
            {
                proofs.extend(
                    self.attachments
                        .load_proofs(first_id, first_id + push.mutations.len() as u64 - 1)?,
                );
            }
        }
        remove_repeated_queries(&mut proofs);
        if !proofs.is_empty() {
            messages.insert(0, ClientMessage::Attachment(AttachmentRequest::Prove(proofs)));
        }
        messages
            .extend(self.attachments.create_requests().into_iter().map(ClientMessage::Attachment));
        self.publish_attachments();
        Ok(())
    }

    /// Follows the verdicts, and reports what has changed.
    pub(super) fn publish_attachments(&mut self) {
        let (queue, verified_id) = (&self.writes.queue, self.writes.get_verdicts().verified_id);
        let result =
            self.attachments.salvage_store().and(self.attachments.update_uses(queue, verified_id));
        if let Some(error) =
            self.attachments.error.take().or(result.err().map(|item| item.to_string()))
        {
            self.last_error = Some(error);
        }
        let changes =
            self.attachments.take_changes().into_iter().filter(|_| !self.access.is_signed_out);
        self.outputs.extend(changes.map(|status| Output::Event(Event::Attachment(status))));
    }

    /// The user has lost access to some rows, and so perhaps to any file.
    pub(super) fn erase_attachments(&mut self) -> Result<(), Error> {
        self.run_with_disk_space(|device| {
            device
                .attachments
                .update_uses(&device.writes.queue, device.writes.get_verdicts().verified_id)?;
            device.attachments.erase_cache(device.writes.queue.get_expired_id()?)
        })
    }

    /// A retention period starts at `start_ms`, and ends by `now_ms`.
    pub(super) fn expire_attachments(&mut self, start_ms: u64, now_ms: u64) -> Result<(), Error> {
        let before_ms = now_ms.saturating_sub(ORPHAN_RETENTION.as_millis() as u64);
        self.attachments.expire_files(self.writes.queue.get_expired_id()?, start_ms, before_ms)
    }
}
