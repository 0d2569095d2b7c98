//! The SDK's handles, on an offline store. The simulator and `muster device` run it online.

use muster_client::typed::{ColumnError, Query, RowView, serde};
use muster_client::{Client, Error, Event, Options, QueryStatus};
use serde_json::json;

/// An unsigned token whose claims are `sub` and a `technician_id` of 1.
const TOKEN: &str = "e30.eyJzdWIiOiJhIiwidGVjaG5pY2lhbl9pZCI6MX0.c2ln";
const TIMER: &str = "my_running_timer";

fn create_options(directory: &tempfile::TempDir) -> Options {
    let urls = vec!["ws://node.invalid".into()];
    let mut options = Options::new(directory.path().join("store"), urls, Some(TOKEN.into()));
    options.catalog = Some(muster_catalog::fixtures::compile_wicklow());
    options.is_online = false;
    options
}

/// Returns the options that open the copy of a store with rows and rejections.
fn copy_fixture(directory: &tempfile::TempDir) -> Options {
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/../device/tests/fixtures/0.1.0");
    for name in ["store", "store-confirmed"] {
        std::fs::copy(format!("{fixture}/{name}"), directory.path().join(name)).unwrap();
    }
    Options { token: None, catalog: None, ..create_options(directory) }
}

async fn delete_note(client: &Client) -> Result<u64, Error> {
    client.mutate("delete_note", json!({"note_id": "00000000-0000-0000-0000-000000000001"})).await
}

#[tokio::test]
async fn concurrent_writes_get_their_own_ids_and_survive_closing() {
    let directory = tempfile::tempdir().unwrap();
    let (client, mut events) = Client::open_with_events(create_options(&directory)).await.unwrap();
    let ids = futures_util::future::try_join_all((0..50).map(|_| delete_note(&client))).await;
    assert_eq!(
        ids.unwrap().into_iter().collect::<std::collections::BTreeSet<_>>(),
        (1..=50).collect()
    );
    assert_eq!(Client::open(create_options(&directory)).await.err(), Some(Error::StoreInUse));
    client.close().await;
    assert_eq!(delete_note(&client).await, Err(Error::Closed));

    let mut saved_ids = Vec::new();
    while let Ok(event) = events.receive_event().await {
        if let Event::WriteSaved(write) = event {
            saved_ids.push(write.mutation_id);
        }
    }
    assert_eq!(saved_ids, Vec::from_iter(1..=50));
    let reopened = Client::open(create_options(&directory)).await.unwrap();
    assert_eq!(reopened.get_status().await.unwrap().pending_write_count, 50);
    assert_eq!(reopened.get_device_id(), client.get_device_id());
}

#[tokio::test]
async fn a_query_ends_with_its_last_subscription_even_if_that_was_cancelled() {
    let directory = tempfile::tempdir().unwrap();
    let client = Client::open(create_options(&directory)).await.unwrap();
    let mut first = client.subscribe(TIMER, json!({})).await.unwrap();
    let change = first.wait_for_change().await.unwrap();
    assert!(change.previous.is_none() && change.result.status == QueryStatus::Loading);
    let (query_id, second) =
        (first.get_query_id(), client.subscribe(TIMER, json!({})).await.unwrap());
    drop(first);
    assert_eq!(client.subscribe(TIMER, json!({})).await.unwrap().get_query_id(), query_id);

    // The device's thread can answer within the first poll, and then nothing is cancelled.
    while futures_util::FutureExt::now_or_never(client.subscribe(TIMER, json!({}))).is_some() {}
    drop(second);
    client.get_status().await.unwrap();
    assert_ne!(client.subscribe(TIMER, json!({})).await.unwrap().get_query_id(), query_id);
}

#[tokio::test]
async fn bad_options_and_arguments_are_named() {
    let directory = tempfile::tempdir().unwrap();
    let options =
        Options { urls: vec!["https://node.invalid".into()], ..create_options(&directory) };
    assert!(
        Client::open(options).await.err().unwrap().to_string().contains("https://node.invalid")
    );
    let client = Client::open(create_options(&directory)).await.unwrap();
    assert!(
        client.subscribe(TIMER, json!([])).await.err().unwrap().to_string().contains("JSON object")
    );
}

#[tokio::test]
async fn a_getter_finds_its_column_by_name_and_type() {
    #[derive(serde::Serialize)]
    #[serde(crate = "muster_client::typed::serde")]
    struct MyItems {}

    impl Query for MyItems {
        const NAME: &'static str = "my_items";
        type Row = RowView;
        const WRAP_ROW: fn(RowView) -> RowView = std::convert::identity;
    }

    let directory = tempfile::tempdir().unwrap();
    let client = Client::open(copy_fixture(&directory)).await.unwrap();
    let row = client.subscribe_to(&MyItems {}).await.unwrap().get_rows().remove(0);
    assert_eq!(row.get_column::<i64>("id", "integer"), Ok(3));
    assert_eq!(row.get_column::<String>("title", "text"), Ok("renamed".into()));
    assert_eq!(row.get_column::<String>("title", "uuid"), Err(ColumnError::Unknown));
    assert_eq!(row.get_column::<i64>("site_id", "integer"), Err(ColumnError::Unknown));
}

#[tokio::test]
async fn a_reader_that_is_far_behind_gets_every_rejection_and_the_newest_state() {
    /// Unsigned, with the fixture's claims.
    const FIXTURE_TOKEN: &str = "e30.eyJzdWIiOiIxIiwib3duZXJfaWQiOjEsInRlYW1faWQiOjF9.c2ln";
    let directory = tempfile::tempdir().unwrap();
    let (client, mut events) = Client::open_with_events(copy_fixture(&directory)).await.unwrap();
    let _items = client.subscribe("my_items", json!({})).await.unwrap();
    // Each call changes the connection's status. Without a token, nothing is dialled.
    for index in 0..66_000 {
        client.set_online(index % 2 == 0).await.unwrap();
    }
    // Signing in repeats the fixture's rejections.
    client.sign_out().await.unwrap();
    client.set_token(FIXTURE_TOKEN).await.unwrap();
    client.close().await;

    let (mut rejected_ids, mut row_counts, mut connections) = (Vec::new(), Vec::new(), Vec::new());
    while let Ok(event) = events.receive_event().await {
        match event {
            Event::Rejection(report) => rejected_ids.push(report.mutation_id),
            Event::Notification(changes) => row_counts.push(changes[0].result.row_count),
            Event::Connection(status) => connections.push(status),
            _ => {}
        }
    }
    assert_eq!(rejected_ids, [2, 3, 2, 3]);
    assert_eq!(row_counts, [4, 0, 0]);
    assert_eq!(connections.last(), Some(&muster_client::ConnectionStatus::Offline));
    assert!(connections.len() < 1000);
}
