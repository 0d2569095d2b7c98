//! Verifying and storing checkpoints, and the status of a query.

use crate::script::*;

#[test]
fn a_query_is_loading_then_current_then_stale_with_its_age() {
    let mut script = Script::start(&[("stock", &[])]);
    script.advance_time(SECOND * 2);
    script.receive_confirmation(SECOND);
    let confirmed_at_ms = script.now.unix_ms - 1000;
    script.advance_time(SECOND);
    script.disconnect();
    let states: Vec<_> = script
        .get_changes("stock")
        .iter()
        .map(|c| (c.result.status.clone(), c.result.is_complete))
        .collect();
    let stale = QueryStatus::Stale { confirmed_at_ms };
    assert_eq!(
        states,
        [(QueryStatus::Loading, false), (QueryStatus::Current, true), (stale, true)]
    );
}

#[test]
fn a_query_that_a_checkpoint_omits_keeps_its_overlay_and_is_stale() {
    let mut script = Script::start(&[("stock", &[(1, 5)]), ("low_stock", &[(1, 5)])]);
    script.take_part(1);
    script.receive_checkpoint(&[1], vec![script.create_delta("stock", &[(1, 5)], &[(1, 4)])], &[]);
    assert!(matches!(script.get_result("low_stock").status, QueryStatus::Stale { .. }));
    script.reopen(&["stock", "low_stock"]);
    assert_eq!(
        (script.get_result("stock").watermark, script.get_result("low_stock").watermark),
        (1, 0)
    );
    for name in ["stock", "low_stock"] {
        assert_eq!(script.get_history(name), [[(1, 5)], [(1, 4)]]);
    }
}

#[test]
fn a_checkpoint_applies_at_once_and_retains_only_the_written_row() {
    let mut script = Script::start(&[("low_stock", &[(1, 5), (2, 5)]), ("depots", &[])]);
    script.take_part(1);
    let updates = vec![
        script.create_delta("low_stock", &[(1, 5), (2, 5)], &[(2, 6)]),
        script.create_delta("depots", &[], &[(7, 7)]),
    ];
    script.receive_checkpoint(&[0], updates, &[]);
    assert_eq!(script.get_rows("low_stock"), [(1, 4), (2, 6)]);
    assert_eq!(script.get_rows("depots"), [(7, 7)]);
    assert_eq!(script.get_result("low_stock").status, QueryStatus::Current);

    script.receive_checkpoint(&[1], vec![], &["low_stock", "depots"]);
    assert_eq!(script.get_rows("low_stock"), [(2, 6)]);
}

#[test]
fn an_update_that_fails_verification_is_requested_again_and_clears_nothing() {
    let cases: [fn(&Script) -> MembershipUpdate; 6] = [
        |script| script.create_delta("stock", &[(9, 9)], &[]),
        |script| MembershipUpdate {
            digest: Digest::default(),
            ..script.create_delta("stock", &[(1, 5)], &[])
        },
        |script| script.create_update("stock", MembershipChange::Replace(vec![]), &[(1, 5)]),
        |script| {
            script.create_update("stock", MembershipChange::Replace(vec![vec![255].into()]), &[])
        },
        |script| {
            script.create_update(
                "stock",
                MembershipChange::Reconcile { removed_indexes: vec![0], entries: vec![] },
                &[],
            )
        },
        |script| MembershipUpdate {
            is_exhaustive: false,
            ..script.create_replacement("stock", &[])
        },
    ];
    for create_update in cases {
        let mut script = Script::start(&[("stock", &[(1, 5)]), ("depots", &[])]);
        let (old_id, late_update) =
            (script.subscriptions["stock"].id, script.create_replacement("stock", &[]));
        script.receive_checkpoint(
            &[0],
            vec![create_update(&script), script.create_replacement("depots", &[(7, 7)])],
            &[],
        );
        assert_eq!(script.get_rows("depots"), [(7, 7)]);
        assert!(script.sent.contains(&ClientMessage::Unsubscribe(vec![old_id])));
        assert_ne!(script.subscriptions["stock"].id, old_id);
        assert_eq!(script.subscriptions["stock"].digest, None);

        script.receive_checkpoint(&[0], vec![late_update], &[]);
        script.receive_checkpoint(&[0], vec![script.create_replacement("stock", &[(1, 6)])], &[]);
        assert_eq!(script.get_history("stock"), [[(1, 5)], [(1, 6)]]);
    }
}

#[test]
fn a_query_without_a_membership_is_never_unchanged() {
    let mut script = Script::start(&[]);
    script.subscribe("stock");
    script.receive_checkpoint(&[0], vec![], &["stock"]);
    assert_eq!(script.get_result("stock").status, QueryStatus::Loading);
}

#[test]
fn a_reconciliation_changes_only_the_entries_that_differ() {
    let rows = [(1, 5), (2, 5), (3, 5)];
    let mut script = Script::start(&[("stock", &rows)]);
    script.reconnect();
    script.receive(ServerMessage::RequestSummary(vec![script.subscriptions["stock"].id]));
    let Some(ClientMessage::Summary { short_hashes, .. }) = script.sent.pop() else {
        panic!("no summary")
    };
    let find_index = |row| {
        short_hashes.iter().position(|&hash| hash == get_short_hash(&encode_entry(row))).unwrap()
            as u32
    };
    let change = MembershipChange::Reconcile {
        removed_indexes: vec![find_index(&rows[0]), find_index(&rows[2])],
        entries: vec![encode_entry(&(3, 6)), encode_entry(&(4, 5))],
    };
    script.receive_checkpoint(
        &[0],
        vec![script.create_update("stock", change, &[(2, 5), (3, 6), (4, 5)])],
        &[],
    );
    let diff = script.get_changes("stock").last().unwrap().compute_diff();
    assert_eq!(diff, Diff { removed: vec![0], added: vec![2], changed: vec![(2, 1)] });
    script.reopen(&["stock"]);
    assert_eq!(script.get_rows("stock"), [(2, 5), (3, 6), (4, 5)]);
}

#[test]
fn a_failed_query_keeps_its_rows_loses_rejected_writes_and_subscribes_again() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.take_part(1);
    let id = script.subscriptions["stock"].id;
    script.receive(ServerMessage::SubscriptionError {
        id,
        error: create_error(ErrorCode::QueryFailed, 3000),
    });
    assert_eq!(
        script.get_result("stock").status,
        QueryStatus::Error { message: "QueryFailed".into() }
    );
    let rejections = vec![script.create_rejection(0, 1)];
    script.receive(ServerMessage::Checkpoint(Checkpoint {
        rejections,
        ..script.create_checkpoint(&[1])
    }));

    script.advance_time(SECOND * 2);
    assert_eq!(script.subscriptions["stock"].id, id);
    script.advance_time(SECOND);
    assert_ne!(script.subscriptions["stock"].id, id);
    script.reopen(&["stock"]);
    assert_eq!(script.get_history("stock"), [[(1, 5)], [(1, 4)], [(1, 5)]]);
}

#[test]
fn a_failed_query_subscribes_at_once_when_the_schema_has_changed() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    let id = script.subscriptions["stock"].id;
    let error = create_error(ErrorCode::QueryFailed, 60_000);
    script.receive(ServerMessage::SubscriptionError { id, error });
    assert_eq!(script.subscriptions["stock"].id, id);
    script.receive(ServerMessage::RetryQueries);
    assert_ne!(script.subscriptions["stock"].id, id);
}

#[test]
fn a_truncated_checkpoint_changes_nothing() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    let updates = vec![script.create_replacement("stock", &[(2, 5), (3, 5)])];
    let frame = encode_server_frame(&[ServerMessage::Checkpoint(Checkpoint {
        updates,
        ..script.create_checkpoint(&[0])
    })]);
    for length in (0..frame.len()).filter(|&length| length != 3) {
        script.receive_frame(&frame[..length]);
        assert!(script.get_status().last_error.unwrap().contains("malformed"));
        script.reconnect();
    }
    assert_eq!(script.get_history("stock"), [[(1, 5)]]);
}

#[test]
fn a_result_is_current_for_five_seconds_from_the_time_of_its_data_whatever_the_wall_clock_does() {
    let mut script = Script::start(&[("stock", &[]), ("low_stock", &[])]);
    let started_at_ms = script.now.unix_ms;
    let behind = vec![script.subscriptions["low_stock"].id];
    for _ in 0..2 {
        script.advance_time(SECOND * 2);
        let (time_ms, behind) = (script.get_time_ms(), behind.clone());
        script.receive(ServerMessage::Confirmation(Confirmation { time_ms, behind, sets: vec![] }));
    }
    script.advance_time(SECOND);
    assert_eq!(script.get_result("stock").status, QueryStatus::Current);
    assert_eq!(
        script.get_result("low_stock").status,
        QueryStatus::Stale { confirmed_at_ms: started_at_ms }
    );

    script.now.unix_ms -= 30 * DAY.as_millis() as u64;
    for _ in 0..3 {
        script.advance_time(SECOND * 3);
        script.receive(ServerMessage::Heartbeat);
    }
    script.receive_confirmation(SECOND * 6);
    let confirmed_at_ms = script.now.unix_ms - 6000;
    assert_eq!(script.get_result("stock").status, QueryStatus::Stale { confirmed_at_ms });
    script.receive_confirmation(SECOND * 4);
    assert_eq!(script.get_result("stock").status, QueryStatus::Current);
}

#[test]
fn a_result_has_its_true_time_after_a_hello_that_waited_in_the_uplink() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    let previous_status = QueryStatus::Stale { confirmed_at_ms: script.now.unix_ms };
    script.set_online(false);
    script.set_online(true);
    script.open_connection();
    for _ in 0..4 {
        script.advance_time(SECOND * 2);
        script.receive(ServerMessage::Waiting);
    }
    let confirmed_at_ms = script.now.unix_ms;
    script.receive_welcome();
    assert_eq!(script.sent, [ClientMessage::Heartbeat { time_ms: 8000 }]);
    let updates = vec![script.create_replacement("stock", &[(1, 6)])];
    let checkpoint = Checkpoint { time_ms: 0, updates, ..script.create_checkpoint(&[0]) };
    script.receive(ServerMessage::Checkpoint(checkpoint));
    script.advance_time(SECOND * 2);
    assert_eq!(script.get_rows("stock"), [(1, 5)]);
    assert_eq!(script.get_result("stock").status, previous_status);

    script.receive(ServerMessage::ClockReading { device_time_ms: 8000, time_ms: 0 });
    assert_eq!(script.get_rows("stock"), [(1, 6)]);
    assert_eq!(script.get_result("stock").status, QueryStatus::Current);
    script.set_online(false);
    assert_eq!(script.get_result("stock").status, QueryStatus::Stale { confirmed_at_ms });
}

#[test]
fn an_unchanged_result_has_its_age_after_a_restart() {
    for (is_closed, error_ms_max) in [(true, 0), (false, 10_000)] {
        let mut script = Script::start(&[("stock", &[(1, 5)])]);
        for _ in 0..50 {
            script.advance_time(SECOND * 2);
            script.receive_confirmation(SECOND);
        }
        let expected_ms = script.now.unix_ms - 1000;
        if is_closed {
            script.set_online(false);
        }
        script.reopen(&["stock"]);
        let QueryStatus::Stale { confirmed_at_ms } = script.get_result("stock").status else {
            panic!("expected a stale result");
        };
        assert!((expected_ms - error_ms_max..=expected_ms).contains(&confirmed_at_ms));
    }
}

#[test]
fn a_result_is_stale_after_a_sleep_that_the_monotonic_clock_did_not_count() {
    let mut script = Script::start(&[("stock", &[])]);
    let confirmed_at_ms = script.now.unix_ms;
    script.now.unix_ms += 3_600_000;
    script.receive_confirmation(std::time::Duration::ZERO);
    assert_eq!(script.get_result("stock").status, QueryStatus::Stale { confirmed_at_ms });
}

#[test]
fn a_checkpoint_waits_once_for_a_list_that_shows_a_backlog() {
    for is_list_late in [false, true] {
        let mut script =
            Script::start(&[("stock", &[(1, 100)]), ("low_stock", &[]), ("depots", &[])]);
        (0..40).for_each(|_| script.take_part(1));
        let update = script.create_replacement("stock", &[(1, 80)]);
        script.receive_checkpoint(&[20], vec![update], &[]);
        assert_eq!(script.get_status().watermark, 0);
        match is_list_late {
            true => script.advance_time(SECOND),
            false => script.receive_checkpoint(&[20], Vec::new(), &["stock", "low_stock"]),
        }
        assert_eq!(script.get_status().watermark, 20);

        let update = script.create_replacement("stock", &[(1, 79)]);
        script.receive_checkpoint(&[21], vec![update], &[]);
        assert_eq!(script.get_status().watermark, if is_list_late { 21 } else { 20 });
        assert_eq!(script.get_rows("stock"), [(1, 60)]);
    }
}

#[test]
fn a_checkpoint_waits_up_to_a_second_for_the_rest_of_a_backlog() {
    let mut script = Script::start(&[("stock", &[(1, 100)])]);
    (0..60).for_each(|_| script.take_part(1));
    script.reconnect();
    let receive_verdicts = |script: &mut Script, sequence: u64| {
        let update = script.create_replacement("stock", &[(1, 100 - sequence as i64)]);
        script.receive_checkpoint(&[sequence], vec![update], &[]);
        script.get_status().watermark
    };
    assert_eq!(receive_verdicts(&mut script, 10), 0);
    script.advance_time(SECOND);
    assert_eq!(script.get_status().watermark, 10);
    assert_eq!(receive_verdicts(&mut script, 30), 10);
    assert_eq!(receive_verdicts(&mut script, 60), 60);
    assert_eq!(script.get_rows("stock"), [(1, 40)]);
}

#[test]
fn checkpoints_that_arrive_together_are_stored_in_one_step_also_before_a_malformed_frame() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    let [first, second] = [6, 7].map(|quantity| {
        let updates = vec![script.create_replacement("stock", &[(1, quantity)])];
        let checkpoint = Checkpoint { updates, ..script.create_checkpoint(&[0]) };
        encode_server_frame(&[ServerMessage::Checkpoint(checkpoint)])
    });
    script.receive_frames(&[first, second, vec![2]]);
    assert_eq!(script.get_history("stock"), [[(1, 5)], [(1, 7)]]);
    assert!(script.get_status().last_error.unwrap().contains("malformed"));
}

/// Runs a node for 20 s that sends confirmations with `behind`. Returns whether the device has subscribed again.
fn run_confirmations(
    script: &mut Script,
    behind: &[SubscriptionId],
    answers_heartbeats: bool,
) -> bool {
    let first_id = script.subscriptions["low_stock"].id;
    for _ in 0..10 {
        script.advance_time(SECOND * 2);
        let time_ms = script.get_time_ms();
        let read_messages = if answers_heartbeats { script.sent.split_off(0) } else { Vec::new() };
        for message in read_messages {
            if let ClientMessage::Heartbeat { time_ms: device_time_ms } = message {
                script.receive(ServerMessage::ClockReading { device_time_ms, time_ms });
            }
        }
        // Without an answer, the node's clock cannot show that the uplink has stalled either.
        let time_ms = if answers_heartbeats { time_ms } else { 0 };
        let behind = behind.to_vec();
        script.receive(ServerMessage::Confirmation(Confirmation {
            time_ms,
            behind,
            sets: Vec::new(),
        }));
    }
    script.subscriptions["low_stock"].id != first_id
}

#[test]
fn a_subscription_that_the_node_lacks_is_repeated_on_the_same_connection() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    let (links, stock_id) = (script.links.clone(), script.subscriptions["stock"].id);
    script.subscribe("low_stock");
    let id = script.subscriptions["low_stock"].id;
    assert!(
        !run_confirmations(&mut script, &[id], true),
        "the node has it, and waits for its rows"
    );
    assert!(!run_confirmations(&mut script, &[], false), "it may still be on its way");
    assert!(run_confirmations(&mut script, &[], true));
    let update = script.create_replacement("low_stock", &[(1, 5)]);
    script.receive_checkpoint(&[0], vec![update], &["stock"]);
    assert_eq!(script.get_result("low_stock").status, QueryStatus::Current);
    assert!(!run_confirmations(&mut script, &[], true));
    assert_eq!((&script.links, script.subscriptions["stock"].id), (&links, stock_id));
}
