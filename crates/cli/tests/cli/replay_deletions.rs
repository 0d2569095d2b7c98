//! Replayed inserts of rows that another writer has deleted since the restore.

use crate::device_replays::{reconnect, restore_while_offline, save_backup};
use crate::harness::*;
use crate::replay_effects::{start_with_backup, write};

const NEW_IDS_SQL: &str = "SELECT string_agg(id::text, ' ' ORDER BY id) FROM options WHERE id > 3";

fn restore_and_follow(cluster: &mut Cluster, devices: &mut [DeviceProcess]) {
    restore_while_offline(cluster, devices);
    cluster.declare_restore();
    cluster.nodes[0].restart_empty();
}

#[test]
fn function_or_trigger_of_a_replay_does_not_insert_a_row_that_was_deleted_after_the_restore() {
    let (mut cluster, mut devices) = start_with_backup::<1>();
    cluster.run_sql(
        "CREATE OR REPLACE FUNCTION insert_line(bigint, text) RETURNS void LANGUAGE sql AS 'INSERT INTO options VALUES ($1, $2)';
         CREATE FUNCTION add_option() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN INSERT INTO options VALUES (NEW.id + 20, NEW.label); RETURN NULL; END';
         CREATE TRIGGER add_option AFTER UPDATE ON flags FOR EACH ROW EXECUTE FUNCTION add_option()",
    );
    save_backup(&mut cluster);
    for id in [0, 1] {
        write(&cluster, &mut devices[0], "toggle_flag", json!({"id": id, "is_open": false}));
        write(&cluster, &mut devices[0], "call_line", json!({"id": id + 10, "label": "lost"}));
    }
    restore_and_follow(&mut cluster, &mut devices);
    cluster.run_sql("INSERT INTO options VALUES (10, 'office'), (20, 'office'); DELETE FROM options WHERE id > 3");
    reconnect(&cluster, &mut devices[0]);
    assert_eq!(cluster.run_sql(NEW_IDS_SQL), "11 21");
    assert_eq!(devices[0].get_rejections().len(), 2);
}

/// Returns the new options after the replay of an insert of option 8, which follows `sql`.
fn replay_insert_after(sql: &str) -> String {
    let (mut cluster, mut devices) = start_with_backup::<1>();
    write(&cluster, &mut devices[0], "put_option", json!({"id": 8, "label": "lost"}));
    restore_and_follow(&mut cluster, &mut devices);
    cluster.run_sql(sql);
    reconnect(&cluster, &mut devices[0]);
    cluster.run_sql(NEW_IDS_SQL)
}

#[test]
fn replayed_insert_does_not_undo_a_truncation() {
    assert_eq!(
        replay_insert_after("INSERT INTO options VALUES (8, 'office'); TRUNCATE options"),
        ""
    );
}

/// DDL makes the stream omit the transaction's rows, as a bulk transaction's size does.
#[test]
fn replayed_insert_is_rejected_after_a_transaction_without_row_events_only_if_that_has_deleted() {
    let sql = "BEGIN; ALTER TABLE options ADD note text; UPDATE options SET note = 'new'";
    assert_eq!(replay_insert_after(&format!("{sql}; COMMIT")), "8");
    let deletion_sql = "INSERT INTO options VALUES (8, 'office'); DELETE FROM options WHERE id = 8";
    assert_eq!(replay_insert_after(&format!("{sql}; {deletion_sql}; COMMIT")), "");
}

#[test]
#[should_panic(expected = "the insert of option 8 is missing")]
fn replayed_insert_comes_back_after_a_deletion_of_another_row_without_row_events() {
    let sql = "BEGIN; ALTER TABLE options ADD note text;
        INSERT INTO options VALUES (9, 'office'); DELETE FROM options WHERE id = 9; COMMIT";
    assert_eq!(replay_insert_after(sql), "8", "the insert of option 8 is missing");
}

/// Deletions arrive during each recording, so the node's queue is never empty.
#[test]
fn replay_proceeds_while_rows_are_deleted_continuously() {
    let (mut cluster, mut devices) = start_with_backup::<1>();
    write(&cluster, &mut devices[0], "put_option", json!({"id": 8, "label": "lost"}));
    restore_and_follow(&mut cluster, &mut devices);
    cluster.run_sql(
        "CREATE FUNCTION delay_recording() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.3); RETURN NULL; END';
         CREATE TRIGGER delay_recording AFTER INSERT ON muster.later_deletions EXECUTE FUNCTION delay_recording()",
    );
    let psql = cluster.psql.clone();
    let deleter = std::thread::spawn(move || {
        psql.run_sql(
            "DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM options WHERE id = 8) LOOP
                 INSERT INTO options VALUES (9, 'office'); DELETE FROM options WHERE id = 9; COMMIT; PERFORM pg_sleep(0.02);
             END LOOP; END $$",
        )
    });
    cluster.wait_for_sql("SELECT count(*) FROM muster.later_deletions", "1");
    reconnect(&cluster, &mut devices[0]);
    assert_eq!(cluster.run_sql(NEW_IDS_SQL), "8");
    deleter.join().unwrap().unwrap();
}
