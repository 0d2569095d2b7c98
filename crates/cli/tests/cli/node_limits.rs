//! Malformed input, and the limits on one device.

use std::num::NonZeroU32;

use muster_plan::{DefinitionId, Value};
use muster_protocol::*;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};

use crate::harness::*;

const JOBS: &str = "my_open_jobs_by_priority";

fn encode_frame(messages: &[ClientMessage]) -> Message {
    Message::binary(encode_client_frame(messages))
}

#[test]
fn malformed_or_oversized_frame_gets_an_error_and_affects_no_other_device() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(2, &[JOBS]);
    let hello = create_hello(&cluster.create_token(1, json!({})), Vec::new());
    let after_hello = |message| encode_frame(&[ClientMessage::Hello(hello.clone()), message]);
    let subscription = create_subscription(7, JOBS, &[]);
    let many_streams = Hello { streams: vec![hello.streams[0]; 1001], ..hello.clone() };
    let (malformed, limit) = (ErrorCode::MalformedMessage, ErrorCode::LimitExceeded);
    for (frame, code, expected) in [
        (Message::text("hello"), malformed, "binary frame"),
        (Message::binary(vec![]), malformed, "only 0 bytes"),
        (Message::binary(vec![0xff, 0xff, 0]), ErrorCode::UnsupportedVersion, "version 65535"),
        (
            Message::binary([&encode_client_frame(&[])[..], &[0xff; 9]].concat()),
            malformed,
            "Hello first",
        ),
        (Message::binary(vec![0; (8 << 20) + 1]), limit, "8388608 bytes"),
        (after_hello(ClientMessage::RefreshToken("x".repeat(100 << 20))), limit, "8388608 bytes"),
        (encode_frame(&[ClientMessage::Heartbeat { time_ms: 0 }]), malformed, "Hello first"),
        (encode_frame(&[ClientMessage::Hello(many_streams)]), limit, "1000 streams"),
        (after_hello(ClientMessage::Hello(hello.clone())), malformed, "twice"),
        (after_hello(ClientMessage::AcknowledgeCheckpoint), malformed, "acknowledged more"),
        (after_hello(ClientMessage::Subscribe(vec![subscription; 2])), malformed, "id 7 is in use"),
        (
            after_hello(create_push(0, 1, vec![PushedMutation::Tombstone; 1 << 20])),
            malformed,
            "65536 items",
        ),
        (after_hello(create_push(0, 0, Vec::new())), malformed, "sequence"),
        (after_hello(create_push(0, u64::MAX, Vec::new())), malformed, "sequence"),
        (
            after_hello(create_push(0, 1, vec![PushedMutation::Tombstone; 1001])),
            limit,
            "1001 mutations",
        ),
    ] {
        let mut connection = RawConnection::connect(cluster.nodes[0].config.listen);
        connection.send_frame(frame);
        let error = connection.receive_close();
        assert_eq!(error.code, code, "{error}");
        assert_contains(&error.message, expected);
    }
    device.start_job(6);
    cluster.wait_until_settled(&mut device);
    wait_until("only one session is left", || {
        cluster.nodes[0].read_metric("muster_sessions") == 1.0
    });
}

/// The test above has what exceeds these limits.
#[test]
fn frames_at_the_limits_are_served() {
    let cluster = Cluster::start(1);
    let mut hello = create_hello(&cluster.create_token(1, json!({})), Vec::new());
    let create_stream = |number: u128| StreamState {
        stream_id: StreamId(number.to_be_bytes()),
        ..hello.streams[0]
    };
    let streams = Vec::from_iter((1..1000).map(create_stream));
    hello.streams.extend(streams);
    let mut connection = RawConnection::open(&cluster.nodes[0], hello);
    assert_eq!(connection.receive_checkpoint().sequences.len(), 1000);
    let reply = connection.push(1, vec![PushedMutation::Tombstone; 1000]);
    assert!(matches!(reply, PushReply::Committed(cursor) if cursor.sequence == 1000), "{reply:?}");
    let body = "x".repeat((1 << 20) - 256);
    let notes = Vec::from_iter((1..=8).map(|number| create_pushed_note(number, 1, &body)));
    let reply = connection.push(1001, notes);
    assert!(matches!(reply, PushReply::Committed(cursor) if cursor.sequence == 1008), "{reply:?}");
    // Each has reached Wicklow's constraint on the length of a note.
    assert_eq!(cluster.run_sql("SELECT count(*) FROM muster.rejections WHERE code = '23514'"), "8");
}

#[test]
fn bad_subscription_fails_alone() {
    let cluster = Cluster::start(1);
    let valid = create_subscription(0, JOBS, &[]);
    let hello = create_hello(&cluster.create_token(1, json!({})), Vec::new());
    let mut connection = RawConnection::open(&cluster.nodes[0], hello);
    let list_sites = |value| create_subscription(0, "depot_sites_by_name", &[value]);
    let invalid = ErrorCode::InvalidArguments;
    for (subscription, code) in [
        (
            Subscription { definition: DefinitionId([9; 8]), ..valid.clone() },
            ErrorCode::UnknownDefinition,
        ),
        (Subscription { arguments: vec![0xff; 3].into(), ..valid.clone() }, invalid),
        (list_sites(Value::Int(1)), invalid),
        (list_sites(Value::Unknown), invalid),
        (list_sites(Value::Text("a\0".into())), invalid),
        (list_sites(Value::Text("a".repeat(70_000).into())), ErrorCode::LimitExceeded),
    ] {
        connection.send_message(ClientMessage::Subscribe(vec![subscription]));
        assert_eq!(connection.receive_subscription_error().1.code, code);
    }
    let subscriptions = (0..=1000).map(|id| Subscription { id, ..valid.clone() }).collect();
    connection.send_message(ClientMessage::Subscribe(subscriptions));
    let (id, error) = connection.receive_subscription_error();
    assert_eq!((id, error.code), (1000, ErrorCode::LimitExceeded));
    connection.receive_update(999);
}

#[test]
fn mutation_that_can_never_run_is_rejected_and_an_unknown_one_waits() {
    let cluster = Cluster::start(1);
    let hello = create_hello(&cluster.create_token(1, json!({})), Vec::new());
    let mut connection = RawConnection::open(&cluster.nodes[0], hello);
    let definition = WICKLOW.find_mutation("create_note").unwrap().id;
    let mutations = vec![
        PushedMutation::Run { definition, parameters: vec![0xff].into() },
        PushedMutation::Run { definition, parameters: vec![].into() },
        create_pushed_note(1, 1, &"x".repeat(2 << 20)),
        create_pushed_note(2, 1, "Before"),
        PushedMutation::Run { definition: DefinitionId([9; 8]), parameters: vec![].into() },
        create_pushed_note(3, 1, "After"),
    ];
    let PushReply::Waiting(wait) = connection.push(1, mutations) else { panic!("expected a wait") };
    assert_eq!((wait.cursor.sequence, &*wait.code), (5, "unknown_definition"));
    assert_eq!(cluster.run_sql("SELECT sequence FROM muster.write_streams"), "4");
    assert_eq!(cluster.run_sql("SELECT body FROM notes"), "Before");
    let codes = cluster.run_sql("SELECT code FROM muster.rejections ORDER BY sequence");
    assert_eq!(codes, "invalid_arguments\ninvalid_arguments\nlimit_exceeded");
}

#[test]
fn rates_limit_a_subject_across_its_connections_and_no_other() {
    let mut cluster = Cluster::start(0);
    cluster.add_node(|config| {
        config.limits.subject_subscriptions_per_s = NonZeroU32::MIN;
        config.limits.subject_mutations_per_s = NonZeroU32::MIN;
        config.limits.subject_messages_per_s = NonZeroU32::MIN;
    });
    let open = |technician_id, subscription_count| {
        let subscriptions = (0..subscription_count).map(|id| create_subscription(id, JOBS, &[]));
        let hello =
            create_hello(&cluster.create_token(technician_id, json!({})), subscriptions.collect());
        RawConnection::open(&cluster.nodes[0], hello)
    };
    // Each request takes the whole burst, which refills in 20 s.
    open(1, 30).receive_update(0);
    let error = open(1, 30).receive_close();
    assert_contains(&error.message, "1 subscriptions per second");
    assert!(error.retry_after_ms >= 1000);

    let mut connection = open(2, 0);
    let tombstones = vec![PushedMutation::Tombstone; 30];
    assert!(matches!(connection.push(1, tombstones.clone()), PushReply::Committed(_)));
    let PushReply::Retry(error) = connection.push(31, tombstones) else { panic!("expected Retry") };
    assert_contains(&error.message, "1 mutations per second");

    let mut connection = open(3, 0);
    (0..2).for_each(|_| {
        connection.send_frame(encode_frame(&vec![ClientMessage::Heartbeat { time_ms: 0 }; 30]))
    });
    assert_contains(&connection.receive_close().message, "1 messages per second");
}

#[test]
fn connections_are_limited_per_subject_and_per_node() {
    let mut cluster = Cluster::start(0);
    cluster.add_node(|config| {
        config.limits.subject_connection_count_max = 1;
        config.limits.connection_count_max = 2;
    });
    let open = |technician_id, device_number| {
        let hello = create_hello(&cluster.create_token(technician_id, json!({})), Vec::new());
        RawConnection::open(
            &cluster.nodes[0],
            Hello { device_id: DeviceId([device_number; 16]), ..hello },
        )
    };
    let mut half_open = open(1, 1);
    half_open.receive_checkpoint();
    assert_contains(&open(1, 2).receive_close().message, "the subject has 1 connections");

    let mut replacement = open(1, 1);
    replacement.receive_checkpoint();
    assert_eq!(half_open.receive_close().code, ErrorCode::LimitExceeded);

    let mut second = open(2, 1);
    second.receive_checkpoint();
    let error = open(3, 1).receive_close();
    assert_eq!(error.code, ErrorCode::Overloaded);
    assert!(error.retry_after_ms > 0);
}

#[test]
fn unfinished_frames_without_a_token_take_bounded_memory_and_keep_no_device_out() {
    let mut cluster = Cluster::start(0);
    cluster.add_node(|config| config.limits.push_memory_mb = 16);
    // Their budget is half of that, and each of these leaves 5 MB of a frame unfinished.
    let _connections = [(); 2].map(|()| {
        let mut connection = RawConnection::connect(cluster.nodes[0].config.listen);
        connection.send_frame(Message::Frame(Frame::message(
            vec![0; 5 << 20],
            OpCode::Data(Data::Binary),
            false,
        )));
        connection
    });
    let refusals = r#"muster_refusals_total{code="Overloaded"}"#;
    wait_until("a connection is refused", || cluster.nodes[0].read_metric(refusals) >= 1.0);
    cluster.start_device(1, &[JOBS]);
}

#[test]
fn subject_whose_views_fill_the_node_is_suspended_and_others_are_served() {
    let mut cluster = Cluster::start(0);
    cluster.run_sql(LARGE_SITES_SQL);
    cluster.add_node(|config| {
        (config.limits.view_memory_mb, config.limits.subject_view_memory_mb) = (2, 1)
    });
    let mut device = cluster.start_device(2, &[JOBS]);
    let list_sites =
        |id| create_subscription(id, "depot_sites_by_name", &[Value::Text(id.to_string().into())]);
    let hello =
        create_hello(&cluster.create_token(1, json!({})), (0..20).map(list_sites).collect());
    // The second connection is refused before it can subscribe.
    for _ in 0..2 {
        let error = RawConnection::open(&cluster.nodes[0], hello.clone()).receive_close();
        assert_contains(&error.message, "more than 1 MB");
    }
    device.subscribe("depot_sites_by_name", json!({"name_start": "S"}));
    cluster.wait_until_settled(&mut device);
}

#[test]
fn push_whose_arrays_grow_when_decoded_is_applied_in_parts_within_the_budget() {
    let mut cluster = Cluster::start(0);
    cluster.add_node(|config| config.limits.push_memory_mb = 16);
    let hello = create_hello(&cluster.create_token(1, json!({})), Vec::new());
    let mut connection = RawConnection::open(&cluster.nodes[0], hello);
    // Each has 250 kB in the frame and 10 MB in memory.
    let notes = [1, 2].map(|number| {
        let mut arguments = get_note_arguments(number, 1, "Photos");
        arguments["photo_keys"] = json!(vec![""; 250_000]);
        encode_note(&arguments, 1)
    });
    let PushReply::Retry(error) = connection.push(1, notes.to_vec()) else {
        panic!("expected Retry")
    };
    assert_eq!(error.code, ErrorCode::Overloaded);
    assert_eq!(cluster.run_sql("SELECT count(*) FROM notes"), "1");
    assert!(matches!(connection.push(2, notes[1..].to_vec()), PushReply::Committed(_)));
}

#[test]
fn subject_can_have_only_a_few_large_sets_built() {
    let mut cluster = Cluster::start(0);
    cluster.add_node(|config| {
        (config.limits.set_row_count, config.limits.subject_set_count_max) = (100, 2)
    });
    let open = |technician_id, days: std::ops::Range<u32>| {
        let subscribe = |day| Subscription {
            is_large_set: true,
            ..create_subscription(day, "region_service_history", &[Value::Date(day as i32)])
        };
        let hello = create_hello(
            &cluster.create_token(technician_id, json!({})),
            days.map(subscribe).collect(),
        );
        RawConnection::open(&cluster.nodes[0], hello)
    };
    let (id, error) = open(1, 0..3).receive_subscription_error();
    assert_eq!(id, 2);
    assert_contains(&error.message, "2 new large sets");
    open(2, 2..3).receive(|message| matches!(message, ServerMessage::SetData(_)).then_some(()));
}
