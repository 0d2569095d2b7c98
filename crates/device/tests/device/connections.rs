//! Which node is dialled, and when.

use crate::script::*;

fn close_connection(script: &mut Script, code: ErrorCode, retry_after_ms: u32, urls: &[&str]) {
    let urls = urls.iter().map(|&url| url.into()).collect();
    script.receive(ServerMessage::Close { error: create_error(code, retry_after_ms), urls });
}

#[test]
fn failover_is_immediate_and_backoff_is_jittered_and_capped() {
    let mut script = Script::open();
    script.disconnect();
    assert_eq!(script.get_url(), Some("ws://b"));
    let mut dial_times = Vec::new();
    while script.now.monotonic < SECOND * 60 {
        while let Some(url) = script.get_url() {
            dial_times.extend((url == "ws://a").then_some(script.now.monotonic));
            script.disconnect();
        }
        script.advance_time(SECOND / 100);
    }
    let delays: Vec<_> = dial_times.windows(2).map(|pair| pair[1] - pair[0]).skip(6).collect();
    assert!(delays.iter().all(|delay| (SECOND..=SECOND * 201 / 100).contains(delay)), "{delays:?}");
    assert!(delays.iter().any(|&delay| delay != delays[0]));

    script.set_online(true);
    assert_eq!(script.get_url(), Some("ws://a"));
}

fn list_dialled_urls(script: &Script) -> Vec<&str> {
    script.links.iter().map(|(_, url)| url.as_str()).collect()
}

#[test]
fn every_node_gets_its_turn_while_the_earlier_attempts_continue() {
    let mut script = Script::open_with(|config| config.urls.push("ws://c".into()));
    script.advance_time(SECOND * 3 / 10);
    assert_eq!(list_dialled_urls(&script), ["ws://a", "ws://b"]);
    script.advance_time(SECOND * 6 / 10);
    assert_eq!(list_dialled_urls(&script), ["ws://a", "ws://b", "ws://c"]);
    script.advance_time(SECOND * 21 / 10);
    assert_eq!(list_dialled_urls(&script), ["ws://a"]);
    let id = script.links[0].0;
    script.advance_time(SECOND * 5);
    assert_eq!(script.links[0].0, id, "the second round allows more time");
}

#[test]
fn early_data_that_a_silent_node_got_is_sent_again_to_the_node_that_answers() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.set_online(false);
    script.take_part(1);
    script.set_online(true);
    let first_id = script.links[0].0;
    script.run(|device, now| device.handle_writable(first_id, now));
    assert_eq!(filter_pushes(std::mem::take(&mut script.sent)).len(), 1);

    script.advance_time(SECOND * 3 / 10);
    let second_id = script.links[1].0;
    script.run(|device, now| device.handle_writable(second_id, now));
    assert_eq!(script.sent, []);
    script.run(|device, now| device.handle_connected(second_id, now));
    script.run(|device, now| device.handle_connected(first_id, now));
    assert_eq!(list_dialled_urls(&script), ["ws://b"]);
    let [ClientMessage::Hello(hello), ClientMessage::Push(_)] = &script.sent[..] else {
        panic!("{:?}", script.sent)
    };
    assert_eq!(hello.subscriptions.len(), 1);
}

#[test]
fn after_a_silent_outage_the_device_returns_to_its_best_node_whichever_answers_first() {
    let mut script = Script::start(&[]);
    script.advance_time(SECOND * 3600);
    assert_eq!(list_dialled_urls(&script), ["ws://a", "ws://b"]);
    let id = script.links[1].0;
    script.run(|device, now| device.handle_connected(id, now));
    assert_eq!(list_dialled_urls(&script), ["ws://a"]);

    // The best node is dead.
    script.advance_time(SECOND * 3 / 10);
    let id = script.links[1].0;
    script.run(|device, now| device.handle_connected(id, now));
    assert_eq!(list_dialled_urls(&script), ["ws://b"]);
}

#[test]
fn a_network_change_ends_the_backoff_of_an_outage_but_not_that_of_a_refusal() {
    let mut script = Script::open();
    let mut attempt_count = 0;
    while script.now.monotonic < SECOND * 3600 {
        script.advance_time(SECOND / 10);
        while script.get_url().is_some() {
            attempt_count += 1;
            script.disconnect();
        }
    }
    assert!(attempt_count < 5000, "{attempt_count} attempts in an hour");
    script.run(|device, now| device.handle_network_change(now));
    for expected in ["ws://a", "ws://b"] {
        assert_eq!(script.get_url(), Some(expected));
        script.connect();
        close_connection(&mut script, ErrorCode::Overloaded, 9000, &[]);
    }
    script.run(|device, now| device.handle_network_change(now));
    assert_eq!(script.get_url(), None);
}

#[test]
fn a_network_change_keeps_a_connection_that_works_and_replaces_a_silent_one_sooner() {
    let mut script = Script::start(&[]);
    let id = script.links[0].0;
    script.run(|device, now| device.handle_network_change(now));
    script.advance_time(SECOND * 2);
    script.receive(ServerMessage::Heartbeat);
    script.advance_time(SECOND * 4);
    script.receive(ServerMessage::Heartbeat);
    assert_eq!(script.links[0].0, id);

    script.run(|device, now| device.handle_network_change(now));
    script.advance_time(SECOND * 5 / 2);
    assert_eq!(script.links, [(id + 1, "ws://a".into())]);
}

#[test]
fn a_silent_node_makes_results_stale_and_is_replaced() {
    let mut script = Script::start(&[("stock", &[])]);
    let id = script.links[0].0;
    for _ in 0..5 {
        script.advance_time(SECOND * 4);
        script.run(|device, now| device.handle_partial_frame(id, now));
    }
    assert_eq!(script.sent, [ClientMessage::Heartbeat { time_ms: 15_000 }]);
    assert!(matches!(script.get_result("stock").status, QueryStatus::Stale { .. }));
    assert_eq!(script.get_url(), Some("ws://a"));
    script.advance_time(SECOND * 5);
    assert_eq!(script.get_url(), Some("ws://b"));

    script.run(|device, now| device.handle_disconnected(id, "late", now));
    assert_eq!(script.get_url(), Some("ws://b"));
}

#[test]
fn a_lost_link_returns_to_the_same_node() {
    let mut script = Script::start(&[]);
    script.advance_time(SECOND * 2);
    script.disconnect();
    assert_eq!(script.get_url(), Some("ws://a"));
}

#[test]
fn a_refusal_delays_only_its_node_and_a_redirect_is_followed_at_once() {
    let mut script = Script::start(&[]);
    close_connection(&mut script, ErrorCode::Overloaded, 3000, &[]);
    script.connect();
    close_connection(&mut script, ErrorCode::Redirect, 9000, &["ws://c"]);
    assert_eq!(script.get_url(), Some("ws://c"));
    script.connect();
    close_connection(&mut script, ErrorCode::Overloaded, 9000, &[]);
    script.advance_time(SECOND * 29 / 10);
    assert_eq!(script.get_url(), None);
    script.advance_time(SECOND / 10);
    assert_eq!(script.get_url(), Some("ws://a"));
}

#[test]
fn a_result_stays_current_during_a_move_until_it_is_five_seconds_old() {
    for (code, is_current) in [(ErrorCode::Redirect, true), (ErrorCode::Unavailable, false)] {
        let mut script = Script::start(&[("stock", &[(1, 5)])]);
        script.advance_time(SECOND * 2);
        close_connection(&mut script, code, 0, &["ws://b"]);
        script.connect();
        // It is about the new connection's checkpoints, of which there is none yet.
        script.advance_time(SECOND * 2);
        script.receive_confirmation(std::time::Duration::ZERO);
        assert_eq!(script.get_result("stock").status == QueryStatus::Current, is_current);
        script.advance_time(SECOND);
        assert!(matches!(script.get_result("stock").status, QueryStatus::Stale { .. }));
    }
}

#[test]
fn a_connection_is_replaced_if_the_node_confirms_results_but_reads_nothing() {
    for is_answered in [false, true] {
        let mut script = Script::start(&[("stock", &[(1, 5)])]);
        script.take_part(1);
        let mut second_count = 0;
        while second_count < 14 && script.get_status().connection == ConnectionStatus::Connected {
            second_count += 1;
            script.advance_time(SECOND);
            let time_ms = script.get_time_ms();
            if is_answered {
                script.receive_clock_reading(time_ms);
            }
            script.receive(ServerMessage::Confirmation(Confirmation {
                time_ms,
                ..Default::default()
            }));
        }
        assert!(if is_answered { second_count == 14 } else { (6..=8).contains(&second_count) });
    }
}

fn refuse_for_lost_stream(script: &mut Script, url: &str, other_urls: &[&str]) -> Attempt {
    while script.get_url().is_none() {
        script.advance_time(SECOND / 100);
    }
    assert_eq!(script.get_url(), Some(url));
    let id = script.links[0].0;
    script.run(|device, now| device.handle_connected(id, now));
    let attempt = script.hello.as_ref().unwrap().attempt;
    for _ in 0..4 * u32::from(attempt == Attempt::Waiting) {
        script.advance_time(SECOND * 2);
        script.receive(ServerMessage::Waiting);
    }
    close_connection(script, ErrorCode::StreamLost, 250, other_urls);
    attempt
}

#[test]
fn during_a_database_failover_the_device_waits_on_its_best_node() {
    // The other two nodes are known only from refusals.
    let mut script = Script::open_with(|config| config.urls = vec!["ws://a".into()]);
    for round in 0..5 {
        let attempts = [
            refuse_for_lost_stream(&mut script, "ws://a", &["ws://b", "ws://c"]),
            refuse_for_lost_stream(&mut script, "ws://b", &["ws://a", "ws://c"]),
            refuse_for_lost_stream(&mut script, "ws://c", &["ws://a", "ws://b"]),
        ];
        let expected = if round == 0 { Attempt::Ordinary } else { Attempt::Waiting };
        assert_eq!(attempts, [expected, Attempt::Fallback, Attempt::Fallback]);
    }
}

#[test]
fn the_device_waits_on_its_second_node_if_the_best_one_is_down_too() {
    let mut script = Script::open();
    for _ in 0..5 {
        assert_eq!(script.get_url(), Some("ws://a"));
        script.disconnect();
        while refuse_for_lost_stream(&mut script, "ws://b", &[]) != Attempt::Waiting {}
    }
}

#[test]
fn a_node_that_only_refusals_name_keeps_its_backoff() {
    let mut script = Script::open_with(|config| config.urls = vec!["ws://a".into()]);
    for other_urls in [["ws://b", "ws://c"], ["ws://a", "ws://c"], ["ws://a", "ws://b"]] {
        script.connect();
        close_connection(&mut script, ErrorCode::Unavailable, 250, &other_urls);
    }
    assert_eq!(script.get_url(), None);
}

#[test]
fn a_restarted_device_dials_its_last_node_unless_its_urls_have_changed() {
    let mut script = Script::start(&[]);
    let urls = vec!["ws://c".into()];
    script.receive(ServerMessage::Welcome {
        urls,
        database_id: Default::default(),
        partial_transfers: vec![],
    });
    script.reopen(&[]);
    assert_eq!(script.get_url(), Some("ws://c"));

    script.config.urls = vec!["ws://d".into()];
    script.reopen(&[]);
    script.disconnect();
    script.advance_time(SECOND);
    assert_eq!(script.get_url(), Some("ws://d"));
}

#[test]
fn a_device_configured_for_tls_ignores_plaintext_urls() {
    let mut script = Script::open_with(|config| config.urls = vec!["wss://a".into()]);
    script.connect();
    close_connection(&mut script, ErrorCode::Redirect, 0, &["ws://b", "wss://c"]);
    assert_eq!(script.get_url(), Some("wss://c"));
}

#[test]
fn an_expired_token_pauses_dialling_until_it_is_replaced() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.take_part(1);
    close_connection(&mut script, ErrorCode::TokenExpired, 0, &[]);
    script.advance_time(SECOND * 9);
    assert_eq!(
        (script.get_status().connection, script.get_url()),
        (ConnectionStatus::TokenRequired, None)
    );

    let token = create_token(json!({"exp": 2}));
    script.request(Request::SetToken(token.clone())).unwrap();
    assert_eq!(filter_pushes(script.connect()).len(), 1);
    assert_eq!(script.hello.as_ref().unwrap().token, token);
    assert_eq!(script.get_rows("stock"), [(1, 4)]);
}

#[test]
fn revocation_leaves_no_confirmed_value_in_any_file_and_the_writes_still_show_afterwards() {
    const QUANTITY: i64 = 987_654_321;
    let count_files_with_quantity = |script: &Script| {
        let value = &encode_entry(&(1, QUANTITY))[2..];
        let files = std::fs::read_dir(script.config.store_path.parent().unwrap()).unwrap();
        let contents = files.map(|file| std::fs::read(file.unwrap().path()).unwrap());
        contents.filter(|bytes| bytes.windows(value.len()).any(|window| window == value)).count()
    };
    let mut script = Script::start(&[("stock", &[(1, QUANTITY), (2, QUANTITY)])]);
    // The first write expires, which leaves its image in a free part of the file.
    script.take_part(2);
    script.receive_checkpoint(&[1], Vec::new(), &["stock"]);
    script.set_online(false);
    script.advance_time(DAY * 8);
    script.take_part(1);
    script.reconnect();
    assert!(count_files_with_quantity(&script) >= 2);

    close_connection(&mut script, ErrorCode::Revoked, 0, &[]);
    script.take_part(1);
    assert_eq!(count_files_with_quantity(&script), 0);

    assert_eq!(filter_pushes(script.reconnect())[0].mutations.len(), 2);
    script.receive_checkpoint(&[1], vec![script.create_replacement("stock", &[(1, 9)])], &[]);
    assert_eq!(script.get_rows("stock"), [(1, 7)]);
}

#[test]
fn revocation_wipes_confirmed_data_and_keeps_writes() {
    let mut script = Script::start(&[("stock", &[(1, 5)]), ("depots", &[(7, 7)])]);
    script.unsubscribe("depots");
    script.take_part(1);
    close_connection(&mut script, ErrorCode::Revoked, 0, &[]);
    assert_eq!(
        (script.get_rows("stock"), &script.get_result("stock").status),
        (vec![], &QueryStatus::Loading)
    );
    script.reopen(&["stock", "depots"]);
    assert_eq!((script.get_rows("stock"), script.get_rows("depots")), (vec![], vec![]));
    assert_eq!(script.get_status().pending_write_count, 1);
}

#[test]
fn a_result_that_has_expired_without_a_notification_keeps_its_expiration() {
    let mut script = Script::start(&[("stock", &[])]);
    script.run(|device, mut now| {
        (now.monotonic, now.unix_ms) = (now.monotonic + SECOND * 5, now.unix_ms + 5000);
        device.poll_action(now);
        let expirations = Vec::from_iter(device.list_expirations().into_values());
        assert!(matches!(expirations[..], [own] if own.deadline <= now.monotonic));
    });
}
