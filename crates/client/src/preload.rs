//! Queries that stay up to date without a subscriber.

use muster_device::Request;
use tokio::sync::mpsc;

use crate::client::require_object;
use crate::dispatch::{Command, Reply};
use crate::{Client, Error, JsonObject};

/// Dropping it ends the preload. The stored rows stay, as those of a closed query do.
#[must_use = "dropping it ends the preload"]
pub struct Preload {
    pub(crate) query: (String, JsonObject),
    pub(crate) commands: mpsc::UnboundedSender<Command>,
}

impl Drop for Preload {
    fn drop(&mut self) {
        // It fails only if the client is closed.
        let _ = self.commands.send(Command::EndPreload(std::mem::take(&mut self.query)));
    }
}

impl Client {
    /// Keeps a query up to date, so that it and its derived queries open offline. It sends no
    /// results, and [`Client::wait_for_sync`] waits for it.
    pub async fn preload_query(
        &self,
        name: &str,
        arguments: serde_json::Value,
    ) -> Result<Preload, Error> {
        let arguments = require_object(name, arguments)?;
        match self.send_request(Request::Preload { name: name.into(), arguments }).await? {
            Reply::Preload(preload) => Ok(preload),
            _ => unreachable!("responses are in the order of the requests"),
        }
    }
}
