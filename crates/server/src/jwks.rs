//! The token issuer's public keys, reloaded periodically and when a token names an unknown one.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use jsonwebtoken::jwk::{Jwk, KeyOperations, PublicKeyUse};
use jsonwebtoken::{AlgorithmFamily, DecodingKey};
use tokio::time::Instant;

use crate::{AuthConfig, ServerError};

/// Tokens with unknown key ids cannot make a node query the issuer more often than this.
const RELOAD_INTERVAL_MIN: Duration = Duration::from_secs(2);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const DOCUMENT_SIZE_MAX: usize = 1 << 20;

pub(crate) struct VerificationKey {
    pub jwk: Jwk,
    pub decoding_key: DecodingKey,
}

pub(crate) struct KeySet {
    config: AuthConfig,
    keys: ArcSwap<Vec<Arc<VerificationKey>>>,
    /// When the last reload started, and its result.
    last_reload: tokio::sync::Mutex<(Instant, Result<(), String>)>,
}

impl KeySet {
    pub async fn load(config: &AuthConfig) -> Result<Self, ServerError> {
        Ok(Self {
            config: config.clone(),
            last_reload: (Instant::now(), Ok(())).into(),
            keys: ArcSwap::from_pointee(read_keys(config).await.map_err(ServerError::Jwks)?),
        })
    }

    pub fn get_keys(&self) -> arc_swap::Guard<Arc<Vec<Arc<VerificationKey>>>> {
        self.keys.load()
    }

    /// Returns after a reload that started after this call. A failure keeps the previous keys.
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
        .and_then(|bytes| Ok(serde_json::from_slice::<Document>(&bytes)?))
        .map_err(|error| {
            let causes = std::iter::successors(error.source(), |cause| cause.source());
            causes.fold(format!("{source}: {error}"), |text, cause| format!("{text}: {cause}"))
        })?;
    // RFC 7517, section 5: keys that are not understood are ignored.
    let keys: Vec<_> = document.keys.into_iter().filter_map(parse_key).collect();
    if keys.is_empty() {
        return Err(format!("{source} has no public key for signatures"));
    }
    Ok(keys)
}

fn parse_key(value: serde_json::Value) -> Option<Arc<VerificationKey>> {
    let jwk: Jwk = serde_json::from_value(value).ok()?;
    let decoding_key = DecodingKey::from_jwk(&jwk).ok()?;
    let common = &jwk.common;
    let is_usable = decoding_key.family() != AlgorithmFamily::Hmac
        && common.public_key_use.as_ref().is_none_or(|usage| *usage == PublicKeyUse::Signature)
        && common.key_operations.as_ref().is_none_or(|all| all.contains(&KeyOperations::Verify));
    is_usable.then(|| Arc::new(VerificationKey { jwk, decoding_key }))
}

async fn fetch_document(url: &str) -> Result<Vec<u8>, Box<dyn std::error::Error + Send + Sync>> {
    // reqwest uses the process-wide provider, which may be installed already.
    let _ = crate::tls::create_crypto_provider().install_default();
    // A redirect could lead to a plaintext URL.
    let client = reqwest::Client::builder()
        .redirect(reqwest::redirect::Policy::none())
        .timeout(FETCH_TIMEOUT)
        .build()?;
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
