//! Reads a token's claims. Only a node verifies them.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use muster_plan::ISSUANCE_CLAIMS;

use crate::{Error, JsonObject};

/// Returns the claims of `token` other than [`ISSUANCE_CLAIMS`]. Its subject must be the one in
/// `stored_claims`, if that has one.
pub(crate) fn read_claims(token: &str, stored_claims: &JsonObject) -> Result<JsonObject, Error> {
    let parts: Vec<&str> = token.split('.').collect();
    let [_, payload, _] = parts[..] else {
        return Err(Error::InvalidToken(format!("it has {} parts instead of 3", parts.len())));
    };
    let payload = BASE64_URL_SAFE_NO_PAD
        .decode(payload)
        .map_err(|error| Error::InvalidToken(format!("its payload is not base64url: {error}")))?;
    let mut claims = muster_plan::parse_claims(&payload)
        .map_err(|error| Error::InvalidToken(format!("its payload is not an object: {error}")))?;
    claims.retain(|name, _| !ISSUANCE_CLAIMS.contains(&name.as_str()));
    match (get_subject(&claims), get_subject(stored_claims)) {
        (None, _) => Err(Error::InvalidToken("`sub` is missing or is not a string".into())),
        (Some(actual), Some(stored)) if actual != stored => {
            Err(Error::SubjectMismatch { stored: stored.into(), actual: actual.into() })
        }
        _ => Ok(claims),
    }
}

/// `claims` without all but the subject.
pub(crate) fn get_subject_claim(claims: &JsonObject) -> JsonObject {
    claims.get("sub").map(|subject| ("sub".into(), subject.clone())).into_iter().collect()
}

fn get_subject(claims: &JsonObject) -> Option<&str> {
    claims.get("sub")?.as_str()
}
