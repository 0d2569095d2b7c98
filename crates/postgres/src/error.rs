//! The errors of this crate.

use std::time::Duration;

use muster_writes::{DatabaseError, Failure};
use pgwire_replication::PgWireError;
use tokio_postgres::error::Severity;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("invalid database URL: {0}")]
    InvalidUrl(String),
    /// No host of the URL is a reachable primary. The text has each host's failure.
    #[error("no PostgreSQL primary is reachable: {0}")]
    NoPrimary(String),
    #[error("{}", describe_postgres_error(.0))]
    Postgres(tokio_postgres::Error),
    #[error(transparent)]
    Replication(#[from] PgWireError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("{operation} did not finish within {timeout:?}")]
    Timeout { operation: &'static str, timeout: Duration },
    /// The database is configured so that a guarantee would not hold.
    #[error("{problem}. Fix: {fix}")]
    Setting { problem: String, fix: String },
    #[error("table {table} cannot be replicated: {problem}")]
    UnsupportedTable { table: String, problem: String },
    /// The cause lasts until the query's arguments, its deployment or the database change.
    #[error("{0}")]
    QueryFailed(String),
    #[error("the plan must be adapted to a change of the schema")]
    OutdatedPlan,
    /// The next call of `muster.record_table_states` ends this condition.
    #[error("the latest change to the definition of table {0} is not recorded yet")]
    UnrecordedTable(String),
    #[error(
        "the muster schema has version {found}, but this program supports versions up to \
         {supported}; upgrade this program"
    )]
    SchemaTooNew { found: usize, supported: usize },
    #[error("invalid catalog in muster.catalogs: {0}")]
    InvalidCatalog(String),
    #[error("the statement was slow, and gave up its connection")]
    Preempted,
    #[error("{}", .0.reason)]
    Push(Failure),
    #[error("the result exceeds the byte limit of its fetch")]
    ResultTooLarge,
    #[error("the node failed internally; its log has the cause")]
    Panicked,
    /// The connection no longer leads to the primary, or the replication stream is unusable.
    #[error("{0}")]
    Interrupted(String),
}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Self {
        Self::Postgres(error)
    }
}

impl Error {
    /// The SQLSTATE, if the server reported this error.
    pub(crate) fn get_code(&self) -> Option<&tokio_postgres::error::SqlState> {
        match self {
            Self::Postgres(error) => error.code(),
            _ => None,
        }
    }

    pub fn is_lock_timeout(&self) -> bool {
        self.get_code() == Some(&tokio_postgres::error::SqlState::LOCK_NOT_AVAILABLE)
    }

    /// The fields of an error that the server has reported and survived.
    pub(crate) fn get_fields(&self) -> Option<DatabaseError<'_>> {
        let Self::Postgres(error) = self else { return None };
        let error = error.as_db_error()?;
        (error.parsed_severity() == Some(Severity::Error)).then(|| DatabaseError {
            sqlstate: error.code().code(),
            message: error.message(),
            detail: error.detail().unwrap_or_default(),
            column: error.column().unwrap_or_default(),
            constraint: error.constraint().unwrap_or_default(),
            routine: error.routine().unwrap_or_default(),
            file: error.file().unwrap_or_default(),
            has_position: error.position().is_some(),
        })
    }

    /// Whether the server or the link failed, so that the same call can succeed later.
    pub fn is_transient(&self) -> bool {
        match self {
            // A lost connection, a conflict, a lack of resources, a shutdown, or a demoted primary.
            Self::Postgres(error) => error.code().is_none_or(|state| {
                ["08", "40", "53", "57", "25006"]
                    .iter()
                    .any(|start| state.code().starts_with(start))
            }),
            Self::Io(error) => {
                use std::io::ErrorKind::*;
                matches!(
                    error.kind(),
                    ConnectionRefused
                        | ConnectionReset
                        | ConnectionAborted
                        | BrokenPipe
                        | UnexpectedEof
                        | TimedOut
                        | HostUnreachable
                        | NetworkUnreachable
                )
            }
            // The library keeps only the text of an I/O error during the handshake.
            Self::Replication(PgWireError::Tls(text)) => {
                text.contains("handshake") && (text.ends_with("eof") || text.contains("os error"))
            }
            Self::Replication(error) => error.is_io(),
            Self::NoPrimary(_) | Self::Timeout { .. } | Self::Interrupted(_) => true,
            _ => false,
        }
    }

    /// The message for logs and devices. An error that PostgreSQL raises while it runs a statement
    /// can quote any value, in any position and language, so only its SQLSTATE is kept.
    pub(crate) fn to_redacted_string(&self) -> String {
        let Self::Postgres(error) = self else { return self.to_string() };
        let Some(error) = error.as_db_error() else { return self.to_string() };
        let code = error.code().code();
        if error.routine() == Some("check_enable_rls") {
            return format!("{self}; a role needs BYPASSRLS to run SQL that replaces the policies");
        }
        // These are about the statement's text, its privileges or the server, and not about a row.
        let is_about_server = ["08", "25", "28", "3D", "42501", "53", "57"];
        if error.where_().is_none()
            && (error.position().is_some()
                || is_about_server.iter().any(|item| code.starts_with(item)))
        {
            return self.to_string();
        }
        let condition = match code {
            _ if error.routine() == Some("exec_stmt_raise") => "a function raised an error",
            "22003" | "22008" => "a value is out of range",
            "22012" => "division by zero",
            "22007" | "22P02" => "a value is not valid for its type",
            _ => "the statement failed",
        };
        format!("{condition} (SQLSTATE {code})")
    }
}

/// `tokio_postgres::Error` displays only its kind; the server's message is in its source.
fn describe_postgres_error(error: &tokio_postgres::Error) -> String {
    match (error.as_db_error(), std::error::Error::source(error)) {
        (Some(error), _) => format!("{} (SQLSTATE {})", error.message(), error.code().code()),
        (None, Some(source)) => format!("{error}: {source}"),
        (None, None) => error.to_string(),
    }
}

/// Runs `future`, and fails with an error that names `operation` after `timeout`.
pub(crate) async fn run_with_timeout<T, E: Into<Error>>(
    operation: &'static str,
    timeout: Duration,
    future: impl Future<Output = Result<T, E>>,
) -> Result<T, Error> {
    match tokio::time::timeout(timeout, future).await {
        Ok(result) => result.map_err(Into::into),
        Err(_) => Err(Error::Timeout { operation, timeout }),
    }
}
