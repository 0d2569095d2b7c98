//! The promise checker. It reads what devices wrote and showed, and compares that with PostgreSQL.
//! It shares no code with the engine's evaluator, overlay or views.

// The checks that use the history are the next commit.
#![allow(dead_code)]

mod database;
mod error;
mod history;
mod interface;
pub mod log;

pub use database::JsonParameter;
pub use error::CheckError;
pub use history::{copy_recording_to_standbys, save_history, start_recording};
pub use interface::*;
