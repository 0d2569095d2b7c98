use muster_protocol::{DeviceId, StreamId};

use super::*;
use crate::{Failure, LockSet, Progress, StopReason};

const SHARED_ID: DefinitionId = DefinitionId([1; 8]);
const SOLITARY_ID: DefinitionId = DefinitionId([2; 8]);

/// The payload is the device's number.
fn create_queue(transaction_count_max: usize) -> Queue<u8> {
    Queue::new(Limits { transaction_count_max, write_count_max: 50, key_count_max: 192 })
}

fn create_push(device: u8, contention_key: u64, write_count: usize) -> Push<u8> {
    Push {
        device: ("subject".into(), DeviceId([device; 16])),
        stream_id: StreamId::default(),
        first_sequence: 1,
        mutation_ids: vec![Some(SHARED_ID); write_count],
        locks: LockSet::new(contention_key, []),
        is_isolated: false,
        arrival_time: Duration::from_secs(1),
        payload: device,
    }
}

#[track_caller]
fn take_expected(queue: &mut Queue<u8>, device: u8, range: Range<usize>) -> Transaction<u8> {
    let transaction = queue.take_transaction(false).unwrap();
    assert_eq!((*transaction.get_payload(), transaction.get_range()), (device, range));
    transaction
}

fn commit_through(
    queue: &mut Queue<u8>,
    transaction: Transaction<u8>,
    sequence: u64,
    stop_reason: Option<StopReason>,
) -> Option<PushOutcome> {
    let commits_alone = vec![(SHARED_ID, false), (SOLITARY_ID, true)];
    let result = TransactionResult::Committed(Progress {
        sequence,
        stop_reason,
        commits_alone,
        execution_time: None,
    });
    queue.finish_transaction(transaction, result).map(|(_, outcome)| outcome)
}

fn commit_all(queue: &mut Queue<u8>, transaction: Transaction<u8>) -> Option<PushOutcome> {
    let sequence = transaction.get_range().end as u64;
    commit_through(queue, transaction, sequence, None)
}

/// Commits the transactions of device 1, which must have `ranges`.
#[track_caller]
fn commit_ranges(queue: &mut Queue<u8>, ranges: impl IntoIterator<Item = Range<usize>>) {
    for range in ranges {
        let transaction = take_expected(queue, 1, range);
        commit_all(queue, transaction);
    }
}

#[test]
fn short_backlogs_go_first_and_no_two_devices_share_a_transaction() {
    let mut queue = create_queue(1);
    for (device, write_count) in [(1, 80), (2, 40), (3, 1), (4, 2), (3, 5)] {
        queue.add_push(create_push(device, device.into(), write_count));
    }
    for (device, range) in [(3, 0..1), (3, 0..5), (4, 0..2), (1, 0..50), (1, 50..80), (2, 0..40)] {
        let transaction = take_expected(&mut queue, device, range);
        commit_all(&mut queue, transaction);
    }
    assert!(queue.take_transaction(false).is_none());
    assert!(queue.devices.is_empty() && queue.waiters_by_key.is_empty());
    assert_eq!(queue.get_write_count(), 0);
}

#[test]
fn transaction_begins_at_each_write_that_the_database_has_reported_to_commit_alone() {
    let mut queue = create_queue(1);
    let mut push = create_push(1, 1, 10);
    for index in [2, 3, 7] {
        push.mutation_ids[index] = Some(SOLITARY_ID);
    }
    queue.add_push(push);
    let first = take_expected(&mut queue, 1, 0..10);
    assert_eq!(commit_through(&mut queue, first, 2, None), None);
    commit_ranges(&mut queue, [2..3, 3..7, 7..10]);
    assert_eq!(queue.get_write_count(), 0);
}

#[test]
fn write_that_has_failed_after_others_runs_alone_and_the_rest_shares_again() {
    let mut queue = create_queue(1);
    queue.add_push(create_push(1, 1, 40));
    let first = take_expected(&mut queue, 1, 0..40);
    commit_through(&mut queue, first, 5, Some(StopReason::Error));
    commit_ranges(&mut queue, [5..6, 6..40]);
}

#[test]
fn writes_are_traced_alone_until_one_needs_no_trace() {
    let mut queue = create_queue(1);
    let mut push = create_push(1, 1, 9);
    push.mutation_ids[3..5].fill(None);
    queue.add_push(push);
    let needs_trace = Some(StopReason::NeedsSerializable);
    let first = take_expected(&mut queue, 1, 0..9);
    commit_through(&mut queue, first, 1, needs_trace);
    for (range, is_serializable, stop_reason) in [
        (1..2, true, needs_trace),
        (2..3, true, needs_trace),
        (3..5, false, None),
        (5..6, true, None),
        (6..9, false, None),
    ] {
        let transaction = take_expected(&mut queue, 1, range.clone());
        assert_eq!(transaction.is_serializable(), is_serializable);
        commit_through(&mut queue, transaction, range.end as u64, stop_reason);
    }
}

#[test]
fn failure_of_a_transaction_is_narrowed_to_one_write_and_delays_no_earlier_one() {
    const FAILING_INDEX: usize = 29;
    let mut queue = create_queue(1);
    queue.add_push(create_push(1, 1, 40));
    let failure =
        Failure { wait_code: Some("55P03".into()), reason: "lock".into(), detail: String::new() };
    let outcome = (0..40).find_map(|_| {
        let transaction = queue.take_transaction(false).unwrap();
        if !transaction.get_range().contains(&FAILING_INDEX) {
            return commit_all(&mut queue, transaction);
        }
        let result = TransactionResult::Failed(failure.clone());
        queue.finish_transaction(transaction, result).map(|(_, outcome)| outcome)
    });
    let Some(PushOutcome::Waiting { wait, .. }) = outcome else { panic!("{outcome:?}") };
    assert_eq!(wait.cursor.sequence, FAILING_INDEX as u64 + 1);
}

#[test]
fn push_continues_after_what_another_node_has_decided() {
    let mut queue = create_queue(1);
    queue.add_push(create_push(1, 1, 80));
    let first = take_expected(&mut queue, 1, 0..50);
    commit_through(&mut queue, first, 70, None);
    let second = take_expected(&mut queue, 1, 70..80);
    let outcome = commit_through(&mut queue, second, 99, None);
    assert!(matches!(outcome, Some(PushOutcome::Committed(cursor)) if cursor.sequence == 99));
}

#[test]
fn retried_backlog_goes_before_those_that_arrived_after_its_first_attempt() {
    let mut queue = create_queue(1);
    queue.add_push(create_push(1, 1, 40));
    queue.add_push(Push { arrival_time: Duration::ZERO, ..create_push(2, 2, 40) });
    take_expected(&mut queue, 2, 0..40);
}

#[test]
fn retry_of_an_old_backlog_does_not_pass_an_earlier_retry() {
    let mut queue = create_queue(1);
    for (device, arrival_s) in [(1, 1), (2, 0)] {
        let arrival_time = Duration::from_secs(arrival_s);
        queue.add_push(Push { is_isolated: true, arrival_time, ..create_push(device, 0, 5) });
    }
    take_expected(&mut queue, 1, 0..1);
}

#[test]
fn backlog_gets_its_key_although_short_pushes_always_want_it() {
    let mut queue = create_queue(2);
    queue.add_push(create_push(1, 7, 1));
    let mut running = queue.take_transaction(false).unwrap();
    queue.add_push(create_push(2, 7, 50));
    for _ in 0..=KEY_WAIT_COUNT_MAX {
        assert!(queue.take_transaction(false).is_none());
        queue.add_push(create_push(1, 7, 1));
        commit_all(&mut queue, running);
        running = queue.take_transaction(false).unwrap();
    }
    assert_eq!(*running.get_payload(), 2);
}

#[test]
fn throttle_lets_one_long_backlog_run_at_a_time() {
    let mut queue = create_queue(4);
    (1..=3).for_each(|device| queue.add_push(create_push(device, device.into(), 40)));
    let first = queue.take_transaction(true).unwrap();
    queue.add_push(create_push(4, 4, 1));
    assert_eq!(queue.take_transaction(true).unwrap().get_payload(), &4);
    assert!(queue.take_transaction(true).is_none());
    commit_all(&mut queue, first);
    assert_eq!(queue.take_transaction(true).unwrap().get_payload(), &2);
    take_expected(&mut queue, 3, 0..40);
}

#[test]
fn throttle_does_not_reduce_transactions_of_one_write_to_one_at_a_time() {
    let mut queue =
        Queue::new(Limits { transaction_count_max: 4, write_count_max: 1, key_count_max: 192 });
    (1..=3).for_each(|device| queue.add_push(create_push(device, device.into(), 40)));
    assert_eq!(std::iter::from_fn(|| queue.take_transaction(true)).count(), 3);
}

#[test]
fn device_that_needs_a_held_key_waits_and_blocks_no_other() {
    let mut queue = create_queue(3);
    for (device, contention_key) in [(1, 7), (2, 7), (3, 8)] {
        queue.add_push(create_push(device, contention_key, 50));
    }
    let first = take_expected(&mut queue, 1, 0..50);
    take_expected(&mut queue, 3, 0..50);
    assert!(queue.take_transaction(false).is_none());
    commit_all(&mut queue, first);
    take_expected(&mut queue, 2, 0..50);
}

#[test]
fn long_pushes_that_wait_together_share_a_transaction() {
    let mut queue = create_queue(1);
    let create_part =
        |first_sequence, write_count| Push { first_sequence, ..create_push(1, 1, write_count) };
    queue.add_push(create_part(1, 20));
    let running = take_expected(&mut queue, 1, 0..20);
    let part = queue.merge_push(create_part(21, 20), |_, _| None).expect("the first part runs");
    queue.add_push(part);
    for (name, push) in [
        ("short", create_part(41, SHORT_BACKLOG_COUNT_MAX)),
        ("too long", create_part(41, 31)),
        ("gap", create_part(42, 20)),
        ("isolated", Push { is_isolated: true, ..create_part(41, 20) }),
        ("other stream", Push { stream_id: StreamId([1; 16]), ..create_part(41, 20) }),
        ("other contention key", Push { locks: LockSet::new(2, []), ..create_part(41, 20) }),
    ] {
        assert!(queue.merge_push(push, |_, _| None).is_some(), "{name}");
    }
    assert!(queue.merge_push(create_part(41, 30), |_, payload| Some(payload)).is_some());
    assert!(queue.merge_push(create_part(41, 30), |_, _| None).is_none());
    assert_eq!(queue.get_write_count(), 70);
    commit_all(&mut queue, running);
    let merged = take_expected(&mut queue, 1, 0..50);
    assert!(commit_through(&mut queue, merged, 70, None).is_some());
    assert_eq!(queue.get_write_count(), 0);
}
