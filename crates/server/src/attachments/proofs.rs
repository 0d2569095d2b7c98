//! A write may name a hash only with the file's bytes or the right to read it. Otherwise it could put
//! the hash in a row of its own, and then download the file.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use muster_plan::{AttachmentHash, DefinitionId};
use muster_postgres::{Mutation, PushOutcome, PushRequest};
use muster_protocol::{AttachmentProof, ErrorCode, QueryReference, WireError};

use super::access::{Access, check_access};
use crate::connections::session::{Session, lock};
use crate::error::create_error;
use crate::node::Node;

/// That of a write which waits because its check has failed with [`ErrorCode::QueryFailed`].
pub(crate) const WAIT_CODE: &str = "attachment_unchecked";
/// It holds the proofs of more writes than a device has in flight.
const PROOF_MEMORY_MAX: usize = 16 << 20;
/// What a proof or a query occupies beside the query's arguments.
const PROOF_OVERHEAD_SIZE: usize = 128;

/// The evidence that one connection has sent for its writes.
#[derive(Default)]
pub(super) struct Proofs {
    proven: HashSet<AttachmentHash>,
    /// Each once. They are run only when a write needs them.
    queries: Vec<QueryReference>,
    indexes_by_query: HashMap<(DefinitionId, Bytes), usize>,
    indexes_by_hash: HashMap<AttachmentHash, Vec<usize>>,
    size: usize,
}

impl Proofs {
    /// Forgetting a proof would reject a valid write, so at the limit the connection ends instead.
    pub fn add_proof(&mut self, proof: AttachmentProof) -> Result<(), WireError> {
        match proof {
            AttachmentProof::Content(preimage) => {
                self.size +=
                    usize::from(self.proven.insert(preimage.get_hash())) * PROOF_OVERHEAD_SIZE
            }
            AttachmentProof::Query(hash, QueryReference { definition, arguments }) => {
                // A slice would keep its whole frame.
                let arguments = Bytes::copy_from_slice(&arguments);
                let index = *self
                    .indexes_by_query
                    .entry((definition, arguments.clone()))
                    .or_insert_with(|| {
                        self.size += PROOF_OVERHEAD_SIZE + arguments.len();
                        self.queries.push(QueryReference { definition, arguments });
                        self.queries.len() - 1
                    });
                let indexes = self.indexes_by_hash.entry(hash).or_default();
                if !indexes.contains(&index) {
                    self.size += PROOF_OVERHEAD_SIZE;
                    indexes.push(index);
                }
            }
        }
        if self.size > PROOF_MEMORY_MAX {
            let message =
                format!("the connection's proofs of attachments exceed {PROOF_MEMORY_MAX} bytes");
            return Err(create_error(ErrorCode::Unavailable, message));
        }
        Ok(())
    }
}

/// The first of `hashes` that the session may not name. Fails unless the check of each can run.
async fn find_denied_hash(
    node: &Node,
    session: &Session,
    hashes: &[AttachmentHash],
) -> Result<Option<AttachmentHash>, WireError> {
    let proofs = &session.attachments.get_state().proofs;
    for &hash in hashes {
        let (named_queries, mut other_queries) = {
            let proofs = lock(proofs);
            if proofs.proven.contains(&hash) {
                continue;
            }
            let indexes = proofs.indexes_by_hash.get(&hash).into_iter().flatten();
            // A device omits the repetitions of a query that would not fit into its frame.
            (
                Vec::from_iter(indexes.map(|&index| proofs.queries[index].clone())),
                proofs.queries.clone(),
            )
        };
        other_queries.extend(session.attachments.subscribed_queries.list_queries(session));
        match check_access(node, session, hash, &named_queries, &other_queries).await? {
            Access::Granted => _ = lock(proofs).proven.insert(hash),
            Access::Denied => return Ok(Some(hash)),
            Access::Unknown(cause) => {
                let message =
                    format!("the right to the attachment {hash} cannot be checked: {cause}");
                return Err(create_error(ErrorCode::QueryFailed, message));
            }
        }
    }
    Ok(None)
}

/// Turns each write that names a hash without the right into a rejection. If a check cannot run,
/// it removes that write and the later ones from `request`, and returns the error.
///
/// The device's earlier writes can give it the right, so they are committed before a write is denied.
pub(crate) async fn check_named_hashes(
    node: &Node,
    session: &Session,
    request: &mut PushRequest,
) -> Option<WireError> {
    let definitions = node.definitions.load_full();
    let columns = &definitions.attachment_columns;
    // The database skips the writes up to it, so their checks do not matter.
    let mut decided_sequence = 0;
    for index in (0..request.mutations.len()).filter(|_| !columns.is_empty()) {
        let Mutation::Run { plan, parameters } = &request.mutations[index] else { continue };
        let sequence = request.first_sequence + index as u64;
        let (code, reason) = match plan.list_named_attachments(columns, parameters) {
            Err(error) => ("invalid_arguments", error.to_string()),
            Ok(named) if named.is_empty() => continue,
            Ok(named) => {
                let hashes = Vec::from_iter(named.iter().map(|named| named.hash));
                let check = Box::pin(check_write(
                    node,
                    session,
                    request,
                    (index, &hashes),
                    &mut decided_sequence,
                ));
                match check.await {
                    Ok(None) => continue,
                    Ok(Some(hash)) => (
                        "attachment_denied",
                        format!("the device neither has the attachment {hash} nor may read it"),
                    ),
                    Err(error) if sequence <= decided_sequence => {
                        ("attachment_denied", error.message)
                    }
                    Err(error) => {
                        truncate_request(request, index);
                        return Some(error);
                    }
                }
            }
        };
        let call = Some((plan.clone(), parameters.clone()));
        request.mutations[index] = Mutation::Reject { code: code.to_owned(), reason, call };
    }
    None
}

/// [`find_denied_hash`] for the write at `index`, and if necessary again after the commit of the earlier writes.
async fn check_write(
    node: &Node,
    session: &Session,
    request: &PushRequest,
    (index, hashes): (usize, &[AttachmentHash]),
    decided_sequence: &mut u64,
) -> Result<Option<AttachmentHash>, WireError> {
    let sequence = request.first_sequence + index as u64;
    let result = find_denied_hash(node, session, hashes).await;
    if matches!(result, Ok(None)) || sequence <= *decided_sequence {
        return result;
    }
    let mut earlier_writes = request.clone();
    truncate_request(&mut earlier_writes, index);
    let PushOutcome::Committed(cursor) = node.database.push(earlier_writes).await else {
        return Err(create_error(
            ErrorCode::Unavailable,
            "the writes before one that names an attachment are not committed",
        ));
    };
    *decided_sequence = cursor.sequence;
    match result {
        Ok(_) if sequence > cursor.sequence => find_denied_hash(node, session, hashes).await,
        result => result,
    }
}

fn truncate_request(request: &mut PushRequest, count: usize) {
    request.mutations.truncate(count);
    request.conditions.retain(|&index, _| index < count);
    request.bases.retain(|&index, _| index < count);
}
