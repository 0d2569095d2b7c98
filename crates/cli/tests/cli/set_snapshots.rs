//! Large sets that resume from the shard's snapshots, and snapshots that cannot be used.

use muster_cluster::Installation;
use muster_server::Config;

use crate::device_sets::{PARTS, start_cluster};
use crate::harness::*;

const CHANGES_SQL: &str = "
    UPDATE parts SET list_price = list_price + 1 WHERE id % 100 = 0;
    DELETE FROM parts WHERE id IN (SELECT max(id) FROM parts UNION SELECT min(id) FROM parts WHERE id > 500);
    BEGIN; SAVEPOINT inner_write;
    INSERT INTO parts (id, sku, name, manufacturer, unit, list_price, supplier_cost, description)
    SELECT min(id) - 1, 'NEW-' || min(id), 'New', 'Maker', 'each', 1, 1, '' FROM parts;
    COMMIT";

/// A node and a device with a set of 3,000 rows, whose snapshot is written.
fn start_with_snapshot(configure: impl FnOnce(&Cluster, &mut Config)) -> (Cluster, DeviceProcess) {
    let mut cluster = start_cluster(0, 3000);
    let mut template = cluster.credentials.create_config("", ([127, 0, 0, 1], 0).into(), false);
    configure(&cluster, &mut template);
    cluster.add_node(|config| {
        (config.limits.set_row_count, config.set_snapshots) = (100, template.set_snapshots);
    });
    let device = cluster.start_device(1, &[PARTS]);
    wait_for_snapshot(&cluster);
    (cluster, device)
}

/// Waits until the only snapshot includes every commit so far.
pub fn wait_for_snapshot(cluster: &Cluster) {
    let xid = cluster.run_sql("SELECT pg_current_xact_id()");
    let sql = format!(
        "SELECT EXISTS (SELECT FROM muster.set_snapshots AS s JOIN muster.set_positions AS p USING (writer_pid)
                        WHERE version_id = ANY (version_ids) AND p.xid_horizon > {xid})"
    );
    cluster.wait_for_sql(&sql, "t");
}

/// Also drops the slot, so that the node's next stream starts after the changes that follow.
pub fn stop_node(cluster: &mut Cluster) {
    cluster.nodes[0].process.kill().unwrap();
    cluster.wait_for_sql("SELECT count(*) FROM pg_replication_slots WHERE active", "0");
    cluster.run_sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
}

fn restart_node(cluster: &mut Cluster) {
    cluster.nodes[0].process.restart().unwrap();
    cluster.nodes[0].wait_until_ready();
}

/// The sources of the node's loads since it started.
pub fn list_sources(node: &Node) -> Vec<&'static str> {
    let repeat_source = |source| {
        vec![
            source;
            node.read_metric(&format!("muster_set_loads_total{{source=\"{source}\"}}")) as usize
        ]
    };
    ["stream", "catch_up", "scan"].map(repeat_source).concat()
}

/// Restarts the device, and returns the bytes that it receives until it has settled.
fn reconnect_device(cluster: &Cluster, device: &mut DeviceProcess) -> u64 {
    device.restart(true);
    cluster.wait_until_settled(device);
    device.get_status()["received_byte_count"].as_u64().unwrap()
}

/// Also returns the sorted sources of each node's loads.
fn subscribe_on_both_nodes(cluster: &Cluster) -> ([DeviceProcess; 2], [Vec<&'static str>; 2]) {
    let mut devices = [0, 1].map(|index| {
        let mut options = cluster.get_device_options(index as u64 + 1);
        options.urls = vec![cluster.nodes[index].get_url()];
        let mut device = DeviceProcess::start(options);
        device.subscribe(PARTS, json!({}));
        device
    });
    devices.iter_mut().for_each(|device| cluster.wait_until_settled(device));
    wait_until("both nodes have the set", || {
        cluster.nodes.iter().all(|node| !list_sources(node).is_empty())
    });
    let mut sources = [list_sources(&cluster.nodes[0]), list_sources(&cluster.nodes[1])];
    sources.sort();
    (devices, sources)
}

#[test]
fn each_node_scans_for_itself_while_the_object_store_fails() {
    let mut cluster = start_cluster(0, 3000);
    let path = cluster.get_path("not_a_directory");
    std::fs::write(&path, "").unwrap();
    for _ in 0..2 {
        cluster.add_node(|config| {
            config.limits.set_row_count = 100;
            config.set_snapshots.url = Some(format!("file://{}", path.display()));
        });
    }
    assert_eq!(subscribe_on_both_nodes(&cluster).1, [["scan"], ["scan"]]);
}

#[test]
fn a_shard_scans_a_set_once_and_a_wiped_node_sends_the_deltas_that_it_never_had() {
    let mut cluster = start_cluster(2, 3000);
    let (mut devices, sources) = subscribe_on_both_nodes(&cluster);
    assert_eq!(sources, [["scan"], ["stream"]]);

    devices.iter_mut().for_each(DeviceProcess::stop);
    cluster.run_sql(CHANGES_SQL);
    wait_for_snapshot(&cluster);
    cluster.nodes.iter_mut().for_each(|node| node.process.kill().unwrap());
    cluster.run_sql(CHANGES_SQL);
    cluster.nodes[0].restart_empty();
    let byte_count = reconnect_device(&cluster, &mut devices[0]);
    assert_eq!(list_sources(&cluster.nodes[0]), ["stream"]);
    assert!(byte_count < 1500, "{byte_count}");
}

#[test]
fn a_wiped_node_catches_up_without_a_slot_from_either_store() {
    for has_object_store in [false, true] {
        let (mut cluster, mut device) = start_with_snapshot(|cluster, config| {
            let url = format!("file://{}", cluster.get_path("snapshots").display());
            config.set_snapshots.url = has_object_store.then_some(url);
        });
        assert_eq!(
            cluster.run_sql("SELECT count(*) FROM muster.set_blobs") == "0",
            has_object_store
        );
        device.stop();
        stop_node(&mut cluster);
        cluster.run_sql(CHANGES_SQL);
        cluster.run_sql("VACUUM FREEZE parts");
        cluster.nodes[0].restart_empty();
        let byte_count = reconnect_device(&cluster, &mut device);
        assert_eq!(list_sources(&cluster.nodes[0]), ["catch_up"]);
        assert!(byte_count < 1500, "{byte_count}");
        cluster.start_device(2, &[PARTS]);
    }
}

#[test]
fn without_room_for_snapshots_a_node_still_resumes_from_its_own_disk() {
    let (mut cluster, mut device) =
        start_with_snapshot(|_, config| config.set_snapshots.size_mb = 0);
    stop_node(&mut cluster);
    cluster.run_sql(CHANGES_SQL);
    restart_node(&mut cluster);
    reconnect_device(&cluster, &mut device);
    assert_eq!(list_sources(&cluster.nodes[0]), ["catch_up"]);
    assert_eq!(cluster.run_sql("SELECT count(*) FROM muster.set_blobs"), "0");
}

#[test]
fn a_damaged_snapshot_costs_one_scan_which_repairs_it() {
    let (mut cluster, mut device) = start_with_snapshot(|_, _| {});
    let flip_bit = "set_bit(content, 99, 1 - get_bit(content, 99))";
    for damage_sql in [
        &format!("UPDATE muster.set_blobs SET content = {flip_bit} WHERE length(content) > 100000"),
        &format!("UPDATE muster.set_snapshots SET content = {flip_bit}")
            .replace("content", "manifest"),
        "TRUNCATE muster.set_blobs",
    ] {
        let state_sql = "SELECT sum(hashtext(content::text)), (SELECT manifest FROM muster.set_snapshots) FROM muster.set_blobs";
        stop_node(&mut cluster);
        let intact_state = cluster.run_sql(state_sql);
        cluster.run_sql(damage_sql);
        assert_ne!(cluster.run_sql(state_sql), intact_state);
        cluster.nodes[0].restart_empty();
        reconnect_device(&cluster, &mut device);
        cluster.wait_for_sql(state_sql, &intact_state);
        assert_eq!(
            list_sources(&cluster.nodes[0]).iter().filter(|source| **source == "scan").count(),
            1
        );
    }
    cluster.start_device(2, &[PARTS]);
}

#[test]
fn ddl_that_changes_rows_without_writing_them_voids_the_snapshot() {
    let (mut cluster, mut device) = start_with_snapshot(|_, _| {});
    stop_node(&mut cluster);
    cluster.run_sql(
        "ALTER TABLE parts RENAME manufacturer TO old_manufacturer;
         ALTER TABLE parts ADD manufacturer text NOT NULL DEFAULT 'Another'",
    );
    restart_node(&mut cluster);
    reconnect_device(&cluster, &mut device);
    assert_eq!(list_sources(&cluster.nodes[0]), ["scan"]);
}

#[test]
fn after_a_physical_restore_a_node_drops_the_rows_of_the_lost_history() {
    let (mut cluster, mut device) = start_with_snapshot(|_, _| {});
    cluster.database.get_process().save_disk().unwrap();
    cluster.run_sql(CHANGES_SQL);
    cluster.wait_until_settled(&mut device);
    wait_for_snapshot(&cluster);
    cluster.restore_database();
    cluster.run_sql("UPDATE parts SET name = 'Other history' WHERE id = 7");
    cluster.declare_restore();
    cluster.wait_until_settled(&mut device);
    assert_eq!(list_sources(&cluster.nodes[0]), ["catch_up", "scan"]);
}

#[test]
fn a_snapshot_from_a_logical_copy_is_ignored() {
    let (mut cluster, mut device) = start_with_snapshot(|_, _| {});
    stop_node(&mut cluster);
    // In another cluster, the horizon can be above the xids of rows that the snapshot lacks.
    cluster.run_sql("UPDATE parts SET name = 'Unseen' WHERE id = 7");
    cluster.run_sql(
        "UPDATE muster.set_positions SET xid_horizon = pg_current_xact_id()::text::bigint, written_xid = DEFAULT",
    );
    let mut pg_dump = Installation::find().unwrap().create_command("pg_dump");
    pg_dump.args(["--data-only", "--inserts", "--table=muster.set_*", &cluster.database_url]);
    let dump = expect_success(pg_dump.output().unwrap());
    cluster.run_sql(&format!(
        "TRUNCATE muster.set_snapshots, muster.set_positions, muster.set_blobs;\n{dump}"
    ));
    cluster.nodes[0].restart_empty();
    reconnect_device(&cluster, &mut device);
    assert_eq!(list_sources(&cluster.nodes[0]), ["scan"]);
}

#[test]
fn a_set_of_large_rows_is_scanned_in_a_fraction_of_its_size() {
    const ROW_COUNT: u64 = 600;
    let mut cluster = start_cluster(0, ROW_COUNT);
    cluster.run_sql(
        "ALTER TABLE parts ALTER description SET COMPRESSION lz4;
         UPDATE parts SET description = repeat(md5(id::text), 32768)",
    );
    cluster.add_node(|_| {});
    let subscription =
        muster_protocol::Subscription { is_large_set: true, ..create_subscription(0, PARTS, &[]) };
    let hello = create_hello(&cluster.create_token(1, json!({})), vec![subscription]);
    let mut connection = RawConnection::open(&cluster.nodes[0], hello);
    connection.receive(|message| {
        matches!(message, muster_protocol::ServerMessage::SetData(_)).then_some(())
    });
    let peak_bytes = cluster.nodes[0].process.get_peak_rss_bytes();
    assert!(peak_bytes < (ROW_COUNT << 20) / 3, "{peak_bytes}");
}
