//! Decides with which claims a pushed mutation runs.

use std::sync::Arc;

use muster_plan::{
    ISSUANCE_CLAIMS, JsonObject, Parameter, Value, encode_row, format_json, parse_payload,
};
use muster_postgres::{Mutation, list_target_keys};

use crate::auth::{Token, bind_claim};
use crate::config::AuthConfig;
use crate::receipts::ProvenClaims;

/// What the application's SQL reads as `request.jwt.claims`.
pub(crate) fn format_database_claims(config: &AuthConfig, token: &Token) -> Arc<str> {
    match config.database_claims {
        None => token.payload.clone(),
        Some(_) => encode_database_claims(config, token.claims.clone()).into(),
    }
}

/// What the declared functions of a re-executed query read there. It is equal for a token and its refresh.
pub(crate) fn format_query_claims(config: &AuthConfig, token: &Token) -> String {
    let mut claims = parse_payload(token.payload.as_bytes()).unwrap_or_default();
    if config.database_claims.is_some() {
        claims.clone_from(&token.claims);
    }
    claims.retain(|name, _| config.is_database_claim(name) && !ISSUANCE_CLAIMS.contains(&&**name));
    format_json(&claims.into())
}

/// The JSON of those `claims` that the database gets.
pub(crate) fn encode_database_claims(config: &AuthConfig, mut claims: JsonObject) -> String {
    claims.retain(|name, _| config.is_database_claim(name));
    serde_json::Value::Object(claims).to_string()
}

/// Gives `mutation` the token's claims. If the device recorded others, this also returns the
/// recorded parameters, with which the database must find the same effect. A replay whose claims
/// are `proven` keeps them.
pub(crate) fn apply_claims(
    mutation: Mutation,
    token: &Token,
    proven: Option<&ProvenClaims>,
) -> (Mutation, Option<Vec<Value>>) {
    let Mutation::Run { plan, parameters: recorded } = &mutation else { return (mutation, None) };
    let claims =
        || plan.parameters.iter().zip(recorded).enumerate().filter(|(_, (item, _))| item.is_claim);
    let changes =
        claims().filter(|(_, (claim, value))| !is_same_claim(claim, value, &token.claims));
    let changes =
        Vec::from_iter(changes.map(|(index, (claim, _))| (index, bind_claim(claim, token))));
    if changes.is_empty()
        || proven
            .is_some_and(|proven| claims().all(|(_, (claim, value))| proven.contains(claim, value)))
    {
        return (mutation, None);
    }
    let (plan, mut parameters) = (plan.clone(), recorded.clone());
    let target_keys = list_target_keys(&plan, recorded);
    for (index, current) in changes {
        let has_same_targets = current.is_some_and(|value| {
            parameters[index] = value;
            list_target_keys(&plan, &parameters) == target_keys
        });
        if !has_same_targets {
            let name = &plan.parameters[index].name;
            let reason = format!("the claim {name} has changed since the write was made");
            let call = Some((plan, recorded.clone()));
            return (Mutation::Reject { code: "claims_changed".to_owned(), reason, call }, None);
        }
    }
    (Mutation::Run { plan, parameters }, Some(recorded.clone()))
}

/// Whether `claims` give the parameter `claim` exactly `value`.
pub(crate) fn is_same_claim(claim: &Parameter, value: &Value, claims: &JsonObject) -> bool {
    let encode = |value: &Value| encode_row(std::slice::from_ref(value));
    let own =
        claims.get(&*claim.name).and_then(|item| Value::from_json(&claim.value_type, item).ok());
    own.is_some_and(|candidate| encode(&candidate) == encode(value))
}
