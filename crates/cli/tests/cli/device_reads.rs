//! What a device shows: no ghost, no flicker and no list emptied by mistake.

use muster_protocol::{ClientMessage, ServerMessage};

use crate::harness::*;

const COUNTS: &str = "my_open_job_counts_by_status";
const TASKS: &str = "my_open_job_tasks";
const INCOMPLETE_JOBS: &str = "my_jobs_with_incomplete_tasks";

#[test]
fn closing_a_job_offline_changes_every_list_in_one_notification() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[OPEN_JOBS, CLOSED_JOBS, TASKS, COUNTS]);
    device.set_online(false);
    let start = device.events.len();
    device.close_job(1);
    let flags: Vec<_> = device.events[start..].iter().map(|event| &event["is_last"]).collect();
    assert_eq!(flags, [false, false, false, true]);
    assert_eq!(device.get_numbers(OPEN_JOBS), [2, 3]);
    assert_eq!(device.get_numbers(CLOSED_JOBS), [1]);
    assert_eq!(device.get_numbers(TASKS), [201, 202, 301, 302]);
    assert_eq!(device.get_result(COUNTS)["rows"], json!([{"status": "assigned", "job_count": 2}]));
}

#[test]
fn a_job_whose_site_and_tasks_the_node_lacks_enters_every_list_in_one_notification() {
    let cluster = Cluster::start(1);
    cluster.run_sql("UPDATE jobs SET site_id = 4, asset_id = 4 WHERE id = make_id(6)");
    let mut device = cluster.start_device(1, &[OPEN_JOBS, JOB_DETAILS, TASKS, COUNTS]);
    let start = device.events.len();
    cluster.run_with_table_locked("sites", || {
        let read_fetch_count = || cluster.nodes[0].read_metric("muster_fetch_seconds_count");
        let expected_count = read_fetch_count() + 3.0;
        cluster.reassign_job(6, 1);
        wait_until("the node has asked for the site, the asset and the tasks", || {
            read_fetch_count() >= expected_count
        });
    });
    cluster.wait_until_settled(&mut device);
    let has_job = |event: &Json| match event["query"].as_str() {
        Some(COUNTS) => event["rows"].to_string().contains(r#""job_count":3"#),
        _ => event["rows"].to_string().contains(&make_id(6)),
    };
    let notifications = device.events[start..].split_inclusive(|event| event["is_last"] == true);
    let mut counts =
        notifications.map(|events| events.iter().filter(|event| has_job(event)).count());
    assert_eq!(counts.find(|&count| count > 0), Some(4));
}

#[test]
fn every_node_restarted_empty_during_a_reconnect_wipes_no_list() {
    let mut cluster = Cluster::start(3);
    let mut device = cluster.start_device(1, &[OPEN_JOBS, JOB_DETAILS, TASKS]);
    device.set_online(false);
    device.start_job(2);
    let start = device.events.len() - 2;
    cluster.nodes.iter().for_each(|node| node.proxy.hold_from_node(is_checkpoint));
    device.set_online(true);
    device.wait_for_connection("connected");
    cluster.nodes.iter_mut().for_each(|node| node.process.wipe().unwrap());
    device.wait_for_connection("connecting");
    for node in &mut cluster.nodes {
        node.proxy.release_messages();
        node.restart_empty();
    }
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_history(OPEN_JOBS, start, read_numbers), [[1, 2, 3]]);
    assert_eq!(device.get_history(JOB_DETAILS, start, read_numbers), [[1, 2, 3]]);
    assert_eq!(device.get_history(TASKS, start, |result| read_numbers(result).len()), [6]);
}

#[test]
fn a_view_that_really_is_empty_empties_the_list() {
    let mut cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);
    device.set_online(false);
    (1..=3).for_each(|number| cluster.reassign_job(number, 2));
    cluster.nodes[0].restart_empty();
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    device.restart(false);
    let result = device.get_result(OPEN_JOBS);
    assert_eq!(
        (&result["rows"], &result["status"], &result["is_complete"]),
        (&json!([]), &json!("stale"), &json!(true))
    );
}

#[test]
fn an_acknowledged_write_with_delayed_membership_keeps_the_top_50_right() {
    let cluster = Cluster::start(1);
    cluster.run_sql("CALL create_jobs(10, 99, 1, 3, 'in_progress')");
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);
    let (proxy, start) = (&cluster.nodes[0].proxy, device.events.len());
    proxy.hold_from_node(is_checkpoint);
    device.close_job(1);
    device.mutate("create_follow_up_job", json!({
        "job_id": make_id(200), "parent_job_id": make_id(1), "priority": 2, "title": "Urgent", "due_at": null,
        "task_id": make_id(20001), "task_label": "Return", "occurred_at": OCCURRED_AT,
    }));
    proxy.wait_for_node_message(|message| matches!(message, ServerMessage::PushReply(muster_protocol::PushReply::Committed(cursor)) if cursor.sequence == 2));
    proxy.take_traffic();
    proxy.wait_for_node_message(|message| matches!(message, ServerMessage::Confirmation(_)));
    assert_eq!(device.get_status()["pending_write_count"], 2);
    proxy.release_messages();
    cluster.wait_until_settled(&mut device);

    let after_close: Vec<u64> = [2, 3].into_iter().chain(10..=57).collect();
    let after_insert: Vec<u64> = [200, 2, 3].into_iter().chain(10..=56).collect();
    assert_eq!(device.get_history(OPEN_JOBS, start, read_numbers), [after_close, after_insert]);
}

#[test]
fn rejected_close_does_not_return_the_job() {
    let mut cluster = Cluster::start(0);
    // Otherwise the restarted node may hydrate the views before the table is locked.
    cluster.add_node(|config| config.limits.warm_views = false);
    let mut device = cluster.start_device(1, &[JOB_DETAILS, CLOSED_JOBS]);
    device.set_online(false);
    let start = device.events.len();
    device.close_job(1);
    cluster.reassign_job(1, 2);
    cluster.nodes[0].restart_empty();
    cluster.run_with_table_locked("sites", || {
        device.set_online(true);
        device.wait_until("the close is rejected", |_, status| status["rejection_count"] == 1);
        assert_ne!(device.get_result(JOB_DETAILS)["status"], "current");
    });
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_history(JOB_DETAILS, start, read_numbers), [[2, 3]]);
    assert_eq!(device.get_history(CLOSED_JOBS, start, read_numbers), [vec![1], vec![]]);
}

#[test]
fn a_job_whose_claim_alone_is_rejected_never_leaves_the_list() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);
    device.subscribe("depot_claimable_jobs", json!({"skills": []}));
    cluster.wait_until_settled(&mut device);
    let (proxy, start) = (&cluster.nodes[0].proxy, device.events.len());
    proxy.hold_from_device(is_push);
    device.mutate("claim_job", json!({"job_id": make_id(4)}));
    device.start_job(4);
    cluster.reassign_job(4, 1);
    proxy.hold_from_device(
        |message| matches!(message, ClientMessage::Push(push) if push.first_sequence > 1),
    );
    cluster.wait_for_sql("SELECT count(*) FROM muster.rejections", "1");
    // The device stores the rejection alone only if the next write to its row is blocked.
    cluster.run_with_table_locked("jobs IN SHARE MODE", || {
        proxy.release_messages();
        device.wait_until("the claim is rejected", |_, status| status["rejection_count"] == 1);
    });
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_history(OPEN_JOBS, start, read_numbers), [[1, 2, 3, 4]]);
    assert_eq!(
        device.get_history(OPEN_JOBS, start, |result| result["rows"][3]["status"].clone()),
        ["assigned", "in_progress"]
    );
}

#[test]
fn an_admitted_job_stays_when_the_query_of_its_witnesses_is_unsubscribed() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[OPEN_JOBS, TASKS, INCOMPLETE_JOBS]);
    device.set_online(false);
    let start = device.events.len();
    device.start_job(2);
    device.unsubscribe(TASKS);
    device.restart(true);
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_history(INCOMPLETE_JOBS, start, read_numbers), [[2, 1]]);
}

#[test]
fn a_lagging_node_does_not_show_a_closed_job_as_open() {
    let mut cluster = Cluster::start(0);
    let stream = cluster.add_node_with_stream_proxy();
    let mut other_store = cluster.get_device_options(1);
    other_store.store_path = cluster.get_path("other.store");
    let mut other_device = DeviceProcess::start(other_store);
    other_device.subscribe(JOB_DETAILS, json!({}));
    cluster.wait_until_settled(&mut other_device);
    drop(other_device);
    cluster.add_node(|_| {});
    let (lagging, leading) = (&cluster.nodes[0].proxy, &cluster.nodes[1].proxy);
    lagging.set_refusing(true);
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);

    stream.set_holding(true);
    device.close_job(1);
    cluster.wait_until_settled(&mut device);
    leading.set_refusing(true);
    lagging.take_traffic();
    lagging.set_refusing(false);
    let start = device.events.len();
    device.subscribe(JOB_DETAILS, json!({}));
    lagging.wait_for_node_message(|message| {
        matches!(message, ServerMessage::Heartbeat | ServerMessage::Close { .. })
    });
    stream.set_holding(false);
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_history(JOB_DETAILS, start, read_numbers), [vec![], vec![2, 3]]);
}

#[test]
fn witnesses_are_resumed_although_the_job_row_is_unchanged() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[TASKS, INCOMPLETE_JOBS]);
    let proxy = &cluster.nodes[0].proxy;
    proxy.hold_from_node(is_checkpoint);
    proxy.take_traffic();
    device.complete_task(101);
    proxy.wait_for_node_message(is_checkpoint);
    proxy.drop_connections();
    proxy.release_messages();
    cluster.wait_until_settled(&mut device);
    device.set_online(false);
    assert_eq!(device.get_numbers(INCOMPLETE_JOBS), [1]);
    device.complete_task(102);
    assert_eq!(device.get_numbers(INCOMPLETE_JOBS), [0; 0]);
}

#[test]
fn a_row_cached_by_one_query_is_not_confirmed_for_another() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[JOB_DETAILS]);
    device.unsubscribe(JOB_DETAILS);
    cluster.run_sql("DELETE FROM jobs WHERE id = make_id(2)");
    device.set_online(false);
    device.subscribe(OPEN_JOBS, json!({}));
    assert_eq!(device.get_result(OPEN_JOBS)["status"], "loading");
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_history(OPEN_JOBS, 0, read_numbers), [vec![], vec![1, 3]]);
}

#[test]
fn the_last_row_of_a_window_moves_up_stays_and_moves_out() {
    let cluster = Cluster::start(1);
    cluster.run_sql("CALL create_jobs(10, 57, 1, 3, 'assigned')");
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);
    for (assignment, expected_index) in [
        ("priority = 2", Some(0)),
        ("priority = 3", Some(49)),
        ("title = 'New'", Some(49)),
        ("priority = 4", None),
    ] {
        cluster.run_sql(&format!("UPDATE jobs SET {assignment} WHERE id = make_id(56)"));
        cluster.wait_until_settled(&mut device);
        let numbers = device.get_numbers(OPEN_JOBS);
        assert_eq!(
            (numbers.len(), numbers.iter().position(|&number| number == 56)),
            (50, expected_index)
        );
    }
}

#[test]
fn a_row_deleted_from_a_full_window_never_returns() {
    let cluster = Cluster::start(1);
    cluster.run_sql(
        "INSERT INTO notes (id, job_id, author_id, created_at, body)
         SELECT make_id(n), make_id(1), 1, '2027-01-01Z', 'Note' FROM generate_series(1, 80) AS n",
    );
    let mut device = cluster.start_device(1, &[NOTES]);
    let (proxy, start) = (&cluster.nodes[0].proxy, device.events.len());
    for (number, filter) in [(1, is_checkpoint as fn(&_) -> _), (2, is_push_reply)] {
        proxy.hold_from_node(filter);
        proxy.take_traffic();
        device.mutate("delete_note", json!({"note_id": make_id(number)}));
        proxy.wait_for_node_message(is_commit_reply);
        proxy.wait_for_node_message(is_checkpoint);
        proxy.release_messages();
        cluster.wait_until_settled(&mut device);
    }
    assert_eq!(
        device.get_history(NOTES, start, read_numbers),
        [Vec::from_iter(2..=31), Vec::from_iter(3..=32)]
    );
}

#[test]
fn the_old_list_stays_while_the_views_of_a_dropped_slot_are_rebuilt() {
    let mut cluster = Cluster::start(0);
    let stream = cluster.add_node_with_stream_proxy();
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);
    let read_reset_count = || cluster.nodes[0].read_metric("muster_stream_resets_total");
    let (start, reset_count) = (device.events.len(), read_reset_count());
    stream.set_holding(true);
    cluster.reassign_job(3, 2);
    cluster.run_sql(
        "SELECT pg_terminate_backend(active_pid, 60000), pg_drop_replication_slot(slot_name)
         FROM pg_replication_slots",
    );
    device.wait_until("the list is stale", |device, _| {
        device.get_result(OPEN_JOBS)["status"] == "stale"
    });
    stream.set_holding(false);
    cluster.wait_until_settled(&mut device);
    assert!(read_reset_count() > reset_count);
    assert_eq!(device.get_history(OPEN_JOBS, start, read_numbers), [vec![1, 2, 3], vec![1, 2]]);
}

#[test]
fn a_write_stays_visible_across_a_restart_while_replication_is_paused() {
    let mut cluster = Cluster::start(0);
    let stream = cluster.add_node_with_stream_proxy();
    let mut device = cluster.start_device(1, &[NOTES]);
    let (proxy, start) = (&cluster.nodes[0].proxy, device.events.len());
    stream.set_holding(true);
    device.create_note(1, 1, "Visible");
    proxy.wait_for_node_message(is_commit_reply);
    device.kill();
    proxy.take_traffic();
    device.restart(true);
    proxy.wait_for_node_message(|message| {
        matches!(message, ServerMessage::Heartbeat | ServerMessage::Close { .. })
    });
    assert_eq!(device.get_status()["pending_write_count"], 1);
    stream.set_holding(false);
    cluster.wait_until_settled(&mut device);
    let first_index = start
        + device.events[start..].iter().position(|event| event["rows"][0].is_object()).unwrap();
    assert_eq!(device.get_history(NOTES, first_index, read_numbers), [[1]]);
}

#[test]
fn a_restart_and_a_reconnect_without_changes_keep_the_results_and_send_no_rows() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[OPEN_JOBS, JOB_DETAILS]);
    let (rows, start) = (device.get_result(JOB_DETAILS)["rows"].clone(), device.events.len());
    device.restart(false);
    cluster.nodes[0].proxy.take_traffic();
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_history(JOB_DETAILS, start, |result| result["rows"].clone()), [rows]);
    assert_eq!(
        device.get_history(JOB_DETAILS, start, |result| result["status"].clone()),
        ["stale", "current"]
    );
    for message in cluster.nodes[0].proxy.take_traffic().from_node {
        match message {
            ServerMessage::Checkpoint(checkpoint) => assert_eq!(checkpoint.updates, []),
            message => {
                assert!(matches!(
                    message,
                    ServerMessage::Welcome { .. }
                        | ServerMessage::Heartbeat
                        | ServerMessage::Confirmation(_)
                        | ServerMessage::Commit(_)
                        | ServerMessage::LinkPositions(_)
                ))
            }
        }
    }
}

#[test]
fn the_old_result_stays_when_a_resend_is_cut() {
    let mut cluster = Cluster::start(1);
    cluster.run_sql("CALL create_jobs(10, 199, 1, 3, 'assigned')");
    let mut device = cluster.start_device(1, &[JOB_DETAILS]);
    let start = device.events.len();
    device.set_online(false);
    cluster.run_sql("UPDATE jobs SET title = 'New'");
    cluster.nodes[0].restart_empty();
    let proxy = &cluster.nodes[0].proxy;
    proxy.hold_from_node(is_checkpoint);
    proxy.take_traffic();
    device.set_online(true);
    proxy.wait_for_node_message(is_checkpoint);
    proxy.drop_connections();
    proxy.release_messages();
    cluster.wait_until_settled(&mut device);
    let count_rows = |result: &Json| {
        let rows = result["rows"].as_array().unwrap();
        (rows.len(), rows.iter().filter(|row| row["title"] == "New").count())
    };
    assert_eq!(device.get_history(JOB_DETAILS, start, count_rows), [(193, 0), (193, 193)]);
}

#[test]
fn a_new_assignee_receives_an_unchanged_toast_value() {
    let cluster = Cluster::start(1);
    cluster.run_sql(
        "UPDATE jobs SET hold_reason = (SELECT string_agg(encode(sha256(int4send(n)), 'base64'), '') FROM generate_series(1, 2400) AS n)
         WHERE id = make_id(6)",
    );
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);
    cluster.run_sql("UPDATE jobs SET technician_id = 1 WHERE id = make_id(6)");
    cluster.wait_until_settled(&mut device);
    assert_eq!(
        device.get_result(OPEN_JOBS)["rows"][3]["hold_reason"].as_str().unwrap().len(),
        105_600
    );
}

#[test]
fn a_device_leaves_a_paused_node_for_another() {
    let cluster = Cluster::start(2);
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);
    let (url, start) = (device.get_status()["url"].take(), device.events.len());
    cluster.nodes.iter().find(|node| url == node.get_url()).unwrap().process.pause();
    cluster.reassign_job(2, 2);
    cluster.wait_until_settled(&mut device);
    assert_eq!(
        device.get_history(OPEN_JOBS, start, |result| result["status"].clone()),
        ["stale", "current"]
    );
    assert_ne!(device.get_status()["url"], url);
}
