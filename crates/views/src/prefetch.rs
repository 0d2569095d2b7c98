//! Views that a node hydrates before their device connects to it.

use crate::{Engine, SessionId, SetId, ViewName};

impl Engine {
    /// The views that another node should prefetch for a session. `None` until all are ready,
    /// because only then is it known which of them are large sets.
    pub fn list_session_views(&mut self, session: SessionId) -> Option<Vec<ViewName>> {
        let registry = &mut self.maintainer.registry;
        let ids = self.sessions.get(&session)?.iter_views();
        ids.map(|id| Some(ViewName::new(registry.get_view(id).filter(|view| view.is_ready())?)))
            .collect()
    }

    /// Hydrates a view and maintains it without a subscriber, if the memory budget has room.
    /// Returns false for a large set that must wait because another is being built.
    pub fn prefetch_view(&mut self, view: &ViewName) -> bool {
        let must_wait = view.is_set
            && self.maintainer.is_building_set()
            && !self.maintainer.registry.is_loaded(view);
        if !must_wait {
            self.maintainer.registry.prefetch_view(view);
        }
        !must_wait
    }

    pub fn is_set_prefetched(&self, set: &SetId) -> bool {
        let registry = &self.maintainer.registry;
        registry.find_set(set).is_some_and(|id| registry.is_prefetched(id))
    }
}
