//! Errors for the operator, and refusals for devices.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use muster_protocol::{ErrorCode, FrameError, WireError};

use crate::{ConfigError, NodeThread};

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("cannot read the revocations in {path}: {source}; repair or delete the file")]
    RevocationFile { path: std::path::PathBuf, source: std::io::Error },
    #[error("cannot use data_directory {path}: {source}")]
    DataDirectory { path: PathBuf, source: std::io::Error },
    #[error("another node uses data_directory {0}; give each node its own")]
    DataDirectoryInUse(PathBuf),
    #[error("cannot use data_directory: {0}")]
    Sets(#[from] muster_sets::SetError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("cannot listen on {address}: {error}")]
    Listen { address: SocketAddr, error: std::io::Error },
    #[error("cannot load {path} for TLS: {reason}")]
    Tls { path: PathBuf, reason: String },
    #[error("cannot load the token issuer's keys: {0}")]
    Jwks(String),
    #[error(transparent)]
    Database(#[from] muster_postgres::Error),
    #[error("the database did not answer within {0:?}")]
    DatabaseTimeout(Duration),
    #[error("{0}")]
    Operation(String),
    #[error("the change stream has ended")]
    StreamEnded,
    #[error("a partition of the node has failed")]
    PartitionFailed,
    #[error("the thread {0:?} has not finished its step in {1:?}; start the node again")]
    ThreadHung(NodeThread, Duration),
}

impl ServerError {
    pub(crate) fn is_transient(&self) -> bool {
        match self {
            Self::Database(error) => error.is_transient(),
            error => matches!(error, Self::DatabaseTimeout(_)),
        }
    }
}

impl From<tokio_postgres::Error> for ServerError {
    fn from(error: tokio_postgres::Error) -> Self {
        Self::Database(error.into())
    }
}

/// Why a connection ends, and the nodes that the device should try next.
#[derive(Clone, Debug)]
pub(crate) struct Refusal {
    pub error: WireError,
    pub urls: Vec<String>,
}

impl From<WireError> for Refusal {
    fn from(error: WireError) -> Self {
        Self { error, urls: Vec::new() }
    }
}

impl From<FrameError> for Refusal {
    fn from(error: FrameError) -> Self {
        let code = match error {
            FrameError::UnsupportedVersion(_) => ErrorCode::UnsupportedVersion,
            FrameError::TooLarge { .. } => ErrorCode::LimitExceeded,
            FrameError::Malformed(_) => ErrorCode::MalformedMessage,
        };
        create_error(code, error.to_string()).into()
    }
}

/// An error with the usual retry time of `code`.
pub(crate) fn create_error(code: ErrorCode, message: impl Into<String>) -> WireError {
    let delay_ms = match code {
        ErrorCode::Redirect | ErrorCode::TokenExpired => 0,
        ErrorCode::Unavailable | ErrorCode::StreamLost => 250,
        ErrorCode::Overloaded | ErrorCode::UnknownDefinition => 1000,
        _ => 5000,
    };
    create_delayed_error(code, message, Duration::from_millis(delay_ms))
}

/// An error whose retry time is between `delay` and twice that, so that retries spread out.
pub(crate) fn create_delayed_error(
    code: ErrorCode,
    message: impl Into<String>,
    delay: Duration,
) -> WireError {
    let retry_after_ms = delay.mul_f64(rand::random_range(1.0..2.0)).as_millis();
    WireError {
        code,
        message: message.into(),
        retry_after_ms: retry_after_ms.try_into().unwrap_or(u32::MAX),
    }
}
