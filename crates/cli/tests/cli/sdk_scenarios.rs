//! The scenarios that every SDK must pass, through the Rust SDK.

use std::collections::HashMap;

use muster_client::{Client, Options, QueryResult, QueryStatus, Row, Transaction, Verdict};

use crate::dev::DevelopmentCluster;
use crate::harness::{Json, TIMEOUT, run_muster};

const APPLICATION: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdks/web/tests/application");
const SCENARIOS: &str = include_str!("../../../../sdks/scenarios/scenarios.json");

pub fn start_cluster() -> DevelopmentCluster {
    DevelopmentCluster::start(APPLICATION, "--nodes=2")
}

pub fn create_options(cluster: &DevelopmentCluster, owner_id: u64) -> Options {
    let output = run_muster(&[
        "token",
        &format!("--data-directory={}", cluster.get_path("data").display()),
        &format!("--subject={owner_id}"),
        &format!("--claim=owner_id={owner_id}"),
    ]);
    let token = String::from_utf8(output.stdout).unwrap().trim().to_owned();
    let url = cluster.read_description()["nodes"][0]["url"].as_str().unwrap().to_owned();
    Options::new(cluster.get_path(&format!("store-{owner_id}")), vec![url], Some(token))
}

#[tokio::test]
async fn shared_scenarios_pass() {
    let cluster = start_cluster();
    for scenario in serde_json::from_str::<Vec<Json>>(SCENARIOS).unwrap() {
        eprintln!("{}", scenario["name"]);
        tokio::time::timeout(TIMEOUT, run_scenario(&cluster, &scenario)).await.unwrap();
    }
}

#[tokio::test]
async fn edit_rests_on_the_last_result_that_the_application_has_read() {
    let cluster = start_cluster();
    cluster.run_sql(0, "INSERT INTO items (id, owner_id, title) VALUES (1, 1, 'seed')").unwrap();
    let client = Client::open(create_options(&cluster, 1)).await.unwrap();
    let mut items = client.subscribe("items", serde_json::json!({})).await.unwrap();
    let rename_item = async |result: &QueryResult, title: &str| {
        let counter = result.format_row(&result.rows[0])["counter"].clone();
        let arguments = serde_json::json!({"id": 1, "title": title, "counter": counter});
        client.mutate("rename_item", arguments).await.unwrap()
    };
    let result = items.wait_until(|result| result.status == QueryStatus::Current).await.unwrap();
    client.set_online(false).await.unwrap();
    rename_item(&result, "first").await;
    let predicted = items.get_result();
    cluster.run_sql(0, "UPDATE items SET title = 'office', counter = 1").unwrap();
    client.set_online(true).await.unwrap();
    client.wait_for_sync().await.unwrap();

    rename_item(&predicted, "second").await;
    client.wait_for_sync().await.unwrap();
    let expected = ["rename_item:no_row", "rename_item:dependency_rejected"];
    assert_eq!(list_rejections(&client).await, Json::from(expected));
    let mutation_id = rename_item(&items.get_result(), "third").await;
    assert_eq!(client.wait_for_verdict(mutation_id).await, Ok(Verdict::Applied));
    client.close().await;
}

async fn run_scenario(cluster: &DevelopmentCluster, scenario: &Json) {
    let options = create_options(cluster, scenario["owner_id"].as_u64().unwrap());
    let (mut client, mut events) = Client::open_with_events(options.clone()).await.unwrap();
    let mut subscriptions = HashMap::new();
    let mut preloads = Vec::new();
    for step in scenario["steps"].as_array().unwrap() {
        eprintln!("  {step}");
        let get_text = |name: &str| step[name].as_str().unwrap();
        let get_mutation_id = || step["mutation_id"].as_u64().unwrap();
        let get_hash = || get_text("hash").parse().unwrap();
        let create_content =
            || Vec::from_iter((0..step["size"].as_u64().unwrap()).map(|index| (index % 251) as u8));
        let check_error = |result: Result<(), muster_client::Error>| {
            assert_eq!(result.err().map(|error| error.get_code()), step["error"].as_str())
        };
        match get_text("op") {
            "run_sql" => drop(cluster.run_sql(0, get_text("sql")).unwrap()),
            "subscribe" => {
                let subscription = client.subscribe(get_text("query"), serde_json::json!({})).await;
                subscriptions.insert(get_text("query"), subscription.unwrap());
            }
            "preload" => {
                let preload = client.preload_query(get_text("query"), serde_json::json!({})).await;
                preloads.push(preload.unwrap());
            }
            "set_online" => client.set_online(step["online"] == true).await.unwrap(),
            "mutate" => check_error(
                client.mutate(get_text("mutation"), step["args"].clone()).await.map(drop),
            ),
            "run_transaction" => {
                let mut transaction = Transaction::new();
                for call in step["calls"].as_array().unwrap() {
                    transaction.mutate(call["mutation"].as_str().unwrap(), call["args"].clone());
                }
                check_error(client.run_transaction(&transaction).await.map(drop));
            }
            "undo_write" => check_error(client.undo_write(get_mutation_id()).await),
            "expect_verdict" => {
                let verdict = match client.wait_for_verdict(get_mutation_id()).await.unwrap() {
                    Verdict::Rejected(report) => format!("rejected:{}", report.unwrap().code),
                    verdict => format!("{verdict:?}").to_lowercase(),
                };
                assert_eq!(verdict, step["verdict"]);
            }
            "restart_offline" => {
                client.close().await;
                let options = Options { is_online: false, ..options.clone() };
                (client, events) = Client::open_with_events(options).await.unwrap();
            }
            "expect_rows" => {
                let is_expected = |result: &QueryResult| {
                    let rows =
                        Json::from_iter(result.rows.iter().map(|row| format_row(result, row)));
                    format_status(&result.status) == step["status"]
                        && rows == step["rows"]
                        && list_flags(result) == *step.get("flags").unwrap_or(&Json::Array(vec![]))
                };
                let subscription = subscriptions.get_mut(get_text("query")).unwrap();
                subscription.wait_until(is_expected).await.unwrap();
            }
            "expect_pending" => {
                while step["count"] != client.get_status().await.unwrap().pending_write_count {
                    events.receive_event().await.unwrap();
                }
            }
            "expect_rejections" => {
                while step["rejections"] != list_rejections(&client).await {
                    events.receive_event().await.unwrap();
                }
            }
            "acknowledge_rejections" => {
                for report in client.get_rejections().await.unwrap() {
                    client.acknowledge_rejection(report.mutation_id).await.unwrap();
                }
            }
            "wait_for_sync" => check_error(client.wait_for_sync().await),
            "add_attachment" => {
                assert_eq!(client.add_attachment(&create_content()[..]).await, Ok(get_hash()))
            }
            "remove_attachment" => check_error(client.remove_attachment(get_hash()).await),
            "prefetch_attachment" => client.prefetch_attachments(vec![get_hash()]).await.unwrap(),
            "expect_attachment" => {
                let mut status = client.get_attachment_status(get_hash()).await.unwrap();
                while status.state.get_name() != get_text("state") {
                    status = client.wait_for_attachment_change(status).await.unwrap();
                }
            }
            "get_attachment" => {
                let result = client.get_attachment(get_hash()).await;
                check_error(
                    result
                        .map(|content| assert!(content == create_content(), "the content differs")),
                );
            }
            "expect_sql" => assert_eq!(cluster.run_sql(0, get_text("sql")).unwrap(), step["value"]),
            _ => panic!("unknown step {step}"),
        }
    }
    client.close().await;
    assert!(
        subscriptions
            .values()
            .all(|subscription| subscription.get_result().status != QueryStatus::Current)
    );
}

async fn list_rejections(client: &Client) -> Json {
    let reports = client.get_rejections().await.unwrap();
    reports.iter().map(|report| format!("{}:{}", report.name, report.code)).collect()
}

fn list_flags(result: &QueryResult) -> Json {
    let flags = [
        ("incomplete", !result.is_complete),
        ("more_rows", result.has_more_rows),
        ("awaiting_confirmation", result.is_awaiting_confirmation),
    ];
    flags.into_iter().filter_map(|(name, is_set)| is_set.then_some(name)).collect()
}

fn format_status(status: &QueryStatus) -> &'static str {
    match status {
        QueryStatus::Loading => "loading",
        QueryStatus::Hidden => "hidden",
        QueryStatus::Stale { .. } => "stale",
        QueryStatus::Current => "current",
        QueryStatus::Error { .. } => "error",
    }
}

fn format_row(result: &QueryResult, row: &Row) -> String {
    let format_value = |value: &Json| value.as_str().map_or_else(|| value.to_string(), Into::into);
    let mut columns = result.format_row(row);
    result.iter_predicted_columns(row).for_each(|name| columns[&**name] = "~".into());
    let values = Vec::from_iter(columns.values().map(format_value));
    let rank_mark = if row.has_unknown_rank() { "?" } else { "" };
    values.join("|") + if row.has_pending_writes() { "*" } else { "" } + rank_mark
}
