//! The node: it connects devices to the view engine and to PostgreSQL.

mod config;
mod development;

pub use config::*;
pub use development::*;

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("this build cannot serve devices yet")]
    Unimplemented,
}

/// Serves devices until `shutdown` completes, then drains the connections.
pub async fn run(config: Config, _shutdown: impl Future<Output = ()>) -> Result<(), ServerError> {
    config.validate()?;
    Err(ServerError::Unimplemented)
}
