//! The tracker's merge of loads with the stream. A transaction's xid equals its LSN.

use std::sync::Arc;
use std::time::Duration;

use muster_protocol::{Digest, Position};
use muster_sets::{Anchor, LoadRequest, LoadedSet, SetTracker, TrackerOptions, TrackerOutput};
use muster_stream::*;

use crate::fixture::Table;

struct Script {
    tracker: SetTracker,
    table: Table,
    position: Position,
    loads: Vec<LoadRequest>,
    sent_digests: Vec<Digest>,
    loss_count: usize,
}

impl Script {
    /// Its history holds three transactions.
    fn start() -> Self {
        let mut tracker =
            SetTracker::new(TrackerOptions { history_bytes_max: 300, collected_bytes_max: 10_000 });
        let position = Position { epoch: 1, lsn: 10 };
        tracker.handle_stream_event(StreamEvent::Reset(position));
        Self {
            tracker,
            table: Table::new(5),
            position,
            loads: Vec::new(),
            sent_digests: Vec::new(),
            loss_count: 0,
        }
    }

    fn insert_row(&mut self) {
        self.insert_named_row("New");
    }

    fn insert_named_row(&mut self, name: &str) {
        let table = &self.table.plan.sources[0].table;
        let columns = table
            .columns
            .iter()
            .map(|column| (column.name.clone(), Some(column.value_type.clone())));
        let relation = Arc::new(Relation { name: table.name.clone(), columns: columns.collect() });
        let id = 100 + self.position.lsn as i64;
        self.table.rows.insert(id, name.into());
        self.commit(Change::Row {
            relation,
            old: None,
            new: Some(self.table.create_row(id, name)),
        });
    }

    fn commit(&mut self, change: Change) {
        self.position.lsn += 1;
        let (xid, position) = (self.position.lsn as u32, self.position);
        let transaction =
            Transaction { xid, position, changes: vec![change], barrier: None, size_bytes: 100 };
        self.tracker.handle_stream_event(StreamEvent::Transaction(transaction.into()));
        self.advance();
    }

    fn get_bounds(&self) -> SnapshotBounds {
        let snapshot = Snapshot { xmax: self.position.lsn as u32 + 1, in_progress: Vec::new() };
        SnapshotBounds { snapshot, position: self.position, xid_horizon: self.position.lsn + 1 }
    }

    fn request_set(&mut self) {
        self.tracker.handle_command(SetCommand::Load(self.table.get_query()));
        self.tracker.handle_snapshot(Some(self.get_bounds()));
        self.advance();
    }

    fn scan_table(&self) -> LoadedSet {
        let SnapshotBounds { snapshot, position, xid_horizon } = self.get_bounds();
        LoadedSet {
            anchor: Anchor { version: self.table.get_version(), position, xid_horizon },
            snapshot: Some(snapshot),
            base_lsn: 0,
        }
    }

    fn finish_load(&mut self, loaded: LoadedSet) {
        self.tracker.handle_load(self.table.set.clone(), Ok(loaded));
        self.advance();
    }

    fn advance(&mut self) {
        self.tracker.advance(Duration::ZERO);
        while let Some(output) = self.tracker.poll_output() {
            match output {
                TrackerOutput::Load(request) => self.loads.push(request),
                TrackerOutput::Send(_, digest) => self.sent_digests.push(digest),
                TrackerOutput::Report(SetReport::Lost(_) | SetReport::AllLost) => {
                    self.loss_count += 1
                }
                _ => {}
            }
        }
    }

    #[track_caller]
    fn assert_current(&self) {
        let version = self.tracker.get_anchor(&self.table.set).map(|anchor| anchor.version);
        assert_eq!(version, Some(self.table.get_version()));
    }
}

#[test]
fn changes_around_a_scan_or_a_stored_position_are_applied_once() {
    for has_snapshot in [true, false] {
        let mut script = Script::start();
        (0..4).for_each(|_| script.insert_row());
        let mut loaded = script.scan_table();
        loaded.snapshot.take_if(|_| !has_snapshot);
        script.insert_row();
        script.request_set();
        assert_eq!(script.loads[0].start.lsn, script.position.lsn - 3);
        script.insert_row();
        script.finish_load(loaded);
        script.assert_current();
        script.insert_row();
        script.assert_current();
    }
}

#[test]
fn a_load_waits_until_the_transactions_before_the_history_are_visible() {
    let mut script = Script::start();
    (0..4).for_each(|_| script.insert_row());
    script.tracker.handle_command(SetCommand::Load(script.table.get_query()));
    for (invisible_xid, load_count) in [(11, 0), (12, 1)] {
        let mut bounds = script.get_bounds();
        bounds.snapshot.in_progress.push(invisible_xid);
        script.tracker.handle_snapshot(Some(bounds));
        script.advance();
        assert_eq!(script.loads.len(), load_count);
    }
}

#[test]
fn a_load_from_another_epoch_is_repeated_without_its_state() {
    let mut script = Script::start();
    script.request_set();
    let mut loaded = script.scan_table();
    loaded.anchor.position.epoch = 2;
    script.finish_load(loaded);
    script.request_set();
    assert_eq!((script.loss_count, &script.loads[1].anchor), (1, &None));
}

#[test]
fn changes_beyond_the_budget_are_dropped_and_the_set_catches_up_from_its_load() {
    let mut script = Script::start();
    script.request_set();
    let loaded = script.scan_table();
    (0..100).for_each(|_| script.insert_row());
    script.request_set();
    assert_eq!((script.loss_count, script.loads.len()), (1, 1));
    script.finish_load(loaded.clone());
    assert_eq!(script.loads[1].anchor, Some(loaded.anchor));
    script.finish_load(script.scan_table());
    script.assert_current();
}

#[test]
fn an_invalidated_set_catches_up_from_its_state_before_that_transaction() {
    let mut script = Script::start();
    script.request_set();
    let loaded = script.scan_table();
    script.finish_load(loaded.clone());
    script.commit(Change::Invalidate(script.table.plan.sources[0].table.name.clone()));
    script.request_set();
    assert_eq!(
        (script.loads[1].start, &script.loads[1].anchor),
        (script.position, &Some(loaded.anchor))
    );
}

#[test]
fn engines_behind_and_ahead_of_the_tracker_get_the_digests_of_their_positions() {
    let mut script = Script::start();
    script.request_set();
    script.finish_load(script.scan_table());
    let (old_position, old_digest) = (script.position, script.table.get_digest());
    script.insert_row();
    for lsn in [old_position.lsn, old_position.lsn + 2] {
        let mut delivery = script.table.create_delivery(None);
        delivery.target.position = Position { lsn, ..old_position };
        script.tracker.handle_command(SetCommand::Send(delivery));
    }
    script.advance();
    assert_eq!(script.sent_digests, [old_digest]);
    script.insert_row();
    assert_eq!(script.sent_digests, [old_digest, script.table.get_digest()]);
}

#[test]
fn a_load_waits_until_the_transactions_of_its_anchor_are_visible() {
    let mut script = Script::start();
    script.insert_row();
    script.finish_load(LoadedSet { snapshot: None, ..script.scan_table() });
    script.tracker.handle_command(SetCommand::Load(script.table.get_query()));
    for (invisible_xids, load_count) in [(vec![11], 0), (Vec::new(), 1)] {
        let mut bounds = script.get_bounds();
        bounds.snapshot.in_progress = invisible_xids;
        script.tracker.handle_snapshot(Some(bounds));
        script.advance();
        assert_eq!(script.loads.len(), load_count);
    }
}

#[test]
fn after_a_restart_a_load_waits_for_the_unfinished_transaction_and_uses_no_earlier_state() {
    let mut script = Script::start();
    script.request_set();
    script.finish_load(script.scan_table());
    script.insert_row();
    script.table.rows.insert(99, "Unfinished".into());
    script.position.lsn += 1;
    let changes = vec![Change::Invalidate(script.table.plan.sources[0].table.name.clone())];
    let (xid, position) = (script.position.lsn as u32, script.position);
    let transaction = Transaction { xid, position, changes, barrier: None, size_bytes: 100 };
    script.tracker.restart(Some(StreamEvent::Transaction(transaction.into())));

    script.tracker.handle_command(SetCommand::Load(script.table.get_query()));
    let mut bounds = script.get_bounds();
    bounds.snapshot.in_progress.push(xid);
    script.tracker.handle_snapshot(Some(bounds));
    script.advance();
    assert_eq!((script.loss_count, script.loads.len()), (1, 1));
    script.request_set();
    assert_eq!((script.loads[1].start, &script.loads[1].anchor), (position, &None));
    script.finish_load(script.scan_table());
    script.insert_row();
    script.assert_current();
}

#[test]
fn a_restart_starts_no_second_load_beside_a_running_one() {
    let mut script = Script::start();
    script.request_set();
    let loaded = script.scan_table();
    script.insert_row();
    script.tracker.restart(None);
    script.request_set();
    assert_eq!(script.loads.len(), 1);
    script.finish_load(loaded);
    assert_eq!((script.loads.len(), script.tracker.get_anchor(&script.table.set)), (2, None));
}

#[test]
fn a_catch_up_from_a_state_with_an_invisible_commit_is_repeated() {
    for (invisible_xids, loss_count) in [(vec![11], 1), (Vec::new(), 0)] {
        let mut script = Script::start();
        script.request_set();
        script.insert_row();
        let shared_anchor = script.scan_table().anchor;
        let mut loaded = script.scan_table().with_base(&shared_anchor);
        loaded.snapshot.as_mut().unwrap().in_progress = invisible_xids;
        script.finish_load(loaded);
        assert_eq!(script.loss_count, loss_count);
        if loss_count > 0 {
            script.request_set();
            assert_eq!(script.loads[1].anchor.as_ref(), Some(&shared_anchor));
            script.finish_load(script.scan_table().with_base(&shared_anchor));
        }
        script.assert_current();
    }
}

#[test]
fn sets_beyond_the_byte_limit_of_one_transaction_catch_up_instead() {
    let mut script = Script::start();
    for index in 0..40 {
        script.table.set.1 = vec![index].into();
        script.request_set();
        script.finish_load(script.scan_table());
    }
    script.insert_named_row(&"x".repeat(1 << 20));
    assert_eq!(script.loss_count, 40 - 15);
}
