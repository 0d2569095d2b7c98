//! The errors of a device's operations.

#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    #[error("the client is closed")]
    Closed,
}
