//! The order of hydrations, and views that have no subscriber yet.

use std::time::Duration;

use muster_plan::Value;
use muster_stream::{FetchPriority, FetchResult};
use muster_views::{EngineOptions, LargeSetOptions, Output, ViewName};

use crate::script::{EPOCH, Script};
use crate::sets::{report_change, take_load};

const SECOND: Duration = Duration::from_secs(1);

fn prefetch_region(script: &mut Script, region: i64, is_set: bool) {
    let parameters = [Value::Int(region)].into();
    script.engine.prefetch_view(&ViewName { plan: script.plan.clone(), parameters, is_set });
    script.run_for(SECOND);
}

/// Whether a device of `region` is served without a fetch. It stays connected.
fn is_warm(script: &mut Script, region: i64) -> bool {
    let fetched_count = script.fetched_regions.len();
    script.connect(100 + region as u64, region);
    script.run_for(SECOND);
    script.fetched_regions.len() == fetched_count
}

/// Its budget holds two views.
fn start_small_node() -> Script {
    let mut script = Script::new(EngineOptions { memory_bytes_max: 190_000, ..Default::default() });
    script.sites = (0..4000).map(|id| (id, id % 4)).collect();
    script
}

#[test]
fn a_prefetched_view_is_evicted_before_that_of_an_offline_device() {
    let mut script = start_small_node();
    script.connect(1, 0);
    script.run_for(SECOND);
    script.engine.close_session(1);
    prefetch_region(&mut script, 1, false);
    assert!(!is_warm(&mut script, 2));
    assert!(is_warm(&mut script, 0));
    assert!(!is_warm(&mut script, 1));
}

#[test]
fn a_prefetched_view_outlasts_an_unsubscribed_one() {
    let mut script = start_small_node();
    prefetch_region(&mut script, 1, false);
    script.connect(1, 0);
    script.run_for(SECOND);
    script.engine.unsubscribe(1, 0);
    assert!(!is_warm(&mut script, 2));
    assert!(is_warm(&mut script, 1));
}

#[test]
fn a_full_node_does_not_prefetch() {
    let mut script = Script::new(EngineOptions { memory_bytes_max: 1, ..Default::default() });
    script.connect(1, 0);
    script.run_for(SECOND);
    prefetch_region(&mut script, 1, false);
    assert_eq!(script.fetched_regions, [0]);
}

#[test]
fn large_sets_are_prefetched_one_at_a_time() {
    let large_sets = Some(LargeSetOptions::default());
    let mut script = Script::new(EngineOptions { large_sets, ..Default::default() });
    [0, 1, 0].into_iter().for_each(|region| prefetch_region(&mut script, region, true));
    let first = take_load(&mut script);
    report_change(&mut script, &first, 0);
    assert_ne!(take_load(&mut script), first);
}

#[test]
fn a_device_with_a_backlog_is_hydrated_first_even_if_its_view_is_queued() {
    let mut script = Script::new(EngineOptions { fetch_count_max: 1, ..Default::default() });
    (0..500).for_each(|region| script.connect(region, region as i64));
    script.connect_with_backlog(500, 500);
    script.connect_with_backlog(501, 499);
    script.run_for(SECOND);
    assert_eq!(script.fetched_regions[..3], [500, 499, 0]);
    assert_eq!(script.fetched_regions.len(), 501);
}

/// The priorities of the application's fetches that start now. They get no result.
fn list_started_priorities(script: &mut Script, now: Duration) -> Vec<FetchPriority> {
    script.engine.advance(now);
    let outputs = std::iter::from_fn(|| script.engine.poll_output());
    let priorities = outputs.filter_map(|output| match output {
        Output::Fetch(request) if request.plan.id == script.plan.id => {
            Some(request.limits.priority)
        }
        _ => None,
    });
    priorities.collect()
}

#[test]
fn devices_with_and_without_a_backlog_do_not_take_each_others_slots() {
    let mut script = Script::new(EngineOptions { fetch_count_max: 3, ..Default::default() });
    (0..100).for_each(|region| script.connect_with_backlog(region, region as i64));
    assert_eq!(list_started_priorities(&mut script, Duration::ZERO), [FetchPriority::Urgent; 3]);
    script.connect(100, 100);
    assert_eq!(list_started_priorities(&mut script, Duration::ZERO), [FetchPriority::Background]);

    let mut script = Script::new(EngineOptions { fetch_count_max: 3, ..Default::default() });
    (0..100).for_each(|region| script.connect(region, region as i64));
    list_started_priorities(&mut script, Duration::ZERO);
    script.connect_with_backlog(100, 100);
    assert_eq!(list_started_priorities(&mut script, Duration::ZERO), [FetchPriority::Urgent]);
}

#[test]
fn device_with_a_backlog_does_not_wait_for_the_joined_rows_of_a_prefetch() {
    let sql = "-- name: q\n-- keys: depots\nSELECT s.id, d.phone FROM sites AS s JOIN depots AS d ON d.id = s.depot_id \
               WHERE s.region_id = :auth_region_id ORDER BY s.id;";
    let mut script = Script::new(EngineOptions::default());
    script.plan = muster_catalog::fixtures::compile_with_wicklow_schema(sql, "").queries[0].clone();
    let parameters = [Value::Int(1)].into();
    script.engine.prefetch_view(&ViewName { plan: script.plan.clone(), parameters, is_set: false });
    script.engine.advance(Duration::ZERO);
    let Some(Output::Fetch(request)) = script.engine.poll_output() else { panic!("no fetch") };
    let row = vec![Value::Int(1); script.plan.sources[0].table.columns.len()];
    let result =
        FetchResult { epoch: EPOCH, snapshot: script.get_snapshot(), slices: vec![vec![row]] };
    script.engine.handle_fetch_result(request.id, Ok(result));
    assert_eq!(list_started_priorities(&mut script, Duration::ZERO), [FetchPriority::Background]);
    script.connect_with_backlog(1, 1);
    assert_eq!(list_started_priorities(&mut script, Duration::ZERO), [FetchPriority::Urgent]);
}

#[test]
fn lists_that_arrive_after_an_empty_checkpoint_do_not_pass_a_device_with_a_backlog() {
    let mut script = Script::new(EngineOptions::default());
    script.engine.open_session(1, "subject", Default::default(), Vec::new(), None);
    script.run_for(SECOND);
    assert_eq!(script.take_checkpoints().len(), 1);
    script.engine.subscribe(1, 0, script.plan.clone(), vec![Value::Int(1)], None);
    script.connect_with_backlog(2, 2);
    script.run_for(SECOND);
    assert_eq!(script.fetched_regions, [2, 1]);
}

#[test]
fn views_without_subscribers_delay_their_fetches_until_a_device_needs_them() {
    let sql = "-- name: q\n-- spare rows: 0\nSELECT id FROM sites WHERE region_id = :auth_region_id ORDER BY id LIMIT 2;";
    let mut script = Script::new(EngineOptions::default());
    script.plan = muster_catalog::fixtures::compile_with_wicklow_schema(sql, "").queries[0].clone();
    script.sites = (0..300).map(|id| (id, id % 3)).collect();
    (0..3).for_each(|region| prefetch_region(&mut script, region, false));
    script.fetched_regions.clear();
    // Each window loses all its rows, and must be fetched again.
    script.move_sites(0..150, 9);
    script.run_for(SECOND / 10);
    assert!(script.fetched_regions.is_empty());
    script.connect(1, 1);
    script.run_for(SECOND / 10);
    assert_eq!((script.take_checkpoints().len(), &script.fetched_regions[..]), (1, &[1][..]));
    script.run_for(SECOND);
    assert_eq!(script.fetched_regions, [1, 0, 2]);
}
