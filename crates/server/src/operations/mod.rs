//! What operators do to a cluster. Everything goes through the database, so its credentials are the
//! only authority and no node has to be reachable.

mod shard_keys;

pub use shard_keys::*;
