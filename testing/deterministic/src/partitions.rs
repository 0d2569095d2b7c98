//! A node's partitions: the shipped engines, fan-out and admission, with threads reduced to stalls.

use std::time::Duration;

use muster_protocol::ErrorCode;
use muster_stream::StreamEvent;
use muster_views::{
    AdmissionQueue, Engine, EngineOptions, Fanout, LargeSetOptions, Output, Priority, ViewName,
};

use crate::Branch;
use crate::world::{Step, World};

pub(crate) struct Partitions {
    partitions: Vec<Partition>,
    fanout: Fanout,
    options: EngineOptions,
}

struct Partition {
    engine: Engine,
    admission: AdmissionQueue<Job>,
    /// The number of its panics.
    generation: u64,
    timer: Option<Duration>,
    /// It takes no event of the stream before this time.
    stalled_until: Duration,
}

pub(crate) enum Job {
    /// The index of a connection.
    Open(usize),
    Prefetch(Vec<ViewName>),
}

/// Names one engine. A crash of its node or a panic of its partition invalidates it.
#[derive(Clone, Copy)]
pub(crate) struct EngineId {
    pub node: usize,
    incarnation: u64,
    index: usize,
    generation: u64,
}

impl Partition {
    fn new(options: &EngineOptions, partition_index: usize, generation: u64) -> Self {
        let large_sets = options.large_sets.map(|sets| LargeSetOptions { partition_index, ..sets });
        Self {
            engine: Engine::new(EngineOptions { large_sets, ..options.clone() }),
            admission: AdmissionQueue::default(),
            generation,
            timer: None,
            stalled_until: Duration::ZERO,
        }
    }
}

impl Partitions {
    pub fn new(count: usize, queue_bytes_max: usize, options: EngineOptions) -> Self {
        let partitions = (0..count).map(|index| Partition::new(&options, index, 0)).collect();
        Self { partitions, fanout: Fanout::new(count, queue_bytes_max), options }
    }
}

impl World {
    /// Empty while the node is down.
    fn list_engines(&self, node: usize) -> Vec<EngineId> {
        let incarnation = self.nodes[node].incarnation;
        let partitions = self.nodes[node].partitions.iter().flat_map(|all| &all.partitions);
        let create_id = |(index, &Partition { generation, .. })| EngineId {
            node,
            incarnation,
            index,
            generation,
        };
        partitions.enumerate().map(create_id).collect()
    }

    /// The engine of `node` that serves `device`.
    pub fn find_engine(&self, node: usize, device: usize) -> Option<EngineId> {
        self.list_engines(node).into_iter().cycle().nth(device)
    }

    pub fn find_session_engine(&self, connection: usize) -> Option<EngineId> {
        self.find_engine(self.connections[connection].node, self.connections[connection].device)
    }

    fn get_partition(&mut self, id: EngineId) -> Option<&mut Partition> {
        let node = &mut self.nodes[id.node];
        let all = node.partitions.as_mut().filter(|_| node.incarnation == id.incarnation)?;
        Some(&mut all.partitions[id.index])
            .filter(|candidate| candidate.generation == id.generation)
    }

    pub fn get_session_engine(&mut self, connection: usize) -> Option<&mut Engine> {
        Some(&mut self.get_partition(self.find_session_engine(connection)?)?.engine)
    }

    pub fn enqueue_job(&mut self, id: EngineId, job: Job, priority: Priority) {
        let now = self.now;
        if let Some(partition) = self.get_partition(id) {
            partition.admission.push_job(job, priority, now);
        }
    }

    pub fn drive_engine(&mut self, id: EngineId, input: impl FnOnce(&mut Engine)) -> Step {
        self.get_partition(id).map(|partition| &mut partition.engine).map(input);
        self.advance_engine(id)
    }

    pub fn drive_session(&mut self, connection: usize, input: impl FnOnce(&mut Engine)) -> Step {
        self.find_session_engine(connection).map_or(Ok(()), |id| self.drive_engine(id, input))
    }

    pub fn drive_engines(&mut self, node: usize, input: impl Fn(&mut Engine)) -> Step {
        self.list_engines(node).into_iter().try_for_each(|id| self.drive_engine(id, &input))
    }

    pub fn distribute_events(&mut self, node: usize, events: &[StreamEvent]) -> Step {
        let Some(all) = &mut self.nodes[node].partitions else { return Ok(()) };
        for event in events {
            let has_overflowed = !all.fanout.push_event(event).is_empty();
            let count = all.partitions.len();
            self.coverage.record_if(has_overflowed && count == 1, Branch::OnlyPartitionOverflowed);
            self.coverage
                .record_if(has_overflowed && count == 4, Branch::OneOfFourPartitionsOverflowed);
        }
        self.drive_engines(node, |_| {})
    }

    pub fn take_fanout_snapshot(&mut self, node: usize) {
        let Some(all) = &self.nodes[node].partitions else { return };
        self.coverage.record_if(all.fanout.is_waiting_for_snapshot(), Branch::ResetWithheld);
        let Some(request) = all.fanout.create_snapshot_request() else { return };
        self.start_fetch(node, request, move |world, result| {
            if let (Some(all), Ok(result)) = (&mut world.nodes[node].partitions, result) {
                all.fanout.handle_snapshot(&result);
            }
            world.drive_engines(node, |_| {})
        });
    }

    pub fn stall_partition(&mut self, id: EngineId, end: Duration) {
        self.get_partition(id).into_iter().for_each(|partition| partition.stalled_until = end);
    }

    pub fn panic_partition(&mut self, id: EngineId) -> Step {
        self.trace(format_args!("partition {} of node {} panics", id.index, id.node));
        let Some(all) = &mut self.nodes[id.node].partitions else { return Ok(()) };
        self.coverage.record_if(all.partitions.len() == 1, Branch::OnlyPartitionPanicked);
        self.coverage.record_if(all.partitions.len() == 4, Branch::OneOfFourPartitionsPanicked);
        all.partitions[id.index] = Partition::new(&all.options, id.index, id.generation + 1);
        all.fanout.restart_partition(id.index);
        for connection in self.get_connections(id.node) {
            if self.find_session_engine(connection).is_some_and(|engine| engine.index == id.index) {
                self.refuse_connection(connection, ErrorCode::Unavailable)?;
            }
        }
        Ok(())
    }

    /// Gives the engine the events and the jobs that it can take.
    fn feed_engine(&mut self, id: EngineId) -> Option<()> {
        let now = self.now;
        if self.get_partition(id)?.stalled_until <= now || self.is_healed {
            let all = self.nodes[id.node].partitions.as_mut()?;
            while let Some(event) = all.fanout.poll_event(id.index) {
                all.partitions[id.index].engine.handle_stream_event(event);
            }
        }
        loop {
            let Partition { engine, admission, .. } = self.get_partition(id)?;
            match admission.poll_job(engine, now)? {
                Job::Open(connection) => self.admit_connection(connection),
                Job::Prefetch(views) => views.iter().for_each(|view| engine.prefetch_view(view)),
            }
        }
    }

    /// Performs the engine's outputs, unless the node crashes among them.
    fn advance_engine(&mut self, id: EngineId) -> Step {
        self.feed_engine(id);
        let now = self.now;
        let Some(Partition { engine, timer, .. }) = self.get_partition(id) else { return Ok(()) };
        engine.advance(now);
        let outputs: Vec<Output> = std::iter::from_fn(|| engine.poll_output()).collect();
        if let Some(deadline) = engine.get_deadline()
            && timer.is_none_or(|timer| deadline < timer)
        {
            *timer = Some(deadline);
            self.schedule_at(deadline, move |world| {
                let timer = world.get_partition(id).map(|partition| &mut partition.timer);
                match timer.and_then(|timer| timer.take_if(|timer| *timer == deadline)) {
                    Some(_) => world.advance_engine(id),
                    None => Ok(()),
                }
            });
        }
        for output in outputs {
            if self.draw_fault(self.profile.node_crash_probability) {
                return self.crash_node(id.node);
            }
            self.perform_output(id, output)?;
        }
        Ok(())
    }

    fn perform_output(&mut self, id: EngineId, output: Output) -> Step {
        match output {
            Output::Fetch(request) => {
                let fetch_id = request.id;
                self.start_fetch(id.node, request, move |world, result| {
                    world.drive_engine(id, |engine| engine.handle_fetch_result(fetch_id, result))
                })
            }
            Output::Evaluate(request) => self.start_evaluation(id, request),
            Output::Barrier(number) => self.request_barrier(id.node, number),
            Output::Set(command) => {
                self.drive_tracker(id.node, |tracker| tracker.handle_command(command))
            }
            Output::Send(session, message) => {
                let message = message.build();
                self.check_message(session as usize, &message)?;
                self.send_to_device(session as usize, message);
            }
        }
        Ok(())
    }
}
