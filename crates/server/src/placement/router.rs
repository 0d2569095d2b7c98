//! Which nodes a device should use.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use muster_protocol::DeviceId;

use super::assignment::Assignment;
use super::group_sizes::GroupSizes;
use super::profile::Profile;

const URL_COUNT_MAX: usize = 3;
/// A node keeps its keys for this long after it was last ready, so that a restart moves no view.
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(60);
/// A device that returns within this time cannot reach the node that it was sent to.
const REDIRECT_MEMORY: Duration = Duration::from_secs(60);
const REDIRECTED_COUNT_MAX: usize = 100_000;
/// After a restart of all nodes, the devices return within this time, each to the first node that answers.
const START_DURATION: Duration = Duration::from_secs(10);

/// What a node has concluded from the subjects that it has seen. The table of group sizes overrides it.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Estimate {
    pub claim: Option<u64>,
    /// False while too few subjects are known to tell. A device then stays where it is.
    pub is_reliable: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Route {
    /// The ready nodes, in the order in which the device should try them.
    pub urls: Vec<String>,
    /// The first and the second node, which hold its views. Either may be restarting.
    pub holder_urls: Vec<String>,
}

/// What it costs to serve a device on a node other than its first.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Arrival {
    /// It has no stored results, so its first download dwarfs the round trips of a redirect.
    NewDevice,
    /// This node would hydrate the views that the first node prefetches too.
    WithoutViews,
    WithViews,
}

pub(crate) struct Router {
    own_url: String,
    started_at: Instant,
    /// When each node was last ready.
    members: BTreeMap<String, Instant>,
    ready_urls: Vec<String>,
    estimate: Estimate,
    group_sizes: GroupSizes,
    assignment: Assignment,
    redirected_at: HashMap<DeviceId, Instant>,
    /// Changes whenever a route may have.
    pub version: u64,
}

impl Router {
    pub fn new(own_url: String, now: Instant) -> Self {
        Self {
            started_at: now,
            members: BTreeMap::new(),
            ready_urls: Vec::new(),
            estimate: Estimate::default(),
            group_sizes: GroupSizes::default(),
            assignment: Assignment::new(vec![own_url.clone()], &GroupSizes::default()),
            redirected_at: HashMap::default(),
            version: 0,
            own_url,
        }
    }

    pub fn is_starting(&self, now: Instant) -> bool {
        now < self.started_at + START_DURATION
    }

    pub fn set_ready_urls(&mut self, mut urls: Vec<String>, now: Instant) {
        urls.push(self.own_url.clone());
        urls.sort_unstable();
        urls.dedup();
        self.members.extend(urls.iter().map(|url| (url.clone(), now)));
        self.members.retain(|_, ready_at| now < *ready_at + MEMBERSHIP_TIMEOUT);
        self.redirected_at.retain(|_, redirected_at| now < *redirected_at + REDIRECT_MEMORY);
        if urls != self.ready_urls || !self.members.keys().eq(&self.assignment.urls) {
            self.ready_urls = urls;
            self.assign_keys(self.members.keys().cloned().collect());
        }
    }

    pub fn set_estimate(&mut self, estimate: Estimate) {
        self.version += u64::from(std::mem::replace(&mut self.estimate, estimate) != estimate);
    }

    pub fn get_group_sizes(&self) -> &GroupSizes {
        &self.group_sizes
    }

    pub fn set_group_sizes(&mut self, group_sizes: GroupSizes) {
        if group_sizes != self.group_sizes {
            self.group_sizes = group_sizes;
            self.assign_keys(self.assignment.urls.clone());
        }
    }

    fn assign_keys(&mut self, urls: Vec<String>) {
        self.assignment = Assignment::new(urls, &self.group_sizes);
        self.version += 1;
    }

    /// The device's group under the placement claim, or else its subject.
    pub fn get_key(&self, profile: &Profile) -> u64 {
        profile
            .find_key(self.group_sizes.claim.or(self.estimate.claim))
            .unwrap_or(profile.subject_hash)
    }

    pub fn get_route(&self, profile: &Profile) -> Route {
        let ranking = self.assignment.rank_urls(self.get_key(profile), profile.subject_hash);
        let mut urls: Vec<&String> = ranking.collect();
        if self.group_sizes.claim.is_none() && !self.estimate.is_reliable {
            urls.sort_by_key(|url| **url != self.own_url);
        }
        let holder_urls = urls.iter().take(2).map(|&url| url.clone()).collect();
        urls.retain(|url| **url == self.own_url || self.ready_urls.contains(url));
        Route { urls: urls.into_iter().take(URL_COUNT_MAX).cloned().collect(), holder_urls }
    }

    /// Returns whether the device must go to the first node of `route`, which it is told only once.
    ///
    /// Later than the node's start, a device with stored results has come because its first node has failed.
    pub fn record_redirect(
        &mut self,
        route: &Route,
        device_id: DeviceId,
        arrival: Arrival,
        now: Instant,
    ) -> bool {
        let is_worthwhile = match arrival {
            Arrival::NewDevice => true,
            Arrival::WithoutViews => self.is_starting(now),
            Arrival::WithViews => false,
        };
        is_worthwhile
            && route.urls[0] != self.own_url
            && self.redirected_at.len() < REDIRECTED_COUNT_MAX
            && self.redirected_at.insert(device_id, now).is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::tests::{create_group, create_profile};

    fn create_router(own_url: &str, now: Instant) -> Router {
        let mut router = Router::new(own_url.to_owned(), now);
        router.set_ready_urls(["a", "b", "c"].map(String::from).into(), now);
        let keys = (0..30).map(|depot| (create_group("depot", depot).key, 50));
        router.set_group_sizes(GroupSizes::new(Some(create_group("depot", 0).claim), keys));
        router
    }

    #[test]
    fn every_node_gives_a_device_the_same_route() {
        let routers = ["a", "b", "c"].map(|url| create_router(url, Instant::now()));
        for profile in (0..200).map(|user| create_profile(user, user % 40)) {
            let routes = routers.each_ref().map(|router| router.get_route(&profile));
            assert!(routes.iter().all(|route| *route == routes[0]), "{routes:?}");
        }
    }

    #[test]
    fn views_move_only_after_a_node_has_been_down_for_the_membership_timeout() {
        let (now, profile) = (Instant::now(), create_profile(1, 1));
        let Route { urls, holder_urls } = create_router("a", now).get_route(&profile);
        let (mut router, survivors) = (create_router(&urls[1], now), urls[1..].to_vec());
        router.set_ready_urls(survivors.clone(), now + MEMBERSHIP_TIMEOUT / 2);
        assert_eq!(router.get_route(&profile), Route { urls: survivors.clone(), holder_urls });
        router.set_ready_urls(survivors, now + MEMBERSHIP_TIMEOUT);
        assert!(!router.get_route(&profile).holder_urls.contains(&urls[0]));
    }

    #[test]
    fn device_is_redirected_once_if_it_is_new_or_a_starting_node_lacks_its_views() {
        let (start_time, device_id) = (Instant::now(), DeviceId([1; 16]));
        let route = create_router("a", start_time).get_route(&create_profile(1, 1));
        for (node_index, arrival, age, expected) in [
            (1, Arrival::NewDevice, START_DURATION, true),
            (1, Arrival::WithoutViews, Duration::ZERO, true),
            (1, Arrival::WithoutViews, START_DURATION, false),
            (1, Arrival::WithViews, Duration::ZERO, false),
            (0, Arrival::NewDevice, Duration::ZERO, false),
        ] {
            let mut router = create_router(&route.urls[node_index], start_time);
            let results = [(); 2]
                .map(|()| router.record_redirect(&route, device_id, arrival, start_time + age));
            assert_eq!(results, [expected, false], "node {node_index}, {arrival:?}, {age:?}");
        }
    }
}
