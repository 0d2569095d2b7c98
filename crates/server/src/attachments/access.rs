//! Whether a query returns a hash, which is the right to download its file and to name it in a write.

use std::sync::Mutex;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use muster_plan::{AttachmentHash, DefinitionId};
use muster_postgres::AttachmentSearch;
use muster_protocol::{
    ATTACHMENT_QUERY_COUNT_MAX, ErrorCode, QueryReference, Subscription, SubscriptionId, WireError,
};
use muster_stream::{FetchError, SchedulingClass};

use crate::connections::session::{Session, lock};
use crate::definitions::Definitions;
use crate::error::create_error;
use crate::node::Node;

/// The queries of a connection's subscriptions. A device names at most some of them as its evidence,
/// and none if its catalog is older than the column's declaration.
#[derive(Default)]
pub(super) struct SubscribedQueries(Mutex<HashMap<SubscriptionId, QueryReference>>);

impl SubscribedQueries {
    pub fn add_subscription(&self, session: &Session, subscription: &Subscription) {
        let (open, mut queries) = (lock(&session.subscriptions), lock(&self.0));
        if queries.len() > open.len() {
            queries.retain(|id, _| open.contains_key(id));
        }
        // A slice would keep its whole frame.
        let arguments = Bytes::copy_from_slice(&subscription.arguments);
        queries.insert(
            subscription.id,
            QueryReference { definition: subscription.definition, arguments },
        );
    }

    pub fn list_queries(&self, session: &Session) -> Vec<QueryReference> {
        let (open, queries) = (lock(&session.subscriptions), lock(&self.0));
        let queries = queries.iter().filter(|(id, _)| open.contains_key(id));
        queries.map(|(_, query)| query.clone()).collect()
    }
}

pub(super) enum Access {
    Granted,
    Denied,
    /// No query returns the hash, but one that the device has named cannot run. The text is for the device.
    Unknown(String),
}

/// Runs `named_queries` and then `other_queries` under the session's claims, until one returns `hash`
/// from an attachment column. An error is one of the node or of the database.
pub(super) async fn check_access(
    node: &Node,
    session: &Session,
    hash: AttachmentHash,
    named_queries: &[QueryReference],
    other_queries: &[QueryReference],
) -> Result<Access, WireError> {
    let (definitions, token) = (node.definitions.load_full(), session.token.load_full());
    let (mut result, mut tried) = (Ok(Access::Denied), HashSet::default());
    for (index, query) in named_queries.iter().chain(other_queries).enumerate() {
        // A broken query that has nothing to do with the hash must not make a write wait.
        let may_be_source = index < named_queries.len() || named_queries.is_empty();
        let Some(definition) = find_served_id(node, &definitions, query.definition) else {
            continue;
        };
        let arguments = query.arguments.clone();
        let subscription =
            Subscription { id: 0, definition, arguments, digest: None, is_large_set: false };
        let failure = match definitions.bind_subscription(&subscription, &node.config.auth, &token)
        {
            Err(error) if error.code == ErrorCode::UnknownDefinition => error.message,
            Err(_) => continue,
            Ok(bound) => {
                let fields = bound.plan.list_attachment_fields(&definitions.attachment_columns);
                if fields.is_empty() || !tried.insert((definition, subscription.arguments)) {
                    continue;
                }
                // A higher cost could exceed the subject's burst at every attempt.
                if tried.len() <= ATTACHMENT_QUERY_COUNT_MAX {
                    node.admission.subscription_rate.consume(&token.subject, 1)?;
                }
                let parameters = bound.parameters.into();
                let search = AttachmentSearch { plan: bound.plan, parameters, fields, hash };
                let find = |class| node.database.find_attachment(&search, class, &token.subject);
                let found = match find(SchedulingClass::Single).await {
                    Err(FetchError::Preempted) => find(SchedulingClass::Slow).await,
                    found => found,
                };
                match found {
                    Ok(true) => return Ok(Access::Granted),
                    Ok(false) => continue,
                    Err(FetchError::Query(_) | FetchError::Outdated | FetchError::TooLarge) => {
                        format!("the query {} fails", search.plan.name)
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot check the access to an attachment");
                        let message = format!(
                            "the node cannot run the query {}, which checks the access to an attachment",
                            search.plan.name
                        );
                        result = Err(create_error(ErrorCode::QueryFailed, message));
                        continue;
                    }
                }
            }
        };
        if may_be_source && result.is_ok() {
            result = Ok(Access::Unknown(failure));
        }
    }
    result
}

/// The plan that serves the query `id` at present: its adaptation, or the newest version of a retired one.
/// A device could name that plan itself. `None` if there is none.
fn find_served_id(
    node: &Node,
    definitions: &Definitions,
    id: DefinitionId,
) -> Option<DefinitionId> {
    let (catalogs, adaptations) =
        (node.database.watch_catalogs().borrow().clone(), &definitions.adaptations);
    let find_plan = |(id, level)| {
        let deployed_id = adaptations.get_deployed_id(id);
        let mut plans = catalogs.iter().flat_map(|catalog| &catalog.queries);
        Some((plans.find(|plan| plan.id == deployed_id)?, level))
    };
    let (mut plan, level) =
        [(id, 0)].into_iter().chain(id.iter_extended_windows()).find_map(find_plan)?;
    if definitions.is_retired(plan.id) {
        let mut plans = catalogs.last()?.queries.iter();
        plan =
            plans.find(|newest| newest.name == plan.name && !definitions.is_retired(newest.id))?;
    }
    let adapted = adaptations.iter_queries().find(|(deployed_id, _)| *deployed_id == plan.id);
    let plan = adapted.map_or(plan, |(_, adapted)| adapted);
    let extended = plan
        .id
        .iter_extended_windows()
        .find(|(_, other)| *other == level && plan.extend_window(level).is_some());
    Some(extended.map_or(plan.id, |(id, _)| id))
}
