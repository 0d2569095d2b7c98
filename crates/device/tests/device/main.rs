//! The state machine against scripted messages, on a virtual clock and a real SQLite store.

mod backend;
mod checkpoints;
mod connections;
mod damaged_queues;
mod dependencies;
mod encryption;
mod erased_images;
mod hidden_queries;
mod histories;
mod requests;
mod rollbacks;
mod screens;
mod script;
mod sets;
mod sources;
mod staging;
mod storage;
mod updates;
mod upgrades;
mod windows;
mod writes;
