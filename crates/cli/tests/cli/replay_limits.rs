//! The limits of what a restore can know about generated keys. Each `should_panic` is an open bug.

use crate::device_replays::{reconnect, restore_while_offline, save_backup};
use crate::harness::*;
use crate::replay_effects::{ORDERS_SQL, start_with_backup, write};

fn replace_insert_line(cluster: &Cluster, body: &str) {
    cluster.run_sql(&format!(
        "CREATE OR REPLACE FUNCTION insert_line(bigint, text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN {body}; END $$"
    ));
}

/// The device has a list, so each of its writes has a position.
fn start_with_list() -> (Cluster, DeviceProcess) {
    let (cluster, [mut device]) = start_with_backup();
    device.subscribe(NOTES, json!({}));
    cluster.wait_until_settled(&mut device);
    (cluster, device)
}

fn restore_and_declare(cluster: &mut Cluster, device: &mut DeviceProcess) {
    restore_while_offline(cluster, std::slice::from_mut(device));
    cluster.declare_restore();
}

fn assert_no_rejection(cluster: &Cluster, device: &mut DeviceProcess) {
    reconnect(cluster, device);
    let rejections = device.get_rejections();
    assert!(rejections.is_empty(), "an uncontested write was rejected: {rejections:?}");
}

#[test]
fn writes_name_a_replayed_row_although_postgres_restarted_after_its_insert() {
    let (mut cluster, mut device) = start_with_list();
    write(&cluster, &mut device, "create_order", json!({"label": "a"}));
    for _ in 0..2 {
        cluster.database.restart();
        for id in ["1", "2"] {
            write(&cluster, &mut device, "count_order", json!({"id": id}));
        }
    }
    device.set_online(false);
    device.mutate("count_order", json!({"id": "2"}));
    restore_and_declare(&mut cluster, &mut device);
    assert_no_rejection(&cluster, &mut device);
    assert_eq!(cluster.run_sql(ORDERS_SQL), "1 first 2, 2 a 3");
}

#[test]
#[should_panic(expected = "an uncontested write was rejected")]
fn rows_get_their_first_keys_if_another_writer_took_a_value_between_them() {
    let (mut cluster, mut device) = start_with_list();
    let insert_sql = "INSERT INTO lines (order_id, label) VALUES ($1, $2)";
    let wait_sql =
        "WHILE (SELECT is_open FROM flags WHERE id = 3) LOOP PERFORM pg_sleep(0.01); END LOOP";
    replace_insert_line(&cluster, &format!("{insert_sql}; {wait_sql}; {insert_sql}"));
    save_backup(&mut cluster);
    cluster.run_sql("UPDATE flags SET is_open = true WHERE id = 3");
    device.mutate("call_line", json!({"id": "1", "label": "a"}));
    cluster.wait_for_sql("SELECT is_called FROM lines_id_seq", "t");
    cluster
        .run_sql("SELECT nextval('lines_id_seq'); UPDATE flags SET is_open = false WHERE id = 3");
    cluster.wait_until_settled(&mut device);
    let id: u32 = cluster.run_sql("SELECT max(id) FROM lines").parse().unwrap();
    write(&cluster, &mut device, "rename_line", json!({"id": id, "label": "b"}));
    restore_and_declare(&mut cluster, &mut device);
    assert_no_rejection(&cluster, &mut device);
}

fn check_insert_in_exception_block(has_other_writer: bool) {
    let (mut cluster, mut device) = start_with_list();
    replace_insert_line(
        &cluster,
        "INSERT INTO options VALUES (8, $2); EXCEPTION WHEN unique_violation THEN NULL",
    );
    save_backup(&mut cluster);
    write(&cluster, &mut device, "call_line", json!({"id": "1", "label": "a"}));
    write(&cluster, &mut device, "put_option", json!({"id": 8, "label": "b"}));
    restore_and_declare(&mut cluster, &mut device);
    if has_other_writer {
        cluster.run_with_table_locked("flags IN ROW EXCLUSIVE MODE", || {
            reconnect(&cluster, &mut device)
        });
    }
    assert_no_rejection(&cluster, &mut device);
}

#[test]
fn write_to_a_row_from_an_exception_block_comes_back() {
    check_insert_in_exception_block(false);
}

#[test]
#[should_panic(expected = "an uncontested write was rejected")]
fn write_to_a_row_from_an_exception_block_comes_back_beside_another_writer() {
    check_insert_in_exception_block(true);
}

#[test]
#[should_panic(expected = "an uncontested write was rejected")]
fn increment_of_the_last_row_of_a_counter_comes_back_after_another_edit() {
    let (mut cluster, mut device) = start_with_list();
    cluster.run_sql(
        "CREATE FUNCTION get_order_id() RETURNS bigint LANGUAGE sql AS 'SELECT max(id) + 1 FROM orders';
         ALTER TABLE orders ALTER id DROP IDENTITY, ALTER id SET DEFAULT get_order_id()",
    );
    save_backup(&mut cluster);
    write(&cluster, &mut device, "count_order", json!({"id": "1"}));
    restore_and_declare(&mut cluster, &mut device);
    cluster.run_sql("UPDATE orders SET label = 'office'");
    assert_no_rejection(&cluster, &mut device);
}

fn assert_office_order_is_unchanged(cluster: &Cluster, device: &mut DeviceProcess) {
    reconnect(cluster, device);
    let sql = "SELECT total + (SELECT count(*) FROM lines WHERE order_id = orders.id) FROM orders WHERE label = 'office'";
    assert_eq!(cluster.run_sql(sql), "0", "a write has used a reissued key");
}

#[test]
#[should_panic(expected = "a write has used a reissued key")]
fn key_from_a_saved_draft_does_not_name_another_row() {
    let (mut cluster, mut device) = start_with_list();
    cluster.run_sql("INSERT INTO orders (label) VALUES ('lost')");
    restore_and_declare(&mut cluster, &mut device);
    cluster
        .run_sql("SELECT setval('orders_id_seq', 1); INSERT INTO orders (label) VALUES ('office')");
    device.mutate("count_order", json!({"id": "1"}));
    reconnect(&cluster, &mut device);
    device.mutate("count_order", json!({"id": "2"}));
    assert_office_order_is_unchanged(&cluster, &mut device);
}

#[test]
#[should_panic(expected = "a write has used a reissued key")]
fn key_that_another_program_takes_from_a_sequence_does_not_name_another_row() {
    let (mut cluster, mut device) = start_with_list();
    cluster.run_sql("ALTER TABLE orders ALTER id DROP IDENTITY; CREATE SEQUENCE numbers START 2");
    save_backup(&mut cluster);
    cluster.run_sql("INSERT INTO orders VALUES (nextval('numbers'), 'lost')");
    write(&cluster, &mut device, "count_order", json!({"id": "2"}));
    restore_and_declare(&mut cluster, &mut device);
    cluster.run_sql("INSERT INTO orders VALUES (nextval('numbers'), 'office')");
    assert_office_order_is_unchanged(&cluster, &mut device);
}

#[test]
#[should_panic(expected = "a write has used a reissued key")]
fn key_in_a_column_without_a_foreign_key_does_not_name_another_row() {
    let (mut cluster, mut device) = start_with_list();
    cluster
        .run_sql("SELECT setval('orders_id_seq', 7); INSERT INTO orders (label) VALUES ('lost')");
    // The application means the option of that order.
    write(&cluster, &mut device, "add_option", json!({"id": 8, "label": "gift"}));
    restore_and_declare(&mut cluster, &mut device);
    cluster
        .run_sql("SELECT setval('orders_id_seq', 7); INSERT INTO orders (label) VALUES ('office')");
    reconnect(&cluster, &mut device);
    let sql = "SELECT count(*) FROM orders JOIN options USING (id) WHERE orders.label = 'office'";
    assert_eq!(cluster.run_sql(sql), "0", "a write has used a reissued key");
}
