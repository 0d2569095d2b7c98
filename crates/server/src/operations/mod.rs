//! What operators do to a cluster. Everything goes through the database, so its credentials are the
//! only authority and no node has to be reachable.

mod catalogs;
mod devices;
mod fleet;
mod nodes;
pub(crate) mod requests;
mod restores;
pub(crate) mod waits;
mod writes;

pub use catalogs::*;
pub use devices::*;
pub use fleet::*;
pub use nodes::*;
pub use restores::*;
pub use writes::*;
