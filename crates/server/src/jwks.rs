//! The token issuer's public keys, reloaded periodically and when a token names an unknown one.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use jsonwebtoken::jwk::{AlgorithmParameters, EllipticCurve, Jwk, KeyOperations, PublicKeyUse};
use jsonwebtoken::{Algorithm, AlgorithmFamily, DecodingKey, DecodingKeyKind};
use tokio::time::Instant;

use crate::connections::tls::decode_text;
use crate::{AuthConfig, ServerError};

/// Tokens with unknown key ids cannot make a node query the issuer more often than this.
const RELOAD_INTERVAL_MIN: Duration = Duration::from_secs(2);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const DOCUMENT_SIZE_MAX: usize = 1 << 20;

pub(crate) struct VerificationKey {
    pub jwk: Jwk,
    pub decoding_key: DecodingKey,
    /// The algorithms that fit the key's type and curve, and its `alg` if it has one.
    pub algorithms: Vec<Algorithm>,
}

pub(crate) struct KeySet {
    config: AuthConfig,
    keys: ArcSwap<Vec<Arc<VerificationKey>>>,
    /// When the last reload started, and its result.
    last_reload: tokio::sync::Mutex<(Instant, Result<(), String>)>,
}

impl KeySet {
    pub async fn load(config: &AuthConfig) -> Result<Self, ServerError> {
        let keys = read_keys(config).await.map_err(ServerError::Jwks)?;
        if keys.is_empty() {
            let problem = "the key set has no Ed25519, P-256, P-384 or RSA key (of 2,048 bits or \
                           more) for signatures. A key is ignored if its alg, use or key_ops names \
                           something else, or if its values are not base64";
            return Err(ServerError::Jwks(problem.into()));
        }
        Ok(Self {
            config: config.clone(),
            last_reload: (Instant::now(), Ok(())).into(),
            keys: ArcSwap::from_pointee(keys),
        })
    }

    pub fn get_keys(&self) -> arc_swap::Guard<Arc<Vec<Arc<VerificationKey>>>> {
        self.keys.load()
    }

    /// Returns after a reload that started after this call. A failure keeps the previous keys,
    /// and a key set without a usable key withdraws all of them.
    pub async fn reload(&self) -> Result<(), String> {
        let requested_at = Instant::now();
        let mut last_reload = self.last_reload.lock().await;
        if last_reload.0 < requested_at {
            tokio::time::sleep_until(last_reload.0 + RELOAD_INTERVAL_MIN).await;
            // A caller may be cancelled during the read, which still counts towards the rate.
            *last_reload = (Instant::now(), Err("the reload was interrupted".to_owned()));
            last_reload.1 = read_keys(&self.config).await.map(|keys| self.keys.store(keys.into()));
            if let Err(error) = &last_reload.1 {
                tracing::warn!(%error, "cannot reload the token issuer's keys");
            }
        }
        last_reload.1.clone()
    }

    pub async fn reload_periodically(&self) {
        loop {
            tokio::time::sleep(Duration::from_secs(self.config.jwks_refresh_s)).await;
            let _logged = self.reload().await;
        }
    }
}

async fn read_keys(config: &AuthConfig) -> Result<Vec<Arc<VerificationKey>>, String> {
    #[derive(serde::Deserialize)]
    struct Document {
        keys: Vec<serde_json::Value>,
    }
    let (source, bytes) = match (&config.jwks_url, &config.jwks_file) {
        (Some(url), _) => (url.clone(), fetch_document(url).await),
        (None, path) => {
            let path = path.clone().unwrap_or_default();
            (path.display().to_string(), tokio::fs::read(path).await.map_err(Into::into))
        }
    };
    let document = bytes
        .and_then(|bytes| Ok(serde_json::from_str::<Document>(&decode_text(&bytes))?))
        .map_err(|error| {
            let causes = std::iter::successors(error.source(), |cause| cause.source());
            causes.fold(format!("{source}: {error}"), |text, cause| format!("{text}: {cause}"))
        })?;
    // RFC 7517, section 5: keys that are not understood are ignored.
    Ok(document.keys.into_iter().filter_map(parse_key).collect())
}

/// Gives a key the spellings that `jsonwebtoken` knows. Some issuers publish padded or ordinary base64,
/// and RFC 9864 names the algorithm of an Ed25519 key after its curve.
fn normalize_key(key: &mut serde_json::Value) {
    for name in ["x", "y", "n", "e"] {
        if let Some(serde_json::Value::String(text)) = key.get_mut(name) {
            *text = text.trim_end_matches('=').replace('+', "-").replace('/', "_");
        }
    }
    if key["alg"] == "Ed25519" {
        key["alg"] = "EdDSA".into();
    }
}

fn parse_key(mut value: serde_json::Value) -> Option<Arc<VerificationKey>> {
    normalize_key(&mut value);
    let jwk: Jwk = serde_json::from_value(value).ok()?;
    let decoding_key = DecodingKey::from_jwk(&jwk).ok()?;
    let common = &jwk.common;
    let mut algorithms = list_algorithms(&jwk.algorithm, decoding_key.kind()).to_vec();
    algorithms
        .retain(|&algorithm| common.key_algorithm.is_none_or(|named| named == algorithm.into()));
    let is_usable = !algorithms.is_empty()
        && common.public_key_use.as_ref().is_none_or(|usage| *usage == PublicKeyUse::Signature)
        && common.key_operations.as_ref().is_none_or(|all| all.contains(&KeyOperations::Verify));
    is_usable.then(|| Arc::new(VerificationKey { jwk, decoding_key, algorithms }))
}

/// `jsonwebtoken` checks neither a key's curve nor its size, and panics on a short Ed25519 key.
fn list_algorithms(
    parameters: &AlgorithmParameters,
    key: &DecodingKeyKind,
) -> &'static [Algorithm] {
    use AlgorithmParameters::{EllipticCurve as Ecdsa, OctetKeyPair};
    match (parameters, key) {
        // RFC 7518, section 3.3, requires a modulus of 2,048 bits.
        (_, DecodingKeyKind::RsaModulusExponent { n, .. })
            if (n.iter().position(|&byte| byte != 0)).is_some_and(|start| {
                8 * (n.len() - start) - n[start].leading_zeros() as usize >= 2048
            }) =>
        {
            AlgorithmFamily::Rsa.algorithms()
        }
        (Ecdsa(ecdsa), _) if ecdsa.curve == EllipticCurve::P256 => &[Algorithm::ES256],
        (Ecdsa(ecdsa), _) if ecdsa.curve == EllipticCurve::P384 => &[Algorithm::ES384],
        (OctetKeyPair(pair), DecodingKeyKind::SecretOrDer(bytes))
            if pair.curve == EllipticCurve::Ed25519 && bytes.len() == 32 =>
        {
            &[Algorithm::EdDSA]
        }
        _ => &[],
    }
}

async fn fetch_document(url: &str) -> Result<Vec<u8>, Box<dyn std::error::Error + Send + Sync>> {
    // reqwest uses the process-wide provider, which may be installed already.
    let _ = crate::connections::tls::create_crypto_provider().install_default();
    // A redirect could lead to a plaintext URL.
    let builder = reqwest::Client::builder()
        .redirect(reqwest::redirect::Policy::none())
        .timeout(FETCH_TIMEOUT);
    // A plaintext URL is on loopback, and a proxy from the environment would take it elsewhere.
    let client = if url.starts_with("https://") { builder } else { builder.no_proxy() }.build()?;
    let mut response = client.get(url).send().await?;
    if !response.status().is_success() {
        return Err(format!("HTTP status {}", response.status()).into());
    }
    let mut bytes = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        bytes.extend_from_slice(&chunk);
        if bytes.len() > DOCUMENT_SIZE_MAX {
            return Err(format!("the response exceeds {DOCUMENT_SIZE_MAX} bytes").into());
        }
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn key_is_used_only_with_the_algorithms_of_its_curve_and_size() {
        let encode = |byte_count: usize| "_".repeat(byte_count.div_ceil(3) * 4 - 2) + "A";
        let create_rsa = |n| json!({"kty": "RSA", "alg": "PS256", "n": n, "e": "AQAB"});
        let create_ecdsa = |curve| json!({"kty": "EC", "crv": curve, "x": "AA", "y": "AA"});
        for (jwk, expected) in [
            (create_rsa(encode(257)), Some(vec![Algorithm::PS256])),
            (create_rsa("g".to_owned() + &"A".repeat(341)), Some(vec![Algorithm::PS256])),
            (create_rsa("f".to_owned() + &"A".repeat(341)), None),
            (create_rsa(encode(128)), None),
            (create_ecdsa("P-384"), Some(vec![Algorithm::ES384])),
            (create_ecdsa("P-521"), None),
            (
                json!({"kty": "OKP", "crv": "Ed25519", "x": encode(32)}),
                Some(vec![Algorithm::EdDSA]),
            ),
            (json!({"kty": "OKP", "crv": "Ed25519", "x": encode(8)}), None),
        ] {
            assert_eq!(parse_key(jwk.clone()).map(|key| key.algorithms.clone()), expected, "{jwk}");
        }
    }
}
