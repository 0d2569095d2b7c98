//! Keeps the catalog of a connected device correct for the schema.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use muster_plan::{Catalog, DefinitionId};
use muster_protocol::{CatalogRequest, ErrorCode, ServerMessage};

use crate::ServerError;
use crate::connections::session::{Session, lock};
use crate::definitions::list_arguments;
use crate::node::Node;

#[derive(Default)]
pub(crate) struct CatalogDelivery {
    /// `None` until the device is welcomed.
    state: Mutex<Option<DeviceCatalog>>,
    /// A query has failed since the last change of the schema or the catalogs.
    has_failed_query: AtomicBool,
}

struct DeviceCatalog {
    is_bundled: bool,
    /// The deployed catalog that the device follows.
    deployed_id: Option<DefinitionId>,
    /// What the device has, which may be an adaptation.
    known_id: Option<DefinitionId>,
    /// The node does not know that catalog. It may be from a deployment that the node has yet to read.
    is_unknown: bool,
    /// A deployment has retired a definition that the device used, so it also gets the later ones.
    follows_deployments: bool,
}

impl CatalogDelivery {
    /// `None` until the device is welcomed, and then the deployed catalog that it follows, if any.
    pub fn get_deployed_id(&self) -> Option<Option<DefinitionId>> {
        lock(&self.state).as_ref().map(|state| state.deployed_id)
    }

    pub fn record_error(&self, code: ErrorCode) {
        if matches!(code, ErrorCode::QueryFailed | ErrorCode::UnknownDefinition) {
            self.has_failed_query.store(true, Ordering::Relaxed);
        }
    }
}

/// Whether the newest of `catalogs` has a query that the deployments of `previous` have removed, or
/// given other arguments.
pub(crate) fn reinstates_query(previous: &[Arc<Catalog>], catalogs: &[Arc<Catalog>]) -> bool {
    let Some((old, new)) = previous.last().zip(catalogs.last()) else { return false };
    new.queries.iter().map(|plan| plan.get_definition_name()).any(|name| {
        let arguments = list_arguments(new, name);
        let has_query = |catalog: &Arc<Catalog>| {
            catalog.has_query(name) && list_arguments(catalog, name) == arguments
        };
        !has_query(old) && previous.iter().any(has_query)
    })
}

impl Node {
    /// Answers the request of a session's `Hello`.
    pub fn start_catalog_delivery(&self, session: &Session, request: CatalogRequest) {
        let (deployed_id, known_id) = match request {
            CatalogRequest::Bundled { id, known_id } => (Some(id), Some(known_id)),
            CatalogRequest::Newest(known_id) => (None, known_id),
        };
        let is_bundled = deployed_id.is_some();
        let is_whole = known_id.map(|id| self.definitions.load().is_catalog_whole(id));
        *lock(&session.catalog_delivery.state) = Some(DeviceCatalog {
            is_bundled,
            deployed_id,
            known_id,
            is_unknown: !is_bundled && is_whole == Some(None),
            follows_deployments: is_whole == Some(Some(false)),
        });
        self.deliver_catalog(session);
    }

    /// Sends the catalog that the device should have, if it lacks it. A device changes to a newer
    /// deployment only when it connects or a definition fails it, so a deployment causes no storm.
    pub fn deliver_catalog(&self, session: &Session) {
        let is_blocked = lock(&session.blocked_write).is_some();
        let mut state = lock(&session.catalog_delivery.state);
        let Some(state) = state.as_mut().filter(|state| !state.is_unknown) else { return };
        let definitions = self.definitions.load();
        let has_failed_query = session.catalog_delivery.has_failed_query.load(Ordering::Relaxed);
        state.follows_deployments |=
            state.deployed_id.is_some_and(|id| definitions.is_catalog_whole(id) != Some(true));
        if !state.is_bundled
            && (state.deployed_id.is_none()
                || state.follows_deployments
                || has_failed_query
                || is_blocked)
        {
            state.deployed_id = definitions.newest_catalog_id;
        }
        if let Some((id, json)) =
            state.deployed_id.and_then(|id| definitions.get_served_catalog(id))
            && state.known_id.replace(id) != Some(id)
        {
            session.send_message(ServerMessage::Catalog(json));
        }
    }

    /// Replaces the catalogs that this node does not know, once it has read every earlier deployment.
    pub async fn replace_unknown_catalogs(&self) -> Result<(), ServerError> {
        let mut sessions = self.sessions.list_sessions();
        sessions.retain(|session| {
            lock(&session.catalog_delivery.state).as_ref().is_some_and(|item| item.is_unknown)
        });
        if sessions.is_empty() {
            return Ok(());
        }
        let sql =
            "SELECT id FROM muster.catalogs WHERE retired_deployment IS DISTINCT FROM deployment
            ORDER BY deployment DESC LIMIT 1";
        let rows = self.control.query(sql, &[]).await?;
        let newest_id = rows.first().and_then(|row| row.get::<_, &[u8]>(0).try_into().ok());
        if newest_id.map(DefinitionId) == self.definitions.load().newest_catalog_id {
            for session in sessions {
                lock(&session.catalog_delivery.state)
                    .iter_mut()
                    .for_each(|item| item.is_unknown = false);
                self.deliver_catalog(&session);
            }
        }
        Ok(())
    }

    /// Follows a change of the schema or the catalogs, which may also have repaired failed queries.
    /// A node cannot see a query that a device's catalog lacks, so `is_rollback` reaches every device
    /// whose open queries keep their arguments.
    pub async fn deliver_catalogs(&self, is_rollback: bool) {
        for session in self.sessions.list_sessions() {
            let plan_ids = Vec::from_iter(lock(&session.subscriptions).values().copied());
            let needs_newest = |id| {
                let definitions = self.definitions.load();
                (is_rollback || definitions.repairs_claims(id, &session.token.load()))
                    && !definitions.changes_arguments(id, &plan_ids)
            };
            if let Some(state) = lock(&session.catalog_delivery.state).as_mut()
                && !state.is_bundled
                && state.deployed_id.is_some_and(needs_newest)
            {
                state.deployed_id = None;
            }
            self.deliver_catalog(&session);
            if session.catalog_delivery.has_failed_query.swap(false, Ordering::Relaxed) {
                session.send_message(ServerMessage::RetryQueries);
            }
            tokio::task::coop::consume_budget().await;
        }
    }
}
