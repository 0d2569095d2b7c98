//! The life of a query: opening, binding, closing, and subscribing on a node.

use std::time::Duration;

use muster_plan::parse_arguments;
use muster_protocol::{ClientMessage, ErrorCode, SubscriptionId, WireError};

use super::lost_subscriptions::AnswerState;
use super::{Effect, Queries};
use crate::binding::Binding;
use crate::query::{Query, SUMMARY_ENTRY_COUNT_MAX, Subscription, create_query_key};
use crate::write_log::WriteLog;
use crate::{Error, JsonObject, QUERY_COUNT_MAX, QueryId, Response};

/// A frame takes no further subscription once their arguments have this many bytes.
const FRAME_ARGUMENTS_SIZE_MAX: usize = 1 << 20;
const REFUSAL_BACKOFF_MAX: Duration = Duration::from_secs(2);
pub(super) const FAILURE_BACKOFF_MAX: Duration = Duration::from_secs(15);

impl Queries {
    pub fn retry_failed_queries(&mut self) {
        for query in self.by_id.values_mut().filter(|query| query.error.is_some()) {
            query.retry_at = query.retry_at.map(|_| self.now.monotonic);
        }
    }

    pub fn subscribe_query(
        &mut self,
        log: &mut WriteLog,
        name: &str,
        arguments: JsonObject,
    ) -> Result<Response, Error> {
        let id = self.find_or_add_query(log, name, arguments.clone())?;
        let query = self.get_query(id);
        query.subscriber_count += 1;
        let is_shared = query.subscriber_count > 1;
        if !is_shared {
            query.arguments = arguments.into();
        }
        self.refresh_results(log);
        Ok(Response::Subscribed { result: self.create_result(id), is_shared })
    }

    pub fn preload_query(
        &mut self,
        log: &mut WriteLog,
        name: &str,
        arguments: JsonObject,
    ) -> Result<(), Error> {
        let id = self.find_or_add_query(log, name, arguments)?;
        self.get_query(id).preload_count += 1;
        Ok(())
    }

    pub fn end_preload(&mut self, name: &str, arguments: &JsonObject) -> Result<(), Error> {
        let id = self.ids_by_alias.get(&create_query_key(name, arguments)).copied();
        let id = id.filter(|id| self.by_id[id].preload_count > 0);
        let id = id.ok_or_else(|| Error::NotSubscribed(name.into()))?;
        self.get_query(id).preload_count -= 1;
        self.remove_query_if_unused(id);
        Ok(())
    }

    /// The caller counts itself as a subscriber or a dependent.
    pub fn find_or_add_query(
        &mut self,
        log: &mut WriteLog,
        name: &str,
        arguments: JsonObject,
    ) -> Result<QueryId, Error> {
        let (alias, key) = (create_query_key(name, &arguments), self.resolve_key(name, &arguments));
        let id = self.open_query(log, key, name, arguments)?;
        self.ids_by_alias.insert(alias, id);
        Ok(id)
    }

    fn open_query(
        &mut self,
        log: &mut WriteLog,
        key: String,
        name: &str,
        arguments: JsonObject,
    ) -> Result<QueryId, Error> {
        let known_id = self.ids_by_key.get(&key).copied();
        if let Some(id) = known_id.filter(|id| self.by_id[id].is_used()) {
            return Ok(id);
        }
        if self.by_id.len() >= QUERY_COUNT_MAX {
            return Err(Error::LimitExceeded(format!(
                "{QUERY_COUNT_MAX} queries are already subscribed"
            )));
        }
        let mut query = Query::new(key, name, arguments);
        let mut claim_error = None;
        match self.create_binding(&query) {
            Err(error) if self.has_hidden_rows(&query) => claim_error = Some(error.to_string()),
            Err(error) if self.keeps_stored_rows(&query, &error) => {
                query.error = Some(error.to_string())
            }
            target => query.target = target?,
        }
        let id = match known_id {
            None => self.add_query(log, query)?,
            // An earlier version reads it, and has not loaded its working pages.
            Some(id) => {
                self.get_query(id).target = query.target;
                if query.error.is_some() {
                    self.get_query(id).error = query.error;
                }
                if self.store.load_set(&query.key).is_ok_and(|set| set.is_some()) {
                    self.reload_membership(log, id);
                }
                id
            }
        };
        if claim_error.is_some() {
            let query = self.get_query(id);
            (query.is_hidden, query.error) = (true, claim_error);
        }
        self.keep_shown_version(id);
        match self.attach_parent(log, id).and_then(|()| self.attach_parts(log, id)) {
            Err(error) if self.keeps_stored_rows(&self.by_id[&id], &error) => {
                let query = self.get_query(id);
                (query.target, query.error) = (None, Some(error.to_string()));
            }
            result => result.inspect_err(|_| self.remove_query_if_unused(id))?,
        }
        self.register_if_unconfirmed(id);
        Ok(id)
    }

    /// Whether `query` has rows from a catalog that accepted its arguments. It then opens with the status
    /// `error`, which it would have if it had stayed open, and its rows follow the writes and verdicts.
    fn keeps_stored_rows(&self, query: &Query, error: &Error) -> bool {
        let has_shown_version = || {
            let definition_id = self.definitions.get(&query.name).map(|definition| definition.0);
            let versions =
                self.store.load_earlier_definitions((&query.name, &query.key), definition_id);
            versions.is_ok_and(|versions| versions.iter().any(|(_, was_shown)| *was_shown))
        };
        matches!(error, Error::InvalidArguments { .. } | Error::UnknownQuery(_))
            && (self.store.load_query(&query.key, None).is_ok_and(|query| query.is_some())
                || has_shown_version())
    }

    /// Loads the stored membership of `query`.
    pub(super) fn add_query(&mut self, log: &mut WriteLog, query: Query) -> Result<QueryId, Error> {
        // A query that is loaded as evidence keeps its membership, so no other one is decided again.
        let evidence = self.closed_memberships.get(&query.key);
        let id = evidence.map(|evidence| evidence.id).unwrap_or_else(|| self.create_query_id());
        self.is_evidence_outdated = true;
        self.ids_by_key.insert(query.key.clone(), id);
        self.record_key_form(&query.name, &query.key);
        self.by_id.insert(id, query);
        self.load_membership(log, id).inspect_err(|_| self.remove_query_if_unused(id))?;
        Ok(id)
    }

    pub fn unsubscribe_query(&mut self, name: &str, arguments: &JsonObject) -> Result<(), Error> {
        let id = self.find_subscribed_query(name, arguments)?;
        let query = self.get_query(id);
        query.subscriber_count -= 1;
        if let Some(result) = query.shown.take_if(|_| query.subscriber_count == 0) {
            self.record_closed_result(id, result);
        }
        self.remove_query_if_unused(id);
        Ok(())
    }

    /// A query that only earlier versions read keeps its membership, and loses everything else.
    pub fn remove_query_if_unused(&mut self, id: QueryId) {
        if self.by_id[&id].is_used() {
            return;
        }
        self.end_subscription(id);
        let query = self.get_query(id);
        (query.target, query.working_set, query.error, query.retry_at) = Default::default();
        let (derived, composed) = (query.derived.take(), query.composed.take());
        // Its inputs may have an earlier version that reads it.
        query.reader_count += 1;
        self.release_earlier_version(id);
        self.release_parent(derived);
        self.release_parts(composed);
        let query = self.get_query(id);
        query.reader_count -= 1;
        if query.reader_count == 0 {
            let key = std::mem::take(&mut query.key);
            if query.is_stored_as_open {
                self.closed_keys.push(key.clone());
            }
            self.overlay.remove_query(id);
            self.by_id.remove(&id);
            self.is_evidence_outdated = true;
            self.ids_by_key.remove(&key);
            self.ids_by_alias.retain(|_, candidate| *candidate != id);
        }
    }

    pub(super) fn release_dependents(&mut self, input_ids: impl IntoIterator<Item = QueryId>) {
        for id in input_ids {
            self.get_query(id).dependent_count -= 1;
            self.remove_query_if_unused(id);
        }
    }

    pub fn get_query(&mut self, id: QueryId) -> &mut Query {
        self.by_id.get_mut(&id).expect("only the ids of subscribed queries are kept")
    }

    /// Returns `None` while the catalog or the first token is missing.
    fn create_binding(&self, query: &Query) -> Result<Option<Binding>, Error> {
        let Some(catalog) = &self.catalog else { return Ok(None) };
        self.check_equal_forms(query)?;
        match catalog.find_query(&query.name) {
            None if self.is_catalog_overdue || catalog.has_query(&query.name) => Ok(None),
            None => Err(Error::UnknownQuery(query.name.to_string())),
            Some(plan) if self.claims.is_empty() => {
                parse_arguments(&plan.parameters, &query.arguments)
                    .map(|_| None)
                    .map_err(|error| Error::from_arguments(&plan.name, error))
            }
            Some(plan) => {
                Binding::from_arguments(plan, &query.arguments, &self.claims, self.get_clock())
                    .map(Some)
            }
        }
    }

    /// Follows a change of the catalog or the claims. Each membership is shown until it is replaced.
    pub fn bind_queries(&mut self, log: &mut WriteLog) {
        for id in self.by_id.keys().copied().collect::<Vec<_>>() {
            self.bind_query(log, id);
        }
    }

    fn bind_query(&mut self, log: &mut WriteLog, id: QueryId) {
        // A parent may have been removed with its last derived query's earlier binding.
        let Some(query) = self.by_id.get(&id).filter(|item| item.is_used()) else { return };
        let (target, error) = self
            .create_binding(query)
            .map_or_else(|error| (None, Some(error.to_string())), |target| (target, None));
        if target.is_none() || target != query.target {
            // A derived query without a target loses its parent, and keeps that one's status.
            let is_hidden = target.is_none() && self.get_source(query).is_hidden;
            self.end_subscription(id);
            let earlier_input_ids = self.keep_shown_version(id);
            let query = self.get_query(id);
            query.is_hidden |= is_hidden;
            query.requests_set = false;
            query.working_set.take_if(|set| {
                Some(set.format.plan.id) != target.as_ref().map(|target| target.plan.id)
            });
            (query.target, query.error, query.retry_at, query.failure_count) =
                (target, error, None, 0);
            if let Err(error) = self.attach_parent(log, id).and(self.attach_parts(log, id)) {
                let query = self.get_query(id);
                (query.target, query.error) = (None, Some(error.to_string()));
            }
            self.register_if_unconfirmed(id);
            self.release_dependents(earlier_input_ids);
        }
    }

    /// Assigns subscription ids to the queries that are due, and returns their messages.
    pub fn start_subscriptions(&mut self) -> Vec<muster_protocol::Subscription> {
        let Some(connection) = &mut self.connection else { return Vec::new() };
        let (mut subscriptions, mut size) = (Vec::new(), 0);
        for (&query_id, query) in &mut self.by_id {
            query.retry_at.take_if(|retry_at| *retry_at <= self.now.monotonic);
            let is_due =
                query.subscription.is_none() && query.retry_at.is_none() && !query.is_derived();
            let Some(target) =
                query.target.as_ref().filter(|_| is_due && size < FRAME_ARGUMENTS_SIZE_MAX)
            else {
                continue;
            };
            let (id, base, arguments) = (
                connection.next_subscription_id,
                query.get_resume_base(),
                target.encode_arguments(),
            );
            connection.next_subscription_id += 1;
            connection.query_ids.insert(id, query_id);
            size += arguments.len();
            let set = query.working_set.as_ref();
            let digest = set.map_or(base.map(|(digest, _)| digest), |set| set.get_digest());
            subscriptions.push(muster_protocol::Subscription {
                id,
                definition: query.window_size.get_definition_id(&target.plan),
                arguments,
                digest,
                is_large_set: query.asks_for_set(),
            });
            query.subscription = Some(Subscription {
                id,
                base,
                summary_keys: None,
                prepared_set: None,
                staged: None,
                answer_state: AnswerState::Awaited,
                is_overdue: false,
                link_position: None,
            });
        }
        #[cfg(debug_assertions)]
        self.check_subscriptions();
        subscriptions
    }

    /// The connection has exactly the subscriptions of the queries, and each of those has a use and a target.
    #[cfg(debug_assertions)]
    fn check_subscriptions(&self) {
        let Some(connection) = &self.connection else { return };
        let mut count = 0;
        for (id, query) in &self.by_id {
            let Some(subscription) = &query.subscription else { continue };
            assert_eq!(connection.query_ids.get(&subscription.id), Some(id));
            assert!(subscription.id < connection.next_subscription_id);
            assert!(
                query.is_used() && query.target.is_some() && !query.is_derived(),
                "{}",
                query.name
            );
            assert!(subscription.staged.is_none() || subscription.base.is_some(), "{}", query.name);
            count += 1;
        }
        assert_eq!(connection.query_ids.len(), count);
    }

    /// Discards what is staged for the query, and ignores the node's further messages about it.
    pub(super) fn end_subscription(&mut self, id: QueryId) {
        if let (Some(subscription), Some(connection)) =
            (self.get_query(id).take_subscription(), &mut self.connection)
        {
            connection.query_ids.remove(&subscription.id);
            self.effects.push_back(Effect::Send(ClientMessage::Unsubscribe(vec![subscription.id])));
        }
    }

    /// The node's change does not fit the membership, which is shown until a whole one arrives.
    pub fn restart_subscription(&mut self, id: QueryId) {
        self.end_subscription(id);
        self.get_query(id).working_set.iter_mut().for_each(|set| set.forget_digest());
        if std::mem::replace(&mut self.get_query(id).needs_replacement, true) {
            self.get_query(id).error =
                Some("the node sent a membership that does not match its digest".into());
            self.schedule_retry(id, Duration::ZERO, FAILURE_BACKOFF_MAX);
        }
    }

    pub fn receive_subscription_error(
        &mut self,
        subscription_id: SubscriptionId,
        error: WireError,
    ) {
        let Some(id) = self.find_query_id(subscription_id) else { return };
        self.end_subscription(id);
        if self.refuse_window(id, &error)
            || (error.code == ErrorCode::LimitExceeded && self.request_set_part(id))
        {
            return;
        }
        let retry_after = Duration::from_millis(error.retry_after_ms.into());
        if matches!(error.code, ErrorCode::Overloaded | ErrorCode::Unavailable) {
            self.schedule_retry(id, retry_after, REFUSAL_BACKOFF_MAX);
        } else {
            self.get_query(id).error = Some(error.message);
            self.get_query(id).exceeds_limits = error.code == ErrorCode::LimitExceeded;
            self.schedule_retry(id, retry_after, FAILURE_BACKOFF_MAX);
        }
    }

    pub(super) fn schedule_retry(
        &mut self,
        id: QueryId,
        retry_after: Duration,
        backoff_max: Duration,
    ) {
        let failure_count = self.by_id[&id].failure_count.saturating_add(1);
        let delay = self.random.generate_backoff(failure_count, backoff_max).max(retry_after);
        let retry_at = Some(self.now.monotonic + delay);
        let query = self.get_query(id);
        (query.failure_count, query.retry_at) = (failure_count, retry_at);
    }

    pub fn send_summaries(&mut self, subscription_ids: &[SubscriptionId]) -> Result<(), Error> {
        for &id in subscription_ids {
            let Some(query_id) = self.find_query_id(id) else { continue };
            let query = &self.by_id[&query_id];
            let Some(record_id) = query.get_record_id().filter(|_| query.get_staged().is_none())
            else {
                self.restart_subscription(query_id);
                continue;
            };
            let (keys, mut short_hashes) = self
                .store
                .load_summary(record_id)
                .map_err(|error| self.classify_read_failure(error))
                .inspect_err(|error| self.recover_confirmed_store(error))?;
            short_hashes.truncate(SUMMARY_ENTRY_COUNT_MAX);
            if let Some(subscription) = &mut self.get_query(query_id).subscription {
                subscription.summary_keys = Some(keys);
            }
            self.effects.push_back(Effect::Send(ClientMessage::Summary { id, short_hashes }));
        }
        Ok(())
    }

    /// Returns `None` for a subscription that this device has ended.
    pub fn find_query_id(&self, id: SubscriptionId) -> Option<QueryId> {
        self.connection.as_ref()?.query_ids.get(&id).copied()
    }
}
