//! The display rules, checked against a reference database.

mod admission;
mod backlogs;
mod conflicts;
mod costs;
mod device;
mod hashed_keys;
mod history;
mod newer_data;
mod newest_copies;
mod plan_forms;
mod predictions;
mod properties;
mod refills;
mod retention;
mod scenarios;
mod scripts;
mod statement_forms;
mod trailing_copies;
mod wicklow;
mod write_forms;
