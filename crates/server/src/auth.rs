//! JWT verification.

use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use muster_plan::{JsonObject, Parameter};
use muster_protocol::{ErrorCode, WireError};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::error::create_error;
use crate::jwks::{KeySet, VerificationKey};
use crate::{AuthConfig, ServerError};

pub(crate) const TOKEN_SIZE_MAX: usize = 16 << 10;
/// The subject is part of a primary key, and an index entry holds about 2,700 bytes.
const SUBJECT_SIZE_MAX: usize = 1024;

/// A token with a valid signature, issuer and audience. It may have expired.
pub(crate) struct Token {
    pub subject: Arc<str>,
    pub claims: JsonObject,
    /// The JSON of the claims, as it was signed.
    pub payload: Arc<str>,
    pub expires_at_s: u64,
    key: Arc<VerificationKey>,
}

impl Token {
    /// A claim as routing uses it: the number 3 and the string "3" are equal.
    pub fn get_claim_text(&self, name: &str) -> Option<String> {
        match self.claims.get(name)? {
            Value::Null => None,
            Value::String(text) => Some(text.clone()),
            other => Some(other.to_string()),
        }
    }

    /// A hash of the claim, or of the subject without it. It is equal on every node.
    pub fn hash_claim(&self, name: Option<&str>) -> u64 {
        let text = name.and_then(|name| self.get_claim_text(name));
        xxhash_rust::xxh3::xxh3_64(text.as_deref().unwrap_or(&self.subject).as_bytes())
    }
}

pub(crate) struct Verifier {
    config: AuthConfig,
    pub key_set: KeySet,
}

fn refuse_token(reason: impl std::fmt::Display) -> WireError {
    create_error(ErrorCode::InvalidToken, format!("invalid token: {reason}"))
}

impl Verifier {
    pub async fn load(config: &AuthConfig) -> Result<Self, ServerError> {
        Ok(Self { config: config.clone(), key_set: KeySet::load(config).await? })
    }

    /// Checks everything except the expiry, so that a revoked device with an expired token still
    /// learns of its revocation. [`Self::check_validity`] must follow.
    pub async fn verify_token(&self, text: &str) -> Result<Token, WireError> {
        if text.len() > TOKEN_SIZE_MAX {
            return Err(refuse_token(format_args!("it exceeds {TOKEN_SIZE_MAX} bytes")));
        }
        let header =
            (jsonwebtoken::decode_header(text).ok().or_else(|| decode_ed25519_header(text)))
                .ok_or_else(|| refuse_token("its header is not that of a signed JWT"))?;
        if !self.config.algorithms.contains(&header.alg) {
            return Err(refuse_token(format_args!("algorithm {:?} is not accepted", header.alg)));
        }
        if header.crit.is_some() {
            return Err(refuse_token("its header has critical extensions"));
        }
        if let Some(result) = self.decode_token(text, &header) {
            return result;
        }
        self.key_set.reload().await.map_err(|_| {
            create_error(ErrorCode::Unavailable, "the node cannot load the token issuer's keys")
        })?;
        self.decode_token(text, &header)
            .unwrap_or_else(|| Err(refuse_token("no key of the issuer verifies its signature")))
    }

    pub fn is_expired(&self, token: &Token, now_s: u64) -> bool {
        now_s >= token.expires_at_s.saturating_add(self.config.leeway_s)
    }

    /// Fails once the token has expired or the issuer has withdrawn its key.
    pub fn check_validity(&self, token: &Token, now_s: u64) -> Result<(), WireError> {
        if self.is_expired(token, now_s) {
            let message = format!("the token expired at {}", token.expires_at_s);
            return Err(create_error(ErrorCode::TokenExpired, message));
        }
        if !self.key_set.get_keys().iter().any(|key| key.jwk.algorithm == token.key.jwk.algorithm) {
            return Err(refuse_token("the issuer has withdrawn its signing key"));
        }
        Ok(())
    }

    /// `None` if the token's key may be newer than the loaded ones.
    fn decode_token(&self, text: &str, header: &Header) -> Option<Result<Token, WireError>> {
        let mut validation = Validation::new(header.alg);
        validation.set_issuer(&[&self.config.issuer]);
        validation.set_required_spec_claims(&["exp", "iss", "sub"]);
        validation.validate_aud = false;
        validation.validate_exp = false;
        validation.validate_nbf = true;
        validation.leeway = self.config.leeway_s;
        let keys = self.key_set.get_keys();
        for key in keys.iter().filter(|key| key.algorithms.contains(&header.alg)) {
            // Both a token and a key may lack an id, and the signature then selects the key.
            let ids = header.kid.as_ref().zip(key.jwk.common.key_id.as_ref());
            if ids.is_some_and(|(expected, actual)| expected != actual) {
                continue;
            }
            match decode_payload(text, &key.decoding_key, &validation) {
                Ok(payload) => {
                    return Some(
                        create_token(&payload, key).and_then(|token| self.check_audience(token)),
                    );
                }
                Err(error) if ids.is_none() && *error.kind() == ErrorKind::InvalidSignature => {}
                Err(error) => return Some(Err(self.describe_error(error.kind()))),
            }
        }
        None
    }

    fn check_audience(&self, token: Token) -> Result<Token, WireError> {
        let name = self.config.audience_claim.as_deref().unwrap_or("aud");
        let audience = &self.config.audience;
        match token.claims.get(name) {
            Some(Value::String(string)) if string == audience => Ok(token),
            Some(Value::Array(all)) if all.iter().any(|candidate| candidate == audience) => {
                Ok(token)
            }
            _ => Err(refuse_token(format_args!("its {name} claim is not {audience:?}"))),
        }
    }

    fn describe_error(&self, kind: &ErrorKind) -> WireError {
        match kind {
            ErrorKind::InvalidSignature => refuse_token("its signature is wrong"),
            ErrorKind::InvalidIssuer => {
                refuse_token(format_args!("its iss claim is not {:?}", self.config.issuer))
            }
            ErrorKind::MissingRequiredClaim(name) | ErrorKind::InvalidClaimFormat(name) => {
                refuse_token(format_args!("its {name} claim is missing or has the wrong type"))
            }
            // The same token becomes valid later, so the device must keep trying.
            ErrorKind::ImmatureSignature => {
                create_error(ErrorCode::Unavailable, "the token's nbf claim is in the future")
            }
            _ => refuse_token("it is not a signed JWT"),
        }
    }
}

/// RFC 9864 names EdDSA after its curve, and `jsonwebtoken` cannot parse such a header.
fn decode_ed25519_header(text: &str) -> Option<Header> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.split_once('.')?.0).ok()?;
    let mut header: Value = serde_json::from_slice(&bytes).ok()?;
    *header.get_mut("alg").filter(|name| **name == "Ed25519")? = "EdDSA".into();
    serde_json::from_value(header).ok()
}

/// Verifies the signature of the token `text`, and validates its claims.
fn decode_payload(
    text: &str,
    key: &DecodingKey,
    validation: &Validation,
) -> jsonwebtoken::errors::Result<Box<RawValue>> {
    if jsonwebtoken::decode_header(text).is_ok() {
        return Ok(jsonwebtoken::decode(text, key, validation)?.claims);
    }
    let (message, signature) = text.rsplit_once('.').ok_or(ErrorKind::InvalidToken)?;
    let (_, payload) = message.split_once('.').ok_or(ErrorKind::InvalidToken)?;
    if !jsonwebtoken::crypto::verify(signature, message.as_bytes(), key, Algorithm::EdDSA)? {
        return Err(ErrorKind::InvalidSignature.into());
    }
    // The library validates claims only in a token that it verifies, so the verified payload gets a header that it knows.
    let (secret, mut validation) = ([0; 32], validation.clone());
    validation.algorithms = vec![Algorithm::HS256];
    let message = format!("{}.{payload}", BASE64_URL_SAFE_NO_PAD.encode(r#"{"alg":"HS256"}"#));
    let signature = jsonwebtoken::crypto::sign(
        message.as_bytes(),
        &EncodingKey::from_secret(&secret)?,
        Algorithm::HS256,
    )?;
    Ok(jsonwebtoken::decode(
        format!("{message}.{signature}"),
        &DecodingKey::from_secret(&secret)?,
        &validation,
    )?
    .claims)
}

fn create_token(payload: &RawValue, key: &Arc<VerificationKey>) -> Result<Token, WireError> {
    let claims = muster_plan::parse_claims(payload.get().as_bytes())
        .map_err(|_| refuse_token("its payload is not an object"))?;
    let subject = claims.get("sub").and_then(Value::as_str).unwrap_or_default();
    if subject.is_empty() || subject.len() > SUBJECT_SIZE_MAX || subject.contains('\0') {
        return Err(refuse_token(format_args!(
            "its sub claim must have 1 to {SUBJECT_SIZE_MAX} bytes and no NUL character"
        )));
    }
    // `jsonwebtoken` also accepts an array, which RFC 7519 allows only for `aud`.
    if !claims.get("iss").is_some_and(Value::is_string) {
        return Err(refuse_token("its iss claim is not a string"));
    }
    let expires_at_s = claims.get("exp").and_then(Value::as_f64).unwrap_or_default() as u64;
    Ok(Token {
        subject: subject.into(),
        expires_at_s,
        key: key.clone(),
        claims,
        payload: payload.get().into(),
    })
}

/// `None` if the token lacks the claim, or has a value of another type.
pub(crate) fn bind_claim(claim: &Parameter, token: &Token) -> Option<muster_plan::Value> {
    muster_plan::Value::from_claim(&claim.value_type, token.claims.get(&*claim.name)?).ok()
}
