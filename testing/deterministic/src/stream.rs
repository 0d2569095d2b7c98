//! One node's change stream and barriers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_plan::Name;
use muster_protocol::Position;
use muster_stream::{BulkChange, Change, Relation, RowSummary, StreamEvent, Transaction};
use rand::Rng;

use crate::Branch;
use crate::database::{Commit, Work};
use crate::world::{Step, World};

#[derive(Default)]
pub(crate) struct Stream {
    /// The last released commit.
    pub position: Position,
    pub released_at: Option<Duration>,
    /// The time that the node takes to get to each commit.
    pub lag: Duration,
    is_connected: bool,
    has_started: bool,
    /// The highest number that the engine has asked for.
    barrier: u64,
    relations: BTreeMap<Name, Arc<Relation>>,
}

impl Stream {
    fn create_transaction(&mut self, commit: &Commit, incarnation: u64) -> Transaction {
        let changes = commit.work.changes.iter().map(|change| {
            let table = commit.tables.get_table(&change.table);
            if commit.work.is_rewrite {
                return Change::Invalidate(table.name.clone());
            }
            let columns = table
                .columns
                .iter()
                .map(|column| (column.name.clone(), Some(column.value_type.clone())));
            let create_relation =
                || Arc::new(Relation { name: table.name.clone(), columns: columns.collect() });
            let relation =
                self.relations.entry(change.table.clone()).or_insert_with(create_relation).clone();
            Change::Row {
                relation,
                old: change.old.as_deref().map(<[_]>::to_vec),
                new: change.new.as_deref().map(<[_]>::to_vec),
            }
        });
        let barrier = commit
            .work
            .barrier
            .filter(|(sender, _)| *sender == incarnation)
            .map(|(_, number)| number);
        Transaction {
            xid: commit.xid,
            size_bytes: changes.len() * 1024,
            changes: changes.collect(),
            position: self.position,
            barrier,
        }
    }
}

/// Replaces the rows of the table that `changes[index]` names with their summary.
fn summarize_table(changes: &mut Vec<Change>, index: usize) {
    let Change::Row { relation, .. } = changes[index].clone() else { return };
    let mut summary = RowSummary::new(relation.columns.iter().map(|(_, item)| item.as_ref()));
    for change in changes.extract_if(.., |change| *change.get_table() == relation.name) {
        let Change::Row { old, new, .. } = change else { unreachable!("a rewrite has no rows") };
        summary.has_insertion_or_deletion |= old.is_none() || new.is_none();
        for (index, column) in summary.columns.iter_mut().enumerate() {
            let values = Vec::from_iter(old.iter().chain(&new).map(|row| &row[index]));
            column.is_updated |= values.first() != values.last();
            values.into_iter().for_each(|value| column.add_value(value, &mut Vec::new()));
        }
    }
    changes.insert(0, Change::Bulk(Arc::new(BulkChange { relation, summary })));
}

impl World {
    /// Commits the node's highest barrier number, after raising it to `number`.
    pub fn request_barrier(&mut self, node: usize, number: u64) {
        let stream = &mut self.nodes[node].stream;
        stream.barrier = stream.barrier.max(number);
        let barrier = Some((self.nodes[node].incarnation, self.nodes[node].stream.barrier));
        self.schedule(move |world| {
            world.commit(world.primary.get_tables().clone(), Work { barrier, ..Work::default() });
            Ok(())
        });
    }

    pub fn schedule_release(&mut self, node: usize) {
        let time = self.now + self.nodes[node].stream.lag + self.draw_delay();
        self.schedule_at(time, move |world| world.release_commits(node));
    }

    /// Releases some of the durable commits. A node that follows a deposed primary gets none.
    fn release_commits(&mut self, node: usize) -> Step {
        let state = &mut self.nodes[node];
        let stream = &mut state.stream;
        let durable = &self.primary.get_log()[1..=self.primary.durable_lsn];
        let durable_lsn =
            durable.partition_point(|commit| commit.time + stream.lag <= self.now) as u64;
        if !stream.is_connected
            || stream.position.epoch != self.primary.get_epoch()
            || stream.position.lsn >= durable_lsn
        {
            return Ok(());
        }
        let last_lsn =
            self.rng.random_range(stream.position.lsn + 1..=durable_lsn + 2).min(durable_lsn);
        let mut events = Vec::new();
        while stream.position.lsn < last_lsn {
            stream.position.lsn += 1;
            let commit = &self.primary.get_log()[stream.position.lsn as usize];
            self.coverage.record_if(commit.work.is_rewrite, Branch::TableInvalidated);
            let mut transaction = stream.create_transaction(commit, state.incarnation);
            let change_count = transaction.changes.len();
            // It is a fault, because a list that otherwise needs no fetch then waits for a locked table.
            let may_summarize =
                self.options.has_bulk_changes && !self.is_healed && change_count > 0;
            if may_summarize && self.rng.random_bool(0.3) {
                summarize_table(&mut transaction.changes, self.rng.random_range(0..change_count));
            }
            events.push(StreamEvent::Transaction(Arc::new(transaction)));
        }
        stream.released_at = Some(self.now);
        self.trace(format_args!("node {node} releases up to LSN {last_lsn}"));
        if last_lsn < durable_lsn {
            self.schedule_release(node);
        }
        self.deliver_events(node, events)
    }

    fn deliver_events(&mut self, node: usize, events: Vec<StreamEvent>) -> Step {
        let copies = events.clone();
        self.drive_tracker(node, |tracker| {
            copies.into_iter().for_each(|event| tracker.handle_stream_event(event))
        });
        self.distribute_events(node, &events)
    }

    pub fn schedule_stream_loss(&mut self, node: usize) {
        self.schedule(move |world| world.interrupt_stream(node));
    }

    pub fn interrupt_stream(&mut self, node: usize) -> Step {
        if !std::mem::take(&mut self.nodes[node].stream.is_connected) {
            return Ok(());
        }
        self.trace(format_args!("node {node} loses its stream"));
        let outage = Duration::from_secs(if self.draw_fault(0.1) { 6 } else { 0 });
        self.schedule_stream_start(node, outage);
        self.deliver_events(node, vec![StreamEvent::Interrupted])
    }

    pub fn schedule_stream_start(&mut self, node: usize, outage: Duration) {
        let (incarnation, time) =
            (self.nodes[node].incarnation, self.now + outage + self.draw_delay());
        self.schedule_at(time, move |world| {
            if world.nodes[node].incarnation == incarnation {
                world.start_stream(node)
            } else {
                Ok(())
            }
        });
    }

    fn start_stream(&mut self, node: usize) -> Step {
        let has_slot = self.rng.random_bool(0.7);
        let stream = &mut self.nodes[node].stream;
        let can_resume =
            has_slot && stream.has_started && stream.position.epoch >= self.primary.restored_epoch;
        stream.position.epoch = self.primary.get_epoch();
        let event = if can_resume {
            self.coverage.record(Branch::StreamResumed);
            StreamEvent::Resume(stream.position)
        } else {
            self.coverage.record_if(stream.has_started, Branch::StreamReset);
            self.primary.reveal_until(self.primary.durable_lsn);
            stream.position.lsn = self.primary.durable_lsn as u64;
            StreamEvent::Reset(stream.position)
        };
        (stream.is_connected, stream.has_started) = (true, true);
        self.trace(format_args!("node {node} {event:?}"));
        self.request_barrier(node, 0);
        self.deliver_events(node, vec![event])
    }
}
