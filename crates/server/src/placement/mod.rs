//! Where a device's views are held. Placement only saves work: any partition of any node of a shard
//! serves any of its devices correctly.

mod assignment;
mod directory;
mod group_sizes;
mod load;
mod profile;
mod router;
mod updates;
pub(crate) mod warm_views;

use std::time::Instant;

pub(crate) use assignment::rank_nodes;
pub(crate) use directory::{Directory, Role};
pub(crate) use group_sizes::exchange_censuses;
pub(crate) use load::LoadMonitor;
use muster_protocol::{DeviceId, ErrorCode};
pub(crate) use profile::Profile;
pub(crate) use router::{Route, Router};
pub(crate) use updates::update_routes;

use self::profile::hash_claim_name;
use self::router::{Arrival, Estimate};
use crate::auth::Token;
use crate::connections::session::lock;
use crate::error::{Refusal, create_error};
use crate::node::Node;

/// With fewer subjects, a node cannot tell which claim they share.
const SAMPLE_SIZE_MIN: usize = 8;

fn create_redirect(urls: Vec<String>) -> Refusal {
    Refusal {
        error: create_error(ErrorCode::Redirect, "another node has this device's views"),
        urls,
    }
}

impl Node {
    pub fn create_profile(&self, token: &Token) -> Profile {
        let affinity_claim = self.config.routing.affinity_claim.as_deref();
        Profile::from_token(token, self.definitions.load().get_query_claims(), affinity_claim)
    }

    fn find_placement_claim(&self) -> Option<u64> {
        let configured = self.config.routing.affinity_claim.as_deref().map(hash_claim_name);
        configured.or_else(|| lock(&self.directory).find_placement_claim())
    }

    /// Returns the route for the device's next connections, or redirects it to its first node.
    pub fn route_device(
        &self,
        profile: &Profile,
        device_id: DeviceId,
        is_new: bool,
    ) -> Result<Route, Refusal> {
        let now = Instant::now();
        lock(&self.directory).record_subject(profile, now);
        let is_reliable = self.config.routing.affinity_claim.is_some()
            || lock(&self.directory).get_subject_count() >= SAMPLE_SIZE_MIN;
        let arrival = match lock(&self.directory).has_partition(profile) {
            _ if is_new => Arrival::NewDevice,
            true => Arrival::WithViews,
            false => Arrival::WithoutViews,
        };
        let estimate = Estimate { claim: self.find_placement_claim(), is_reliable };
        let mut router = lock(&self.router);
        router.set_estimate(estimate);
        let route = router.get_route(profile);
        if router.record_redirect(&route, device_id, arrival, now) {
            return Err(create_redirect(route.urls));
        }
        Ok(route)
    }

    /// A refusal that names the nodes to try instead.
    pub fn refuse_with_urls(&self, token: &Token, code: ErrorCode, reason: &str) -> Refusal {
        let profile = self.create_profile(token);
        let mut urls = lock(&self.router).get_route(&profile).urls;
        urls.retain(|url| *url != self.url);
        Refusal { error: create_error(code, reason), urls }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use muster_plan::Value;

    use super::profile::{Group, Profile};

    pub fn create_group(claim_name: &str, value: i64) -> Group {
        Group::new(claim_name, &Value::Int(value))
    }

    /// A region has 20 depots.
    pub fn create_profile(user: i64, depot: i64) -> Profile {
        let claims = [("user", user), ("depot", depot), ("region", depot / 20)];
        let groups = claims.into_iter().map(|(name, value)| create_group(name, value));
        Profile::new(&format!("user-{user}"), groups)
    }
}
