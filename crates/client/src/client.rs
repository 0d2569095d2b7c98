//! The application's handle to one store and its connection.
#![allow(unused_variables, clippy::todo)]

use std::sync::Arc;

use crate::{
    DeviceId, Error, Event, MutationId, Options, QueryId, QueryResult, RejectionReport,
    ResultChange, SyncStatus,
};

/// Clones share one store. It closes on [`Client::close`], or when the last handle is dropped.
#[derive(Clone)]
pub struct Client {}

impl Client {
    pub async fn open(options: Options) -> Result<Client, Error> {
        todo!()
    }

    /// Also returns every event from the opening on, in order.
    pub async fn open_with_events(options: Options) -> Result<(Client, Events), Error> {
        todo!()
    }

    pub fn get_device_id(&self) -> DeviceId {
        todo!()
    }

    /// `arguments` is a JSON object. The stored result is available at once, also offline.
    pub async fn subscribe(
        &self,
        name: &str,
        arguments: serde_json::Value,
    ) -> Result<Subscription, Error> {
        todo!()
    }

    /// Returns after the store's fsync, with the write already shown in every result.
    pub async fn mutate(
        &self,
        name: &str,
        arguments: serde_json::Value,
    ) -> Result<MutationId, Error> {
        todo!()
    }

    pub async fn get_rejections(&self) -> Result<Vec<RejectionReport>, Error> {
        todo!()
    }

    pub async fn acknowledge_rejection(&self, mutation_id: MutationId) -> Result<(), Error> {
        todo!()
    }

    pub async fn get_status(&self) -> Result<SyncStatus, Error> {
        todo!()
    }

    /// `true` dials at once, without backoff. `false` drops the connection.
    pub async fn set_online(&self, is_online: bool) -> Result<(), Error> {
        todo!()
    }

    pub async fn set_token(&self, token: &str) -> Result<(), Error> {
        todo!()
    }

    /// Returns when the store can be opened again.
    pub async fn close(&self) {
        todo!()
    }
}

/// A live query. Dropping it unsubscribes.
pub struct Subscription {}

impl Subscription {
    pub fn get_query_id(&self) -> QueryId {
        todo!()
    }

    pub fn get_result(&self) -> Arc<QueryResult> {
        todo!()
    }

    /// The newest result that this method has not returned yet; the first call returns at once.
    pub async fn wait_for_change(&mut self) -> Result<ResultChange, Error> {
        todo!()
    }
}

/// The ordered feed of a client's events.
pub struct Events {}

impl Events {
    /// Fails after the last event of a closed client, or if 65,536 events were left unread.
    pub async fn receive_event(&mut self) -> Result<Event, Error> {
        todo!()
    }
}
