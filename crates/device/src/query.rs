//! One subscribed query, and the verification of the changes that a node sends for it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use muster_overlay::{Composition, Overlay, OverlayError};
use muster_plan::{ComposedQuery, DeviceClock, Name, QualifiedName, QueryPlan, Type, Value};
use muster_protocol::{
    Digest, EntryChange, MembershipChange, MembershipUpdate, Position, SubscriptionId, apply_patch,
};

use crate::binding::Binding;
use crate::definition::{Input, bind_composed_parameters};
use crate::derived::Derived;
use crate::queries::lost_subscriptions::AnswerState;
use crate::queries::windows::WindowSize;
use crate::sets::{Pages, ShownSet, WorkingSet};
use crate::staged_change::StagedChange;
use crate::store::{CheckpointRecord, RecordId};
use crate::{Error, JsonObject, MutationId, QueryId, QueryResult, QueryStatus, Rows, Time};

/// A summary has at most 5 bytes for each entry, and must fit a node's frame of 8 MiB. The node
/// sends the entries that it omits again.
pub(crate) const SUMMARY_ENTRY_COUNT_MAX: usize = 1 << 20;

/// The promise is 5 s, and a timeout can be handled late.
const CURRENT_AGE_MAX: Duration = Duration::from_millis(4900);

/// Identifies a query in memory and in the store, whatever its plan and claims are.
pub(crate) fn create_query_key(name: &str, arguments: &JsonObject) -> String {
    let mut arguments = arguments.clone();
    arguments.sort_keys();
    arguments.values_mut().for_each(muster_plan::simplify_json);
    serde_json::json!([name, arguments]).to_string()
}

pub(crate) struct Query {
    pub key: String,
    pub name: Name,
    pub arguments: Arc<JsonObject>,
    pub subscriber_count: usize,
    /// See [`crate::Request::Preload`].
    pub preload_count: usize,
    /// The derived and composed queries that read this one.
    pub dependent_count: usize,
    /// A node has refused its last subscription as too large.
    pub exceeds_limits: bool,
    /// The earlier versions that read this one. They alone do not make it subscribe.
    pub reader_count: usize,
    /// The derived or composed version that is shown until the current one has rows.
    pub earlier_id: Option<QueryId>,
    /// The store has not been searched for such a version since the query was bound.
    pub needs_earlier_version: bool,
    /// Of the derived or composed definition to which the query is bound.
    pub definition_id: Option<i64>,
    /// The store knows that the query shows its current version.
    pub is_version_stored: bool,
    /// What the device subscribes to. `None` without a catalog, or if the arguments do not fit it.
    pub target: Option<Binding>,
    /// What is shown. After a widening of claims or a change of catalog its binding differs from
    /// `target`, until the new membership arrives.
    pub confirmed: Option<Confirmed>,
    /// The store has a membership that the claims do not cover, so `confirmed` is `None`.
    pub is_hidden: bool,
    /// The same holds for an input of the earlier version that it has last shown.
    pub has_hidden_version: bool,
    pub subscription: Option<Subscription>,
    pub window_size: WindowSize,
    /// `Some` once a node has served the target's plan as a large set.
    pub working_set: Option<Box<WorkingSet>>,
    /// It is a part that has exceeded the limits of a list, so its subscriptions ask for a large set.
    pub requests_set: bool,
    /// The last reported progress of `working_set`.
    pub reported_percent: Option<u64>,
    /// `Some` if the target is a derived query, which has no membership or subscription.
    pub derived: Option<Box<Derived>>,
    /// `Some` if the catalog composes the query, which then has no target.
    pub composed: Option<Box<Composed>>,
    /// The node and this device disagreed, so the next subscription asks for the whole membership.
    pub needs_replacement: bool,
    pub failure_count: u32,
    pub retry_at: Option<Duration>,
    pub error: Option<String>,
    /// The last checkpoint of this connection that could name the query has done so.
    pub is_current: bool,
    /// `current_until` is from the connection before a redirect, and the next has not confirmed it yet.
    pub is_moving: bool,
    /// When the membership becomes older than [`CURRENT_AGE_MAX`]. `None` after that timeout.
    pub current_until: Option<Duration>,
    /// By how much the store's time of the membership is too early.
    pub unsaved_duration: Duration,
    /// The last write that the query showed before it was loaded. `None` after its first result.
    pub shown_writes: Option<muster_overlay::ShownWrites>,
    /// The store has the query as open, so as showing every write.
    pub is_stored_as_open: bool,
    /// The last result given to the application.
    pub shown: Option<Arc<QueryResult>>,
}

pub(crate) struct Confirmed {
    /// `None` if the store has lost the membership.
    pub record_id: Option<RecordId>,
    pub binding: Binding,
    pub digest: Digest,
    pub is_exhaustive: bool,
    pub checkpoint: CheckpointRecord,
    /// `None` if the overlay has every entry. Of a large set it has only the written ones.
    pub set: Option<ShownSet>,
}

impl Confirmed {
    /// Whether a mutation after the watermark writes one of the query's tables.
    pub fn has_writes(&self, last_write_ids: &HashMap<QualifiedName, MutationId>) -> bool {
        let mut tables = self.binding.plan.sources.iter().map(|source| &source.table.name);
        tables.any(|table| last_write_ids.get(table) > Some(&self.checkpoint.watermark))
    }

    /// The newest position of which the membership is known to lack no commit.
    pub fn get_complete_position(&self) -> Position {
        let CheckpointRecord { position, complete_lsn, .. } = self.checkpoint;
        let default_lsn = if self.binding.plan.reexecution.is_some() { 0 } else { position.lsn };
        Position { lsn: complete_lsn.unwrap_or(default_lsn), ..position }
    }

    /// False for a large set of a simulator's light device, which the overlay must not know.
    pub fn has_rows(&self) -> bool {
        self.set.as_ref().is_none_or(|set| !set.format.faults.is_light())
    }

    /// Prepares query `id` of `overlay` for this membership. The written rows that it shows stay.
    pub fn register(&self, overlay: &mut Overlay, id: QueryId) -> Result<(), OverlayError> {
        if !self.has_rows() {
            overlay.remove_query(id);
            return Ok(());
        }
        overlay.add_query(id, self.binding.plan.clone(), self.binding.parameters.to_vec())?;
        self.set.iter().for_each(|_| overlay.set_partial(id));
        Ok(())
    }
}

/// A query's state on the open connection.
pub(crate) struct Subscription {
    pub id: SubscriptionId,
    /// The digest and exhaustiveness of the membership that the node assumes, if any.
    pub base: Option<(Digest, bool)>,
    /// The keys in the order of the summary that was sent, and then those that it omits.
    pub summary_keys: Option<Vec<Bytes>>,
    pub staged: Option<StagedChange>,
    pub answer_state: AnswerState,
    /// A checkpoint was stored without this query, so the next ones do not wait for it.
    pub is_overdue: bool,
    /// See [`muster_protocol::LinkPosition`].
    pub link_position: Option<Position>,
    /// The confirmation of a large set, while it waits for the verdicts of a staged checkpoint.
    pub prepared_set: Option<PreparedSet>,
}

impl Query {
    pub fn new(key: String, name: &str, arguments: JsonObject) -> Self {
        Self {
            key,
            name: name.into(),
            arguments: Arc::new(arguments),
            subscriber_count: 0,
            preload_count: 0,
            dependent_count: 0,
            exceeds_limits: false,
            reader_count: 0,
            earlier_id: None,
            needs_earlier_version: true,
            definition_id: None,
            is_version_stored: false,
            working_set: None,
            requests_set: false,
            reported_percent: None,
            derived: None,
            composed: None,
            target: None,
            confirmed: None,
            is_hidden: false,
            has_hidden_version: false,
            subscription: None,
            window_size: WindowSize::default(),
            needs_replacement: false,
            failure_count: 0,
            retry_at: None,
            error: None,
            is_current: false,
            is_moving: false,
            current_until: None,
            unsaved_duration: Duration::ZERO,
            shown_writes: None,
            is_stored_as_open: false,
            shown: None,
        }
    }

    /// A query with the same key, which is not in `ids_by_key` and is never bound.
    pub fn create_earlier_version(&self) -> Self {
        let query = Self::new(self.key.clone(), &self.name, JsonObject::clone(&self.arguments));
        Self { is_stored_as_open: true, ..query }
    }

    /// False for an earlier version, and for a query that only those read. Neither has a target.
    pub fn is_used(&self) -> bool {
        self.is_requested() || self.dependent_count > 0
    }

    /// Whether the application has subscribed to it or preloads it.
    pub fn is_requested(&self) -> bool {
        self.subscriber_count + self.preload_count > 0
    }

    /// Whether it is derived or composed.
    pub fn is_computed(&self) -> bool {
        self.derived.is_some() || self.composed.is_some()
    }

    pub fn has_computed_rows(&self) -> bool {
        self.derived.iter().any(|item| item.rows.0.is_some())
            || self.composed.iter().any(|item| item.rows.0.is_some())
    }

    /// False for a query that has a membership in both versions, which `confirmed` switches by itself.
    pub fn shows_earlier_version(&self) -> bool {
        self.earlier_id.is_some() || self.is_computed() && self.confirmed.is_some()
    }

    /// Its parent or its parts.
    pub fn list_input_ids(&self) -> Vec<QueryId> {
        let part_ids = self.composed.iter().flat_map(|item| item.part_ids.iter().copied());
        part_ids.chain(self.derived.iter().map(|item| item.parent_id)).collect()
    }

    pub fn get_status(&self, is_paused: bool, now: Duration) -> QueryStatus {
        match (&self.error, &self.confirmed) {
            (Some(message), _) => QueryStatus::Error { message: message.clone() },
            (None, None) => QueryStatus::Loading,
            (None, Some(_))
                if (self.is_current || self.is_moving)
                    && self.current_until > Some(now)
                    && !is_paused =>
            {
                QueryStatus::Current
            }
            (None, Some(confirmed)) => {
                QueryStatus::Stale { confirmed_at_ms: confirmed.checkpoint.confirmed_at_ms }
            }
        }
    }

    /// The name that the application knows, which for a part is that of its composed query.
    pub fn get_definition_name(&self) -> &str {
        self.name.split(muster_plan::PART_SEPARATOR).next().unwrap_or_default()
    }

    pub fn asks_for_set(&self) -> bool {
        self.working_set.is_some() || self.requests_set
    }

    pub fn get_record_id(&self) -> Option<RecordId> {
        self.confirmed.as_ref()?.record_id
    }

    pub fn get_shown_set(&self) -> Option<&ShownSet> {
        self.confirmed.as_ref()?.set.as_ref()
    }

    pub fn get_shown_binding(&self) -> Option<&Binding> {
        let confirmed = self.confirmed.as_ref().map(|confirmed| &confirmed.binding);
        confirmed.or(self.derived.as_ref().map(|derived| &derived.binding)).or(self.target.as_ref())
    }

    /// `None` if its own membership is shown in place of the composed rows.
    pub fn get_shown_composed(&self) -> Option<&Composed> {
        self.composed.as_deref().filter(|_| self.confirmed.is_none())
    }

    /// Whether a node sends it a large set.
    pub fn is_following_set(&self) -> bool {
        self.working_set.is_some() && self.subscription.is_some()
    }

    pub fn is_derived(&self) -> bool {
        self.target.as_ref().is_some_and(|target| target.plan.parent.is_some())
    }

    /// The membership includes every commit before `time`, and up to `position`.
    pub fn renew_confirmation(&mut self, time: Time, position: Option<Position>) {
        if let Some((confirmed, position)) = self.confirmed.as_mut().zip(position) {
            let Position { epoch, lsn } = confirmed.get_complete_position();
            if epoch == position.epoch && lsn < position.lsn {
                confirmed.checkpoint.complete_lsn = Some(position.lsn);
            }
        }
        let until = Some(time.monotonic + CURRENT_AGE_MAX);
        if let Some(confirmed) = self.confirmed.as_mut().filter(|_| self.current_until < until) {
            let earlier_ms = confirmed.checkpoint.confirmed_at_ms;
            self.unsaved_duration += Duration::from_millis(time.unix_ms.abs_diff(earlier_ms));
            (confirmed.checkpoint.confirmed_at_ms, self.current_until) = (time.unix_ms, until);
        }
    }

    /// A new membership includes every commit before the monotonic time `confirmed_at`.
    pub fn mark_current(&mut self, confirmed_at: Duration) {
        (self.unsaved_duration, self.is_moving) = (Duration::ZERO, false);
        (self.current_until, self.is_hidden) = (Some(confirmed_at + CURRENT_AGE_MAX), false);
        (self.is_current, self.error, self.failure_count, self.needs_replacement) =
            (true, None, 0, false);
    }

    /// Forgets everything about the subscription, and returns it.
    pub fn take_subscription(&mut self) -> Option<Subscription> {
        (self.is_current, self.is_moving, self.current_until) = (false, false, None);
        self.working_set.iter_mut().for_each(|set| set.stop_reconciliation());
        self.subscription.take()
    }

    pub fn get_staged(&self) -> Option<&StagedChange> {
        self.subscription.as_ref()?.staged.as_ref()
    }

    /// Whether the shown membership is a large set, or has another plan or claims than the target.
    pub fn is_rebinding(&self) -> bool {
        self.confirmed.as_ref().is_some_and(|confirmed| {
            confirmed.set.is_some() || Some(&confirmed.binding) != self.target.as_ref()
        })
    }

    /// The stored membership that a new subscription may resume from.
    pub fn get_resume_base(&self) -> Option<(Digest, bool)> {
        let confirmed = self.confirmed.as_ref()?;
        let can_resume = confirmed.record_id.is_some()
            && self.working_set.is_none()
            && !self.needs_replacement
            && !self.is_rebinding();
        can_resume.then_some((confirmed.digest, confirmed.is_exhaustive))
    }
}

impl Subscription {
    /// Merges `update` into the staged change. Returns `None` if its base, an entry or its digest
    /// is wrong, and the subscription must then end.
    pub fn stage_update(
        &mut self,
        plan: &QueryPlan,
        update: MembershipUpdate,
        get_confirmed_entry: impl Fn(&[u8]) -> Option<Vec<u8>>,
    ) -> Option<()> {
        let summary_keys = self.summary_keys.take();
        let mut staged = match (&update.change, self.staged.take()) {
            (MembershipChange::Replace(_), _) => {
                StagedChange::new(true, (Digest::new(false), false))
            }
            (_, Some(staged)) => staged,
            (_, None) => StagedChange::new(false, self.base?),
        };
        let mut editor = Editor { plan, staged: &mut staged, get_confirmed_entry };
        match update.change {
            MembershipChange::Replace(entries) => {
                entries.into_iter().try_for_each(|entry| editor.put_entry(entry))?
            }
            MembershipChange::Delta { changes } => {
                changes.into_iter().try_for_each(|change| editor.apply_change(change))?;
            }
            MembershipChange::Reconcile { removed_indexes, entries } => {
                let keys = summary_keys?;
                for index in removed_indexes {
                    editor.set_entry(keys.get(index as usize)?.clone(), None);
                }
                let omitted_keys = keys.into_iter().skip(SUMMARY_ENTRY_COUNT_MAX);
                omitted_keys.for_each(|key| editor.set_entry(key, None));
                entries.into_iter().try_for_each(|entry| editor.put_entry(entry))?;
            }
        }
        staged.digest.change_exhaustive(staged.is_exhaustive, update.is_exhaustive);
        staged.is_exhaustive = update.is_exhaustive;
        (staged.digest == update.digest).then(|| {
            self.base = Some((staged.digest, staged.is_exhaustive));
            self.staged = Some(staged);
        })
    }
}

/// Changes the entries of a [`StagedChange`] and keeps its digest equal to theirs.
struct Editor<'a, F> {
    plan: &'a QueryPlan,
    staged: &'a mut StagedChange,
    get_confirmed_entry: F,
}

impl<F: Fn(&[u8]) -> Option<Vec<u8>>> Editor<'_, F> {
    fn apply_change(&mut self, change: EntryChange) -> Option<()> {
        match change {
            EntryChange::Put(entry) => self.put_entry(entry),
            EntryChange::Patch { key, patch } => {
                let old = self.get_entry(&key)?;
                let entry = Bytes::from(apply_patch(&old, &patch).ok()?);
                match self.plan.get_entry_key(&entry).ok()? {
                    own_key if own_key == key => self.replace_entry(key, Some(&old), Some(entry)),
                    own_key => self.set_entry(own_key.into(), Some(entry)),
                }
                Some(())
            }
            EntryChange::Delete(key) => {
                self.set_entry(key, None);
                Some(())
            }
        }
    }

    fn put_entry(&mut self, entry: Bytes) -> Option<()> {
        self.set_entry(self.plan.get_entry_key(&entry).ok()?.into(), Some(entry));
        Some(())
    }

    fn set_entry(&mut self, key: Bytes, entry: Option<Bytes>) {
        let old = self.get_entry(&key);
        self.replace_entry(key, old.as_deref(), entry);
    }

    fn replace_entry(&mut self, key: Bytes, old: Option<&[u8]>, entry: Option<Bytes>) {
        if let Some(old) = old {
            self.staged.digest.remove_entry(old);
        }
        if let Some(new) = &entry {
            self.staged.digest.add_entry(new);
        }
        self.staged.entries.insert(key, entry);
    }

    fn get_entry(&self, key: &[u8]) -> Option<Vec<u8>> {
        match self.staged.entries.get(key) {
            Some(entry) => entry.as_deref().map(Vec::from),
            None if self.staged.is_replacement => None,
            None => (self.get_confirmed_entry)(key),
        }
    }
}

/// A confirmation whose order pages and derived queries are ready.
pub(crate) struct PreparedSet {
    pub watermark: MutationId,
    pub position: Position,
    pub confirmed_at: Time,
    pub digest: Digest,
    pub pages: Pages,
    pub order_pages: Option<Pages>,
}

pub(crate) struct Composed {
    pub plan: Arc<ComposedQuery>,
    /// NULL for a claim.
    pub parameters: Vec<Value>,
    pub part_ids: Vec<QueryId>,
    /// See [`ComposedQuery::can_be_large_set`].
    can_be_large_set: bool,
    /// The plans that the parts have in the catalog of `plan`.
    pub part_plans: Vec<Arc<QueryPlan>>,
    /// The results of the parts from which `rows` were computed.
    pub part_rows: Vec<Rows>,
    pub composition: Composition,
    /// A part exceeds the node's limits, and no other can replace it.
    pub has_checked_limits: bool,
    /// The held keys of `composition` if they differ from the stored ones, with the record of a part.
    pub unsaved_keys: Option<(RecordId, Vec<u8>)>,
    pub error: Option<String>,
    pub columns: Arc<[(Name, Type)]>,
    pub rows: Rows,
}

impl Composed {
    /// If a parameter changes, the next result is computed anew, as after a restart.
    pub fn set_clock(&mut self, clock: DeviceClock) {
        if let Ok(values) = clock.bind_parameters(&self.plan.parameters, &self.parameters)
            && values != self.parameters
        {
            self.parameters = values;
            (self.composition, self.part_rows) = Default::default();
        }
    }

    /// The part whose rows are the result, if that can be a large set.
    pub fn find_set_part_id(&self) -> Option<QueryId> {
        self.part_ids.first().copied().filter(|_| self.can_be_large_set)
    }

    pub fn new(
        plan: &Arc<ComposedQuery>,
        (arguments, clock): (&JsonObject, DeviceClock),
        inputs: &[Input],
        part_ids: &[QueryId],
    ) -> Result<Self, Error> {
        let columns =
            plan.columns.iter().map(|column| (column.name.clone(), column.value_type.clone()));
        let values =
            clock.bind_parameters(&plan.parameters, &bind_composed_parameters(plan, arguments)?);
        Ok(Self {
            columns: columns.collect(),
            plan: plan.clone(),
            parameters: values.map_err(|error| Error::from_arguments(&plan.name, error))?,
            part_ids: part_ids.into(),
            can_be_large_set: inputs.first().is_some_and(|(item, _)| plan.can_be_large_set(item)),
            part_plans: inputs.iter().map(|(plan, _)| plan.clone()).collect(),
            part_rows: Vec::new(),
            composition: Composition::default(),
            has_checked_limits: false,
            unsaved_keys: None,
            error: None,
            rows: Rows::default(),
        })
    }
}
