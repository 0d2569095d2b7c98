//! What one view may cost the engine and the other views.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use muster_plan::{ColumnRef, Expr, QueryPlan, Value};
use muster_protocol::{EntryChange, MembershipChange, ServerMessage};
use muster_stream::{FetchError, SchedulingClass};
use muster_views::EngineOptions;

use crate::script::Script;

const SECOND: Duration = Duration::from_secs(1);

/// Every view of it tests every change.
fn compile_range_query() -> Arc<QueryPlan> {
    let sql =
        "-- name: range\n-- access: public\nSELECT id FROM sites WHERE region_id >= :region_id;";
    muster_catalog::fixtures::compile_with_wicklow_schema(sql, "").queries[0].clone()
}

fn take_updated_sessions(script: &mut Script) -> Vec<u64> {
    let mut checkpoints = script.take_checkpoints();
    checkpoints.retain(|(_, checkpoint)| !checkpoint.updates.is_empty());
    let mut sessions: Vec<u64> = checkpoints.into_iter().map(|(session, _)| session).collect();
    sessions.sort_unstable();
    sessions
}

#[test]
fn slow_view_leaves_its_batch_and_completes_in_the_slow_class() {
    let mut script = Script::new(EngineOptions { fetch_count_max: 1, ..Default::default() });
    (script.failing_region, script.fetch_error) = (Some(5), FetchError::Preempted);
    (0..10).for_each(|session| script.connect(session, session as i64));
    script.run_for(SECOND);
    assert_eq!(take_updated_sessions(&mut script), Vec::from_iter(0..10));
    assert_eq!(script.failed_classes, [SchedulingClass::Shared, SchedulingClass::Retry]);
}

#[test]
fn bulk_change_fetches_only_the_views_of_its_keys_and_columns_again() {
    let mut script = Script::new(EngineOptions::default());
    script.sites.insert(1, 2);
    (0..10).for_each(|session| script.connect(session, session as i64));
    script.run_for(SECOND);
    script.fetched_regions.clear();
    script.take_checkpoints();

    script.update_in_bulk(1, None);
    script.run_for(SECOND);
    assert_eq!(script.fetched_regions, [0; 0]);
    script.update_in_bulk(1, Some(5));
    script.run_for(SECOND);
    script.fetched_regions.sort_unstable();
    assert_eq!(script.fetched_regions, [2, 5]);
    assert_eq!(take_updated_sessions(&mut script), [2, 5]);
}

#[test]
fn slow_retry_leaves_a_slot_to_other_retries_in_a_small_pool() {
    let mut script = Script::new(EngineOptions { fetch_count_max: 2, ..Default::default() });
    (script.failing_region, script.fetch_error) = (Some(5), FetchError::Preempted);
    script.holds_retries = true;
    (0..10).for_each(|session| script.connect(session, session as i64));
    script.run_for(SECOND);
    script.fetched_regions.retain(|&region| region > 5);
    assert_eq!(
        (script.failed_classes, script.fetched_regions),
        (vec![SchedulingClass::Shared], vec![6, 7, 8, 9])
    );
}

#[test]
fn unreadable_table_is_probed_by_one_fetch_at_a_time_and_counts_as_no_load() {
    let mut script = Script::new(EngineOptions::default());
    (script.failing_region, script.fetch_error) = (Some(0), FetchError::Transient("locked".into()));
    script.fails_all_regions = true;
    (0..100).for_each(|session| script.connect(session, session as i64));
    script.run_for(SECOND);
    script.failed_classes.clear();
    script.run_for(SECOND * 2);
    assert_eq!(
        (script.failed_classes.len(), script.engine.get_statistics().pending_fetch_count),
        (10, 0)
    );
    script.failing_region = None;
    script.run_for(SECOND / 2);
    assert_eq!(take_updated_sessions(&mut script).len(), 100);
}

#[test]
fn panic_in_a_fetch_or_a_change_fails_only_its_view() {
    let mut script = Script::new(EngineOptions::default());
    let mut plan = QueryPlan { id: compile_range_query().id, ..(*script.plan).clone() };
    plan.fields[0].expr = Expr::Column(ColumnRef { source: 0, column: 99 });
    script.move_site(1, 1);
    for region in [1, 2] {
        script.connect(region, region as i64);
        script.engine.subscribe(
            region,
            1,
            plan.clone().into(),
            vec![Value::Int(region as i64)],
            None,
        );
    }
    let mut run_step = |region| {
        script.move_site(10 + region, region);
        script.run_for(SECOND);
        let is_error = |(_, message): &mut (u64, _)| {
            matches!(message, ServerMessage::SubscriptionError { id: 1, .. })
        };
        let failed_sessions =
            Vec::from_iter(script.messages.extract_if(.., is_error).map(|(session, _)| session));
        (failed_sessions, take_updated_sessions(&mut script))
    };
    assert_eq!(run_step(1), (vec![1], vec![1, 2]));
    assert_eq!(run_step(2), (vec![2], vec![2]));
}

#[test]
fn views_without_subscribers_stop_following_a_table_when_that_is_expensive() {
    let mut script = Script::new(EngineOptions::default());
    script.plan = compile_range_query();
    (0..1000).for_each(|session| script.connect(session, 10 + session as i64));
    script.run_for(SECOND);
    (1..1000).for_each(|session| script.engine.close_session(session));
    let mut count_new_fetches = |change_count, session: u64| {
        script.fetched_regions.clear();
        (0..change_count).for_each(|_| script.move_site(script.sites.len() as i64, 1));
        script.connect(1000 + session, 10 + session as i64);
        script.run_for(SECOND);
        script.fetched_regions.len()
    };
    assert_eq!(count_new_fetches(50, 1), 0);
    assert_eq!(count_new_fetches(200, 2), 1);
}

#[test]
fn bulk_change_of_a_view_is_applied_below_a_limit_and_fetched_above_it() {
    let mut script = Script::new(EngineOptions::default());
    script.sites = (0..150_000).map(|id| (id, 1)).collect();
    script.connect(1, 1);
    script.run_for(SECOND);
    script.take_checkpoints();
    for (ids, region, fetch_count) in [(0..20_000, 2, 1), (10..20, 1, 1), (20_000..140_000, 2, 2)] {
        script.move_sites(ids.clone(), region);
        script.run_for(SECOND);
        let checkpoints = script.take_checkpoints();
        let MembershipChange::Delta { changes } = &checkpoints[0].1.updates[0].change else {
            panic!("expected a delta");
        };
        assert!(
            changes.iter().all(|change| matches!(change, EntryChange::Delete(_)) == (region == 2))
        );
        assert_eq!((changes.len(), script.fetched_regions.len()), (ids.count(), fetch_count));
    }
}

#[test]
fn overloaded_engine_drops_the_views_of_a_crowded_key_until_it_has_caught_up() {
    let mut script = Script::new(EngineOptions::default());
    let is_overloaded = Arc::new(AtomicBool::new(false));
    let flag = is_overloaded.clone();
    script.engine.set_progress_callback(Arc::new(move || flag.load(Ordering::Relaxed)));
    script.connect(0, 1);
    script.plan = compile_range_query();
    (1..10).for_each(|session| script.connect(session, 10 + session as i64));
    script.run_for(SECOND);
    script.take_checkpoints();
    script.fetched_regions.clear();

    is_overloaded.store(true, Ordering::Relaxed);
    for id in 0..10 {
        script.move_site(id, 1);
        script.run_for(SECOND / 10);
    }
    assert!(take_updated_sessions(&mut script).contains(&0));
    assert!(script.fetched_regions.is_empty());
    is_overloaded.store(false, Ordering::Relaxed);
    script.run_for(SECOND);
    script.fetched_regions.sort_unstable();
    assert_eq!(script.fetched_regions, Vec::from_iter(11..20));
}

#[test]
fn transaction_that_enters_many_views_meets_the_memory_budget_before_its_end() {
    let mut script = Script::new(EngineOptions { memory_bytes_max: 4 << 20, ..Default::default() });
    script.plan = compile_range_query();
    (0..1000).for_each(|session| script.connect(session, session as i64));
    script.run_for(SECOND);
    let view_count = script.engine.get_statistics().view_count;
    script.move_sites(0..500, 5000);
    let statistics = script.engine.get_statistics();
    assert!(statistics.view_count < view_count - 500, "{statistics:?}");
}

#[test]
fn small_views_above_the_budget_leave_room_for_a_large_one() {
    const BUDGET: usize = 16 << 20;
    let mut script = Script::new(EngineOptions { memory_bytes_max: BUDGET, ..Default::default() });
    let get_size = |script: &Script| script.engine.get_statistics().memory_bytes;
    script.plan = compile_range_query();
    for session in 2..1000 {
        script.sites = (0..4000).map(|id| (id, session as i64)).collect();
        script.connect(session, session as i64);
        script.run_for(SECOND / 10);
        if get_size(&script) > BUDGET {
            break;
        }
    }
    let small_size = get_size(&script);
    script.take_checkpoints();
    script.sites = (0..20_000).map(|id| (id, 1)).collect();
    script.connect(1, 1);
    script.run_for(SECOND);
    assert!(script.take_checkpoints().iter().any(|(session, _)| *session == 1));
    assert!(get_size(&script) > small_size + (1 << 20), "{small_size}, {}", get_size(&script));
}
