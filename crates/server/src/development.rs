//! Credentials for a development cluster: a token signing key and a TLS certificate.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use jsonwebtoken::jwk::{Jwk, JwkSet, ThumbprintHash};
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header};
use rcgen::KeyPair;
use serde_json::{Map, Value};

use crate::{AuthConfig, Config, TlsConfig};

const ISSUER: &str = "muster-development";
const AUDIENCE: &str = "muster";
const SIGNING_KEY_FILE: &str = "signing-key.pem";
const JWKS_FILE: &str = "jwks.json";
const CERTIFICATE_FILE: &str = "certificate.pem";
const CERTIFICATE_KEY_FILE: &str = "certificate-key.pem";

/// Randomly generated keys in `DATA_DIRECTORY/credentials`.
#[derive(Clone)]
pub struct DevelopmentCredentials {
    directory: PathBuf,
    signing_key: EncodingKey,
    key_id: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("cannot access the development credentials at {path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error("invalid development key: {0}")]
    Key(#[from] rcgen::Error),
    #[error("cannot sign with the development key: {0}")]
    Token(#[from] jsonwebtoken::errors::Error),
}

impl DevelopmentCredentials {
    /// Loads the credentials, creating them first if there are none. A new certificate is valid for
    /// `localhost`, the loopback addresses and `host_names`.
    pub fn create(data_directory: &Path, host_names: &[String]) -> Result<Self, CredentialsError> {
        let directory = get_directory(data_directory)?;
        if !directory.join(SIGNING_KEY_FILE).exists() {
            let mut names = ["localhost", "127.0.0.1", "::1"].map(str::to_owned).to_vec();
            names.extend_from_slice(host_names);
            // A signature with P-384, the default, costs many times as much in every handshake.
            let certificate_key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
            let certificate =
                rcgen::CertificateParams::new(names)?.self_signed(&certificate_key)?;
            let signing_key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
            let jwks = JwkSet { keys: vec![create_jwk(&signing_key)?] };
            // The signing key is last, because its presence means that the others exist.
            for (name, text) in [
                (CERTIFICATE_FILE, certificate.pem()),
                (CERTIFICATE_KEY_FILE, certificate_key.serialize_pem()),
                (JWKS_FILE, serde_json::json!(jwks).to_string()),
                (SIGNING_KEY_FILE, signing_key.serialize_pem()),
            ] {
                write_private_file(&directory, name, &text)
                    .map_err(|error| CredentialsError::Io { path: directory.join(name), error })?;
            }
        }
        Self::load(data_directory)
    }

    /// Loads credentials that [`Self::create`] made.
    pub fn load(data_directory: &Path) -> Result<Self, CredentialsError> {
        let directory = get_directory(data_directory)?;
        let path = directory.join(SIGNING_KEY_FILE);
        let text =
            std::fs::read_to_string(&path).map_err(|error| CredentialsError::Io { path, error })?;
        let key_pair = KeyPair::from_pem(&text)?;
        Ok(Self {
            directory,
            signing_key: EncodingKey::from_ed_der(key_pair.serialized_der()),
            key_id: create_jwk(&key_pair)?.common.key_id,
        })
    }

    /// Signs a token that expires after `lifetime`. `claims` may replace the registered claims.
    pub fn create_token(
        &self,
        subject: &str,
        claims: &Map<String, Value>,
        lifetime: Duration,
    ) -> Result<String, CredentialsError> {
        let now_s = jsonwebtoken::get_current_timestamp();
        let mut payload = Map::new();
        payload.insert("iss".into(), ISSUER.into());
        payload.insert("aud".into(), AUDIENCE.into());
        payload.insert("sub".into(), subject.into());
        payload.insert("exp".into(), now_s.saturating_add(lifetime.as_secs()).into());
        payload.extend(claims.clone());
        let payload =
            serde_json::value::RawValue::from_string(muster_plan::format_json(&payload.into()))
                .expect("format_json prints JSON");
        let header = Header { kid: self.key_id.clone(), ..Header::new(Algorithm::EdDSA) };
        Ok(jsonwebtoken::encode(&header, &payload, &self.signing_key)?)
    }

    /// The self-signed certificate, in PEM, which devices must trust as a root.
    pub fn get_certificate_path(&self) -> PathBuf {
        self.directory.join(CERTIFICATE_FILE)
    }

    /// The settings of a node that accepts these tokens, with default limits and routing.
    pub fn create_config(&self, database_url: &str, listen: SocketAddr, has_tls: bool) -> Config {
        Config {
            step_hook: None,
            database_url: database_url.to_owned(),
            durability: crate::Durability::SingleServer,
            listen,
            public_url: None,
            admin_listen: None,
            relay_listen: None,
            data_directory: Some(self.directory.with_file_name(format!("node-{}", listen.port()))),
            is_behind_tls_proxy: false,
            tls: has_tls.then(|| TlsConfig {
                certificate_file: self.get_certificate_path(),
                key_file: self.directory.join(CERTIFICATE_KEY_FILE),
            }),
            auth: AuthConfig {
                database_claims: None,
                issuer: ISSUER.to_owned(),
                audience: AUDIENCE.to_owned(),
                audience_claim: None,
                algorithms: vec![Algorithm::EdDSA],
                jwks_url: None,
                jwks_file: Some(self.directory.join(JWKS_FILE)),
                jwks_refresh_s: AuthConfig::get_default_jwks_refresh_s(),
                leeway_s: AuthConfig::get_default_leeway_s(),
                pause_s_max: AuthConfig::get_default_pause_s_max(),
            },
            set_snapshots: Default::default(),
            attachments: Default::default(),
            routing: Default::default(),
            limits: Default::default(),
            #[cfg(feature = "test-faults")]
            faults: Default::default(),
        }
    }
}

fn get_directory(data_directory: &Path) -> Result<PathBuf, CredentialsError> {
    let path = data_directory.join("credentials");
    std::path::absolute(&path).map_err(|error| CredentialsError::Io { path, error })
}

fn create_jwk(key_pair: &KeyPair) -> Result<Jwk, CredentialsError> {
    let public_key = DecodingKey::from_ed_der(key_pair.public_key_raw());
    let mut jwk = Jwk::from_decoding_key(&public_key, Some(Algorithm::EdDSA))?;
    jwk.common.key_id = Some(jwk.thumbprint(ThumbprintHash::SHA256)?);
    Ok(jwk)
}

/// Writes a file that only its owner can read, atomically.
fn write_private_file(directory: &Path, name: &str, text: &str) -> io::Result<()> {
    std::fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(directory.join(name))?;
    Ok(())
}
