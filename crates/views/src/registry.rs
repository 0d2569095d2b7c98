//! The node's views: sharing, subscribers, eviction, and the slices that they ask for.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::{DefinitionId, QueryPlan, Value, encode_row};
use muster_protocol::MembershipChange;
use slotmap::SlotMap;
use smallvec::SmallVec;

use crate::SessionId;
use crate::error::ViewError;
use crate::program::Program;
use crate::router::Router;
use crate::row::Key;
use crate::scheduler::{BatchKey, FetchScheduler, Priority, QueuedSlice};
use crate::version::Version;
use crate::view::{SliceEvent, View, ViewId};

pub(crate) struct Registry {
    pub router: Router,
    pub scheduler: FetchScheduler,
    /// Sessions with a view that became ready or changed.
    pub woken_sessions: Vec<SessionId>,
    /// Views that were removed, for each of their subscribers.
    pub failures: Vec<(SessionId, ViewId, Arc<QueryPlan>, ViewError)>,
    programs: HashMap<DefinitionId, Arc<Program>>,
    views: SlotMap<ViewId, Registered>,
    ids: HashMap<(DefinitionId, Key), ViewId>,
    /// Views without subscribers, by the ticket of their last use.
    idle_views: BTreeMap<u64, ViewId>,
    unflushed_views: Vec<ViewId>,
    next_ticket: u64,
    memory_bytes: usize,
    memory_bytes_max: usize,
}

struct Registered {
    view: View,
    /// One element per subscription.
    subscribers: SmallVec<[SessionId; 2]>,
    subscriber_count_peak: usize,
    idle_ticket: u64,
    memory_bytes: usize,
    is_unflushed: bool,
    /// The subscribers have been woken since the view last became ready or was published.
    is_announced: bool,
}

impl Registry {
    pub fn new(memory_bytes_max: usize) -> Self {
        Self {
            router: Router::default(),
            scheduler: FetchScheduler::default(),
            woken_sessions: Vec::new(),
            failures: Vec::new(),
            programs: HashMap::default(),
            views: SlotMap::with_key(),
            ids: HashMap::default(),
            idle_views: BTreeMap::new(),
            unflushed_views: Vec::new(),
            next_ticket: 0,
            memory_bytes: 0,
            memory_bytes_max,
        }
    }

    pub fn get_view_count(&self) -> usize {
        self.views.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn get_view(&mut self, id: ViewId) -> Option<&mut View> {
        self.views.get_mut(id).map(|registered| &mut registered.view)
    }

    pub fn get_view_ids(&self) -> Vec<ViewId> {
        self.views.keys().collect()
    }

    /// Whether a subscription would need a new view while subscribed views fill the budget.
    pub fn is_refused(&self, plan: &QueryPlan, parameters: &[Value]) -> bool {
        self.memory_bytes > self.memory_bytes_max
            && self.idle_views.is_empty()
            && !self.ids.contains_key(&create_view_key(plan, parameters))
    }

    pub fn subscribe(
        &mut self,
        session: SessionId,
        plan: &Arc<QueryPlan>,
        parameters: Vec<Value>,
    ) -> ViewId {
        let id = *self.ids.entry(create_view_key(plan, &parameters)).or_insert_with(|| {
            let program = self.programs.entry(plan.id).or_insert_with(|| {
                let program = Arc::new(Program::new(plan.clone(), self.router.routes.len()));
                self.router.add_program(&program);
                program
            });
            self.views.insert(Registered {
                view: View::new(program.clone(), parameters.into()),
                subscribers: SmallVec::new(),
                subscriber_count_peak: 0,
                idle_ticket: 0,
                memory_bytes: 0,
                is_unflushed: false,
                is_announced: false,
            })
        });
        let registered = &mut self.views[id];
        self.idle_views.remove(&std::mem::take(&mut registered.idle_ticket));
        registered.subscribers.push(session);
        registered.subscriber_count_peak =
            registered.subscriber_count_peak.max(registered.subscribers.len());
        let mut events = Vec::new();
        registered.view.load(&mut events);
        self.handle_slice_events(id, events);
        id
    }

    pub fn unsubscribe(&mut self, session: SessionId, id: ViewId) {
        let ticket = self.take_ticket();
        let Some(registered) = self.views.get_mut(id) else { return };
        if let Some(index) = registered.subscribers.iter().position(|other| *other == session) {
            registered.subscribers.swap_remove(index);
        }
        if registered.subscribers.is_empty() {
            registered.idle_ticket = ticket;
            self.idle_views.insert(ticket, id);
        }
    }

    /// Keeps a version from which a disconnected device may resume.
    pub fn retain_version(&mut self, id: ViewId, version: Arc<Version>) {
        /// Bounds the pointers of one view's retained versions to 8 MB.
        const ENTRY_COUNT_MAX: usize = 1_000_000;
        let Some(registered) = self.views.get_mut(id) else { return };
        let count_max = (registered.subscriber_count_peak * 2)
            .min(ENTRY_COUNT_MAX / version.entries.len().max(1));
        registered.view.versions.retain(version, count_max + 2);
    }

    pub fn publish(&mut self, id: ViewId) -> Option<Arc<Version>> {
        let registered = self.views.get_mut(id)?;
        let version = registered.view.publish()?;
        registered.is_announced = false;
        Some(version)
    }

    /// The change from `base` to `latest`, which is the view's latest version.
    pub fn create_delta(
        &mut self,
        id: ViewId,
        base: &Version,
        latest: &Version,
    ) -> Option<MembershipChange> {
        let Registered { view, subscribers, .. } = self.views.get_mut(id)?;
        view.versions.create_delta(&view.program.plan, base, latest, subscribers.len() > 1).ok()
    }

    /// Runs `change` on a view. It returns whether it changed the view; an error removes the view.
    pub fn update_view(
        &mut self,
        id: ViewId,
        change: impl FnOnce(&mut View, &mut Vec<SliceEvent>) -> Result<bool, ViewError>,
    ) {
        let Some(registered) = self.views.get_mut(id) else { return };
        let mut events = Vec::new();
        let result = change(&mut registered.view, &mut events);
        if matches!(result, Ok(true)) && !std::mem::replace(&mut registered.is_unflushed, true) {
            self.unflushed_views.push(id);
        }
        self.handle_slice_events(id, events);
        if let Err(error) = result {
            self.fail_view(id, &error);
        }
    }

    /// Discards a view's rows. It is hydrated again now if it has subscribers, or else for the next.
    pub fn reload_view(&mut self, id: ViewId) {
        let is_subscribed = self.views.get(id).is_some_and(|view| !view.subscribers.is_empty());
        self.update_view(id, |view, events| {
            view.clear(events);
            if is_subscribed {
                view.load(events);
            }
            Ok(true)
        });
    }

    pub fn fail_view(&mut self, id: ViewId, error: &ViewError) {
        let Some(registered) = self.remove_view(id) else { return };
        let plan = &registered.view.program.plan;
        let sessions = registered.subscribers.into_iter();
        self.failures.extend(sessions.map(|session| (session, id, plan.clone(), error.clone())));
    }

    /// Flushes the changed views, wakes their subscribers and evicts idle views over the budget.
    pub fn flush(&mut self) {
        for id in std::mem::take(&mut self.unflushed_views) {
            self.update_view(id, |view, events| view.flush(events).map(|()| false));
            let Some(registered) = self.views.get_mut(id) else { continue };
            registered.is_unflushed = false;
            self.memory_bytes -= registered.memory_bytes;
            registered.memory_bytes = registered.view.get_memory_bytes();
            self.memory_bytes += registered.memory_bytes;
            if !registered.view.is_ready() {
                registered.is_announced = false;
            } else if registered.view.has_changes()
                && !std::mem::replace(&mut registered.is_announced, true)
            {
                self.woken_sessions.extend_from_slice(&registered.subscribers);
            }
        }
        while self.memory_bytes > self.memory_bytes_max
            && let Some((_, id)) = self.idle_views.pop_first()
        {
            self.remove_view(id);
        }
    }

    fn remove_view(&mut self, id: ViewId) -> Option<Registered> {
        let mut events = Vec::new();
        self.get_view(id)?.clear(&mut events);
        self.handle_slice_events(id, events);
        let registered = self.views.remove(id)?;
        self.ids
            .remove(&create_view_key(&registered.view.program.plan, &registered.view.parameters));
        self.idle_views.remove(&registered.idle_ticket);
        self.memory_bytes -= registered.memory_bytes;
        Some(registered)
    }

    fn handle_slice_events(&mut self, id: ViewId, events: Vec<SliceEvent>) {
        if events.is_empty() {
            return;
        }
        let ticket = self.take_ticket();
        let Registered { view, subscribers, .. } = &self.views[id];
        let is_shown = !subscribers.is_empty() && view.versions.get_latest().is_some();
        for event in events {
            match event {
                SliceEvent::Added { source, link, lookup_values } => {
                    self.router.add_slice(id, view, source, &link);
                    let is_anchor = source == view.program.anchor;
                    let key = BatchKey {
                        priority: if is_shown { Priority::Update } else { Priority::Hydration },
                        route: view.program.first_route + source,
                        is_anchor,
                        row_count: view.fetch_row_count.filter(|_| is_anchor),
                        isolated_view: None,
                    };
                    // A lookup continues its view's hydration, so it precedes newer anchors.
                    let ticket = if is_anchor { ticket } else { 0 };
                    self.scheduler.push(key, QueuedSlice { view: id, link, lookup_values, ticket });
                }
                SliceEvent::Removed { source, link } => {
                    self.router.remove_slice(id, view, source, &link);
                }
            }
        }
    }

    /// Tickets start at 1.
    fn take_ticket(&mut self) -> u64 {
        self.next_ticket += 1;
        self.next_ticket
    }
}

fn create_view_key(plan: &QueryPlan, parameters: &[Value]) -> (DefinitionId, Key) {
    (plan.id, Key::from_slice(&encode_row(parameters)))
}
