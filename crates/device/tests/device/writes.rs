//! Streams, pushes, verdicts and replays.

use crate::script::*;

fn get_ranges(pushes: &[Push]) -> Vec<(u64, usize)> {
    pushes.iter().map(|push| (push.first_sequence, push.mutations.len())).collect()
}

#[test]
fn the_first_flight_has_the_queries_and_the_backlog_of_every_stream() {
    let mut script = Script::start(&[("stock", &[(1, 900)])]);
    script.take_part(1);
    script.reopen(&[]);
    script.reopen(&["stock"]);
    (0..600).for_each(|_| script.take_part(1));
    let first_flight = script.connect();

    let ClientMessage::Hello(hello) = first_flight[0].clone() else { panic!("no Hello") };
    assert_eq!(hello.subscriptions[0].digest, Some(compute_digest(&[(1, 900)])));
    assert_eq!(
        hello.streams.iter().map(|stream| stream.last_sequence).collect::<Vec<_>>(),
        [1, 600]
    );
    let pushes = filter_pushes(first_flight);
    assert_eq!(get_ranges(&pushes), [(1, 1), (1, 500), (501, 100)]);
    assert_eq!((pushes[0].previous, pushes[2].previous), (None, Some(script.get_cursor(0, 1))));
    assert_eq!(script.get_rows("stock"), [(1, 299)]);
}

#[test]
fn the_end_of_a_backlog_is_divided_unless_it_is_from_an_earlier_epoch() {
    let mut script = Script::start(&[("stock", &[(1, 900)])]);
    script.set_online(false);
    (0..400).for_each(|_| script.take_part(1));
    let pushes = filter_pushes(script.reconnect());
    assert_eq!(get_ranges(&pushes), [(1, 128), (129, 128), (257, 144)]);
    let is_continued = |push: &Push| push.dependencies.contains(&Dependency::CONTINUATION);
    assert_eq!(Vec::from_iter(pushes.iter().map(is_continued)), [true, true, false]);
    (0..3).for_each(|_| script.receive(ServerMessage::PushReply(PushReply::OtherEpoch(7))));
    assert_eq!(get_ranges(&script.take_pushes()), [(1, 400)]);
}

#[test]
fn an_unanswered_write_stays_queued_and_visible_for_weeks() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.take_part(1);
    script.take_part(1);
    script.receive(ServerMessage::PushReply(PushReply::Committed(script.get_cursor(0, 1))));
    script.advance_time(SECOND * 3600 * 5);
    script.set_online(false);
    script.advance_time(DAY * 20);
    script.reopen(&["stock"]);
    assert_eq!(get_ranges(&filter_pushes(script.connect())), [(1, 2)]);
    assert_eq!(script.get_history("stock"), [[(1, 5)], [(1, 4)], [(1, 3)]]);
}

#[test]
fn an_acknowledged_write_stays_visible_while_checkpoints_lag_by_a_minute() {
    let mut script = Script::start(&[("stock", &[(1, 5), (2, 0)])]);
    script.take_part(1);
    script.receive(ServerMessage::PushReply(PushReply::Committed(script.get_cursor(0, 1))));
    for quantity in 1..=60 {
        script.advance_time(SECOND);
        let update = script.create_replacement("stock", &[(1, 5), (2, quantity)]);
        script.receive_checkpoint(&[0], vec![update], &[]);
        assert_eq!(script.get_rows("stock"), [(1, 4), (2, quantity)]);
    }
    assert_eq!(script.get_status().pending_write_count, 1);
    let update = script.create_replacement("stock", &[(1, 4), (2, 60)]);
    script.receive_checkpoint(&[1], vec![update], &[]);
    assert_eq!(script.get_status().pending_write_count, 0);
    assert!(script.get_history("stock")[1..].iter().all(|rows| rows[0] == (1, 4)));
}

#[test]
fn a_refused_push_is_repeated_from_the_first_uncommitted_write_and_is_no_rejection() {
    let mut script = Script::start(&[]);
    (0..3).for_each(|_| script.take_part(1));
    assert_eq!(get_ranges(&script.take_pushes()), [(1, 1), (2, 1), (3, 1)]);
    script.receive(ServerMessage::PushReply(PushReply::Committed(script.get_cursor(0, 1))));
    script.receive(ServerMessage::PushReply(PushReply::Retry(create_error(
        ErrorCode::Overloaded,
        1500,
    ))));
    script.receive(ServerMessage::PushReply(PushReply::Behind(script.get_cursor(0, 1))));
    script.take_part(1);
    script.advance_time(SECOND);
    assert_eq!(script.take_pushes(), []);
    script.advance_time(SECOND);
    assert_eq!(get_ranges(&script.take_pushes()), [(2, 3)]);
    assert!(script.get_reports().is_empty());
}

#[test]
fn a_push_of_another_epoch_is_repeated_at_once_with_the_epoch_of_the_reply() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.reopen(&["stock"]);
    script.take_part(1);
    assert_eq!(filter_pushes(script.connect())[0].epoch, u64::MAX);
    script.receive(ServerMessage::PushReply(PushReply::OtherEpoch(7)));
    let pushes = script.take_pushes();
    assert_eq!((get_ranges(&pushes), pushes[0].epoch), (vec![(1, 1)], 7));
}

#[test]
fn a_rejection_of_an_earlier_epoch_than_the_pushes_is_not_reported() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.take_part(1);
    script.receive(ServerMessage::PushReply(PushReply::OtherEpoch(7)));
    let mut checkpoint = script.create_checkpoint(&[1]);
    checkpoint.rejections.push(script.create_rejection(0, 1));
    script.receive(ServerMessage::Checkpoint(checkpoint.clone()));
    assert_eq!((script.get_reports().len(), script.get_url()), (0, Some("ws://b")));

    script.connect();
    checkpoint.position.epoch = 7;
    script.receive(ServerMessage::Checkpoint(checkpoint));
    assert_eq!(script.get_reports().len(), 1);
}

#[test]
fn more_streams_than_one_connection_reports_are_pushed_by_the_next_one() {
    let mut script = Script::open();
    for _ in 0..260 {
        script.take_part(1);
        script.reopen(&[]);
    }
    let mut pushed_streams = Vec::new();
    for _ in 0..2 {
        pushed_streams.extend(filter_pushes(script.connect()).iter().map(|push| push.stream_id));
        let streams = script.hello.clone().unwrap().streams;
        for (index, _) in streams
            .iter()
            .enumerate()
            .filter(|(_, stream)| stream.last_sequence > stream.decided_sequence)
        {
            script.receive(ServerMessage::PushReply(PushReply::Committed(
                script.get_cursor(index, 1),
            )));
        }
        pushed_streams.extend(script.take_pushes().iter().map(|push| push.stream_id));
        assert_eq!(
            pushed_streams.last(),
            streams
                .iter()
                .rfind(|stream| stream.last_sequence == 1)
                .map(|stream| &stream.stream_id)
        );
        script.receive_checkpoint(
            &streams.iter().map(|stream| stream.last_sequence).collect::<Vec<_>>(),
            vec![],
            &[],
        );
    }
    assert_eq!((pushed_streams.len(), script.get_status().pending_write_count), (260, 0));
}

#[test]
fn a_replay_discards_rejected_writes_survives_a_restart_and_holds_the_lists() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    (0..3).for_each(|_| script.take_part(1));
    let (rejections, updates) =
        (vec![script.create_rejection(0, 2)], vec![script.create_replacement("stock", &[(1, 3)])]);
    script.receive(ServerMessage::Checkpoint(Checkpoint {
        rejections,
        updates,
        ..script.create_checkpoint(&[3])
    }));
    script.request(Request::AcknowledgeRejection(2)).unwrap();
    script.events.clear();

    script.receive_checkpoint(&[0], vec![script.create_replacement("stock", &[(1, 5)])], &[]);
    assert!(matches!(script.events[0], Event::Replay { first_mutation_id: 1, mutation_count: 3 }));
    script.reopen(&["stock"]);
    let pushes = filter_pushes(script.connect());
    assert!(pushes[0].replay.is_some());
    let is_discard: Vec<_> = pushes[0]
        .mutations
        .iter()
        .map(|mutation| matches!(mutation, PushedMutation::DiscardCall { .. }))
        .collect();
    assert_eq!(
        (is_discard, script.hello.as_ref().unwrap().streams[0].decided_sequence),
        (vec![false, true, false], 0)
    );

    script.receive_checkpoint(&[1, 0], vec![script.create_replacement("stock", &[(1, 4)])], &[]);
    script.advance_time(SECOND * 2);
    assert_eq!(script.get_history("stock"), [[(1, 3)]]);
    let rejections = vec![script.create_rejection(0, 2), script.create_rejection(0, 3)];
    let unchanged = vec![script.subscriptions["stock"].id];
    script.receive(ServerMessage::Checkpoint(Checkpoint {
        rejections,
        unchanged,
        ..script.create_checkpoint(&[3, 0])
    }));
    assert_eq!(script.get_rows("stock"), [(1, 4)]);
    assert_eq!(
        script.get_reports().iter().map(|report| report.mutation_id).collect::<Vec<_>>(),
        [3]
    );
}

#[test]
fn writes_that_expired_before_a_restore_are_reported_as_lost() {
    let mut script = Script::start(&[]);
    for sequence in 1..=2 {
        script.take_part(1);
        script.receive_checkpoint(&[sequence], vec![], &[]);
        script.set_online(false);
        script.advance_time(DAY * 4);
        script.reconnect();
    }
    script.receive_checkpoint(&[0], vec![], &[]);
    assert!(script.get_reports().is_empty(), "the database may be a copy");
    let pushes = filter_pushes(script.connect());
    assert!(matches!(
        pushes[0].mutations[..],
        [PushedMutation::Tombstone, PushedMutation::Run { .. }]
    ));
    let rejections = vec![Rejection { code: "lost".into(), ..script.create_rejection(0, 1) }];
    script.receive(ServerMessage::Checkpoint(Checkpoint {
        rejections,
        ..script.create_checkpoint(&[2])
    }));
    let report = script.get_reports()[0];
    assert!(report.code == "lost" && report.reason.contains("1 to 1"), "{report:?}");
}

#[test]
fn a_store_from_a_backup_ignores_the_verdicts_of_writes_that_it_never_had() {
    let mut script = Script::start(&[]);
    script.take_part(1);
    script.reopen(&[]);
    script.take_part(1);
    script.connect();
    let rejections = vec![script.create_rejection(0, 2)];
    script.receive(ServerMessage::Checkpoint(Checkpoint {
        rejections,
        ..script.create_checkpoint(&[9, 0])
    }));
    let status = script.get_status();
    assert_eq!((status.watermark, status.pending_write_count, status.rejection_count), (1, 1, 0));
}
