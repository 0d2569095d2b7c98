//! The rows that the backlogs depend on. The dispatcher gets those of all device hosts, and so
//! decides exactly which backlog writes conflict.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reservation {
    pub value: serde_json::Value,
    /// An entry of `simulation.toml`'s `conflicts`.
    pub conflict: Option<String>,
    /// The writes that the server rejects if the conflict is caused.
    pub conflicting_write_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backlog {
    pub device: u32,
    pub write_count: u64,
    pub reservations: Vec<Reservation>,
}
