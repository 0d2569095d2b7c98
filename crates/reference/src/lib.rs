//! The oracle of the property tests and of the deterministic simulation: tables in memory, plans
//! run by nested loops from scratch, and a small application that uses every form of plan.

pub mod application;
mod database;
mod query;

pub use database::{Database, RowChange, RowValues};
pub use query::{QueryRun, ResultRow};
