//! The display rules, checked against a reference database.

mod device;
mod history;
mod plan_forms;
mod properties;
mod scenarios;
mod wicklow;
