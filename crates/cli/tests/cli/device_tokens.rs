//! Tokens that expire, change their claims or name another subject.

use std::time::SystemTime;

use muster_protocol::{ClientMessage, ErrorCode, ServerMessage};

use crate::harness::*;

fn get_unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

#[test]
fn a_write_made_under_other_claims_is_reported_and_not_applied() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[STOCK]);
    device.set_online(false);
    device.log_part(1);
    device.set_token(cluster.create_token(1, json!({"depot_id": 4})));
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    assert_eq!((cluster.get_stock(3), cluster.get_stock(4)), (1000, 1000));
    assert_eq!(device.get_rejections()[0]["code"], "claims_changed");
}

#[test]
fn another_technician_sees_and_pushes_nothing_of_the_first() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[STOCK]);
    device.set_online(false);
    device.log_part(1);
    let token = cluster.create_token(2, json!({}));
    assert_eq!(
        device.try_request(json!({"op": "set_token", "token": token}))["error"]["code"],
        "subject_mismatch"
    );
    device.stop();

    let output = DeviceOptions { token: Some(token), ..device.options.clone() }
        .create_command()
        .output()
        .unwrap();
    assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
    assert_eq!(cluster.get_stock(3), 1000);
    device.restart(true);
    cluster.wait_until_settled(&mut device);
    assert_eq!(cluster.run_sql("SELECT technician_id FROM part_usage"), "1");
}

#[test]
fn the_old_depots_rows_leave_every_result_when_the_claim_changes() {
    const CLAIMABLE_JOBS: &str = "depot_claimable_jobs";
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[STOCK, "depot_technicians_by_name"]);
    device.subscribe(CLAIMABLE_JOBS, json!({"skills": []}));
    cluster.wait_until_settled(&mut device);
    let start = device.events.len();
    device.set_online(false);
    device.options.token = Some(cluster.create_token(1, json!({"depot_id": 4})));
    device.restart(true);
    cluster.wait_until_settled(&mut device);
    device.set_token(cluster.create_token(1, json!({"depot_id": 3})));
    cluster.wait_until_settled(&mut device);
    let read_rows = |result: &Json| (result["is_complete"] == true).then(|| read_numbers(result));
    let expected = [Some(vec![4]), None, Some(vec![5]), None, Some(vec![4])];
    assert_eq!(device.get_history(CLAIMABLE_JOBS, start, read_rows), expected);
}

#[test]
fn a_token_that_expires_midway_through_500_writes_rejects_none() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[STOCK]);
    let proxy = &cluster.nodes[0].proxy;
    proxy.hold_from_device(
        |message| matches!(message, ClientMessage::Push(push) if push.first_sequence > 250),
    );
    (0..500).for_each(|number| _ = device.log_part(number));
    cluster.wait_for_sql("SELECT count(*) >= 250 FROM part_usage", "t");
    device.set_token(cluster.create_token(1, json!({"exp": get_unix_seconds() - 2})));
    device.wait_for_connection("token_required");
    assert!(cluster.get_stock(3) > 500);

    proxy.release_messages();
    device.set_token(cluster.create_token(1, json!({})));
    cluster.wait_until_settled(&mut device);
    assert_eq!((cluster.get_stock(3), device.get_rejections()), (500, vec![]));
}

/// Gives a connected device a token whose leeway ends now, and waits for the pause.
fn expire_token(cluster: &Cluster, device: &mut DeviceProcess) {
    cluster.nodes[0].proxy.take_traffic();
    device.set_token(cluster.create_token(1, json!({"exp": get_unix_seconds() - 5})));
    cluster.nodes[0].proxy.wait_for_node_message(|message| *message == ServerMessage::Paused);
    device.wait_for_connection("token_required");
}

#[test]
fn an_expired_token_pauses_the_connection_until_it_is_refreshed() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[OPEN_JOBS, STOCK, NOTES]);
    let proxy = &cluster.nodes[0].proxy;
    expire_token(&cluster, &mut device);
    assert_eq!(device.get_result(NOTES)["status"], "stale");
    proxy.take_traffic();
    cluster.reassign_job(3, 2);
    (0..500).for_each(|number| _ = device.log_part(number));
    let refusals = r#"muster_pushes_total{outcome="retry"}"#;
    wait_until("a push is refused", || cluster.nodes[0].read_metric(refusals) > 0.0);
    // Longer than the device waits for a silent node.
    for _ in 0..4 {
        proxy.wait_for_node_message(|_| true);
        assert!(
            proxy
                .take_traffic()
                .from_node
                .iter()
                .all(|candidate| *candidate == ServerMessage::Paused)
        );
    }
    assert_eq!((cluster.get_stock(3), device.get_numbers(OPEN_JOBS)), (1000, vec![1, 2, 3]));

    device.set_token(cluster.create_token(1, json!({})));
    cluster.wait_until_settled(&mut device);
    assert_eq!((cluster.get_stock(3), device.get_rejections()), (500, vec![]));
    let is_hello = |message: &ClientMessage| matches!(message, ClientMessage::Hello(_));
    assert!(!proxy.take_traffic().from_device.iter().any(is_hello));
}

#[test]
fn a_paused_connection_ends_at_its_limit_or_with_a_revocation() {
    for (pause_s_max, expected) in [(15, ErrorCode::TokenExpired), (3600, ErrorCode::Revoked)] {
        let mut cluster = Cluster::start(0);
        cluster.add_node(|config| config.auth.pause_s_max = pause_s_max);
        let mut device = cluster.start_device(1, &[NOTES]);
        expire_token(&cluster, &mut device);
        if expected == ErrorCode::Revoked {
            cluster.run_command(&["revoke", "--subject", "technician-1"]);
        }
        cluster.nodes[0].proxy.wait_for_node_message(
            |message| matches!(message, ServerMessage::Close { error, .. } if error.code == expected),
        );
    }
}

#[test]
fn a_refreshed_token_keeps_the_connection() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[NOTES]);
    cluster.nodes[0].proxy.take_traffic();
    device.set_token(cluster.create_token(1, json!({"exp": get_unix_seconds() + 7200})));
    device.create_note(1, 1, "After the refresh");
    cluster.wait_until_settled(&mut device);
    let traffic = cluster.nodes[0].proxy.take_traffic();
    assert!(
        traffic.from_device.iter().any(|message| matches!(message, ClientMessage::RefreshToken(_)))
    );
    assert!(
        !traffic.from_node.iter().any(|message| matches!(message, ServerMessage::Welcome { .. }))
    );
}

#[test]
fn reads_and_writes_work_without_a_token() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[OPEN_JOBS]);
    let token = device.options.token.take().unwrap();
    device.restart(true);
    assert_eq!(device.get_status()["connection"], "token_required");
    device.close_job(1);
    assert_eq!(device.get_numbers(OPEN_JOBS), [2, 3]);
    device.set_token(token);
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_numbers(OPEN_JOBS), [2, 3]);
}
