//! The limits of what a restore can know about generated keys.

use crate::device_replays::{
    dump_database, load_dump, reconnect, restore_while_offline, save_backup,
};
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
fn writes_change_a_replayed_row_although_postgres_restarted_after_its_insert() {
    let (mut cluster, mut device) = start_with_list();
    write(&cluster, &mut device, "put_option", json!({"id": 8, "label": "a"}));
    for label in ["b", "c"] {
        cluster.database.restart();
        write(&cluster, &mut device, "count_order", json!({"id": "1"}));
        write(&cluster, &mut device, "put_option", json!({"id": 8, "label": label}));
    }
    device.set_online(false);
    device.mutate("put_option", json!({"id": 8, "label": "pending"}));
    restore_and_declare(&mut cluster, &mut device);
    assert_no_rejection(&cluster, &mut device);
    assert_eq!(cluster.run_sql(ORDERS_SQL), "1 first 2");
    assert_eq!(cluster.run_sql("SELECT label FROM options WHERE id = 8"), "pending");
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
fn write_to_a_row_from_an_exception_block_comes_back_beside_another_writer() {
    check_insert_in_exception_block(true);
}

/// Runs `sql` before or after the declaration.
fn declare_with_office(cluster: &Cluster, is_declared: bool, sql: &str) {
    if is_declared {
        cluster.declare_restore();
        cluster.run_sql(sql);
    } else {
        cluster.run_sql(sql);
        cluster.declare_restore();
    }
}

fn assert_office_order_is_unchanged(cluster: &Cluster, device: &mut DeviceProcess) {
    reconnect(cluster, device);
    let sql = "SELECT total + (SELECT count(*) FROM options WHERE id = orders.id) FROM orders WHERE label = 'office'";
    assert_eq!(cluster.run_sql(sql), "0", "a write has used a reissued key");
}

/// The backup is a dump, in which the next order is 8. A recovery would skip up to 32 keys.
fn start_with_dump(sql: &str) -> (Cluster, DeviceProcess, String) {
    let (mut cluster, device) = start_with_list();
    cluster.run_sql(&format!("SELECT setval('orders_id_seq', 7); {sql}"));
    save_backup(&mut cluster);
    let dump = dump_database(&cluster);
    (cluster, device, dump)
}

#[test]
fn key_from_a_saved_draft_does_not_name_another_row() {
    let (mut cluster, mut device, dump) = start_with_dump("");
    cluster.run_sql("INSERT INTO orders (label) VALUES ('lost')");
    device.set_online(false);
    load_dump(&mut cluster, &dump);
    declare_with_office(&cluster, true, "INSERT INTO orders (label) VALUES ('office')");
    cluster.nodes[0].restart_empty();
    device.mutate("count_order", json!({"id": "1"}));
    reconnect(&cluster, &mut device);
    device.mutate("count_order", json!({"id": "8"}));
    assert_office_order_is_unchanged(&cluster, &mut device);
    assert_eq!(device.get_rejections()[0]["args"]["id"], 8);
}

/// Loses order 8, whose key is `key_sql`, and a write that names it.
fn check_confirmed_write(
    setup_sql: &str,
    key_sql: &str,
    (name, arguments): (&str, Json),
    is_declared: bool,
) {
    let (mut cluster, mut device, dump) = start_with_dump(setup_sql);
    cluster.run_sql(&format!("INSERT INTO orders VALUES ({key_sql}, 'lost')"));
    assert_eq!(cluster.run_sql("SELECT max(id) FROM orders"), "8");
    write(&cluster, &mut device, name, arguments);
    device.set_online(false);
    load_dump(&mut cluster, &dump);
    declare_with_office(
        &cluster,
        is_declared,
        &format!("INSERT INTO orders VALUES ({key_sql}, 'office')"),
    );
    cluster.nodes[0].restart_empty();
    assert_office_order_is_unchanged(&cluster, &mut device);
}

fn check_sequence_of_another_program(is_declared: bool) {
    let sql = "ALTER TABLE orders ALTER id DROP IDENTITY; CREATE SEQUENCE numbers START 8";
    check_confirmed_write(
        sql,
        "nextval('numbers')",
        ("count_order", json!({"id": "8"})),
        is_declared,
    );
}

#[test]
fn key_that_another_program_takes_from_a_sequence_does_not_name_another_row() {
    check_sequence_of_another_program(true);
}

#[test]
fn key_that_another_program_takes_before_the_declaration_does_not_name_another_row() {
    check_sequence_of_another_program(false);
}

#[test]
fn key_from_a_sequence_that_belongs_to_its_table_is_checked_before_the_declaration() {
    for (name, owner) in [("orders_seq", "NONE"), ("numbers", "orders.id")] {
        let sql = format!(
            "ALTER TABLE orders ALTER id DROP IDENTITY; CREATE SEQUENCE {name} START 8 OWNED BY {owner}"
        );
        check_confirmed_write(
            &sql,
            &format!("nextval('{name}')"),
            ("count_order", json!({"id": "8"})),
            false,
        );
    }
}

#[test]
fn key_in_a_column_without_a_foreign_key_does_not_name_another_row() {
    // The application means the option of that order.
    check_confirmed_write("", "DEFAULT", ("add_option", json!({"id": 8, "label": "gift"})), true);
}

/// Nothing shows that the number is a key, as docs/guarantees.md states.
#[test]
fn reissued_key_that_a_write_stores_without_reading_its_row_is_stored() {
    let (mut cluster, mut device, dump) = start_with_dump("");
    cluster.run_sql("INSERT INTO orders (label) VALUES ('lost')");
    write(&cluster, &mut device, "add_option", json!({"id": 8, "label": "gift"}));
    device.set_online(false);
    load_dump(&mut cluster, &dump);
    declare_with_office(&cluster, false, "INSERT INTO orders (label) VALUES ('office')");
    cluster.nodes[0].restart_empty();
    assert_no_rejection(&cluster, &mut device);
    let sql = "SELECT orders.label, options.label FROM orders JOIN options USING (id) WHERE id = 8";
    assert_eq!(cluster.run_sql(sql), "office|gift");
}

#[test]
fn declaration_advances_only_the_sequences_of_keys_and_leaves_them_room() {
    let cluster = Cluster::start(0);
    cluster.run_sql(
        "CREATE SCHEMA \"Own\"; SET search_path = \"Own\";
         CREATE SEQUENCE cyclic CYCLE; CREATE SEQUENCE formatted; CREATE SEQUENCE yearly; CREATE SEQUENCE unused INCREMENT 50;
         CREATE FUNCTION get_number() RETURNS bigint LANGUAGE sql AS $$ SELECT 20300000 + nextval('yearly') $$;
         CREATE TABLE a (id smallserial PRIMARY KEY, rank serial, code text UNIQUE DEFAULT lpad(nextval('formatted')::text, 4, '0'));
         CREATE TABLE b (id bigint GENERATED ALWAYS AS IDENTITY (INCREMENT -2) PRIMARY KEY) PARTITION BY HASH (id);
         CREATE TABLE b_all PARTITION OF b FOR VALUES WITH (MODULUS 1, REMAINDER 0);
         CREATE TABLE ranged (id serial PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE checked (id serial PRIMARY KEY CHECK (id < 1000));
         CREATE TABLE padded (id serial PRIMARY KEY, code text GENERATED ALWAYS AS (lpad(id::text, 4, '0')) STORED);
         CREATE TABLE c (id serial PRIMARY KEY); INSERT INTO c VALUES (5000);
         CREATE TABLE d (id bigserial PRIMARY KEY, parent_id smallint REFERENCES d);
         CREATE TABLE e (id bigserial PRIMARY KEY); SELECT setval('e_id_seq', 2147483647 - 1000);
         CREATE SEQUENCE f_id_seq; CREATE TABLE f (id numeric(5) PRIMARY KEY DEFAULT nextval('f_id_seq'))",
    );
    let sql = "SELECT string_agg(sequencename || ' ' || last_value, ', ' ORDER BY sequencename) FROM pg_sequences WHERE schemaname = 'Own'";
    cluster.run_command(&["restore", "--no-revocations", "--skip-keys", "0"]);
    assert_eq!(cluster.run_sql(sql), "e_id_seq 2147482647");
    let output = cluster.run_command(&["restore", "--no-revocations", "--skip-keys", "200000"]);
    assert_contains(&output, "sequence \"Own\".c_id_seq skipped 500 values");
    let expected = "a_id_seq 3276, b_id_seq -399999, c_id_seq 500, d_id_seq 3276, e_id_seq 2147482747, f_id_seq 9999";
    assert_eq!(cluster.run_sql(sql), expected);
}

#[test]
fn declaration_skips_more_keys_for_an_older_backup_but_stays_within_the_range_of_a_shard() {
    let cluster = Cluster::start(0);
    cluster.run_sql(
        "CREATE TABLE a (id serial PRIMARY KEY); CREATE TABLE b (id integer GENERATED ALWAYS AS IDENTITY (MAXVALUE 1000000000) PRIMARY KEY);
         INSERT INTO muster.clock_marks VALUES (1, false, now() - interval '8 days', 1);
         INSERT INTO muster.shard_keys (shard_key) VALUES ('3')",
    );
    cluster.declare_restore();
    assert_eq!(
        cluster.run_sql("SELECT nextval('a_id_seq'), nextval('b_id_seq')"),
        "100001|60580001"
    );
}
