//! What one device has of one list, and the update that brings it to the latest version.

use std::sync::Arc;

use muster_plan::QueryPlan;
use muster_protocol::{Digest, Position, SubscriptionId};

use crate::ids::{SessionId, ViewId};
use crate::registry::Registry;
use crate::retention::Retention;
use crate::version::{SharedChange, Version};
use crate::view::{View, ViewName};

/// A view keeps no larger delta for its other subscribers, because no budget counts that memory.
const SHARED_CHANGE_BYTES_MAX: usize = 256 << 10;

pub(crate) struct Subscription {
    pub id: SubscriptionId,
    pub view: ViewId,
    pub base: Base,
    /// A checkpoint of this connection has named it.
    pub is_confirmed: bool,
    /// The last checkpoint did not name it.
    pub is_behind: bool,
    /// The device is still receiving `base`.
    pub is_transferring: bool,
    /// The versions that `base` replaced before the engine learnt of the transfer, which may lead to one of them.
    pub transferred_versions: Vec<Arc<Version>>,
    /// The last one that the device was sent.
    pub link_position: Option<Position>,
    pub is_reexecuted: bool,
    /// A checkpoint names a re-executed result only if that has every commit up to this position.
    pub required_position: Option<Position>,
}

/// What the device has of a view.
pub(crate) enum Base {
    Absent,
    /// A membership that the view has not been compared with yet.
    Digest(Digest),
    SummaryRequested,
    Summary(Vec<u32>),
    Version(Arc<Version>),
}

impl Base {
    /// An upper bound of the rows' bytes in the update that leads to `target`.
    pub fn estimate_update_size(&self, target: &Version) -> usize {
        match self {
            Self::Version(base) if base.digest == target.digest => 0,
            Self::Version(base) => target.estimate_delta_size(base),
            _ => target.byte_count,
        }
    }
}

impl Subscription {
    pub fn is_ready(&self, registry: &mut Registry) -> bool {
        !matches!(self.base, Base::Digest(_) | Base::SummaryRequested)
            && !self.is_transferring
            && (!self.is_reexecuted || self.has_required_commits(registry))
            && registry.get_view(self.view).is_some_and(|view| view.is_ready())
    }

    fn has_required_commits(&self, registry: &Registry) -> bool {
        registry.reexecutions.get_omission(self.view).is_none_or(|omission| {
            let Position { epoch, lsn } = omission.position;
            self.required_position
                .is_some_and(|required| required.epoch == epoch && required.lsn < lsn)
        })
    }

    pub fn has_latest(&self, view: &View) -> bool {
        !view.has_changes() && view.versions.get_latest().is_some_and(|v| self.has_version(v))
    }

    pub fn has_version(&self, version: &Version) -> bool {
        matches!(&self.base, Base::Version(base) if base.digest == version.digest)
    }

    /// Makes `target`, the latest version of the subscription's view, its base.
    pub fn advance_to(&mut self, target: Arc<Version>, registry: &mut Registry) -> PendingUpdate {
        let is_shared = registry.get_subscribers(self.view).len() > 1
            && self.base.estimate_update_size(&target) <= SHARED_CHANGE_BYTES_MAX;
        let view = registry.get_view(self.view).expect("the view has just published `target`");
        let base = std::mem::replace(&mut self.base, Base::Version(target.clone()));
        let shared_change = match &base {
            Base::Version(base) if is_shared => Some(view.versions.share_change(base.digest)),
            _ => None,
        };
        PendingUpdate { id: self.id, plan: view.program.plan.clone(), base, target, shared_change }
    }

    pub fn release(self, session: SessionId, registry: &mut Registry, retention: Retention) {
        for version in self.transferred_versions {
            registry.retain_version(self.view, version);
        }
        if let Base::Version(version) = self.base {
            registry.retain_version(self.view, version);
        }
        registry.unsubscribe(session, self.view, retention);
    }
}

#[derive(Clone, Debug)]
pub struct SubscriptionState {
    pub id: SubscriptionId,
    pub view: ViewName,
    /// Why the device does not have the view's latest membership, if it does not.
    pub waiting_for: Option<&'static str>,
}

pub(crate) struct PendingUpdate {
    pub id: SubscriptionId,
    pub plan: Arc<QueryPlan>,
    pub base: Base,
    pub target: Arc<Version>,
    pub shared_change: Option<SharedChange>,
}
