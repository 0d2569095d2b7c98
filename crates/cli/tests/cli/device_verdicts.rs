//! Writes that wait, are discarded, rest on rejected ones, or were made under other claims.

use crate::harness::*;

const BLOCK_NOTES_SQL: &str = "ALTER TABLE notes ADD site text NOT NULL";

fn list_rejections(device: &mut DeviceProcess) -> Vec<String> {
    let format =
        |json: &Json| format!("{} {}", json["mutation_id"], json["code"].as_str().unwrap());
    device.get_rejections().iter().map(format).collect()
}

#[test]
fn waiting_write_is_visible_blocks_only_its_device_and_continues_after_the_repair() {
    let cluster = Cluster::start(1);
    cluster.run_sql(BLOCK_NOTES_SQL);
    let [mut device, mut other] = [1, 2].map(|id| cluster.start_device(id, &[OPEN_JOBS, STOCK]));
    device.set_online(false);
    device.log_part(1);
    let note_id = device.create_note(1, 1, "Waits");
    device.log_part(2);
    device.set_online(true);
    let blocked = device.wait_until_blocked("23502");
    assert_eq!(blocked["mutation_id"], note_id);
    assert_contains(blocked["reason"].as_str().unwrap(), "column \"site\"");
    assert!(device.events.iter().any(|event| event["blocked_write"] == blocked));
    device.wait_until("the first write is confirmed", |_, status| status["watermark"] == 1);
    let pending = device.get_pending_writes();
    assert_eq!(
        Vec::from_iter(pending.iter().map(|item| &item["mutation"])),
        ["create_note", "log_part"]
    );
    assert_eq!(pending[0]["args"]["body"], "Waits");

    other.log_part(3);
    cluster.wait_until_settled(&mut other);
    cluster.reassign_job(2, 2);
    device.wait_until("the reassigned job leaves", |device, _| {
        device.get_numbers(OPEN_JOBS) == [1, 3]
    });
    assert_eq!(
        (cluster.get_stock(3), cluster.nodes[0].read_metric("muster_blocked_devices")),
        (998, 1.0)
    );
    let waiting = &cluster.read_report(&["waiting"])[0];
    assert_eq!(
        (&waiting["mutation"], &waiting["arguments"]["body"]),
        (&json!("create_note"), &json!("Waits"))
    );

    cluster.run_sql("ALTER TABLE notes ALTER site SET DEFAULT ''");
    cluster.wait_until_settled(&mut device);
    assert_eq!(
        (cluster.get_stock(3), cluster.nodes[0].read_metric("muster_blocked_devices")),
        (997, 0.0)
    );
    assert_eq!(
        (device.get_status()["blocked_write"].take(), device.get_rejections()),
        (Json::Null, vec![])
    );
    assert_eq!(cluster.read_report(&["waiting"]), json!([]));
}

#[test]
fn operator_rejects_a_waiting_write_also_while_its_device_is_offline() {
    let cluster = Cluster::start(1);
    cluster.run_sql(BLOCK_NOTES_SQL);
    let mut device = cluster.start_device(1, &[NOTES]);
    for number in 1..=2 {
        let mutation_id = device.create_note(number, 1, "Waits");
        device.log_part(number);
        assert_eq!(device.wait_until_blocked("23502")["mutation_id"], mutation_id);
        device.set_online(number == 1);
        let waiting = &cluster.read_report(&["waiting"])[0];
        let write = format!("{}:{}", waiting["stream_id"].as_str().unwrap(), waiting["sequence"]);
        assert_contains(&cluster.run_command(&["waiting"]), &write);
        let command =
            ["reject", "--subject", "technician-1", "--write", &write, "--reason", "Call us"];
        cluster.run_command(&command);
        assert_contains(&expect_failure(cluster.try_command(&command)), "is not waiting");
        device.set_online(true);
        cluster.wait_until_settled(&mut device);
    }
    assert_eq!(list_rejections(&mut device), ["1 rejected_by_operator", "3 rejected_by_operator"]);
    assert_eq!(
        (&device.get_rejections()[0]["reason"], cluster.get_stock(3)),
        (&json!("Call us"), 998)
    );
}

#[test]
fn discard_is_decided_by_the_server_and_may_come_too_late() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[NOTES]);
    cluster.nodes[0]
        .proxy
        .hold_from_node(|message| is_checkpoint(message) || is_push_reply(message));
    device.create_note(1, 1, "Applied");
    cluster.wait_for_sql("SELECT count(*) FROM notes", "1");
    device.set_online(false);
    cluster.nodes[0].proxy.release_messages();
    device.create_note(2, 1, "Discarded");
    device.create_note(3, 1, "Kept");
    for mutation_id in [1, 2] {
        device.request(json!({"op": "discard_write", "mutation_id": mutation_id}));
    }
    device.restart(false);
    let flags = Vec::from_iter(
        device.get_pending_writes().iter().map(|write| write["is_discard_requested"].clone()),
    );
    assert_eq!(
        (flags, device.get_numbers(NOTES).len()),
        (vec![json!(true), json!(true), json!(false)], 3)
    );

    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    assert_eq!(cluster.run_sql("SELECT body FROM notes ORDER BY id"), "Applied\nKept");
    assert_eq!(list_rejections(&mut device), ["2 discarded"]);
    for mutation_id in [1, 4] {
        let response =
            device.try_request(json!({"op": "discard_write", "mutation_id": mutation_id}));
        assert_eq!(response["error"]["code"], "not_pending");
    }
}

#[test]
fn edit_that_rests_on_a_rejected_edit_is_rejected_and_independent_writes_apply() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[NOTES]);
    let edit = |device: &mut DeviceProcess, number, revision: u64| {
        let arguments = json!({
            "note_id": make_id(number), "body": "Mine", "photo_keys": [], "expected_revision": revision,
            "occurred_at": OCCURRED_AT,
        });
        device.mutate("edit_note", arguments);
    };
    (1..=2).for_each(|number| _ = device.create_note(number, 1, "First"));
    cluster.wait_until_settled(&mut device);
    device.set_online(false);
    for (number, revision) in [(1, 1), (2, 1), (1, 2), (2, 2)] {
        edit(&mut device, number, revision);
    }
    device.restart(false);
    edit(&mut device, 1, 2);
    cluster.run_sql("UPDATE notes SET body = 'Theirs', revision = 2 WHERE id = make_id(1)");
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    let sql = "SELECT body, revision FROM notes ORDER BY id";
    assert_eq!(cluster.run_sql(sql), "Theirs|2\nMine|3");
    assert_eq!(
        list_rejections(&mut device),
        ["3 no_row", "5 dependency_rejected", "7 dependency_rejected"]
    );

    // An edit that is made after the rollback rests on the other writer's value.
    edit(&mut device, 1, 2);
    cluster.wait_until_settled(&mut device);
    assert_eq!(cluster.run_sql(sql), "Mine|3\nMine|3");
}

#[test]
fn edit_depends_on_a_rejected_update_between_forced_updates() {
    let mut cluster = Cluster::start(0);
    cluster.deploy_extra_mutations(
        "-- name: revise
         UPDATE notes SET revision = revision + 1
         WHERE id = :id AND author_id = :auth_technician_id AND (revision = :revision OR :revision = 0);",
    );
    cluster.add_node(|_| {});
    let mut device = cluster.start_device(1, &[NOTES]);
    // The second backlog has more updates than a push lists for one write.
    for (number, update_count) in [(1, 3), (2, 300)] {
        let created_id = device.create_note(number, 1, "First");
        cluster.wait_until_settled(&mut device);
        device.set_online(false);
        for index in 0..update_count {
            let revision = if index == 1 { 2 } else { 0 };
            device.mutate("revise", json!({"id": make_id(number), "revision": revision}));
        }
        let arguments = json!({
            "note_id": make_id(number), "body": "Mine", "photo_keys": [],
            "expected_revision": update_count + 1, "occurred_at": OCCURRED_AT,
        });
        let edit_id = device.mutate("edit_note", arguments);
        let condition = format!("WHERE id = make_id({number})");
        cluster.run_sql(&format!("UPDATE notes SET body = 'Theirs', revision = 2 {condition}"));
        device.set_online(true);
        cluster.wait_until_settled(&mut device);
        assert_eq!(
            cluster.run_sql(&format!("SELECT body, revision FROM notes {condition}")),
            format!("Theirs|{}", update_count + 1)
        );
        assert_eq!(
            list_rejections(&mut device)[2 * (number as usize - 1)..],
            [format!("{} no_row", created_id + 2), format!("{edit_id} dependency_rejected")]
        );
    }
}

#[test]
fn queued_writes_survive_reordered_and_added_groups_and_a_promotion() {
    let mut cluster = Cluster::start(0);
    cluster.deploy_extra_mutations(
        "-- name: restock
         UPDATE depot_stock SET quantity_on_hand = quantity_on_hand + 1
         WHERE depot_id = :depot_id AND part_id = 1 AND depot_id = ANY (:auth_groups)
           AND CAST(:auth_role AS text) IN ('technician', 'supervisor');",
    );
    cluster.add_node(|_| {});
    let mut device = cluster.start_device(1, &[NOTES]);
    let create_token =
        |groups: &[u64], role| cluster.create_token(1, json!({"groups": groups, "role": role}));
    for (groups, role, expected_stock) in [
        (&[4, 3][..], "technician", 1020),
        (&[3, 4, 5], "technician", 1040),
        (&[3, 4], "supervisor", 1060),
        (&[4], "technician", 1060),
        (&[3, 4], "guest", 1060),
    ] {
        device.set_online(false);
        device.set_token(create_token(&[3, 4], "technician"));
        (0..20).for_each(|_| _ = device.mutate("restock", json!({"depot_id": 3})));
        device.set_token(create_token(groups, role));
        device.set_online(true);
        cluster.wait_until_settled(&mut device);
        assert_eq!(cluster.get_stock(3), expected_stock, "{groups:?} {role}");
    }
    let codes =
        Vec::from_iter(device.get_rejections().iter().map(|rejection| rejection["code"].clone()));
    assert_eq!(codes, ["claims_changed"; 40]);
}

/// Version 0.1.0 wrote the store offline: `edit_note` of the notes 1, 2, 1 and 2.
#[test]
fn edits_that_the_previous_version_queued_have_dependencies_too() {
    let cluster = Cluster::start(1);
    cluster.run_sql(
        "INSERT INTO notes (id, job_id, author_id, body, revision, created_at)
         VALUES (make_id(1), make_id(1), 1, 'Theirs', 2, now()), (make_id(2), make_id(1), 1, 'First', 1, now())",
    );
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.1.0/queued-edits.store");
    std::fs::copy(fixture, cluster.get_path("technician-1.store")).unwrap();
    let mut device = cluster.start_device(1, &[NOTES]);
    assert_eq!(cluster.run_sql("SELECT body, revision FROM notes ORDER BY id"), "Theirs|2\nMine|3");
    assert_eq!(list_rejections(&mut device), ["1 no_row", "3 dependency_rejected"]);
}
