//! Decides what happens to the writes that were made under other claims than the token's.

use std::collections::{BTreeMap, VecDeque};

use muster_plan::{ISSUANCE_CLAIMS, JsonObject};
use muster_postgres::{Mutation, PushRequest};
use muster_protocol::{ErrorCode, Push, RecordedClaims, WireError};

use crate::ServerError;
use crate::auth::TOKEN_SIZE_MAX;
use crate::claim_history::load_claim_sets;
use crate::claims::{encode_database_claims, is_same_claim};
use crate::config::AuthConfig;
use crate::connections::session::Session;
use crate::error::create_error;
use crate::node::Node;
use crate::push_binding::find_receipt;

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
        let ranges = self.ranges.iter().filter(|range| {
            range.stream_id == request.stream_id
                && range.first_sequence < end
                && range.last_sequence >= request.first_sequence
        });
        ranges.cloned().collect()
    }
}

/// Gives each write of `request` whose claims have changed a trial under the recorded ones, or rejects it.
pub(crate) async fn check_changed_claims(
    node: &Node,
    session: &Session,
    push: &Push,
    ranges: Vec<RecordedClaims>,
    request: &mut PushRequest,
) -> Result<(), ServerError> {
    if ranges.is_empty()
        && request.conditions.values().all(|condition| condition.recorded_parameters.is_none())
    {
        return Ok(());
    }
    let (token, mut known_sets) =
        (session.token.load_full(), load_claim_sets(node, session).await?);
    for text in ranges.iter().flat_map(|range| &range.token) {
        // It may have expired.
        let earlier = node
            .verifier
            .verify_token(text)
            .await
            .ok()
            .filter(|candidate| candidate.subject == token.subject);
        known_sets.extend(earlier.map(|earlier| earlier.claims));
    }
    let parse_range = |claims: &RecordedClaims| {
        Some((
            claims.first_sequence..=claims.last_sequence,
            muster_plan::parse_claims(claims.claims.as_bytes()).ok()?,
        ))
    };
    let ranges = Vec::from_iter(ranges.iter().filter_map(parse_range));
    let receipt_key = node.receipt_key.load_full();
    let mut proofs = BTreeMap::new();
    for (index, mutation) in request.mutations.iter_mut().enumerate() {
        let Mutation::Run { plan, parameters } = &*mutation else { continue };
        let sequence = request.first_sequence + index as u64;
        let recorded_parameters = request
            .conditions
            .get(&index)
            .and_then(|condition| condition.recorded_parameters.as_ref());
        let own_parameters = recorded_parameters.unwrap_or(parameters);
        let has_parameters = |claims: &JsonObject| {
            let mut values = plan.parameters.iter().zip(own_parameters);
            values.all(|(item, value)| !item.is_claim || is_same_claim(item, value, claims))
        };
        let proof = find_receipt(push, sequence).and_then(|receipt| {
            let verify_receipt =
                || receipt_key.verify_receipt(receipt, &token.subject, session.device_id);
            proofs
                .entry((receipt.first_sequence, receipt.last_sequence))
                .or_insert_with(verify_receipt)
                .as_ref()
        });
        let recorded = ranges.iter().find(|(sequences, _)| sequences.contains(&sequence));
        let recorded = recorded.map(|(_, claims)| claims);
        let config = &node.config.auth;
        let encode_claims = |claims: &JsonObject| {
            let issued =
                token.claims.clone().into_iter().filter(|claim| is_issuance_claim(&claim.0));
            let claims = claims.clone().into_iter().filter(|claim| !is_issuance_claim(&claim.0));
            encode_database_claims(config, claims.chain(issued).collect())
        };
        if let Some(claims) = recorded
            && proof.is_some_and(|proof| {
                proof.has_claim_set(claims) && !proof.has_claim_set(&token.claims)
            })
            && recorded_parameters.is_none()
            && has_parameters(claims)
        {
            request.conditions.entry(index).or_default().first_claims = Some(encode_claims(claims));
            continue;
        }
        let changed =
            recorded.filter(|recorded| !has_same_database_claims(config, recorded, &token.claims));
        // A trial needs proof, because its result tells what its claims can see.
        if recorded_parameters.is_some() && !known_sets.iter().any(has_parameters) {
            let reason = "the claims have changed since the write was made, and no node has seen the earlier ones";
            let call = Some((plan.clone(), own_parameters.clone()));
            *mutation = Mutation::Reject {
                code: "claims_changed".to_owned(),
                reason: reason.to_owned(),
                call,
            };
        } else if let Some(claims) = changed {
            let has_proof = (known_sets.iter()).any(|known| {
                has_parameters(known) && has_same_database_claims(config, known, claims)
            });
            let conditions = request.conditions.entry(index).or_default();
            conditions.recorded_claims = Some(encode_claims(claims));
            conditions.lacks_claim_proof = !has_proof;
        }
    }
    Ok(())
}

fn is_issuance_claim(name: &str) -> bool {
    ISSUANCE_CLAIMS.contains(&name)
}

fn has_same_database_claims(config: &AuthConfig, left: &JsonObject, right: &JsonObject) -> bool {
    let names = left.keys().chain(right.keys());
    let mut names = names.filter(|name| !is_issuance_claim(name) && config.is_database_claim(name));
    names.all(|name| left.get(name) == right.get(name))
}
