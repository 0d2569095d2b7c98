//! A node's settings: a TOML file, overridden by `MUSTER_*` environment variables.

mod file;

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use figment::Figment;
use figment::providers::{Env, Format, Toml};
use jsonwebtoken::{Algorithm, AlgorithmFamily};
pub use muster_postgres::Durability;
use serde::{Deserialize, Serialize};
use serde_json::json;

pub use self::file::parse_settings;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The shard's PostgreSQL servers. With several hosts, the node finds the primary.
    pub database_url: String,
    /// Without a synchronous standby, the node starts only if this says why none is needed.
    #[serde(default)]
    pub durability: Durability,
    /// The address for devices.
    pub listen: SocketAddr,
    /// The URL at which devices reach this node. Defaults to `listen` if that is one address.
    pub public_url: Option<String>,
    /// The address for metrics and health checks. It has no encryption or authentication.
    pub admin_listen: Option<SocketAddr>,
    /// The address at which the other nodes reach this one. See
    /// `muster_postgres::Options::relay_address`.
    pub relay_listen: Option<SocketAddr>,
    /// Holds the records that a restore of the database must not undo, and caches. Defaults to a
    /// directory for `listen` under the user's data directory.
    pub data_directory: Option<PathBuf>,
    /// Allows plaintext on an address other than loopback.
    #[serde(default)]
    pub is_behind_tls_proxy: bool,
    pub tls: Option<TlsConfig>,
    pub auth: AuthConfig,
    #[serde(default)]
    pub routing: RoutingConfig,
    #[serde(default)]
    pub set_snapshots: SetSnapshotConfig,
    #[serde(default)]
    pub attachments: AttachmentConfig,
    #[serde(default)]
    pub limits: Limits,
    #[serde(skip)]
    pub step_hook: Option<crate::StepHook>,
    #[cfg(feature = "test-faults")]
    #[serde(skip)]
    pub faults: Faults,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The certificate chain, in PEM.
    pub certificate_file: PathBuf,
    /// The private key, in PEM.
    pub key_file: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuthConfig {
    /// The required `iss` claim.
    pub issuer: String,
    /// The value that the claim `audience_claim` must be or contain.
    pub audience: String,
    /// Defaults to `aud`. Amazon Cognito's access tokens have `client_id` instead.
    pub audience_claim: Option<String>,
    /// The accepted signature algorithms. HMAC is refused.
    pub algorithms: Vec<Algorithm>,
    /// The issuer's public keys. Exactly one of `jwks_url` and `jwks_file` is set.
    pub jwks_url: Option<String>,
    pub jwks_file: Option<PathBuf>,
    #[serde(default = "AuthConfig::get_default_jwks_refresh_s")]
    pub jwks_refresh_s: u64,
    /// The clock difference that `exp` and `nbf` tolerate.
    #[serde(default = "AuthConfig::get_default_leeway_s")]
    pub leeway_s: u64,
    /// How long a connection whose token has expired waits for a new one before it is closed.
    #[serde(default = "AuthConfig::get_default_pause_s_max")]
    pub pause_s_max: u64,
    /// The claims that the application's SQL can read in `request.jwt.claims`. Defaults to all.
    pub database_claims: Option<Vec<String>>,
}

impl AuthConfig {
    pub(crate) fn is_database_claim(&self, name: &str) -> bool {
        self.database_claims
            .as_ref()
            .is_none_or(|names| names.iter().any(|candidate| candidate == name))
    }

    pub(crate) fn get_default_jwks_refresh_s() -> u64 {
        300
    }

    pub(crate) fn get_default_pause_s_max() -> u64 {
        120
    }

    pub(crate) fn get_default_leeway_s() -> u64 {
        5
    }
}

/// Each claim is named as in the token, without the `auth_` prefix.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RoutingConfig {
    /// Devices with equal values prefer the same nodes. Defaults to the finest claim that queries
    /// read and that devices share.
    pub affinity_claim: Option<String>,
    /// Pushes with equal values run one transaction at a time. Defaults to the subject, because
    /// pushes that update the same row already take turns and a wider claim makes them wait more
    /// (journal/push-throughput.md). Set it if triggers update rows that many devices share.
    pub contention_claim: Option<String>,
    /// The claim whose values are assigned to shards. Without it there is one shard.
    pub shard_claim: Option<String>,
    /// The `database_url` of every shard. It may include this node's own.
    pub shard_database_urls: Vec<String>,
}

/// The copies of large sets from which a shard's nodes resume. All its nodes need the same values.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SetSnapshotConfig {
    /// `s3://BUCKET/PREFIX` or `file:///PATH`. Without it they are in the shard's database, which
    /// needs no other service. Set it to spare the primary their disk space and traffic, and to keep
    /// them through a failover (journal/set-snapshots.md).
    pub url: Option<String>,
    /// The size of all of them. With 0, each node scans each set itself.
    pub size_mb: u64,
}

impl Default for SetSnapshotConfig {
    fn default() -> Self {
        Self { url: None, size_mb: 8192 }
    }
}

/// The storage of attachments. The nodes of all shards need the same values.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AttachmentConfig {
    /// `s3://BUCKET/PREFIX`. Without it the files are in the shard's database, which needs no other
    /// service. Set it to keep them out of the WAL and the backups (journal/attachments.md).
    pub url: Option<String>,
    /// How long a file stays after the last row has stopped naming it.
    pub orphan_retention_days: u32,
    /// What one subject may upload to one node in a day.
    pub subject_daily_mb: u64,
}

impl Default for AttachmentConfig {
    fn default() -> Self {
        Self { url: None, orphan_retention_days: 30, subject_daily_mb: 10_240 }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub connection_count_max: usize,
    /// The view engines, each with its own thread and devices. Defaults to one per two cores,
    /// because the engines are a third of the work (journal/partitions.md).
    pub partition_count: Option<usize>,
    /// The memory of the views.
    pub view_memory_mb: usize,
    /// Each device's second node keeps its views too, and a restarted node hydrates its own ahead of
    /// their devices. Off, views take half the memory and a node's death costs a hydration per
    /// device (journal/warm-views.md).
    pub warm_views: bool,
    pub view_row_count_max: usize,
    /// A query whose rows take more memory fails, unless it can be a large set.
    pub view_size_mb: usize,
    /// A single-table query with more rows, or more than 2 MB, is a large set. With 0, none is.
    pub set_row_count: usize,
    /// The disk and the memory of the large sets.
    pub set_disk_mb: u64,
    pub set_memory_mb: u64,
    /// The connections on which large sets are read from their tables.
    pub set_build_count: usize,
    /// The memory of the pushes that are not answered yet.
    pub push_memory_mb: usize,
    /// Above this lag, long backlogs run one transaction at a time.
    pub stream_lag_ms_max: u64,
    /// See `muster_postgres::Options::shard_connection_count`.
    pub shard_connection_count: Option<usize>,
    /// The milliseconds of each second for which the node may keep PostgreSQL running re-executed queries.
    pub reexecution_ms_per_s: u32,
    pub fetch_connection_count: usize,
    pub push_connection_count: usize,
    /// See `muster_postgres::Options::has_pipelined_commits`.
    pub pipelined_commits: bool,
    /// It has no effect, and stays accepted for existing files.
    pub set_based_pushes: bool,
    /// See `muster_postgres::Options::has_relay`.
    pub relay: bool,
    /// The limits of one token subject on one node. A rate allows a burst of 20 seconds' worth.
    pub subject_connection_count_max: usize,
    /// A subject whose views take more is suspended while the node is above `view_memory_mb`.
    pub subject_view_memory_mb: usize,
    /// New large sets in 10 minutes, not counting those that another subject follows too.
    pub subject_set_count_max: usize,
    pub subject_subscriptions_per_s: NonZeroU32,
    pub subject_mutations_per_s: NonZeroU32,
    pub subject_messages_per_s: NonZeroU32,
    /// The interval between two audits of a random view against PostgreSQL; 0 disables them.
    pub audit_interval_ms: u64,
}

/// Each partition tests every change and takes its own snapshots, so more would not pay.
const PARTITION_COUNT_MAX: usize = 32;

impl Limits {
    pub(crate) fn get_partition_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        self.partition_count.unwrap_or(core_count.div_ceil(2).min(PARTITION_COUNT_MAX))
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connection_count_max: 100_000,
            partition_count: None,
            view_memory_mb: 4096,
            warm_views: true,
            view_row_count_max: 2_000_000,
            view_size_mb: 64,
            set_row_count: 10_000,
            set_disk_mb: 32_768,
            set_memory_mb: 1024,
            set_build_count: 4,
            push_memory_mb: 512,
            stream_lag_ms_max: 500,
            shard_connection_count: None,
            reexecution_ms_per_s: muster_views::ReexecutionBudget::DEFAULT_MS_PER_S,
            fetch_connection_count: 8,
            push_connection_count: 32,
            pipelined_commits: false,
            set_based_pushes: true,
            relay: true,
            subject_connection_count_max: 32,
            subject_view_memory_mb: 256,
            subject_set_count_max: 32,
            subject_subscriptions_per_s: const { NonZeroU32::new(200).unwrap() },
            subject_mutations_per_s: const { NonZeroU32::new(2000).unwrap() },
            subject_messages_per_s: const { NonZeroU32::new(1000).unwrap() },
            audit_interval_ms: 10_000,
        }
    }
}

/// Deliberate bugs, which prove that the promise checker can fail.
#[cfg(feature = "test-faults")]
#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    pub send_unready_view_as_empty: bool,
    pub skip_deduplication: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read the configuration file {path}: {error}")]
    Read { path: PathBuf, error: std::io::Error },
    #[error("invalid configuration: {0}")]
    Parse(Box<figment::Error>),
    #[error("invalid configuration: {0}")]
    Invalid(String),
}

impl Config {
    /// The top-level keys. Other `MUSTER_*` variables belong to other commands.
    const KEYS: [&str; 14] = [
        "database_url",
        "durability",
        "listen",
        "public_url",
        "admin_listen",
        "relay_listen",
        "data_directory",
        "is_behind_tls_proxy",
        "tls",
        "auth",
        "routing",
        "set_snapshots",
        "attachments",
        "limits",
    ];

    /// Reads `path`, then the environment: `MUSTER_AUTH__ISSUER` overrides `auth.issuer`.
    pub fn load(path: Option<&Path>) -> Result<Self, ConfigError> {
        let mut figment = Figment::new();
        if let Some(path) = path {
            let text = std::fs::read_to_string(path)
                .map_err(|error| ConfigError::Read { path: path.to_owned(), error })?;
            let table = parse_settings(&text)
                .map_err(|error| ConfigError::Invalid(format!("{}: {error}", path.display())))?;
            figment = figment.merge(Toml::string(&table.to_string()));
        }
        let environment = Env::prefixed("MUSTER_").split("__").filter(|key| {
            // Only a setting has a table in its name, so a misspelled table is refused.
            let key = key.as_str();
            key.contains('.') || Self::KEYS.iter().any(|known| known.eq_ignore_ascii_case(key))
        });
        let config: Self =
            figment.merge(environment).extract().map_err(|e| ConfigError::Parse(e.into()))?;
        config.validate()?;
        Ok(config)
    }

    /// The text of a file that [`Config::load`] accepts.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    /// Refuses settings that would expose tokens or accept forged ones.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let refuse = |message: String| Err(ConfigError::Invalid(message));
        let Self { listen, auth, .. } = self;
        if self.tls.is_none() && !self.is_behind_tls_proxy && !listen.ip().is_loopback() {
            return refuse(format!(
                "listen = \"{listen}\" would send tokens in plaintext; add a [tls] table, or set \
                 is_behind_tls_proxy = true"
            ));
        }
        if self.public_url.is_none() && (listen.ip().is_unspecified() || self.is_behind_tls_proxy) {
            return refuse(format!(
                "devices cannot connect to listen = \"{listen}\" directly; set public_url"
            ));
        }
        if let Some(url) = &self.public_url
            && !url.starts_with("wss://")
            && !url.starts_with("ws://")
        {
            return refuse(format!("public_url = \"{url}\" must start with wss:// or ws://"));
        }
        if auth.jwks_url.is_some() == auth.jwks_file.is_some() {
            return refuse("set exactly one of auth.jwks_url and auth.jwks_file".to_owned());
        }
        if let Some(url) = &auth.jwks_url
            && !is_secure_url(url)
        {
            return refuse(format!("auth.jwks_url = \"{url}\" must be an https:// URL"));
        }
        if self.routing.shard_claim.is_some() == self.routing.shard_database_urls.is_empty() {
            return refuse(
                "set both or neither of routing.shard_claim and routing.shard_database_urls"
                    .to_owned(),
            );
        }
        for (table, value) in [
            ("auth", json!(auth)),
            ("set_snapshots", json!(self.set_snapshots)),
            ("attachments", json!(self.attachments)),
            ("limits", json!(self.limits)),
        ] {
            file::check_numbers(table, &value).map_err(ConfigError::Invalid)?;
        }
        if auth.issuer.is_empty() || auth.audience.is_empty() || auth.algorithms.is_empty() {
            return refuse(
                "auth.issuer, auth.audience and auth.algorithms must not be empty".to_owned(),
            );
        }
        let hmac_algorithms = AlgorithmFamily::Hmac.algorithms();
        if let Some(algorithm) = auth.algorithms.iter().find(|a| hmac_algorithms.contains(a)) {
            return refuse(format!(
                "auth.algorithms contains {algorithm:?}, whose key can also sign tokens; use \
                 EdDSA, ES256 or RS256"
            ));
        }
        Ok(())
    }
}

/// Whether nobody on the network can replace the response.
fn is_secure_url(text: &str) -> bool {
    let Ok(url) = reqwest::Url::parse(text) else { return false };
    let is_loopback = matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]"));
    url.scheme() == "https" || (url.scheme() == "http" && is_loopback)
}
