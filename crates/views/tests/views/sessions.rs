//! When checkpoints are sent, and what the engine does at its limits.

use std::time::Duration;

use muster_plan::Value;
use muster_protocol::{Digest, ErrorCode, MembershipChange, ServerMessage};
use muster_stream::StreamEvent;
use muster_views::EngineOptions;

use crate::script::Script;

const SECOND: Duration = Duration::from_secs(1);

fn get_error_codes(script: &Script) -> Vec<(u64, ErrorCode)> {
    let codes = script.messages.iter().filter_map(|(session, message)| match message {
        ServerMessage::SubscriptionError { error, .. } => Some((*session, error.code)),
        _ => None,
    });
    codes.collect()
}

#[test]
fn an_empty_view_is_sent_only_after_a_barrier() {
    let mut script = Script::new(EngineOptions::default());
    script.holds_barriers = true;
    script.connect(1, 1);
    script.run_for(SECOND * 10);
    assert_eq!(script.messages, []);
    script.holds_barriers = false;
    script.run_for(SECOND);
    let checkpoints = script.take_checkpoints();
    assert_eq!(checkpoints.len(), 1);
    assert_eq!(checkpoints[0].1.updates[0].change, MembershipChange::Replace(Vec::new()));
}

#[test]
fn a_change_reaches_only_its_views_and_runs_no_query() {
    let mut script = Script::new(EngineOptions::default());
    script.move_site(1, 7);
    (0..200).for_each(|session| script.connect(session, session as i64 % 100));
    script.run_for(SECOND);
    assert_eq!((script.take_checkpoints().len(), script.fetched_regions.len()), (200, 100));
    script.move_site(1, 8);
    script.run_for(SECOND);
    let sessions: Vec<u64> =
        script.take_checkpoints().iter().map(|(session, _)| *session).collect();
    assert_eq!((sessions, script.fetched_regions.len()), (vec![7, 8, 107, 108], 100));
}

#[test]
fn a_device_that_does_not_acknowledge_gets_merged_checkpoints() {
    let mut script = Script::new(EngineOptions::default());
    script.connect(1, 1);
    for id in 0..50 {
        script.run_for(SECOND);
        script.move_site(id, 1);
    }
    assert_eq!(script.take_checkpoints().len(), 4);
    script.engine.handle_acknowledgement(1);
    script.run_for(SECOND);
    let checkpoints = script.take_checkpoints();
    let MembershipChange::Delta { changes } = &checkpoints[0].1.updates[0].change else {
        panic!("expected a delta: {checkpoints:?}");
    };
    assert_eq!((checkpoints.len(), changes.len()), (1, 47));
}

#[test]
fn one_failing_view_does_not_fail_its_batch() {
    let mut script = Script::new(EngineOptions::default());
    script.failing_region = Some(5);
    (0..10).for_each(|session| script.connect(session, session as i64));
    script.run_for(SECOND);
    assert_eq!(get_error_codes(&script), [(5, ErrorCode::QueryFailed)]);
    let has_update = |message: &ServerMessage| matches!(message, ServerMessage::Checkpoint(checkpoint) if !checkpoint.updates.is_empty());
    assert_eq!(script.messages.iter().filter(|(_, message)| has_update(message)).count(), 9);
}

#[test]
fn the_memory_budget_evicts_idle_views_and_then_refuses_new_ones() {
    let mut script = Script::new(EngineOptions { memory_bytes_max: 100_000, ..Default::default() });
    script.sites = (0..3000).map(|id| (id, id % 3)).collect();
    let mut connect = |session, region, closed_session: Option<u64>| {
        closed_session.into_iter().for_each(|session| script.engine.close_session(session));
        script.connect(session, region);
        script.run_for(SECOND);
        (script.fetched_regions.len(), get_error_codes(&script))
    };
    assert_eq!(connect(1, 0, None), (1, vec![]));
    assert_eq!(connect(2, 0, Some(1)), (1, vec![]), "an idle view is reused");
    assert_eq!(connect(3, 1, Some(2)), (2, vec![]));
    assert_eq!(connect(4, 0, None), (3, vec![]), "the idle view was evicted");
    assert_eq!(connect(5, 1, None), (3, vec![]), "a view that exists is shared");
    assert_eq!(connect(6, 2, None), (3, vec![(6, ErrorCode::Overloaded)]));
}

#[test]
fn an_undecided_backlog_delays_only_the_first_checkpoint() {
    let mut script = Script::new(EngineOptions::default());
    script.connect(1, 1);
    script.connect_with_backlog(2, 1);
    for id in 0..30 {
        script.move_site(id, 1);
        script.run_for(SECOND / 5);
        [1, 2].into_iter().for_each(|session| script.engine.handle_acknowledgement(session));
    }
    let sessions = script.take_checkpoints().into_iter().map(|(session, _)| session);
    let (others, backlogged): (Vec<_>, Vec<_>) = sessions.partition(|session| *session == 1);
    assert_eq!((others.len(), backlogged.len()), (30, 25));
}

#[test]
fn checkpoints_overlap_a_long_backlog_and_leave_room_for_the_last() {
    let mut script = Script::new(EngineOptions::default());
    script.connect_with_writes(1, 1, 600);
    script.run_for(SECOND / 10);
    for [previous, sequence] in [[0, 10], [10, 128], [128, 256], [256, 384], [384, 590], [590, 600]]
    {
        script.move_site(sequence, 1);
        script.decide_writes(previous, sequence);
        script.run_for(SECOND / 20);
    }
    let sequences = script.take_checkpoints().into_iter().map(|(_, item)| item.sequences[0]);
    assert_eq!(Vec::from_iter(sequences), [0, 128, 256, 600]);
}

#[test]
fn every_subscriber_of_a_large_list_resumes_with_a_delta() {
    const DEVICE_COUNT: u64 = 300;
    let mut script = Script::new(EngineOptions::default());
    script.sites = (0..10_000).map(|id| (id, 1)).collect();
    (0..DEVICE_COUNT).for_each(|session| script.connect(session, 1));
    script.run_for(SECOND);
    let digest = script.take_checkpoints()[0].1.updates[0].digest;
    (0..DEVICE_COUNT).for_each(|session| script.engine.close_session(session));
    script.move_site(0, 2);
    for session in DEVICE_COUNT..2 * DEVICE_COUNT {
        script.connect(session, 1);
        script.engine.subscribe(session, 0, script.plan.clone(), vec![Value::Int(1)], Some(digest));
        script.run_for(SECOND / 10);
        let change = script.take_checkpoints().remove(0).1.updates.remove(0).change;
        assert!(matches!(change, MembershipChange::Delta { .. }));
        script.engine.handle_acknowledgement(session);
    }
}

/// Returns whether the node sends `session` a delta from `digest`, instead of asking for a summary.
fn resume_list(script: &mut Script, session: u64, digest: Digest) -> bool {
    script.connect(session, 1);
    script.engine.subscribe(session, 0, script.plan.clone(), vec![Value::Int(1)], Some(digest));
    script.run_for(SECOND / 10);
    script.engine.handle_acknowledgement(session);
    let mut messages = script.messages.drain(..);
    !messages.any(|(_, message)| matches!(message, ServerMessage::RequestSummary(_)))
}

#[test]
fn devices_of_other_nodes_resume_from_a_version_until_it_expires() {
    let mut script = Script::new(EngineOptions::default());
    script.sites = (0..1000).map(|id| (id, 1)).collect();
    script.connect(0, 1);
    script.run_for(SECOND);
    let digest = script.take_checkpoints()[0].1.updates[0].digest;
    script.engine.close_session(0);
    for session in 1..10 {
        script.move_site(session as i64, 2);
        assert!(resume_list(&mut script, session, digest), "session {session}");
        script.skip_time(60 * SECOND);
    }
    script.skip_time(300 * SECOND);
    script.move_site(10, 2);
    script.run_for(SECOND);
    assert!(!resume_list(&mut script, 10, digest));
}

#[test]
fn rows_that_only_earlier_versions_have_count_as_memory() {
    let mut script = Script::new(EngineOptions::default());
    script.sites = (0..1000).map(|id| (id, 1)).collect();
    let mut sizes = Vec::new();
    for session in 0..3 {
        script.connect(session, 1);
        script.run_for(SECOND);
        script.engine.handle_acknowledgement(session);
        script.engine.close_session(session);
        sizes.push(script.engine.get_statistics().memory_bytes);
        let first_id = session as i64 * 1000;
        script.move_sites(first_id..first_id + 1000, 2);
        script.move_sites(first_id + 1000..first_id + 2000, 1);
        script.run_for(SECOND);
    }
    sizes.push(script.engine.get_statistics().memory_bytes);
    let is_counted = |(index, size): (usize, &usize)| *size >= (index + 1) * sizes[0] * 9 / 10;
    assert!(sizes.iter().enumerate().all(is_counted), "{sizes:?}");
}

#[test]
fn a_busy_node_delays_shared_changes_and_not_private_ones() {
    let mut script = Script::new(EngineOptions::default());
    (0..3000).for_each(|session| script.connect(session, 1));
    script.engine.subscribe(0, 1, script.plan.clone(), vec![Value::Int(2)], None);
    let mut count_checkpoints = |region| {
        let mut counts = [0; 2];
        for _ in 0..50 {
            script.move_site(script.sites.len() as i64, 1);
            script.move_site(script.sites.len() as i64, region);
            script.run_for(SECOND / 10);
            for (session, _) in script.take_checkpoints() {
                script.engine.handle_acknowledgement(session);
                counts[0] += usize::from(session == 0);
                counts[1] += usize::from(session == 2999);
            }
        }
        counts
    };
    count_checkpoints(1);
    let [private_count, shared_count] = count_checkpoints(2);
    assert!(private_count >= 33 && shared_count == 5, "{private_count} and {shared_count} in 5 s");
}

#[test]
fn first_checkpoint_after_an_interruption_has_a_time_after_it() {
    let mut script = Script::new(EngineOptions::default());
    script.connect(1, 1);
    script.run_for(SECOND);
    let position = script.take_checkpoints()[0].1.position;
    script.holds_barriers = true;
    script.engine.handle_stream_event(StreamEvent::Interrupted);
    script.run_for(SECOND * 20);
    script.engine.handle_stream_event(StreamEvent::Resume(position));
    script.move_site(1, 1);
    script.run_for(SECOND / 10);
    script.holds_barriers = false;
    script.run_for(SECOND);
    assert!(script.take_checkpoints()[0].1.time_ms > 20_000);
}

#[test]
fn a_change_to_many_views_of_one_key_is_paced_like_one_to_a_shared_view() {
    let sql =
        "-- name: q\nSELECT id FROM sites WHERE region_id = :auth_region_id AND id > :first_id;";
    let plan = muster_catalog::fixtures::compile_with_wicklow_schema(sql, "").queries[0].clone();
    let count_checkpoints = |view_count: u64| {
        let mut script = Script::new(EngineOptions::default());
        for session in 0..view_count {
            let parameters = vec![Value::Int(1), Value::Int(-1 - session as i64)];
            script.engine.open_session(session, "subject", Default::default(), Vec::new(), None);
            script.engine.subscribe(session, 0, plan.clone(), parameters, None);
        }
        script.run_for(SECOND * 2);
        script.take_checkpoints();
        for id in 0..50 {
            script.move_site(id, 1);
            script.engine.handle_acknowledgement(0);
            script.run_for(SECOND / 50);
        }
        script.take_checkpoints().iter().filter(|(session, _)| *session == 0).count()
    };
    assert_eq!(count_checkpoints(4), 50);
    assert!((7..=12).contains(&count_checkpoints(5)));
}

#[test]
fn a_device_that_sends_no_summary_gets_the_whole_list() {
    let mut script = Script::new(EngineOptions::default());
    script.sites = (0..1000).map(|id| (id, 1)).collect();
    assert!(!resume_list(&mut script, 1, Digest::new(true)));
    script.run_for(20 * SECOND);
    assert!(script.take_checkpoints().iter().all(|(_, checkpoint)| checkpoint.updates.is_empty()));
    script.run_for(9 * SECOND);
    let change = &script.take_checkpoints()[0].1.updates[0].change;
    assert!(matches!(change, MembershipChange::Replace(entries) if entries.len() == 1000));
}
