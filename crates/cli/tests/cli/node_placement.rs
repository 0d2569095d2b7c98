//! Which nodes a fleet's devices are told to use.

use std::collections::{BTreeMap, BTreeSet};

use muster_protocol::{Digest, ErrorCode, ServerMessage, Subscription};

use crate::harness::*;

const DEVICE_COUNT: u64 = 240;

/// Connects every device to the node that `choose_node` gives for its number, and returns the
/// connections with the URLs of their `Welcome`.
fn connect_fleet(
    cluster: &Cluster,
    choose_node: impl Fn(u64) -> u64,
) -> (Vec<RawConnection>, Vec<Vec<String>>) {
    let connect_device = |number| {
        let token = cluster.create_token(number, json!({"depot_id": get_depot_id(number)}));
        let subscription = create_subscription(0, "depot_unassigned_job_count", &[]);
        let subscription = Subscription { digest: Some(Digest::new(true)), ..subscription };
        let hello = create_hello(&token, vec![subscription]);
        let connect = || {
            let mut connection =
                RawConnection::connect(cluster.nodes[choose_node(number) as usize].config.listen);
            connection.send_message(muster_protocol::ClientMessage::Hello(hello.clone()));
            let urls = connection.receive(|message| match message {
                ServerMessage::Welcome { urls, .. } => Some(Some(urls.clone())),
                ServerMessage::Close { error, .. } if error.code == ErrorCode::Redirect => {
                    Some(None)
                }
                _ => None,
            });
            Some((connection, urls?))
        };
        connect().or_else(connect).expect("a starting node redirects a device only once")
    };
    (0..DEVICE_COUNT).map(connect_device).unzip()
}

/// Depot 0 has a third of the fleet, and 20 others share the rest.
fn get_depot_id(device_number: u64) -> u64 {
    (device_number % 30).saturating_sub(9)
}

#[test]
fn placement_is_balanced_by_depot_and_survives_fleet_wide_reconnects() {
    let cluster = Cluster::start(3);
    let (connections, _) = connect_fleet(&cluster, |number| number % 3);
    cluster.wait_for_sql("SELECT count(*) FROM muster.censuses WHERE url = ''", "1");
    drop(connections);
    let mut routes = Vec::new();
    wait_until("each node, with the whole fleet on it, gives the same routes", || {
        let by_node = [0, 1, 2].map(|node| connect_fleet(&cluster, |_| node).1);
        routes = by_node[0].clone();
        by_node.iter().all(|candidate| *candidate == routes)
    });
    let (mut loads, mut depot_copies) = (BTreeMap::<&str, u64>::new(), BTreeSet::new());
    for (number, urls) in (0..).zip(&routes) {
        *loads.entry(&urls[0]).or_default() += 1;
        depot_copies.insert((get_depot_id(number), &urls[0]));
    }
    assert!(loads.len() == 3 && loads.values().all(|&load| load < DEVICE_COUNT / 2), "{loads:?}");
    assert!(depot_copies.len() <= 23, "{depot_copies:?}");
}

#[test]
fn connected_device_learns_of_an_added_node() {
    let mut cluster = Cluster::start(1);
    let hello = create_hello(&cluster.create_token(1, json!({})), Vec::new());
    let mut connection = RawConnection::open(&cluster.nodes[0], hello);
    connection.receive_checkpoint();
    cluster.add_node(|_| {});
    let urls = connection.receive(|message| match message {
        ServerMessage::Nodes(urls) => Some(urls.clone()),
        _ => None,
    });
    assert_eq!(urls, Vec::from_iter(cluster.nodes.iter().map(Node::get_url)));
}

#[test]
fn connected_devices_move_to_an_added_node_and_keep_their_lists() {
    let mut cluster = Cluster::start(0);
    let configure = |config: &mut muster_server::Config| {
        config.routing.affinity_claim = Some("technician_id".into())
    };
    cluster.add_node(configure);
    let mut devices = Vec::from_iter((10..34).map(|id| cluster.start_device(id, &[STOCK])));
    let first_events = Vec::from_iter(devices.iter().map(|device| device.events.len()));
    cluster.add_node(configure);
    // A device returns to its old node, and stays, if the new one takes 0.3 s to answer.
    cluster.nodes[0].proxy.refuse_new_connections();
    let url = cluster.nodes[1].get_url();
    muster_cluster::wait_until("a device has moved", 3 * TIMEOUT, || {
        Ok(devices.iter_mut().any(|device| device.get_status()["url"] == url))
    })
    .unwrap();
    for (device, start) in devices.iter_mut().zip(first_events) {
        cluster.wait_until_settled(device);
        assert!(device.get_history(STOCK, start, read_stock).iter().all(|&stock| stock == 1000));
    }
}
