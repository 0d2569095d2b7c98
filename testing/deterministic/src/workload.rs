//! What users, dispatchers and faults do. Each history enables its own subset of the faults.

use std::time::Duration;

use muster_device::Request;
use muster_plan::{Name, Output, TransactionCall};
use muster_protocol::{ErrorCode, ServerMessage, encode_server_frame};
use muster_reference::application::USER_COUNT;
use muster_views::LargeSetOptions;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::application::format_arguments;
use crate::database::Work;
use crate::device::{create_subscription_request, create_token};
use crate::network::LinkSpeed;
use crate::node::create_wire_error;
use crate::world::{Step, World};
use crate::{Branch, Violation};

const LAG_MAX: Duration = Duration::from_secs(9);

#[derive(Clone, Copy, Debug)]
enum Action {
    Write,
    Dispatch,
    ToggleSubscription,
    ReopenDerivedQueries,
    ToggleOnline,
    AcknowledgeRejection,
    ChangeClaims,
    CutConnection,
    CrashDevice,
    CorruptDevice,
    BackUpOrRestoreDevice,
    RevokeDevice,
    PrefetchViews,
    CrashNode,
    PanicPartition,
    StallPartition,
    InterruptStream,
    FailOver,
    RestoreDatabase,
    ChangeCatalog,
    LockTable,
    BlockPushes,
    StallUplink,
    DelayDownlink,
    DelayStream,
    SlowLinkDown,
    ResetConnection,
    Wait,
}

/// Each action with its weight and the share of histories that have it.
const ACTIONS: [(Action, u32, f64); 28] = [
    (Action::Write, 40, 1.0),
    (Action::Dispatch, 25, 0.9),
    (Action::ToggleSubscription, 10, 0.7),
    (Action::ReopenDerivedQueries, 10, 0.4),
    (Action::ToggleOnline, 4, 0.6),
    (Action::AcknowledgeRejection, 2, 0.5),
    (Action::ChangeClaims, 2, 0.2),
    (Action::CutConnection, 5, 0.6),
    (Action::CrashDevice, 3, 0.5),
    (Action::CorruptDevice, 2, 0.1),
    (Action::BackUpOrRestoreDevice, 4, 0.15),
    (Action::RevokeDevice, 1, 0.1),
    (Action::PrefetchViews, 6, 0.4),
    (Action::CrashNode, 3, 0.4),
    (Action::PanicPartition, 3, 0.3),
    (Action::StallPartition, 3, 0.3),
    (Action::InterruptStream, 3, 0.4),
    (Action::FailOver, 5, 0.5),
    (Action::RestoreDatabase, 3, 0.3),
    (Action::ChangeCatalog, 3, 0.3),
    (Action::LockTable, 2, 0.25),
    (Action::BlockPushes, 3, 0.35),
    (Action::StallUplink, 2, 0.2),
    (Action::DelayDownlink, 3, 0.15),
    (Action::DelayStream, 3, 0.15),
    (Action::SlowLinkDown, 6, 0.3),
    (Action::ResetConnection, 6, 0.4),
    (Action::Wait, 3, 0.4),
];

#[derive(Debug, Default)]
pub(crate) struct Profile {
    pub node_count: usize,
    pub partition_count: usize,
    pub device_count: usize,
    pub step_count: usize,
    pub scale: i64,
    pub large_sets: Option<LargeSetOptions>,
    pub has_wide_rows: bool,
    pub subscription_probability: f64,
    /// For each delay.
    pub slow_probability: f64,
    /// For each fetch, push and Hello.
    pub error_probability: f64,
    /// For each piece that a node sends.
    pub transfer_reset_probability: f64,
    /// For each attempt to connect.
    pub early_data_probability: f64,
    pub query_failure_probability: f64,
    pub rejection_probability: f64,
    /// For each output of an engine.
    pub node_crash_probability: f64,
    /// For each input of a device.
    pub device_crash_probability: f64,
    gap_ms_max: u64,
    actions: Vec<(Action, u32)>,
    last_tag: i64,
}

impl Profile {
    pub fn without_faults(large_sets: Option<LargeSetOptions>) -> Self {
        Self { large_sets, partition_count: 1, ..Self::default() }
    }

    pub fn new<R: Rng>(rng: &mut R) -> Self {
        let choose = |rng: &mut R, values: [f64; 3]| values[rng.random_range(0..3)];
        Self {
            node_count: rng.random_range(1..=3),
            partition_count: [1, 1, 2, 4][rng.random_range(0..4)],
            device_count: rng.random_range(1..=3),
            step_count: rng.random_range(20..=100),
            scale: if rng.random_bool(0.1) { 12 } else { 1 },
            large_sets: rng.random_bool(0.4).then(|| LargeSetOptions {
                row_count: [1, 3, 7][rng.random_range(0..3)],
                interval: Duration::from_millis([20, 300, 2000][rng.random_range(0..3)]),
                ..LargeSetOptions::default()
            }),
            has_wide_rows: rng.random_bool(0.5),
            subscription_probability: choose(rng, [0.15, 0.3, 0.6]),
            slow_probability: choose(rng, [0.0, 0.02, 0.1]),
            error_probability: choose(rng, [0.0, 0.02, 0.1]),
            transfer_reset_probability: choose(rng, [0.0, 0.1, 0.4]),
            early_data_probability: choose(rng, [0.0, 0.5, 1.0]),
            query_failure_probability: choose(rng, [0.0, 0.0, 0.03]),
            rejection_probability: choose(rng, [0.0, 0.05, 0.25]),
            node_crash_probability: choose(rng, [0.0, 0.0, 0.003]),
            device_crash_probability: choose(rng, [0.0, 0.0, 0.03]),
            gap_ms_max: [10, 60, 400][rng.random_range(0..3)],
            actions: ACTIONS
                .into_iter()
                .filter(|&(_, _, share)| rng.random_bool(share))
                .map(|(action, weight, _)| (action, weight))
                .collect(),
            last_tag: 100,
        }
    }
}

impl World {
    pub fn draw_step_gap(&mut self) -> Duration {
        let maximum_ms = if self.rng.random_bool(0.03) { 3000 } else { self.profile.gap_ms_max };
        Duration::from_micros(self.rng.random_range(0..maximum_ms * 1000))
    }

    pub fn run_random_step(&mut self) -> Step {
        let (action, _) = *self
            .profile
            .actions
            .choose_weighted(&mut self.rng, |(_, weight)| *weight)
            .expect("every profile has writes");
        let (device, node) = (
            self.rng.random_range(0..self.devices.len()),
            self.rng.random_range(0..self.nodes.len()),
        );
        match action {
            Action::Write => self.write(device),
            Action::Dispatch => self.dispatch(),
            Action::ToggleSubscription => {
                let names = self.application.list_query_names(self.profile.has_wide_rows);
                let name = names.choose(&mut self.rng).expect("the catalog has queries");
                self.toggle_subscription(device, name)
            }
            Action::ReopenDerivedQueries => self.reopen_derived_queries(device),
            Action::ToggleOnline => self.set_online(device, self.devices[device].is_offline),
            Action::AcknowledgeRejection => {
                match self.devices[device].observed.unacknowledged_ids.pop_first() {
                    Some(id) => self.send_request(device, Request::AcknowledgeRejection(id)),
                    None => Ok(()),
                }
            }
            Action::ChangeClaims => {
                let user_id = self.devices[device].user_id % USER_COUNT + 1;
                self.devices[device].user_id = user_id;
                self.devices[device].observed.expect_wipe();
                self.send_request(device, Request::SetToken(create_token(user_id)))
            }
            Action::CutConnection => self.cut_connection(device),
            Action::CrashDevice => self.crash_device(device),
            Action::CorruptDevice => self.corrupt_confirmed_file(device),
            Action::BackUpOrRestoreDevice => self.back_up_or_restore_device(device),
            Action::RevokeDevice => self.revoke_device(device),
            Action::PrefetchViews => self.prefetch_views(device, node),
            Action::CrashNode => self.crash_node(node),
            Action::PanicPartition => {
                self.find_engine(node, device).map_or(Ok(()), |id| self.panic_partition(id))
            }
            Action::InterruptStream => self.interrupt_stream(node),
            Action::FailOver => self.isolate_primary(),
            Action::RestoreDatabase => self.restore_backup(),
            Action::ChangeCatalog => {
                let version = &mut self.devices[device].version;
                *version = (*version + 1) % self.application.versions.len();
                self.crash_device(device)
            }
            Action::SlowLinkDown => {
                let bits_per_s = [(); 2].map(|()| self.rng.random_range(10_000..200_000));
                let round_trip = Duration::from_millis(self.rng.random_range(0..300));
                self.devices[device].link_speed = Some(LinkSpeed { bits_per_s, round_trip });
                Ok(())
            }
            Action::ResetConnection => {
                let is_node_told = self.rng.random_bool(0.5);
                self.devices[device]
                    .connection
                    .map_or(Ok(()), |index| self.reset_connection(index, is_node_told))
            }
            Action::Wait => {
                let duration = Duration::from_millis(self.rng.random_range(1000..7000));
                self.run_until(self.now + duration)
            }
            Action::LockTable
            | Action::BlockPushes
            | Action::StallUplink
            | Action::DelayDownlink
            | Action::StallPartition
            | Action::DelayStream => {
                self.start_delay(action, device, node);
                Ok(())
            }
        }
    }

    /// A queue grows by less than the timeout of a silent link or stream at a time.
    fn start_delay(&mut self, action: Action, device: usize, node: usize) {
        let duration = Duration::from_millis(self.rng.random_range(1000..12_000));
        self.trace(format_args!("{action:?} for {duration:?}: device {device} or node {node}"));
        let (end, growth) = (self.now + duration, duration / 4);
        let connection = self.devices[device].connection.map(|index| &mut self.connections[index]);
        match (action, connection) {
            (Action::LockTable, _) => self.lock_table(end),
            (Action::BlockPushes, _) => self.devices[device].pushes_blocked_until = end,
            (Action::StallPartition, _) => self
                .find_engine(node, device)
                .into_iter()
                .for_each(|id| self.stall_partition(id, end)),
            (Action::DelayStream, _) => {
                let lag = &mut self.nodes[node].stream.lag;
                *lag = (*lag + growth).min(LAG_MAX);
            }
            (Action::StallUplink, Some(connection)) => {
                connection.last_arrival_at_node = connection.last_arrival_at_node.max(end);
            }
            (_, Some(connection)) => {
                connection.queue_delay = (connection.queue_delay + growth).min(LAG_MAX)
            }
            (_, None) => {}
        }
    }

    fn lock_table(&mut self, end: Duration) {
        let sources =
            self.application.get_catalog().queries.iter().flat_map(|plan| &plan.sources[1..]);
        let table = sources.choose(&mut self.rng).map(|source| source.table.name.name.clone());
        self.primary.locks.extend(table.map(|table| (table, end)));
    }

    /// Locks a table and keeps every write undecided while users and dispatchers go on. Returns when
    /// that ends.
    pub fn start_blockage(&mut self, duration: Duration) -> Result<Duration, Violation> {
        let end = self.now + duration;
        self.trace(format_args!("a table is locked and pushes wait until {end:?}"));
        self.lock_table(end);
        for device in 0..self.devices.len() {
            self.devices[device].pushes_blocked_until = end;
            (0..3).try_for_each(|_| self.write(device))?;
        }
        (0..6).try_for_each(|_| self.dispatch())?;
        Ok(end)
    }

    /// Stops the faults, brings every device online, and gives each node enough memory.
    pub fn heal(&mut self) -> Step {
        self.trace(format_args!("healing"));
        self.is_healed = true;
        for node in 0..self.nodes.len() {
            self.nodes[node].stream.lag = Duration::ZERO;
            if self.nodes[node].is_overloaded {
                self.crash_node(node)?;
            }
        }
        (0..self.devices.len()).try_for_each(|device| {
            self.devices[device].link_speed = None;
            if self.devices[device].is_offline { self.set_online(device, true) } else { Ok(()) }
        })
    }

    pub fn set_online(&mut self, device: usize, is_online: bool) -> Step {
        self.devices[device].is_offline = !is_online;
        self.send_request(device, Request::SetOnline(is_online))
    }

    fn write(&mut self, device: usize) -> Step {
        let request = if self.options.has_transactions && self.rng.random_bool(0.5) {
            let call_count = self.rng.random_range(1..=4);
            Request::from_transaction(&Vec::from_iter(
                (0..call_count).map(|_| self.create_call(device)),
            ))
        } else {
            let TransactionCall { mutation, args } = self.create_call(device);
            Request::Mutate { name: mutation, arguments: args }
        };
        self.send_request(device, request)
    }

    /// Usually on a row that the device shows.
    fn create_call(&mut self, device: usize) -> TransactionCall {
        self.profile.last_tag += 1;
        let state = &self.devices[device];
        let (plan, parameters) = self.application.create_mutation(
            &mut self.rng,
            state.user_id,
            self.profile.last_tag,
            |rng, table| {
                let shown = state.observed.iter_shown().filter(|(plan, _)| {
                    &*plan.sources[0].table.name.name == table
                        && matches!(plan.output, Output::Rows { .. })
                });
                shown
                    .flat_map(|(_, result)| result.rows.iter())
                    .choose(rng)
                    .map(|row| row.get_values()[0].clone())
            },
        );
        let args = format_arguments(&plan.parameters, &parameters);
        TransactionCall { mutation: plan.name.to_string(), args }
    }

    fn dispatch(&mut self) -> Step {
        let mut tables = self.primary.get_tables().clone();
        let change_count = [1, 1, 2, 8][self.rng.random_range(0..4)];
        let changes = (0..change_count)
            .filter_map(|_| self.application.change_random_row(&mut self.rng, &mut tables))
            .collect();
        let is_rewrite = self.draw_fault(0.02);
        self.commit(tables, Work { changes, is_rewrite, ..Work::default() });
        Ok(())
    }

    pub fn toggle_subscription(&mut self, device: usize, name: &Name) -> Step {
        let names = &mut self.devices[device].query_names;
        let is_subscribed = !names.remove(name) && names.insert(name.clone());
        for plan in self.application.list_subscribed_plans(name) {
            if !is_subscribed {
                self.devices[device].observed.handle_unsubscription(&plan.name);
            }
            self.send_request(device, create_subscription_request(plan, is_subscribed))?;
        }
        Ok(())
    }

    /// Their parents stay subscribed.
    fn reopen_derived_queries(&mut self, device: usize) -> Step {
        let (names, application) = (self.devices[device].query_names.clone(), self.application);
        let plans = names.iter().flat_map(|name| application.list_subscribed_plans(name));
        for plan in plans.filter(|plan| plan.parent.is_some()) {
            self.coverage.record(Branch::DerivedReopened);
            self.devices[device].observed.handle_unsubscription(&plan.name);
            for is_subscribed in [false, true] {
                self.send_request(device, create_subscription_request(plan, is_subscribed))?;
            }
        }
        Ok(())
    }

    /// The revocation is undone before the device connects again.
    fn revoke_device(&mut self, device: usize) -> Step {
        let Some(index) = self.devices[device].connection else { return Ok(()) };
        self.trace(format_args!("device {device} is revoked"));
        self.coverage.record(Branch::Revoked);
        self.devices[device].observed.was_revoked = true;
        self.devices[device].observed.expect_wipe();
        let (id, error) = (self.connections[index].id, create_wire_error(ErrorCode::Revoked));
        let frame = encode_server_frame(&[ServerMessage::Close { error, urls: Vec::new() }]);
        self.drive_device(device, |core, now| core.handle_frame(id, &frame, now))
    }

    /// Resets the connection, or makes one direction or both lose everything from now on.
    fn cut_connection(&mut self, device: usize) -> Step {
        let Some(index) = self.devices[device].connection else { return Ok(()) };
        let (drops_to_node, drops_to_device) =
            (self.rng.random_bool(0.3), self.rng.random_bool(0.3));
        self.trace(format_args!("connection {index} is cut; silently to node {drops_to_node}, to device {drops_to_device}"));
        self.connections[index].drops_to_node |= drops_to_node;
        self.connections[index].drops_to_device |= drops_to_device;
        if drops_to_node || drops_to_device { Ok(()) } else { self.close_from_node(index) }
    }
}
