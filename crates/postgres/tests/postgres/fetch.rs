//! Fetches.

use muster_plan::Value;
use muster_stream::{FetchError, FetchLimits, FetchRequest, SliceRequest};

use crate::support::*;

const OWNER_QUERIES: &str = "
-- name: by_owner
-- access: public
SELECT id, body FROM items WHERE owner = :owner AND quantity > 0
ORDER BY body DESC NULLS LAST, id LIMIT 2;

-- name: stocked
-- access: public
SELECT id, owner FROM items WHERE quantity > 0 ORDER BY id;

-- name: ratio
-- access: public
SELECT id FROM items WHERE 10 / :divisor > quantity;";

fn create_slice(parameter: Value, lookup_values: &[i64]) -> SliceRequest {
    let lookup_values = lookup_values.iter().copied().map(Value::Int).collect();
    SliceRequest { parameters: [parameter].into(), lookup_values }
}

async fn fetch_ids(node: &Node, request: FetchRequest) -> Vec<Vec<i64>> {
    let id_column = request.plan.sources[0].table.key[0];
    let get_id = |row: &Vec<Value>| match row[id_column] {
        Value::Int(id) => id,
        _ => panic!("{row:?}"),
    };
    let result = node.database.fetch(request).await.unwrap();
    assert_eq!(result.epoch, node.epoch);
    result.slices.iter().map(|rows| rows.iter().map(get_id).collect()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_slice_has_its_own_filter_order_and_limit() {
    let fixture = Fixture::start_with(SCHEMA, OWNER_QUERIES, "").await;
    fixture.run_sql(
        "INSERT INTO items VALUES (1, 1, 1, 'a'), (2, 1, 1, NULL), (3, 1, 1, 'B'), (4, 1, 0, 'z'),
                                  (5, 2, 1, NULL)",
    );
    let node = fixture.start_node().await;
    let owners = [Value::Int(1), Value::Int(3), Value::Null, Value::Int(2), Value::Int(1)];
    let slices = owners.map(|owner| create_slice(owner, &[])).into();
    let request = create_fetch(&fixture.catalog, "by_owner", slices);
    let expected: [&[i64]; 5] = [&[1, 3], &[], &[], &[5], &[1, 3]];
    assert_eq!(fetch_ids(&node, request.clone()).await, expected);

    let lookup_columns = request.plan.sources[0].table.key.clone();
    let slices = [2, 5, 1 << 40].map(|id| create_slice(Value::Int(1), &[id])).into();
    let lookup = FetchRequest { lookup_columns, slices, ..request.clone() };
    let expected: [&[i64]; 3] = [&[2], &[], &[]];
    assert_eq!(fetch_ids(&node, lookup).await, expected);

    let snapshot_only = FetchRequest { slices: Vec::new(), ..request };
    let xid = fixture.run_sql("SELECT xmin FROM items LIMIT 1").parse().unwrap();
    assert!(node.database.fetch(snapshot_only).await.unwrap().snapshot.is_visible(xid));
}

#[tokio::test(flavor = "multi_thread")]
async fn many_lookups_return_the_rows_of_single_ones_and_read_a_repeated_key_once() {
    let schema = format!(
        "{SCHEMA} INSERT INTO items SELECT n, n % 5000, n % 3 FROM generate_series(1, 20000) AS n;
         CREATE INDEX by_owner ON items (owner); ANALYZE"
    );
    let fixture = Fixture::start_with(&schema, OWNER_QUERIES, "").await;
    let create_request = |name, owners: &[i64], row_limit| {
        let slices = owners.iter().map(|&owner| create_slice(Value::Int(1), &[owner]));
        let request = create_fetch(&fixture.catalog, name, slices.collect());
        let mut columns = request.plan.sources[0].table.columns.iter();
        let lookup_columns = vec![columns.position(|column| &*column.name == "owner").unwrap()];
        FetchRequest { lookup_columns, order: Vec::new(), row_limit: Some(row_limit), ..request }
    };
    let owners = Vec::from_iter((1..=20).chain(1..=20).chain([-1, 1 << 40]));
    let node = fixture.start_node().await;
    let mut slices = fetch_ids(&node, create_request("stocked", &owners, 100)).await;
    // A backend reports its statistics when it exits.
    drop(node);
    fixture.wait_for_sql("pg_stat_get_tuples_returned('by_owner'::regclass) = 80").await;

    let node = fixture.start_node().await;
    for (ids, owner) in slices.iter_mut().zip(&owners) {
        let mut expected =
            fetch_ids(&node, create_request("stocked", &[*owner], 100)).await.concat();
        ids.sort_unstable();
        expected.sort_unstable();
        assert_eq!(*ids, expected, "owner {owner}");
    }
    let limited = fetch_ids(&node, create_request("stocked", &owners[..40], 1)).await;
    assert!(limited.iter().all(|ids| ids.len() == 1), "{limited:?}");
    // Its filter has a parameter, which only the first of the 20 owners matches.
    let filtered = fetch_ids(&node, create_request("by_owner", &owners[..20], 100)).await;
    assert_eq!(filtered.concat().len(), slices[0].len());
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_statement_is_a_query_error_and_a_stopped_server_is_transient() {
    let mut fixture = Fixture::start_with(SCHEMA, OWNER_QUERIES, "").await;
    fixture.run_sql("INSERT INTO items VALUES (1)");
    let node = fixture.start_node().await;
    let request = create_fetch(&fixture.catalog, "ratio", vec![create_slice(Value::Int(0), &[])]);
    let result = node.database.fetch(request.clone()).await;
    assert!(matches!(result, Err(FetchError::Query(text)) if text.contains("division by zero")));
    fixture.server.get_process().kill().unwrap();
    assert!(matches!(node.database.fetch(request).await, Err(FetchError::Transient(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn fetch_uses_a_partial_index() {
    let schema = format!(
        "{SCHEMA} INSERT INTO items SELECT n, n % 500, n % 2, n FROM generate_series(1, 20000) AS n;
         CREATE INDEX stocked ON items (owner, body DESC NULLS LAST, id) WHERE quantity > 0; ANALYZE"
    );
    let fixture = Fixture::start_with(&schema, OWNER_QUERIES, "").await;
    let node = fixture.start_node().await;
    let slices = (0..50).map(|owner| create_slice(Value::Int(owner), &[])).collect();
    fetch_ids(&node, create_fetch(&fixture.catalog, "by_owner", slices)).await;
    // A backend reports its statistics when it exits.
    drop(node);
    fixture.wait_for_sql("pg_stat_get_numscans('stocked'::regclass) >= 50").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn row_above_the_byte_limit_fails_only_its_fetch() {
    let fixture = Fixture::start_with(SCHEMA, OWNER_QUERIES, "").await;
    fixture.run_sql("INSERT INTO items VALUES (1, 1, 1, repeat('a', 3000000)), (2, 2, 1, 'b')");
    let node = fixture.start_node().await;
    let create_request = |owner, byte_count_max| FetchRequest {
        limits: FetchLimits { byte_count_max, ..FetchLimits::default() },
        ..create_fetch(&fixture.catalog, "by_owner", vec![create_slice(Value::Int(owner), &[])])
    };
    let result = node.database.fetch(create_request(1, 2_000_000)).await;
    assert!(matches!(result, Err(FetchError::TooLarge)));
    assert_eq!(fetch_ids(&node, create_request(2, 2_000_000)).await, [[2]]);
    assert_eq!(fetch_ids(&node, create_request(1, 4_000_000)).await, [[1]]);
}
