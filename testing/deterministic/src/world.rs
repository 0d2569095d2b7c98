//! The clock, the event queue and the course of one history.

use std::collections::BTreeMap;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::time::Duration;

use muster_reference::Database;
use muster_reference::application::USER_COUNT;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::application::Application;
use crate::checker::Oracle;
use crate::database::Primary;
use crate::device::SimulatedDevice;
use crate::network::Connection;
use crate::node::Node;
use crate::workload::Profile;
use crate::{Coverage, Promise, Violation};

/// P4's bound.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A table stays locked for this long, and the other lists must follow 2 seconds before its end.
const BLOCKAGE_DURATION: Duration = Duration::from_secs(7);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A history takes a few thousand events. Far more means that something loops without progress.
const EVENT_COUNT_MAX: u64 = 500_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Prints every step to standard error.
    pub is_traced: bool,
    /// The partitions of each node. By default the seed chooses 1, 2 or 4.
    pub partition_count: Option<std::num::NonZeroUsize>,
    /// Half of the writes are transactions of up to four mutations.
    pub has_transactions: bool,
    /// A node gets some commits as summaries of their rows, as if they were too large to buffer.
    pub has_bulk_changes: bool,
    /// A node holds all of a device's streams and rejections only up to this count.
    pub verdict_row_count_max: Option<usize>,
    /// Deliberate bugs, to show that the checks detect them.
    pub device_faults: muster_device::Faults,
    #[cfg(feature = "test-faults")]
    pub engine_faults: muster_views::Faults,
}

#[derive(Debug)]
pub struct Outcome {
    /// The first violation of each promise, in order. A wrong result does not end the history.
    pub violations: Vec<Violation>,
    pub coverage: Coverage,

    /// A hash of every frame and its time. Equal seeds give equal fingerprints.
    pub fingerprint: u64,
}

pub(crate) type Step = Result<(), Violation>;
type Event = Box<dyn FnOnce(&mut World) -> Step>;

pub(crate) struct World {
    pub now: Duration,
    pub rng: SmallRng,
    pub options: Options,
    pub application: &'static Application,
    pub profile: Profile,
    /// No fault starts any more, and delays are short.
    pub is_healed: bool,
    pub primary: Primary,
    pub nodes: Vec<Node>,
    pub set_snapshots: BTreeMap<muster_stream::SetId, crate::set_loads::SetSnapshot>,
    pub devices: Vec<SimulatedDevice>,
    pub connections: Vec<Connection>,
    /// By node. What a node has queued can still commit after its crash.
    pub write_queues: BTreeMap<usize, crate::push::WriteQueue>,
    pub oracle: Oracle,
    pub coverage: Coverage,
    pub violations: Vec<Violation>,
    pub directory: TempDir,
    /// By time, then in the order of scheduling.
    events: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
    fingerprint: u64,
}

/// Runs the history of `seed`. A panic in any core counts as a violation.
pub fn run_history(seed: u64, options: Options) -> Outcome {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (application, profile) = (Application::choose(&mut rng), Profile::new(&mut rng));
    let tables = application.create_database(&mut rng, profile.scale);
    let mut world = World::new(rng, application, profile, tables, options);
    let result = catch_unwind(AssertUnwindSafe(|| world.run())).unwrap_or_else(|panic| {
        let message = panic
            .downcast_ref::<String>()
            .map(String::as_str)
            .or(panic.downcast_ref::<&str>().copied());
        Err(Violation::new(
            Promise::NoFailure,
            format!("panic: {}", message.unwrap_or("no message")),
        ))
    });
    world.record_violation(result);
    let World { violations, coverage, fingerprint, .. } = world;
    Outcome { violations, coverage, fingerprint }
}

impl World {
    pub fn new(
        mut rng: SmallRng,
        application: &'static Application,
        profile: Profile,
        tables: Database,
        options: Options,
    ) -> Self {
        // The stores commit with fsync, which costs nothing in memory.
        let parent = Some(Path::new("/dev/shm"))
            .filter(|path| path.is_dir())
            .map_or_else(std::env::temp_dir, Path::to_owned);
        Self {
            now: Duration::ZERO,
            primary: Primary::new(tables, &mut rng),
            rng,
            options,
            application,
            profile,
            is_healed: false,
            nodes: Vec::new(),
            set_snapshots: BTreeMap::new(),
            devices: Vec::new(),
            connections: Vec::new(),
            write_queues: BTreeMap::new(),
            oracle: Oracle::default(),
            coverage: Coverage::default(),
            violations: Vec::new(),
            directory: TempDir::with_prefix_in("muster-simulation-", parent)
                .expect("the temporary directory is writable"),
            events: BTreeMap::new(),
            event_count: 0,
            fingerprint: 0,
        }
    }

    fn run(&mut self) -> Step {
        self.trace(format_args!("{}\n{:?}", self.application.name, self.profile));
        (0..self.profile.node_count).try_for_each(|index| self.add_node(index))?;
        for index in 0..self.profile.device_count {
            let user_id = if self.rng.random_bool(0.7) { 1 } else { USER_COUNT };
            self.add_device(index, user_id)?;
        }
        self.check_periodically()?;
        for _ in 0..self.profile.step_count {
            let gap = self.draw_step_gap();
            self.run_until(self.now + gap)?;
            self.run_random_step()?;
        }
        // A failover that is under way completes before the 30 seconds start.
        while self.primary.is_replication_stalled {
            self.run_until(self.now + Duration::from_millis(100))?;
        }
        self.heal()?;
        self.wait_until_settled()?;
        if self.rng.random_bool(0.25) {
            // The earlier locks and delays have ended by then.
            self.run_until(self.now + Duration::from_secs(12))?;
            let end = self.start_blockage(BLOCKAGE_DURATION)?;
            self.run_until(end - Duration::from_secs(2))?;
            self.record_violation(self.check_plain_lists());
            self.wait_until_settled()?;
        }
        self.check_writes()
    }

    pub fn check_periodically(&mut self) -> Step {
        self.schedule_at(self.now + CHECK_INTERVAL, World::check_periodically);
        self.record_violation(self.check_current_results());
        Ok(())
    }

    pub fn record_violation(&mut self, outcome: Step) {
        if let Err(Violation { promise, detail }) = outcome
            && self.violations.iter().all(|violation| violation.promise != promise)
        {
            self.trace(format_args!("{promise:?} is violated: {detail}"));
            self.violations.push(Violation::new(promise, format!("at {:?}: {detail}", self.now)));
        }
    }

    pub fn wait_until_settled(&mut self) -> Step {
        let deadline = self.now + SETTLE_TIMEOUT;
        loop {
            self.run_until(self.now + CHECK_INTERVAL)?;
            match self.check_settled() {
                Ok(()) => return Ok(()),
                Err(violation) if self.now >= deadline => return Err(violation),
                Err(_) => {}
            }
        }
    }

    pub fn run_until(&mut self, time: Duration) -> Step {
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= time) {
            self.now = entry.key().0;
            entry.remove()(self)?;
            if self.event_count > EVENT_COUNT_MAX {
                return Err(Violation::new(
                    Promise::NoFailure,
                    format!("more than {EVENT_COUNT_MAX} events"),
                ));
            }
        }
        self.now = time;
        Ok(())
    }

    pub fn schedule_at(
        &mut self,
        time: Duration,
        event: impl FnOnce(&mut World) -> Step + 'static,
    ) {
        self.event_count += 1;
        self.events.insert((time.max(self.now), self.event_count), Box::new(event));
    }

    /// Runs `event` after a random delay.
    pub fn schedule(&mut self, event: impl FnOnce(&mut World) -> Step + 'static) {
        let time = self.now + self.draw_delay();
        self.schedule_at(time, event);
    }

    /// Usually a few milliseconds, and sometimes long enough to outlast a timeout.
    pub fn draw_delay(&mut self) -> Duration {
        let maximum_ms = if self.draw_fault(self.profile.slow_probability) {
            [100, 400, 2500][self.rng.random_range(0..3)]
        } else {
            8
        };
        Duration::from_micros(self.rng.random_range(0..maximum_ms * 1000))
    }

    pub fn draw_fault(&mut self, probability: f64) -> bool {
        !self.is_healed && self.rng.random_bool(probability)
    }

    pub fn record_frame(&mut self, frame: &[u8]) {
        self.fingerprint = xxh3_64_with_seed(frame, self.fingerprint ^ self.now.as_micros() as u64);
    }

    pub fn trace(&self, message: fmt::Arguments) {
        if self.options.is_traced {
            eprintln!("{:>10.6} {message}", self.now.as_secs_f64());
        }
    }
}
