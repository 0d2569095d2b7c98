//! Who may download a file, and who may name its hash in a write.

use foldhash::{HashMap, HashSet};
use muster_plan::AttachmentHash;
use muster_postgres::{AttachmentSearch, Mutation};
use muster_protocol::{
    ATTACHMENT_QUERY_COUNT_MAX, AttachmentProof, ErrorCode, QueryReference, Subscription, WireError,
};
use muster_stream::{FetchError, SchedulingClass};

use crate::connections::session::{Session, lock};
use crate::error::create_error;
use crate::node::Node;

/// It holds the proofs of more writes than a device has in flight.
const PROOF_MEMORY_MAX: usize = 16 << 20;
/// What a proof occupies beside the arguments of its query.
const PROOF_OVERHEAD_SIZE: usize = 128;

/// The evidence that one connection has sent for its writes.
#[derive(Default)]
pub(super) struct Proofs {
    proven: HashSet<AttachmentHash>,
    /// They are run only when a write needs them.
    queries: HashMap<AttachmentHash, Vec<QueryReference>>,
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
            AttachmentProof::Query(hash, query) => {
                let queries = self.queries.entry(hash).or_default();
                if !queries.contains(&query) {
                    self.size += PROOF_OVERHEAD_SIZE + query.arguments.len();
                    queries.push(query);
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

/// Whether one of `queries` now returns `hash` from an attachment column, under the session's claims.
pub(super) async fn is_hash_readable(
    node: &Node,
    session: &Session,
    hash: AttachmentHash,
    queries: &[QueryReference],
) -> Result<bool, WireError> {
    let (definitions, token) = (node.definitions.load_full(), session.token.load_full());
    for QueryReference { definition, arguments } in queries.iter().cloned() {
        let subscription =
            Subscription { id: 0, definition, arguments, digest: None, is_large_set: false };
        let Ok(bound) = definitions.bind_subscription(&subscription, &node.config.auth, &token)
        else {
            continue;
        };
        let fields = bound.plan.list_attachment_fields(&definitions.attachment_columns);
        if fields.is_empty() {
            continue;
        }
        node.admission.subscription_rate.consume(&token.subject, 1)?;
        let search = AttachmentSearch {
            plan: bound.plan,
            parameters: bound.parameters.into(),
            fields,
            hash,
        };
        let mut result =
            node.database.find_attachment(&search, SchedulingClass::Single, &token.subject).await;
        if let Err(FetchError::Preempted) = result {
            result =
                node.database.find_attachment(&search, SchedulingClass::Slow, &token.subject).await;
        }
        match result {
            Ok(true) => return Ok(true),
            // A query that fails returns no row.
            Ok(false) | Err(FetchError::Query(_) | FetchError::Outdated | FetchError::TooLarge) => {
            }
            Err(error) => {
                tracing::warn!(%error, "cannot check the access to an attachment");
                let message = "the node cannot check the access to an attachment";
                return Err(create_error(ErrorCode::Overloaded, message));
            }
        }
    }
    Ok(false)
}

async fn is_hash_proven(
    node: &Node,
    session: &Session,
    hash: AttachmentHash,
) -> Result<bool, WireError> {
    let proofs = &session.attachments.get_state().proofs;
    if lock(proofs).proven.contains(&hash) {
        return Ok(true);
    }
    let queries = lock(proofs).queries.get(&hash).cloned().unwrap_or_default();
    for queries in queries.chunks(ATTACHMENT_QUERY_COUNT_MAX) {
        if is_hash_readable(node, session, hash, queries).await? {
            lock(proofs).proven.insert(hash);
            return Ok(true);
        }
    }
    Ok(false)
}

/// Turns each write that names a hash without the file's bytes or the right to read it into a
/// rejection. Otherwise it could put the hash in a row of its own, and then download the file.
pub(crate) async fn reject_unproven_writes(
    node: &Node,
    session: &Session,
    mutations: &mut [Mutation],
) -> Result<(), WireError> {
    let definitions = node.definitions.load_full();
    let columns = &definitions.attachment_columns;
    for mutation in mutations.iter_mut().filter(|_| !columns.is_empty()) {
        let Mutation::Run { plan, parameters } = mutation else { continue };
        let named = plan.list_named_attachments(columns, parameters);
        let mut refusal =
            named.as_ref().err().map(|error| ("invalid_arguments", error.to_string()));
        for hash in named.into_iter().flatten().map(|named| named.hash) {
            if !Box::pin(is_hash_proven(node, session, hash)).await? {
                let reason =
                    format!("the device neither has the attachment {hash} nor may read it");
                refusal = Some(("attachment_denied", reason));
                break;
            }
        }
        if let Some((code, reason)) = refusal {
            let call = Some((plan.clone(), parameters.clone()));
            *mutation = Mutation::Reject { code: code.to_owned(), reason, call };
        }
    }
    Ok(())
}
