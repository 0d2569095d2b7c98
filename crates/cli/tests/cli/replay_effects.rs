//! Replays of writes whose arguments do not determine their effect, such as a generated key.

use crate::device_replays::{
    declare_and_reissue_keys, dump_database, load_dump, reconnect, restore_while_offline,
    save_backup,
};
use crate::harness::*;

const TABLES_SQL: &str = r#"
    CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
                         label text COLLATE "C" NOT NULL, total integer NOT NULL DEFAULT 0);
    CREATE TABLE lines (id serial PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders, label text COLLATE "C" NOT NULL);
    CREATE TABLE options (id integer PRIMARY KEY, label text COLLATE "C" NOT NULL);
    CREATE TABLE flags (id integer PRIMARY KEY, is_open boolean NOT NULL, label text COLLATE "C" NOT NULL);
    CREATE FUNCTION insert_line(bigint, text) RETURNS void LANGUAGE sql
        AS 'INSERT INTO lines (order_id, label) VALUES ($1, $2)';
    INSERT INTO orders (label) VALUES ('first');
    INSERT INTO options SELECT generate_series(0, 3), 'first';
    INSERT INTO flags SELECT id, id < 2, 'first' FROM generate_series(0, 3) AS id"#;
const QUERY: &str =
    "-- name: all_options\n-- access: public\nSELECT id, label FROM options ORDER BY id;";
const MUTATIONS: &str = "
-- name: create_order
-- access: public
INSERT INTO orders (label) VALUES (:label);
-- name: rename_order
-- access: public
UPDATE orders SET label = :label WHERE id = :id;
-- name: count_order
-- access: public
UPDATE orders SET total = total + 1 WHERE id = :id;
-- name: charge_order
-- access: public
UPDATE orders SET total = total + 2 * :amount - :amount WHERE id = :id;
-- name: add_line
-- access: public
INSERT INTO lines (order_id, label) VALUES (:id, :label);
-- name: call_line
-- access: public
SELECT insert_line(:id::bigint, :label::text);
-- name: put_option
-- access: public
INSERT INTO options (id, label) VALUES (:id, :label) ON CONFLICT (id) DO UPDATE SET label = excluded.label;
-- name: add_option
-- access: public
INSERT INTO options (id, label) VALUES (:id, :label) ON CONFLICT DO NOTHING;
-- name: remove_option
-- access: public
-- rows: any
DELETE FROM options WHERE id = :id;
-- name: toggle_flag
-- access: public
UPDATE flags SET is_open = :is_open WHERE id = :id;
-- name: label_flags
-- access: public
-- rows: any
UPDATE flags SET label = :label WHERE is_open;";
const NOTES: &str = "my_recent_notes";
pub const ORDERS_SQL: &str = "SELECT string_agg(concat_ws(' ', id, label, total,
    (SELECT string_agg(label, '+' ORDER BY label) FROM lines WHERE order_id = orders.id)), ', ' ORDER BY id) FROM orders";
const OPTIONS_SQL: &str = "SELECT string_agg(id || ' ' || label, ', ' ORDER BY id) FROM options";

pub fn start_with_backup<const COUNT: usize>() -> (Cluster, [DeviceProcess; COUNT]) {
    let mut cluster = Cluster::start(0);
    cluster.run_sql(TABLES_SQL);
    cluster.deploy_extra_definitions(QUERY, MUTATIONS);
    cluster.add_node(|_| {});
    let devices = std::array::from_fn(|index| cluster.start_device(index as u64 + 1, &[]));
    save_backup(&mut cluster);
    (cluster, devices)
}

/// Returns the mutation's id once it has its verdict.
pub fn write(cluster: &Cluster, device: &mut DeviceProcess, name: &str, arguments: Json) -> u64 {
    let mutation_id = device.mutate(name, arguments);
    cluster.wait_until_settled(device);
    mutation_id
}

/// Each rejection must be `superseded`.
fn list_superseded(device: &mut DeviceProcess) -> Vec<String> {
    let get_name = |json: &Json| {
        assert_eq!(json["code"], "superseded", "{json}");
        json["mutation"].as_str().unwrap().to_owned()
    };
    device.get_rejections().iter().map(get_name).collect()
}

/// Creates an order, and uses its key in each way. Returns the key.
fn fill_order(cluster: &Cluster, device: &mut DeviceProcess, label: &str) -> String {
    write(cluster, device, "create_order", json!({"label": label}));
    let id = cluster.run_sql("SELECT max(id) FROM orders");
    write(cluster, device, "count_order", json!({"id": id}));
    for name in ["rename_order", "add_line", "call_line"] {
        write(cluster, device, name, json!({"id": id, "label": label.to_uppercase()}));
    }
    id
}

#[test]
fn replayed_rows_get_new_keys_and_the_writes_that_name_their_first_keys_are_reported() {
    let (mut cluster, mut devices) = start_with_backup::<2>();
    for (device, label) in devices.iter_mut().zip(["a", "b"]) {
        fill_order(&cluster, device, label);
    }
    restore_while_offline(&mut cluster, &mut devices);
    cluster.declare_restore();
    for device in devices.iter_mut().rev() {
        reconnect(&cluster, device);
        let codes =
            Vec::from_iter(device.get_rejections().iter().map(|report| report["code"].clone()));
        assert_eq!(codes, ["no_row", "no_row", "23503", "23503"]);
    }
    let sql = "SELECT string_agg(label || total, ' ' ORDER BY id), (SELECT count(*) FROM lines) FROM orders WHERE id > 100000";
    assert_eq!(cluster.run_sql(sql), "b0 a0|0");
}

#[test]
fn no_older_write_uses_a_key_that_was_issued_again() {
    let (mut cluster, [mut device]) = start_with_backup();
    let dump = dump_database(&cluster);
    let id = fill_order(&cluster, &mut device, "a");
    // The amount equals the key that is issued again.
    write(&cluster, &mut device, "charge_order", json!({"id": "1", "amount": 2}));
    device.set_online(false);
    device.mutate("add_line", json!({"id": id, "label": "pending"}));
    device.mutate("add_line", json!({"id": "1", "label": "kept"}));
    load_dump(&mut cluster, &dump);
    cluster.run_sql("INSERT INTO orders (label) VALUES ('office')");
    cluster.nodes[0].restart_empty();
    declare_and_reissue_keys(&cluster);
    reconnect(&cluster, &mut device);
    let names = ["count_order", "rename_order", "add_line", "call_line", "add_line"];
    assert_eq!(list_superseded(&mut device), names);
    // The replay's trace has taken the key 3.
    assert_eq!(cluster.run_sql(ORDERS_SQL), "1 first 2 kept, 2 office 0, 4 a 0");
    // The device now knows the row that has the key.
    write(&cluster, &mut device, "count_order", json!({"id": id}));
    assert_eq!(cluster.run_sql("SELECT total FROM orders WHERE id = 2"), "1");
}

#[test]
fn pending_write_does_not_use_the_key_of_a_lost_row_but_a_new_store_uses_any() {
    let (mut cluster, mut devices) = start_with_backup::<1>();
    devices[0].subscribe(NOTES, json!({}));
    cluster.wait_until_settled(&mut devices[0]);
    restore_while_offline(&mut cluster, &mut devices);
    let id = cluster.run_sql("INSERT INTO orders (label) VALUES ('office') RETURNING id");
    let id = id.lines().next().unwrap();
    cluster.declare_restore();
    cluster.nodes[0].restart_empty();
    let mut new_device = cluster.start_device(2, &[]);
    new_device.set_online(false);
    for (device, label) in [(&mut devices[0], "older"), (&mut new_device, "newer")] {
        device.mutate("add_line", json!({"id": id, "label": label}));
        device.mutate("count_order", json!({"id": "1"}));
        reconnect(&cluster, device);
    }
    assert_eq!(list_superseded(&mut devices[0]), ["add_line"]);
    assert_eq!(cluster.run_sql(ORDERS_SQL), format!("1 first 2, {id} office 0 newer"));
}

#[test]
fn replayed_upsert_inserts_only_a_row_that_it_first_inserted() {
    let (mut cluster, mut devices) = start_with_backup::<1>();
    for (name, id) in [
        ("put_option", 0),
        ("add_option", 1),
        ("put_option", 2),
        ("put_option", 8),
        ("add_option", 9),
        ("put_option", 9),
    ] {
        write(&cluster, &mut devices[0], name, json!({"id": id, "label": name}));
    }
    write(&cluster, &mut devices[0], "remove_option", json!({"id": 7}));
    restore_while_offline(&mut cluster, &mut devices);
    cluster.run_sql("DELETE FROM options WHERE id < 2");
    cluster.declare_restore();
    reconnect(&cluster, &mut devices[0]);
    assert_eq!(list_superseded(&mut devices[0]), ["put_option", "add_option"]);
    assert_eq!(cluster.run_sql(OPTIONS_SQL), "2 put_option, 3 first, 8 put_option, 9 put_option");
}

#[test]
fn replay_that_would_change_as_many_other_rows_is_superseded() {
    let (mut cluster, mut devices) = start_with_backup::<2>();
    write(&cluster, &mut devices[0], "toggle_flag", json!({"id": 0, "is_open": false}));
    write(&cluster, &mut devices[0], "toggle_flag", json!({"id": 2, "is_open": true}));
    write(&cluster, &mut devices[1], "label_flags", json!({"label": "open"}));
    restore_while_offline(&mut cluster, &mut devices);
    cluster.declare_restore();
    devices.iter_mut().rev().for_each(|device| reconnect(&cluster, device));
    assert_eq!(devices.each_mut().map(list_superseded), [vec![], vec!["label_flags"]]);
    assert_eq!(cluster.run_sql("SELECT DISTINCT label FROM flags"), "first");
}

/// The receipts of version 0.2.0 have no effects, and an older replay could undo a write that finds nothing to change.
#[test]
fn write_without_a_recorded_effect_comes_back_unless_it_changes_no_row() {
    let (mut cluster, mut devices) = start_with_backup::<2>();
    cluster.run_sql(
        "CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
         CREATE TRIGGER skip_row BEFORE INSERT ON muster.write_effects FOR EACH ROW EXECUTE FUNCTION skip_row()",
    );
    write(&cluster, &mut devices[0], "remove_option", json!({"id": 0}));
    write(&cluster, &mut devices[0], "add_option", json!({"id": 8, "label": "older"}));
    write(&cluster, &mut devices[1], "add_option", json!({"id": 0, "label": "first"}));
    write(&cluster, &mut devices[1], "remove_option", json!({"id": 8}));
    write(&cluster, &mut devices[1], "put_option", json!({"id": 9, "label": "new"}));
    write(&cluster, &mut devices[1], "label_flags", json!({"label": "open"}));
    write(&cluster, &mut devices[1], "create_order", json!({"label": "new"}));
    let sql = format!(
        "{OPTIONS_SQL}; SELECT label FROM orders ORDER BY id; SELECT label FROM flags ORDER BY id"
    );
    let expected = cluster.run_sql(&sql);
    restore_while_offline(&mut cluster, &mut devices);
    cluster.declare_restore();
    devices.iter_mut().rev().for_each(|device| reconnect(&cluster, device));
    assert_eq!(
        devices.each_mut().map(list_superseded),
        [vec![], vec!["add_option", "remove_option"]]
    );
    assert_eq!(
        cluster.run_sql(&sql),
        expected.replace("0 first, ", "").replace("9 new", "8 older, 9 new")
    );
}

#[test]
fn two_restores_that_lose_two_rows_with_one_key_do_not_merge_their_writes() {
    let (mut cluster, mut devices) = start_with_backup::<2>();
    for (index, label) in ["a", "b"].into_iter().enumerate() {
        devices[index].subscribe(NOTES, json!({}));
        reconnect(&cluster, &mut devices[index]);
        cluster.run_sql("SELECT setval('orders_id_seq', 99)");
        fill_order(&cluster, &mut devices[index], label);
        restore_while_offline(&mut cluster, &mut devices);
        declare_and_reissue_keys(&cluster);
    }
    // Each replay's trace takes a key too.
    cluster.run_sql("SELECT setval('orders_id_seq', 98)");
    devices.iter_mut().for_each(|device| reconnect(&cluster, device));
    assert_eq!(cluster.run_sql(ORDERS_SQL), "1 first 0, 100 a 0, 102 b 0");
    assert_eq!(devices.each_mut().map(|item| list_superseded(item).len()), [4, 4]);
}

#[test]
fn crash_without_a_loss_puts_no_key_in_doubt() {
    let (mut cluster, [mut device]) = start_with_backup();
    device.subscribe(NOTES, json!({}));
    write(&cluster, &mut device, "create_order", json!({"label": "a"}));
    device.set_online(false);
    device.mutate("count_order", json!({"id": "100"}));
    cluster.database.get_process().kill().unwrap();
    cluster.database.restart();
    cluster.run_sql("SELECT setval('orders_id_seq', 99); INSERT INTO orders (label) VALUES ('b')");
    reconnect(&cluster, &mut device);
    assert_eq!(cluster.run_sql(ORDERS_SQL), "1 first 0, 2 a 0, 100 b 1");
}

#[test]
fn rejected_write_stays_rejected_if_the_database_and_the_device_are_restored() {
    let total = push_rejected_write_again(|node| {
        let path = node.config.data_directory.as_ref().unwrap().join("rejections");
        wait_until("the node has saved the rejection", || path.exists());
        node.process.kill().unwrap();
        node.process.restart().unwrap();
        node.wait_until_ready();
    });
    assert_eq!(total, "0", "a write that was reported as rejected was applied");
}

/// Nothing has a record of the rejection or of its report, so it is an ordinary pending write (docs/guarantees.md).
#[test]
fn write_whose_rejection_nothing_remembers_is_applied_once() {
    assert_eq!(push_rejected_write_again(Node::restart_empty), "1");
}

/// Returns how often the write is applied after a restore of the database and of its device.
fn push_rejected_write_again(restart_node: impl FnOnce(&mut Node)) -> String {
    let (mut cluster, mut devices) = start_with_backup::<1>();
    devices[0].set_online(false);
    devices[0].mutate("count_order", json!({"id": "1"}));
    let mut options = devices[0].options.clone();
    options.store_path = cluster.get_path("backup.store");
    for suffix in ["", "-wal"] {
        let [from, to] = [&devices[0].options, &options]
            .map(|item| format!("{}{suffix}", item.store_path.display()));
        std::fs::copy(from, to).unwrap();
    }
    cluster.run_sql("DELETE FROM orders");
    reconnect(&cluster, &mut devices[0]);
    assert_eq!(devices[0].get_rejections()[0]["code"], "no_row");
    restore_while_offline(&mut cluster, &mut devices);
    cluster.declare_restore();
    restart_node(&mut cluster.nodes[0]);
    reconnect(&cluster, &mut DeviceProcess::start(options));
    cluster.run_sql("SELECT total FROM orders")
}

#[test]
fn replayed_insert_does_not_create_a_row_that_was_inserted_and_deleted_after_the_restore() {
    let (mut cluster, mut devices) = start_with_backup::<2>();
    let put_option = |cluster: &Cluster, device: &mut DeviceProcess, id| {
        write(cluster, device, "put_option", json!({"id": id, "label": "device"}))
    };
    write(&cluster, &mut devices[0], "remove_option", json!({"id": 3}));
    // The insert that follows is in another stream, so its replay has another transaction.
    devices[0].restart(true);
    [3, 8, 9, 10, 11].into_iter().for_each(|id| _ = put_option(&cluster, &mut devices[0], id));
    restore_while_offline(&mut cluster, &mut devices);
    cluster.declare_restore();
    cluster.nodes[0].restart_empty();
    reconnect(&cluster, &mut devices[1]);
    put_option(&cluster, &mut devices[1], 9);
    write(&cluster, &mut devices[1], "remove_option", json!({"id": 9}));
    cluster.run_sql(
        "INSERT INTO options VALUES (8, 'office'), (10, 'office');
         DELETE FROM options WHERE id = 8; UPDATE options SET id = 12 WHERE id = 10",
    );
    reconnect(&cluster, &mut devices[0]);
    assert_eq!(cluster.run_sql(OPTIONS_SQL), "0 first, 1 first, 2 first, 12 office");
    assert_eq!(list_superseded(&mut devices[0]), ["put_option"; 5]);
}

#[test]
fn replayed_insert_does_not_create_a_row_that_was_deleted_while_no_node_ran() {
    let (mut cluster, mut devices) = start_with_backup::<1>();
    write(&cluster, &mut devices[0], "put_option", json!({"id": 8, "label": "lost"}));
    cluster.nodes[0].process.kill().unwrap();
    restore_while_offline(&mut cluster, &mut devices);
    cluster.declare_restore();
    cluster.run_sql("INSERT INTO options VALUES (8, 'office'); DELETE FROM options WHERE id = 8");
    cluster.nodes[0].restart_empty();
    reconnect(&cluster, &mut devices[0]);
    let row_count = cluster.run_sql("SELECT count(*) FROM options WHERE id = 8");
    assert_eq!(row_count, "0", "the replay has created a deleted row again");
}
