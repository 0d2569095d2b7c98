//! A node's large sets: the shipped tracker, store and sender, with the server's threads reduced to delays.

use std::time::Duration;

use muster_protocol::{BucketMask, ServerMessage, SetMessage};
use muster_sets::{
    SetLoader, SetSender, SetStore, SetTracker, StoreOptions, TrackerOptions, TrackerOutput,
};
use muster_stream::FetchError;
use rand::Rng;

use crate::Branch;
use crate::world::{Step, World};

pub(crate) struct NodeSets {
    pub store: SetStore,
    pub tracker: SetTracker,
    /// The tracker's inputs and its reports each arrive in order.
    last_input_at: Duration,
    last_report_at: Duration,
    timer: Option<Duration>,
}

impl World {
    /// The files of the node's earlier incarnation are usually still there.
    pub fn open_sets(&mut self, node: usize) -> NodeSets {
        let directory = self.directory.path().join(format!("node{node}"));
        if directory.exists() && self.rng.random_bool(0.3) {
            std::fs::remove_dir_all(&directory).expect("the temporary directory is writable");
        }
        // Eviction reads the wall clock, so no history may reach these budgets.
        let options = StoreOptions {
            directory,
            disk_bytes_max: 1 << 30,
            memory_bytes_max: 8 << 20,
            set_count_max: usize::MAX,
        };
        let store = SetStore::open(options).expect("the temporary directory is writable");
        let [history_bytes_max, collected_bytes_max] =
            [300, 1000].map(|small| if self.draw_fault(0.3) { small } else { 16 << 20 });
        let tracker = SetTracker::new(TrackerOptions { history_bytes_max, collected_bytes_max });
        NodeSets { store, tracker, last_input_at: self.now, last_report_at: self.now, timer: None }
    }

    /// The tracker gets `input` after a delay, so it is behind the engine.
    pub fn drive_tracker(&mut self, node: usize, input: impl FnOnce(&mut SetTracker) + 'static) {
        let (incarnation, Some(sets)) = (self.nodes[node].incarnation, &mut self.nodes[node].sets)
        else {
            return;
        };
        sets.last_input_at = sets.last_input_at.max(self.now + draw_thread_delay(&mut self.rng));
        let time = sets.last_input_at;
        self.schedule_at(time, move |world| match &mut world.nodes[node] {
            state if state.incarnation == incarnation => {
                state.sets.as_mut().map(|sets| &mut sets.tracker).map(input);
                world.advance_tracker(node)
            }
            _ => Ok(()),
        });
    }

    fn advance_tracker(&mut self, node: usize) -> Step {
        let Some(sets) = &mut self.nodes[node].sets else { return Ok(()) };
        sets.tracker.advance(self.now);
        let (outputs, store) =
            (Vec::from_iter(std::iter::from_fn(|| sets.tracker.poll_output())), sets.store.clone());
        if let Some(deadline) = sets.tracker.get_deadline()
            && sets.timer.is_none_or(|timer| deadline < timer || timer <= self.now)
        {
            sets.timer = Some(deadline);
            self.schedule_at(deadline, move |world| world.advance_tracker(node));
        }
        outputs.into_iter().try_for_each(|output| self.handle_tracker_output(node, &store, output))
    }

    fn handle_tracker_output(
        &mut self,
        node: usize,
        store: &SetStore,
        output: TrackerOutput,
    ) -> Step {
        match output {
            TrackerOutput::Load(request) => self.start_set_load(node, request),
            TrackerOutput::Copy(query, entries) => {
                let store = store.clone();
                self.drive_tracker(node, move |tracker| {
                    let result = SetLoader::open(store, query.clone())
                        .and_then(|item| item.finish_copy(entries));
                    let result = result.map_err(|error| FetchError::Transient(error.to_string()));
                    tracker.handle_copy(query.id, result.map(|summary| summary.digest));
                });
            }
            TrackerOutput::TakeSnapshot => {
                let bounds =
                    self.get_bounds(self.primary.get_epoch(), self.primary.take_snapshot().1);
                let bounds = (!self.draw_fault(self.profile.error_probability)).then_some(bounds);
                self.drive_tracker(node, |tracker| tracker.handle_snapshot(bounds));
            }
            TrackerOutput::Heartbeat => self.request_barrier(node, 0),
            TrackerOutput::Append(set, records) => store.append_records(&set, records),
            TrackerOutput::Send(delivery, digest) => {
                let index = delivery.session as usize;
                self.check_set_target(index, delivery.id, &delivery.target, digest)?;
                self.drive_set_sender(index, move |sender| sender.set_target(delivery, digest));
            }
            TrackerOutput::Report(report) => {
                let (incarnation, Some(sets)) =
                    (self.nodes[node].incarnation, &mut self.nodes[node].sets)
                else {
                    return Ok(());
                };
                sets.last_report_at =
                    sets.last_report_at.max(self.now + draw_thread_delay(&mut self.rng));
                let time = sets.last_report_at;
                self.schedule_at(time, move |world| {
                    match world.nodes[node].incarnation == incarnation {
                        true => world
                            .drive_engines(node, |engine| engine.handle_set_report(report.clone())),
                        false => Ok(()),
                    }
                });
            }
        }
        Ok(())
    }

    /// A connection's sender gets its inputs in order, and later than the engine's messages leave.
    pub fn drive_set_sender(&mut self, index: usize, input: impl FnOnce(&mut SetSender) + 'static) {
        let time = self.connections[index].last_set_input_at.max(self.now + self.draw_delay());
        self.connections[index].last_set_input_at = time;
        self.schedule_at(time, move |world| {
            let connection = &mut world.connections[index];
            let store = world.nodes[connection.node].sets.as_ref().map(|sets| sets.store.clone());
            let Some(store) = store.filter(|_| connection.is_open_on_node) else { return Ok(()) };
            let sender = connection.set_sender.get_or_insert_with(|| SetSender::new(store));
            input(sender);
            let window_size = connection.multiplexer.get_window_size();
            for piece in Vec::from_iter(std::iter::from_fn(|| sender.poll_piece(window_size))) {
                world.record_set_data(index, &piece);
                world.send_to_device(index, ServerMessage::SetData(piece));
            }
            Ok(())
        });
    }

    fn record_set_data(&mut self, index: usize, piece: &[u8]) {
        self.connections[index].set_decoder.push(piece);
        while let Some(message) =
            self.connections[index].set_decoder.poll_message().expect("the sender encodes messages")
        {
            self.trace(format_args!("connection {index} to device: {message:?}"));
            self.coverage.record(match message {
                SetMessage::Manifest { chunks, .. } if chunks.len() > 1 => {
                    Branch::SetOfSeveralPages
                }
                SetMessage::Manifest { .. } => Branch::SetManifest,
                SetMessage::KnownManifest { .. } => Branch::SetManifestKnown,
                SetMessage::Chunk { mask: BucketMask::ALL, .. } => Branch::SetChunk,
                SetMessage::Chunk { .. } => Branch::SetChunkInPart,
                SetMessage::Delta { .. } => Branch::SetDelta,
                SetMessage::Confirm { .. } => Branch::SetConfirmation,
            });
        }
    }

    pub fn maintain_sets(&mut self, node: usize) {
        self.publish_sets(node);
        for set in self.nodes[node]
            .sets
            .as_ref()
            .map(|sets| sets.store.run_maintenance())
            .unwrap_or_default()
        {
            self.drive_tracker(node, move |tracker| tracker.handle_loss(&set));
        }
    }
}

/// The time that a message between two threads takes.
fn draw_thread_delay(rng: &mut impl Rng) -> Duration {
    let delay_ms_max = if rng.random_bool(0.05) { 200 } else { 3 };
    Duration::from_millis(rng.random_range(0..delay_ms_max))
}
