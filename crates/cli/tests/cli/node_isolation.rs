//! A device that sends what the SDK never would gets nothing of another's.

use muster_plan::{Value, decode_row};
use muster_protocol::*;

use crate::harness::*;

const JOBS: &str = "my_open_jobs_by_priority";

/// The entries that an update adds.
fn decode_entries(update: &MembershipUpdate) -> Vec<Vec<Value>> {
    let (MembershipChange::Replace(entries) | MembershipChange::Reconcile { entries, .. }) =
        &update.change
    else {
        panic!("expected whole entries, got {update:?}");
    };
    entries.iter().map(|entry| decode_row(entry).unwrap()).collect()
}

fn open_connection(
    cluster: &Cluster,
    technician_id: u64,
    subscriptions: Vec<Subscription>,
) -> RawConnection {
    let token = cluster.create_token(technician_id, json!({}));
    RawConnection::open(&cluster.nodes[0], create_hello(&token, subscriptions))
}

#[test]
fn arguments_cannot_replace_claims() {
    let cluster = Cluster::start(1);
    let mut connection =
        open_connection(&cluster, 2, vec![create_subscription(0, JOBS, &[Value::Int(1)])]);
    assert_eq!(connection.receive_subscription_error().1.code, ErrorCode::InvalidArguments);

    let text = Value::Text("' OR true; DROP TABLE sites CASCADE --".into());
    let subscription = create_subscription(1, "depot_sites_by_name", &[text]);
    connection.send_message(ClientMessage::Subscribe(vec![subscription]));
    let sites = decode_entries(&connection.receive_update(1));
    assert_eq!(sites.iter().map(|site| &site[0]).collect::<Vec<_>>(), [&Value::Int(3)]);

    let token = cluster.create_token(2, json!({"technician_id": null, "depot_id": "3 OR true"}));
    let queries =
        vec![create_subscription(0, JOBS, &[]), create_subscription(1, "depot_jobs_at_risk", &[])];
    let mut connection = RawConnection::open(&cluster.nodes[0], create_hello(&token, queries));
    assert_eq!(connection.receive_subscription_error().1.code, ErrorCode::InvalidArguments);
}

#[test]
fn naming_the_digest_of_another_membership_reveals_none_of_it() {
    let cluster = Cluster::start(1);
    cluster.run_sql("CALL create_jobs(100, 120, 1, 3, 'assigned')");
    let mut owner = open_connection(&cluster, 1, vec![create_subscription(0, JOBS, &[])]);
    let owned = owner.receive_update(0);
    assert_eq!(decode_entries(&owned).len(), 24);

    let subscription =
        Subscription { digest: Some(owned.digest), ..create_subscription(0, JOBS, &[]) };
    let update = open_connection(&cluster, 2, vec![subscription]).receive_update(0);
    let titles: Vec<_> = decode_entries(&update).into_iter().map(|job| job[4].clone()).collect();
    assert_eq!(titles, [Value::Text("Job 6".into())]);
}

#[test]
fn unselected_column_never_reaches_the_device() {
    let cluster = Cluster::start(1);
    // `resolution` is in no open job's list, and `supplier_cost` is in no query.
    cluster.run_sql(
        "UPDATE jobs SET resolution = 'Private'; UPDATE parts SET supplier_cost = 4242.42",
    );
    let queries =
        [JOBS, "my_jobs_with_incomplete_tasks", "depot_stock_by_part_name", "parts_catalogue"];
    let mut device = cluster.start_device(1, &queries);
    cluster.run_sql(
        "UPDATE jobs SET resolution = 'Private again', title = 'Public';
         UPDATE parts SET supplier_cost = 4242.43, name = 'Tap'",
    );
    cluster.wait_until_settled(&mut device);
    let mut received = Vec::new();
    for message in cluster.nodes[0].proxy.take_traffic().from_node {
        let ServerMessage::Checkpoint(checkpoint) = message else { continue };
        for update in checkpoint.updates {
            match &update.change {
                MembershipChange::Delta { changes } => received.push(format!("{changes:?}")),
                _ => received.push(format!("{:?}", decode_entries(&update))),
            }
        }
    }
    let received = received.join("\n");
    assert_contains(&received, "Public");
    assert_contains(&received, "12.50");
    assert!(!received.contains("Private") && !received.contains("4242"), "{received}");
}

#[test]
fn another_subject_can_neither_read_nor_advance_a_write_stream() {
    let cluster = Cluster::start(1);
    let mut owner = open_connection(&cluster, 1, Vec::new());
    let notes = vec![create_pushed_note(1, 1, "Accepted"), create_pushed_note(2, 1, "")];
    assert!(matches!(owner.push(1, notes), PushReply::Committed(_)));

    // Both connections have the same device id and stream id.
    let mut other = open_connection(&cluster, 2, Vec::new());
    let checkpoint = other.receive_checkpoint();
    assert_eq!((checkpoint.sequences, checkpoint.rejections), (vec![0], Vec::new()));
    let behind = PushReply::Behind(StreamCursor { stream_id: RAW_STREAM_ID, sequence: 0 });
    assert_eq!(other.push(3, vec![PushedMutation::Tombstone]), behind);
    assert!(matches!(other.push(1, vec![PushedMutation::Tombstone; 5]), PushReply::Committed(_)));

    assert!(matches!(
        owner.push(3, vec![create_pushed_note(3, 1, "Later")]),
        PushReply::Committed(_)
    ));
    assert_eq!(cluster.run_sql("SELECT body FROM notes ORDER BY id"), "Accepted\nLater");
    let checkpoint = open_connection(&cluster, 1, Vec::new()).receive_checkpoint();
    assert_eq!((checkpoint.sequences, checkpoint.rejections.len()), (vec![3], 1));
}

#[test]
fn mutation_with_another_technicians_claims_is_rejected() {
    let cluster = Cluster::start(1);
    let notes = vec![create_pushed_note(1, 1, "Forged"), create_pushed_note(2, 2, "Own")];
    assert!(matches!(
        open_connection(&cluster, 2, Vec::new()).push(1, notes),
        PushReply::Committed(_)
    ));
    assert_eq!(cluster.run_sql("SELECT author_id, body FROM notes"), "2|Own");
    let sql = "SELECT sequence, code, arguments ->> 'body' FROM muster.rejections";
    assert_eq!(cluster.run_sql(sql), "1|claims_changed|Forged");
}

#[test]
fn naming_the_digest_or_a_chunk_of_another_large_set_reveals_none_of_it() {
    let mut cluster = Cluster::start(0);
    cluster.add_node(|config| config.limits.set_row_count = 100);
    cluster.run_sql(
        "INSERT INTO regions VALUES (2, 'West', 'UTC'); INSERT INTO depots VALUES (5, 2, 'Tuam', '093');
         INSERT INTO sites (id, region_id, depot_id, latitude, longitude, name, address, postcode)
         VALUES (5, 2, 5, 0, 0, 'Site 5', '', '')",
    );
    let open = |claims, digest| {
        let subscription = Subscription {
            digest,
            is_large_set: true,
            ..create_subscription(0, "region_sites", &[])
        };
        let hello = create_hello(&cluster.create_token(1, claims), vec![subscription]);
        (RawConnection::open(&cluster.nodes[0], hello), SetDataDecoder::default())
    };
    let receive = |(connection, decoder): &mut (RawConnection, SetDataDecoder)| loop {
        if let Some(message) = decoder.poll_message().unwrap() {
            return message;
        }
        decoder.push(&connection.receive(|message| match message {
            ServerMessage::SetData(piece) => Some(piece.clone()),
            _ => None,
        }));
    };
    let mut owner = open(json!({}), None);
    let SetMessage::Manifest { digest: foreign, .. } = receive(&mut owner) else {
        panic!("expected Manifest")
    };
    let mut other = open(json!({"sub": "other", "region_id": 2}), Some(foreign));
    let SetMessage::Manifest { digest, .. } = receive(&mut other) else {
        panic!("expected Manifest")
    };
    for base in [foreign, digest] {
        let requests = vec![ChunkRequest { index: 0, sketch: None }];
        other.0.send_message(ClientMessage::Set(SetRequest::Chunks { id: 0, base, requests }));
    }
    let SetMessage::Chunk { entries, .. } = receive(&mut other) else { panic!("expected Chunk") };
    let ids = decode_chunk(&entries)
        .unwrap()
        .into_iter()
        .map(|entry| decode_row(&entry).unwrap().remove(0));
    assert_eq!(ids.collect::<Vec<_>>(), [Value::Int(5)]);
}
