//! Devices' connections: accepting them, their quotas, and the messages in both directions.

pub(crate) mod admission;
pub(crate) mod catalog_delivery;
pub(crate) mod connection;
pub(crate) mod frame_store;
pub(crate) mod listener;
pub(crate) mod outgoing;
pub(crate) mod session;
pub(crate) mod tls;
pub(crate) mod transfers;
pub(crate) mod transport;
