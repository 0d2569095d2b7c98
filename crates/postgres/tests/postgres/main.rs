//! Tests against real PostgreSQL servers.

mod adaptation;
mod coexistence;
mod connections;
mod ddl;
mod failover;
mod fetch;
mod hosting;
mod proxy;
mod push;
mod push_bindings;
mod push_conditions;
mod push_declarations;
mod push_differential;
mod push_forms;
mod push_replays;
mod push_sharing;
mod push_transactions;
mod push_verdicts;
mod relay;
mod schema;
mod server_faults;
mod set_scans;
mod slots;
mod stream;
mod support;
mod undone_ddl;
