//! The order and the pace in which a partition takes on sessions.

use std::time::Duration;

use muster_views::{AdmissionQueue, EngineOptions, Priority};

use crate::script::Script;

const STEP: Duration = Duration::from_millis(10);

/// Connects each admitted session to a view of its own, and returns those sessions.
fn admit_sessions(queue: &mut AdmissionQueue<u64>, script: &mut Script, now: Duration) -> Vec<u64> {
    let admit_session = || {
        let session = queue.poll_job(&script.engine, now)?;
        script.connect(session, session as i64);
        Some(session)
    };
    std::iter::from_fn(admit_session).collect()
}

#[test]
fn sessions_wait_while_fetches_stall_and_follow_their_throughput() {
    let (mut script, mut queue) = (
        Script::new(EngineOptions { admitted_slice_count_min: 256, ..Default::default() }),
        AdmissionQueue::default(),
    );
    (0..5000).for_each(|session| queue.push_job(session, Priority::Normal, Duration::ZERO));
    let mut admitted = admit_sessions(&mut queue, &mut script, Duration::ZERO);
    assert!(admitted.len() <= 256, "{}", admitted.len());
    let stall = Duration::from_secs(100);
    assert!(admit_sessions(&mut queue, &mut script, stall).is_empty());
    for step in 1..10 {
        script.run_for(STEP);
        admitted.extend(admit_sessions(&mut queue, &mut script, stall + STEP * step));
    }
    assert_eq!(admitted, Vec::from_iter(0..5000));
}

#[test]
fn jobs_run_by_priority_until_they_have_waited_for_their_deadline() {
    let (mut script, mut queue) =
        (Script::new(EngineOptions::default()), AdmissionQueue::default());
    let now = Duration::from_secs(30);
    queue.push_job(3, Priority::Prefetch, Duration::ZERO);
    queue.push_job(0, Priority::Normal, Duration::ZERO);
    queue.push_job(2, Priority::Normal, now);
    queue.push_job(1, Priority::Urgent, now);
    assert_eq!(admit_sessions(&mut queue, &mut script, now), [0, 1, 2, 3]);
}

#[test]
fn slices_of_a_slow_statement_delay_no_session() {
    let options = EngineOptions { admitted_slice_count_min: 0, ..Default::default() };
    let (mut script, mut queue) = (Script::new(options), AdmissionQueue::default());
    script.connect(0, 0);
    // The fetches start, and get no result.
    script.engine.advance(Duration::ZERO);
    queue.push_job(1, Priority::Normal, Duration::ZERO);
    assert!(admit_sessions(&mut queue, &mut script, STEP).is_empty());
    assert_eq!(admit_sessions(&mut queue, &mut script, Duration::from_secs(1)), [1]);
}
