//! The node as a process: its start and stop, its threads, and what it needs of the operating system.

pub(crate) mod admin;
pub(crate) mod cpu_set;
pub(crate) mod data_directory;
pub(crate) mod dedicated_runtime;
pub(crate) mod file_limits;
pub(crate) mod huge_pages;
pub(crate) mod lifecycle;
pub(crate) mod watchdog;
