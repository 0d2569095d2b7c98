//! Connections. Each is ordered like TCP; frames of different connections overtake each other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_device::{Action, ConnectionId};
use muster_plan::QueryPlan;
use muster_protocol::{
    Digest, ListTransferEvent, NodeMultiplexer, ServerMessage, SetDataDecoder, StreamState,
    SubscriptionId,
};
use muster_sets::SetSender;
use rand::Rng;

use crate::Branch;
use crate::device::URL_PREFIX;
use crate::world::{Step, World};

/// What WebSocket and TLS add to a frame.
const FRAME_OVERHEAD_SIZE: usize = 28;

const PIECE_SIZE_MIN: usize = 1 << 10;

/// The speed of a device's link. The queues before it have no limit.
#[derive(Clone, Copy, Debug)]
pub struct LinkSpeed {
    /// Of the uplink and of the downlink.
    pub bits_per_s: [u64; 2],
    pub round_trip: Duration,
}

/// Its index in [`World::connections`] is its session id on the node.
#[derive(Default)]
pub(crate) struct Connection {
    pub device: usize,
    pub node: usize,
    /// The claim of the token with which the device connected.
    pub user_id: i64,
    pub is_open_on_node: bool,
    /// The Hello and what follows it, until the session is admitted.
    pub waiting_messages: Vec<muster_protocol::ClientMessage>,
    pub hello_received_at: Duration,
    /// From the Hello; `None` until the session is admitted.
    pub streams: Option<Vec<StreamState>>,
    /// Each subscription with the digest that the device has or was last sent.
    pub subscriptions: BTreeMap<SubscriptionId, (Arc<QueryPlan>, Option<Digest>)>,
    /// The last one that each subscription was sent.
    pub link_positions: BTreeMap<SubscriptionId, muster_protocol::Position>,
    pub multiplexer: NodeMultiplexer,
    last_transfer_event_at: Duration,
    pub has_checkpoint: bool,
    pub last_push_at: Duration,
    pub set_sender: Option<SetSender>,
    pub last_set_input_at: Duration,
    /// Reads the set data as it is sent.
    pub set_decoder: SetDataDecoder,
    pub sent_to_device_at: Duration,
    /// What is sent in this direction is lost without notice.
    pub drops_to_node: bool,
    pub drops_to_device: bool,
    /// The opening of the store that dialled, and the id that it chose.
    opening: u64,
    pub id: ConnectionId,
    /// Nothing arrives at the node before this time.
    pub last_arrival_at_node: Duration,
    /// The time that each frame to the device spends in a queue.
    pub queue_delay: Duration,
    last_arrival_at_device: Duration,
    /// When the uplink and the downlink have carried what was sent so far.
    idle_at: [Duration; 2],
    /// What was in flight is lost.
    is_reset: bool,
    /// Collects the frames while the device sends its early data.
    pub first_flight: Option<Vec<Vec<u8>>>,
}

impl Connection {
    pub fn for_replay(device: usize, node: usize) -> Self {
        Self { device, node, is_open_on_node: true, drops_to_device: true, ..Self::default() }
    }
}

impl World {
    pub fn perform_action(&mut self, device: usize, action: Action) {
        let find_index = |id| {
            let mut dials = self.devices[device].dials.iter().copied();
            dials.find(|&index| self.connections[index].id == id).expect("the device dialled it")
        };
        match action {
            Action::Dial { connection, url } => {
                let node =
                    url[URL_PREFIX.len()..].parse().expect("the URL ends with the node's index");
                let index = self.dial(device, connection, node);
                self.devices[device].dials.push(index);
                self.offer_early_data(index);
            }
            Action::Send { connection, frame } => {
                let index = find_index(connection);
                self.devices[device].connection = Some(index);
                let first_flight = self.connections[index].first_flight.iter_mut();
                first_flight.for_each(|frames| frames.push(frame.clone()));
                self.send_to_node(index, frame);
            }
            Action::Disconnect { connection } => {
                let index = find_index(connection);
                self.coverage
                    .record_if(self.connections[index].drops_to_device, Branch::SilenceTimeout);
                self.devices[device].dials.retain(|&other| other != index);
                self.devices[device].connection.take_if(|other| *other == index);
                self.close_from_device(index);
            }
        }
    }

    /// Returns the index of the new connection.
    fn dial(&mut self, device: usize, id: ConnectionId, node: usize) -> usize {
        let (index, state) = (self.connections.len(), &self.devices[device]);
        self.connections.push(Connection {
            device,
            node,
            opening: state.opening,
            id,
            ..Connection::default()
        });
        self.trace(format_args!("device {device} dials node {node} as connection {index}"));
        self.transmit_to_node(index, 0, move |world| {
            world.connections[index].is_open_on_node = world.nodes[node].partitions.is_some();
            if world.connections[index].is_open_on_node {
                world.transmit_to_device(index, 0, |core, id, now| core.handle_connected(id, now));
            } else {
                world.transmit_to_device(index, 0, |core, id, now| {
                    core.handle_disconnected(id, "refused", now)
                });
            }
            Ok(())
        });
        index
    }

    /// When `size` bytes that are sent now leave the link. `direction` is 0 for the uplink.
    fn occupy_link(&mut self, index: usize, direction: usize, size: usize) -> Duration {
        let connection = &mut self.connections[index];
        let Some(speed) = self.devices[connection.device].link_speed else { return self.now };
        let duration_us =
            (size + FRAME_OVERHEAD_SIZE) as u64 * 8_000_000 / speed.bits_per_s[direction];
        let idle_at = &mut connection.idle_at[direction];
        *idle_at = self.now.max(*idle_at) + Duration::from_micros(duration_us);
        *idle_at + speed.round_trip / 2
    }

    fn transmit_to_node(
        &mut self,
        index: usize,
        size: usize,
        event: impl FnOnce(&mut World) -> Step + 'static,
    ) {
        let time = self.occupy_link(index, 0, size) + self.draw_delay();
        let time = self.connections[index].last_arrival_at_node.max(time);
        self.connections[index].last_arrival_at_node = time;
        if !self.connections[index].drops_to_node {
            self.schedule_at(time, move |world| {
                if world.connections[index].is_reset { Ok(()) } else { event(world) }
            });
        }
    }

    fn transmit_to_device(
        &mut self,
        index: usize,
        size: usize,
        input: impl FnOnce(&mut muster_device::Device, ConnectionId, muster_device::Time) + 'static,
    ) {
        let queue_delay =
            if self.is_healed { Duration::ZERO } else { self.connections[index].queue_delay };
        let time = self.occupy_link(index, 1, size) + queue_delay + self.draw_delay();
        let time = self.connections[index].last_arrival_at_device.max(time);
        self.connections[index].last_arrival_at_device = time;
        let Connection { device, opening, id, drops_to_device, .. } = self.connections[index];
        if !drops_to_device {
            self.schedule_at(time, move |world| {
                if world.devices[device].opening != opening || world.connections[index].is_reset {
                    return Ok(());
                }
                world.trace(format_args!("device {device} receives on connection {index}"));
                world.drive_device(device, |core, now| input(core, id, now))
            });
        }
    }

    pub fn send_to_node(&mut self, index: usize, frame: Vec<u8>) {
        self.record_frame(&frame);
        self.transmit_to_node(index, frame.len(), move |world| world.receive_frame(index, &frame));
    }

    pub fn send_to_device(&mut self, index: usize, message: ServerMessage) {
        if !self.connections[index].is_open_on_node {
            return;
        }
        self.trace(format_args!("connection {index} to device: {message:?}"));
        self.connections[index].multiplexer.send_messages([message], self.now);
        self.flush_multiplexer(index);
    }

    /// Sends what the node's multiplexer has ready, and passes its events to the engine.
    pub fn flush_multiplexer(&mut self, index: usize) {
        while let Some(frame) = self.connections[index].multiplexer.poll_frame(self.now) {
            self.record_frame(&frame);
            self.connections[index].sent_to_device_at = self.now;
            if frame.len() > PIECE_SIZE_MIN
                && self.draw_fault(self.profile.transfer_reset_probability)
            {
                let is_node_told = self.rng.random_bool(0.5);
                self.schedule(move |world| world.reset_connection(index, is_node_told));
            }
            self.transmit_to_device(index, frame.len(), move |core, id, now| {
                core.handle_frame(id, &frame, now)
            });
        }
        while let Some(ListTransferEvent { id, is_transferring }) =
            self.connections[index].multiplexer.poll_event()
        {
            self.coverage.record(Branch::ListTransferred);
            let time =
                self.connections[index].last_transfer_event_at.max(self.now + self.draw_delay());
            self.connections[index].last_transfer_event_at = time;
            self.schedule_at(time, move |world| {
                world.drive_session(index, |engine| {
                    engine.set_transferring(index as u64, id, is_transferring)
                })
            });
        }
    }

    /// Keeps the connection's unfinished transfers on its node, unless another has taken them over.
    pub fn save_transfers(&mut self, index: usize) {
        let connection = &mut self.connections[index];
        let (key, node) =
            ((connection.device, connection.user_id), &mut self.nodes[connection.node]);
        let is_kept = connection.streams.is_some() && node.partitions.is_some();
        let transfers = connection.multiplexer.take_unfinished(self.now).filter(|_| is_kept);
        node.unfinished_transfers.extend(transfers.map(|transfers| (key, transfers)));
    }

    /// Ends the connection at once, with everything that is in flight. The node may not notice.
    pub fn reset_connection(&mut self, index: usize, is_node_told: bool) -> Step {
        self.trace(format_args!("connection {index} is reset"));
        let connection = &mut self.connections[index];
        (connection.is_reset, connection.drops_to_node) = (true, true);
        let Connection { device, id, opening, .. } = *connection;
        if is_node_told {
            self.close_from_node(index)?;
        }
        if self.devices[device].opening != opening {
            return Ok(());
        }
        self.drive_device(device, |core, now| core.handle_disconnected(id, "reset", now))
    }

    pub fn close_from_device(&mut self, index: usize) {
        self.transmit_to_node(index, 0, move |world| world.close_from_node(index));
    }

    pub fn close_from_node(&mut self, index: usize) -> Step {
        if !std::mem::take(&mut self.connections[index].is_open_on_node) {
            return Ok(());
        }
        self.trace(format_args!("node closes connection {index}"));
        self.save_transfers(index);
        self.transmit_to_device(index, 0, |core, id, now| {
            core.handle_disconnected(id, "closed", now)
        });
        self.drive_session(index, |engine| engine.close_session(index as u64))
    }
}
