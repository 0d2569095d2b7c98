//! One stream for several partitions.

use std::sync::Arc;

use muster_plan::QualifiedName;
use muster_protocol::Position;
use muster_stream::{Change, FetchResult, Snapshot, StreamEvent, Transaction};
use muster_views::{EngineOptions, Fanout, RowPools, ViewName};

use crate::script::Script;

const EPOCH: u64 = 1;

fn create_fanout(queue_bytes_max: usize) -> Fanout {
    let mut fanout = Fanout::new(2, queue_bytes_max);
    fanout.push_event(&StreamEvent::Reset(Position { epoch: EPOCH, lsn: 0 }));
    fanout
}

/// Returns the partitions that overflow.
fn push_transaction(fanout: &mut Fanout, xid: u32) -> Vec<usize> {
    let changes = vec![Change::Invalidate(QualifiedName::new("public", "jobs"))];
    let position = Position { epoch: EPOCH, lsn: xid.into() };
    let transaction =
        Transaction { xid, position, size_bytes: changes.len() * 1024, changes, barrier: None };
    fanout.push_event(&StreamEvent::Transaction(Arc::new(transaction)))
}

fn take_events(fanout: &mut Fanout, partition: usize) -> Vec<StreamEvent> {
    std::iter::from_fn(|| fanout.poll_event(partition)).collect()
}

#[test]
fn stream_pauses_only_while_every_partition_is_behind() {
    let mut fanout = create_fanout(1 << 30);
    (1..10_000).for_each(|xid| assert!(push_transaction(&mut fanout, xid).is_empty()));
    assert!(!fanout.has_capacity());
    assert_eq!(take_events(&mut fanout, 0).len(), 10_000);
    assert!(fanout.has_capacity());
}

#[test]
fn overflowed_partition_is_reset_alone_once_its_skipped_commits_are_visible() {
    let mut fanout = create_fanout(10_000);
    let overflow_xid = (1..1000).find(|&xid| {
        assert_eq!(take_events(&mut fanout, 0).len(), 1);
        push_transaction(&mut fanout, xid) == [1]
    });
    let overflow_xid = overflow_xid.expect("partition 1 overflows");
    assert!(matches!(take_events(&mut fanout, 1)[..], [StreamEvent::Interrupted]));
    let mut report_snapshot = |epoch, in_progress| {
        let snapshot = Snapshot { xmax: overflow_xid, in_progress };
        fanout.handle_snapshot(&FetchResult { epoch, snapshot, slices: Vec::new() });
        take_events(&mut fanout, 1)
    };
    assert!(report_snapshot(EPOCH, vec![2]).is_empty());
    assert!(report_snapshot(EPOCH + 1, Vec::new()).is_empty());
    let events = report_snapshot(EPOCH, Vec::new());
    let [StreamEvent::Reset(position), StreamEvent::Transaction(next)] = &events[..] else {
        panic!("expected a reset and one transaction: {events:?}");
    };
    assert_eq!((position.lsn + 1, next.xid), (overflow_xid.into(), overflow_xid));
}

#[test]
fn copies_of_a_view_in_several_partitions_share_their_rows() {
    let row_pools = RowPools::default();
    let start_partition = |_| {
        let options = EngineOptions { row_pools: row_pools.clone(), ..EngineOptions::default() };
        let mut script = Script::new(options);
        script.sites = (0..100).map(|id| (id, 1)).collect();
        script.connect(1, 1);
        script.run_for(std::time::Duration::from_secs(1));
        script
    };
    let mut addresses = std::collections::BTreeSet::new();
    for script in &mut Vec::from_iter((0..8).map(start_partition)) {
        let (plan, parameters) = (script.plan.clone(), [muster_plan::Value::Int(1)].into());
        let membership =
            script.engine.get_membership(&ViewName { plan, parameters, is_set: false });
        addresses.extend(membership.unwrap().iter_entries().unwrap().map(<[u8]>::as_ptr));
    }
    // The first copy was complete before there was a second.
    assert_eq!(addresses.len(), 200);
}
