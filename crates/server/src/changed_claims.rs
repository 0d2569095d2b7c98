//! Decides what happens to the writes that were made under other claims than the token's.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use muster_plan::{ISSUANCE_CLAIMS, JsonObject, MutationPlan, Value};
use muster_postgres::{Mutation, PushRequest};
use muster_protocol::{ErrorCode, Push, RecordedClaims, WireError};

use crate::ServerError;
use crate::auth::TOKEN_SIZE_MAX;
use crate::claim_history::{ClaimHistory, infer_recorded_claims};
use crate::claim_readers::ClaimReaders;
use crate::claims::is_same_claim;
use crate::error::create_error;
use crate::node::Node;
use crate::push_binding::find_receipt;
use crate::session::Session;

/// A device repeats the claims before each push, so only those of its pushes in flight matter.
const RECORDED_SIZE_MAX: usize = 1 << 20;

pub(crate) fn get_range_size(range: &RecordedClaims) -> usize {
    size_of_val(range) + range.claims.len() + range.token.as_ref().map_or(0, String::len)
}

/// What a connection has said about the claims of its writes, oldest first.
#[derive(Default)]
pub(crate) struct RecordedClaimList {
    ranges: VecDeque<RecordedClaims>,
    size: usize,
}

impl RecordedClaimList {
    pub fn add_range(&mut self, range: RecordedClaims) -> Result<(), WireError> {
        if get_range_size(&range) > 4 * TOKEN_SIZE_MAX
            || muster_plan::parse_claims(range.claims.as_bytes()).is_err()
        {
            return Err(create_error(
                ErrorCode::MalformedMessage,
                "recorded claims are not those of a token",
            ));
        }
        if !self.ranges.contains(&range) {
            self.size += get_range_size(&range);
            self.ranges.push_back(range);
        }
        while self.size > RECORDED_SIZE_MAX
            && let Some(oldest) = self.ranges.pop_front()
        {
            self.size -= get_range_size(&oldest);
        }
        Ok(())
    }

    /// Those that overlap `request`.
    pub fn list_ranges(&self, request: &Push) -> Vec<RecordedClaims> {
        let end = request.first_sequence + request.mutations.len() as u64;
        let ranges = self.ranges.iter().filter(|own| {
            own.stream_id == request.stream_id
                && own.first_sequence < end
                && own.last_sequence >= request.first_sequence
        });
        ranges.cloned().collect()
    }
}

/// Gives each write of `request` whose claims have changed a trial under the recorded ones, or rejects it.
/// Returns false if it has ended `request` before a write whose tables are locked.
pub(crate) async fn check_changed_claims(
    node: &Node,
    session: &Session,
    push: &Push,
    mut ranges: Vec<RecordedClaims>,
    request: &mut PushRequest,
) -> Result<bool, ServerError> {
    let may_lack_claims = ranges.is_empty()
        && push.replay.is_none()
        && session.is_backlog(push.stream_id, push.first_sequence)
        && push.dependencies.iter().all(|own| own.get_position().is_none());
    let mut checked_ids = BTreeSet::new();
    for index in (0..request.mutations.len()).filter(|_| may_lack_claims) {
        let Mutation::Run { plan, .. } = &request.mutations[index] else { continue };
        if !checked_ids.insert(plan.id) {
            continue;
        }
        // Locked tables matter only if the claims have changed.
        let readers = node.claim_readers.load_readers(&node.control, plan.id).await?;
        if readers.is_none_or(|own| own.may_read_any()) {
            ranges = infer_recorded_claims(node, session, push.stream_id).await?;
            break;
        }
    }
    if ranges.is_empty() && request.conditions.values().all(|own| own.recorded_parameters.is_none())
    {
        return Ok(true);
    }
    let (token, mut history) =
        (session.token.load_full(), ClaimHistory::load(node, session).await?);
    for text in ranges.iter().flat_map(|own| &own.token) {
        // It may have expired.
        let earlier =
            node.verifier.verify_token(text).await.ok().filter(|own| own.subject == token.subject);
        history.sets.extend(earlier.map(|own| own.claims));
    }
    let parse_range = |own: &RecordedClaims| {
        Some((
            own.first_sequence..=own.last_sequence,
            muster_plan::parse_claims(own.claims.as_bytes()).ok()?,
        ))
    };
    let ranges = Vec::from_iter(ranges.iter().filter_map(parse_range));
    let receipt_key = node.receipt_key.load_full();
    let mut proofs = BTreeMap::new();
    for (index, mutation) in request.mutations.iter_mut().enumerate() {
        let Mutation::Run { plan, parameters } = &*mutation else { continue };
        let sequence = request.first_sequence + index as u64;
        let own_parameters = request
            .conditions
            .get(&index)
            .and_then(|own| own.recorded_parameters.as_ref())
            .unwrap_or(parameters);
        // The claims among its parameters can refute an inferred range.
        let has_parameters = |claims: &JsonObject| {
            let mut values = plan.parameters.iter().zip(own_parameters);
            values.all(|(own, value)| !own.is_claim || is_same_claim(own, value, claims))
        };
        let proof = find_receipt(push, sequence).and_then(|receipt| {
            let verify_receipt =
                || receipt_key.verify_receipt(receipt, &token.subject, session.device_id);
            proofs
                .entry((receipt.first_sequence, receipt.last_sequence))
                .or_insert_with(verify_receipt)
                .as_ref()
        });
        let recorded = match ranges.iter().find(|(sequences, claims)| {
            sequences.contains(&sequence) && (!may_lack_claims || has_parameters(claims))
        }) {
            Some((_, claims))
                if proof.is_some_and(|own| {
                    own.has_claim_set(claims) && !own.has_claim_set(&token.claims)
                }) && own_parameters == parameters
                    && has_parameters(claims) =>
            {
                let is_issuance =
                    |(name, _): &(String, _)| ISSUANCE_CLAIMS.contains(&name.as_str());
                let claims = claims.clone().into_iter().filter(|own| !is_issuance(own));
                let claims = claims.chain(token.claims.clone().into_iter().filter(is_issuance));
                request.conditions.entry(index).or_default().first_claims =
                    Some(serde_json::Value::from_iter(claims).to_string());
                continue;
            }
            Some((_, claims)) => {
                let Some(readers) = node.claim_readers.load_readers(&node.control, plan.id).await?
                else {
                    request.mutations.truncate(index);
                    request.conditions.retain(|&own, _| own < index);
                    return Ok(false);
                };
                Some((claims, readers))
            }
            None => None,
        };
        let recorded = recorded.as_ref().map(|(claims, readers)| (*claims, &**readers));
        let recorded_parameters =
            request.conditions.get(&index).and_then(|own| own.recorded_parameters.as_deref());
        match decide_write(plan, recorded_parameters, recorded, &token.claims, &history) {
            Ok(None) => {}
            Ok(Some(claims)) => {
                let conditions = request.conditions.entry(index).or_default();
                conditions.recorded_parameters.get_or_insert_with(|| parameters.clone());
                conditions.recorded_claims = Some(serde_json::Value::Object(claims).to_string());
            }
            Err(reason) => {
                let call = Some((plan.clone(), recorded_parameters.unwrap_or(parameters).to_vec()));
                *mutation = Mutation::Reject { code: "claims_changed".to_owned(), reason, call };
            }
        }
    }
    Ok(true)
}

/// Returns the claims that the SQL of a trial must read if they are not the `current` ones, or why
/// the write is rejected. A trial needs proof, because its result tells what its claims can see.
fn decide_write(
    plan: &MutationPlan,
    recorded_parameters: Option<&[Value]>,
    recorded: Option<(&JsonObject, &ClaimReaders)>,
    current: &JsonObject,
    history: &ClaimHistory,
) -> Result<Option<JsonObject>, String> {
    let (mut trial_claims, mut read_names) = (current.clone(), Vec::new());
    if let Some((claims, readers)) = recorded {
        let names = claims.keys().chain(current.keys());
        read_names.extend(
            names.filter(|own| !ISSUANCE_CLAIMS.contains(&own.as_str()) && readers.may_read(own)),
        );
        for &name in read_names.iter().filter(|&&own| claims.get(own) != current.get(own)) {
            if readers.may_write_elsewhere(name, [claims.get(name), current.get(name)]) {
                return Err(format!("the claim {name} has changed since the write was made"));
            }
            match claims.get(name) {
                Some(value) => trial_claims.insert(name.clone(), value.clone()),
                None => trial_claims.remove(name),
            };
        }
    }
    let has_trial = trial_claims != *current;
    let is_equal = |known: &JsonObject| {
        let mut parameters = plan.parameters.iter().zip(recorded_parameters.unwrap_or_default());
        read_names.iter().all(|&name| known.get(name) == trial_claims.get(name))
            && parameters.all(|(own, value)| !own.is_claim || is_same_claim(own, value, known))
    };
    if (has_trial || recorded_parameters.is_some()) && !history.has_proof(is_equal) {
        return Err("the claims have changed since the write was made, and no node has seen the earlier ones".to_owned());
    }
    Ok(has_trial.then_some(trial_claims))
}
