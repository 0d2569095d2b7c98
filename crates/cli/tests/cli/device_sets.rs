//! Large sets and derived queries.

use muster_protocol::{ClientMessage, ServerMessage, SetRequest};

use crate::harness::*;

pub const PARTS: &str = "parts_catalogue";
const HISTORY: &str = "region_service_history";

/// Parts 1 to `part_count`, of about 400 incompressible bytes each.
pub fn start_cluster(node_count: usize, part_count: u64) -> Cluster {
    let mut cluster = Cluster::start(0);
    cluster.run_sql(&format!(
        "INSERT INTO parts (id, sku, name, manufacturer, unit, list_price, supplier_cost, description)
         SELECT n, 'SKU-' || n, (ARRAY['Brass valve ', 'Pump seal ', 'Écrou '])[n % 3 + 1] || n % 977 || ' mm', 'Maker', 'each', n, 1,
                (SELECT string_agg(encode(sha256(int4send(n * 10 + i)), 'base64'), '') FROM generate_series(1, 9) AS i)
         FROM generate_series(2, {part_count}) AS n"
    ));
    (0..node_count).for_each(|_| cluster.add_node(|config| config.limits.set_row_count = 100));
    cluster
}

fn get_received_count(device: &mut DeviceProcess) -> u64 {
    device.get_status()["received_byte_count"].as_u64().unwrap()
}

fn read_ids(result: &Json) -> Vec<u64> {
    result["rows"].as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap()).collect()
}

fn read_row_count(result: &Json) -> u64 {
    result["row_count"].as_u64().unwrap()
}

#[test]
fn a_set_follows_inserts_updates_and_deletes_and_opens_offline() {
    let cluster = start_cluster(1, 3000);
    let mut device = cluster.start_device(1, &[PARTS]);
    assert!(device.get_result(PARTS)["revision"].is_number());
    assert!(
        device
            .events
            .iter()
            .any(|event| event["event"] == "download" && event["row_count"] == 3000)
    );
    for sql in [
        "UPDATE parts SET list_price = list_price + 1 WHERE id % 7 = 0",
        "UPDATE parts SET name = 'Few' WHERE id % 400 = 1; DELETE FROM parts WHERE id % 400 = 2",
        "UPDATE parts SET unit = 'metre' WHERE id % 200 = 1",
        "DELETE FROM parts WHERE id BETWEEN 500 AND 1500 OR id > 2990",
        "INSERT INTO parts (id, sku, name, manufacturer, unit, list_price, supplier_cost, description)
         SELECT n, 'NEW-' || n, 'New', 'Maker', 'each', 1, 1, repeat(md5(n::text), 10)
         FROM (SELECT generate_series(-5, 0) UNION SELECT generate_series(4000, 5000)) AS numbers (n)",
    ] {
        cluster.run_sql(sql);
        cluster.wait_until_settled(&mut device);
    }
    device
        .wait_until("unused pages are deleted", |_, status| status["has_background_work"] == false);
    let rows = device.get_result(PARTS)["rows"].clone();
    device.restart(false);
    assert!(device.get_result(PARTS)["rows"] == rows);
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    assert!(get_received_count(&mut device) < 1000);
}

#[test]
fn a_download_resumes_after_kills_while_lists_and_writes_work() {
    let mut cluster = start_cluster(2, 60_000);
    let mut options = cluster.get_device_options(1);
    options.extra_arguments = vec!["--result-row-count-max=100".into()];
    let mut device = DeviceProcess::start(options);
    // Without its requests for the later chunks, the download stops midway.
    let filters: [fn(&ClientMessage) -> bool; 2] = [
        |message| matches!(message, ClientMessage::Set(SetRequest::Chunks { requests, .. }) if requests[0].index > 130),
        |message| matches!(message, ClientMessage::Set(SetRequest::Chunks { requests, .. }) if requests[0].index > 330),
    ];
    for (round, filter) in (1..).zip(filters) {
        cluster.nodes.iter().for_each(|node| node.proxy.hold_from_device(filter));
        if round == 1 {
            [PARTS, NOTES].into_iter().for_each(|query| device.subscribe(query, json!({})));
        }
        device.wait_until("part of the set is stored", |device, _| {
            device
                .events
                .iter()
                .any(|event| event["stored_row_count"].as_u64() > Some([10_000, 33_000][round - 1]))
        });
        device.create_note(round as u64, 1, "During the download");
        device.wait_until("the note is confirmed", |_, status| status["pending_write_count"] == 0);
        assert_eq!(device.get_result(PARTS)["status"], "loading");
        device.kill();
        cluster.nodes.iter_mut().for_each(|node| node.process.kill().unwrap());
        cluster.run_sql("UPDATE parts SET list_price = 0 WHERE id % 5000 = 0");
        cluster.nodes[round % 2].restart_empty();
        device.restart(true);
    }
    cluster.nodes.iter().for_each(|node| node.proxy.release_messages());
    device.wait_until("the set is whole", |device, _| {
        device.get_result(PARTS)["status"] == "current"
    });
    assert!(
        get_received_count(&mut device) < 27_000 * 400,
        "the stored rows are not downloaded again"
    );
    assert_eq!(device.get_history(PARTS, 0, read_row_count), [0, 60_000]);

    let (mut row_count, mut price_sum) = (0, 0.0);
    for offset in (0..60_000).step_by(7000) {
        let page = device
            .request(json!({"op": "get_page", "query": PARTS, "offset": offset, "limit": 7000}));
        for row in page["rows"].as_array().unwrap() {
            row_count += 1;
            assert_eq!(row["id"], row_count);
            price_sum += row["list_price"].as_str().unwrap().parse::<f64>().unwrap();
        }
    }
    assert_eq!(
        format!("{row_count}|{price_sum:.2}"),
        cluster.run_sql("SELECT count(*), sum(list_price) FROM parts")
    );
}

#[test]
fn a_resumed_download_gets_its_manifest_again_only_if_the_stored_one_is_damaged() {
    let cluster = start_cluster(1, 20_000);
    let mut device = cluster.start_device(1, &[]);
    let proxy = &cluster.nodes[0].proxy;
    proxy.hold_from_device(|message| {
        matches!(message, ClientMessage::Set(SetRequest::Chunks { .. }))
    });
    device.subscribe(PARTS, json!({}));
    let mut event_count = 0;
    let mut measure_start = |device: &mut DeviceProcess| {
        device.wait_until("the download has started", |device, _| {
            device.events[event_count..].iter().any(|event| event["event"] == "download")
        });
        let byte_count = get_received_count(device);
        device.stop();
        event_count = device.events.len();
        byte_count
    };
    let first_count = measure_start(&mut device);
    device.restart(true);
    let resumed_count = measure_start(&mut device);
    assert!(resumed_count < first_count / 4, "{resumed_count} of {first_count}");
    let file = rusqlite::Connection::open(device.options.get_confirmed_path()).unwrap();
    assert_eq!(file.execute("UPDATE set_manifests SET chunks = substr(chunks, 1, 100)", []), Ok(1));
    drop(file);
    proxy.release_messages();
    device.restart(true);
    cluster.wait_until_settled(&mut device);
}

#[test]
fn against_a_rebuilt_set_the_bytes_follow_the_difference() {
    let mut cluster = start_cluster(1, 10_000);
    let mut device = cluster.start_device(1, &[PARTS]);
    let (start, first_count) = (device.events.len(), get_received_count(&mut device));
    device.set_online(false);
    cluster.run_sql("UPDATE parts SET list_price = 0 WHERE id % 200 = 0; DELETE FROM parts WHERE id % 333 = 0 OR id > 9000");
    cluster.nodes[0].restart_empty();
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    assert!(get_received_count(&mut device) - first_count < first_count / 20);
    assert_eq!(device.get_history(PARTS, start, read_row_count), [10_000, 8973]);
}

#[test]
fn a_changed_parameter_transfers_only_the_difference() {
    let cluster = start_cluster(1, 2);
    cluster.run_sql(
        "INSERT INTO service_history (asset_id, job_number, technician_id, region_id, serviced_on, kind, outcome, summary)
         SELECT 3 + n % 2, n, 1, 1, date '2026-01-01' + n / 100, 'repair', 'completed', md5(n::text) FROM generate_series(1, 30000) AS n",
    );
    let mut device = cluster.start_device(1, &[]);
    device.subscribe(HISTORY, json!({"history_start": "2026-01-01"}));
    cluster.wait_until_settled(&mut device);
    let first_count = get_received_count(&mut device);
    device.unsubscribe(HISTORY);
    device.subscribe(HISTORY, json!({"history_start": "2026-02-01"}));
    cluster.wait_until_settled(&mut device);
    assert!(get_received_count(&mut device) - first_count < first_count / 5);
}

#[test]
fn a_list_that_grows_into_a_set_is_never_empty() {
    let cluster = start_cluster(1, 50);
    let mut device = cluster.start_device(1, &[PARTS]);
    let start = device.events.len() - 1;
    cluster.run_sql(
        "INSERT INTO parts (id, sku, name, manufacturer, unit, list_price, supplier_cost, description)
         SELECT n, 'NEW-' || n, 'New', 'Maker', 'each', 1, 1, '' FROM generate_series(51, 900) AS n",
    );
    cluster.wait_until_settled(&mut device);
    device.restart(true);
    device.wait_until("the query is a large set", |device, _| {
        device.get_result(PARTS)["revision"].is_number()
    });
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_history(PARTS, start, read_row_count), [50, 900]);
}

#[test]
fn derived_queries_equal_their_sql_and_open_offline() {
    const SEARCH: &str = "parts_by_text";
    let cluster = start_cluster(1, 8000);
    cluster.run_sql("UPDATE jobs SET scheduled_start = '2027-01-07 09:00Z' WHERE id = make_id(2)");
    let mut device = cluster.start_device(1, &[PARTS, JOB_DETAILS]);
    device.restart(false);
    for pattern in
        ["%valve%", "%VALVE 97_ mm", "%u-7999", "%ÉCROU 5%", "%l%", "%missing%", "%\\%%", ""]
    {
        let arguments = json!({"pattern": pattern});
        device.subscribe(SEARCH, arguments.clone());
        device.wait_until("the search has finished", |device, _| {
            device.get_result(SEARCH)["status"] == "stale"
        });
        let expected = cluster.run_query(SEARCH, &arguments, &json!({}));
        assert_eq!(
            read_ids(device.get_result(SEARCH)),
            read_ids(&json!({"rows": expected})),
            "{pattern}"
        );
        device.unsubscribe(SEARCH);
    }
    device.subscribe(
        "my_open_jobs_for_day",
        json!({"day_start": "2027-01-07T00:00:00Z", "day_end": "2027-01-08T00:00:00Z"}),
    );
    assert_eq!(device.get_numbers("my_open_jobs_for_day"), [2]);

    device.subscribe(SEARCH, json!({"pattern": "%gasket%"}));
    device.unsubscribe(PARTS);
    device.set_online(true);
    cluster.run_sql("UPDATE parts SET name = 'Gasket' WHERE id IN (7, 7000)");
    cluster.wait_until_settled(&mut device);
    assert_eq!(read_ids(device.get_result(SEARCH)), [7, 7000]);

    let wait_for_index = |device: &mut DeviceProcess| {
        cluster.wait_until_settled(device);
        device.wait_until("the index is complete", |_, status| {
            status["has_background_work"] == false
        });
    };
    // The first change keeps the pages' documents, and the second needs new ones.
    for sql in [
        "UPDATE parts SET list_price = 0 WHERE id % 100 = 0",
        "UPDATE parts SET name = 'Gasket' WHERE id = 3000",
    ] {
        wait_for_index(&mut device);
        cluster.run_sql(sql);
        wait_for_index(&mut device);
        let expected = device.get_result(SEARCH)["rows"].clone();
        device.restart(false);
        device.wait_until("the search has finished", |device, _| {
            device.get_result(SEARCH)["status"] == "stale"
        });
        assert_eq!(device.get_result(SEARCH)["rows"], expected);
        device.set_online(true);
    }
    assert_eq!(read_ids(device.get_result(SEARCH)), [7, 3000, 7000]);
}

#[test]
fn searches_equal_their_sql_as_segments_are_added_replaced_and_damaged() {
    const SEARCH: &str = "parts_by_text";
    let cluster = start_cluster(1, 8000);
    let mut device = cluster.start_device(1, &[PARTS]);
    let check_searches = |device: &mut DeviceProcess| {
        for pattern in
            ["%u-7999", "%ÉCROU 50%", "%Écrou 51%", "%97_ mm", "%ELBOW with a very long name, 3%"]
        {
            let arguments = json!({"pattern": pattern});
            device.subscribe(SEARCH, arguments.clone());
            device.wait_until("the search has finished", |device, _| {
                device.get_result(SEARCH)["status"] != "loading"
            });
            let expected = json!({"rows": cluster.run_query(SEARCH, &arguments, &json!({}))});
            assert_eq!(read_ids(device.get_result(SEARCH)), read_ids(&expected), "{pattern}");
            device.unsubscribe(SEARCH);
        }
    };
    for step in [8000, 900, 700, 450, 50] {
        cluster.run_sql(&format!(
            "UPDATE parts SET name = 'Elbow with a very long name, ' || id WHERE id % {step} = 1"
        ));
        cluster.wait_until_settled(&mut device);
        device.wait_until("the index is complete", |_, status| {
            status["has_background_work"] == false
        });
        check_searches(&mut device);
    }
    device.stop();
    let file = rusqlite::Connection::open(device.options.get_confirmed_path()).unwrap();
    let sql = "SELECT count(*), (SELECT count(DISTINCT document_id / 1024) FROM pages WHERE document_id > 0) FROM segments";
    let (stored_count, used_count): (i64, i64) =
        file.query_row(sql, [], |row| row.try_into()).unwrap();
    assert!(stored_count == used_count && used_count > 0, "{stored_count}, {used_count} used");
    file.execute("UPDATE segment_blocks SET slices = zeroblob(length(slices))", []).unwrap();
    drop(file);
    device.restart(false);
    check_searches(&mut device);
}

#[test]
fn pending_writes_show_in_pages_lookups_and_derived_queries_until_the_set_confirms_them() {
    const SEARCH: &str = "parts_by_text";
    let mut cluster = start_cluster(1, 3000);
    cluster.deploy_extra_mutations(
        "-- name: rename_part
         -- access: public
         UPDATE parts SET name = :name WHERE id = :id AND list_price > 100;
         -- name: delete_part
         -- access: public
         DELETE FROM parts WHERE id = :id;",
    );
    let mut device = cluster.start_device(1, &[PARTS]);
    device.subscribe(SEARCH, json!({"pattern": "%gasket%"}));
    device.set_online(false);
    let start = device.events.len();
    device.mutate("rename_part", json!({"id": 2000, "name": "Gasket"}));
    device.mutate("rename_part", json!({"id": 50, "name": "Rejected gasket"}));
    device.mutate("delete_part", json!({"id": 1000}));
    device.restart(false);
    let page =
        device.request(json!({"op": "get_page", "query": PARTS, "offset": 1997, "limit": 3}));
    assert_eq!(
        (read_ids(&page), &page["rows"][1]["name"], &page["row_count"]),
        (vec![1999, 2000, 2001], &json!("Gasket"), &json!(2999))
    );
    for (id, expected) in [(1000, vec![]), (1001, vec![1001]), (2000, vec![2000]), (9999, vec![])] {
        assert_eq!(
            read_ids(&device.request(json!({"op": "get_row", "query": PARTS, "key": [id]}))),
            expected
        );
    }

    let proxy = &cluster.nodes[0].proxy;
    proxy.hold_from_node(|message| matches!(message, ServerMessage::SetData(_)));
    device.set_online(true);
    device.wait_until("the writes are decided", |_, status| status["pending_write_count"] == 0);
    proxy.release_messages();
    cluster.wait_until_settled(&mut device);
    assert_eq!(
        device.get_history(SEARCH, start, read_ids),
        [vec![2000], vec![50, 2000], vec![2000]]
    );
    assert_eq!(device.get_history(PARTS, start, read_row_count), [3000, 2999]);
}

#[test]
fn a_query_in_another_order_than_its_key_is_a_set_whose_pages_equal_its_sql() {
    const QUERY: &str = "parts_by_name";
    const SELECT: &str = "SELECT id, name, list_price, description FROM parts";
    const ORDER: &str = "ORDER BY name DESC, list_price, id";
    const RENAME: &str = "UPDATE parts SET name = :name WHERE id = :id;";
    let mut cluster = start_cluster(1, 5000);
    cluster.deploy_extra_definitions(
        &format!("-- name: {QUERY}\n-- access: public\n{SELECT} {ORDER};"),
        &format!("-- name: rename_part\n-- access: public\n{RENAME}"),
    );
    let mut options = cluster.get_device_options(1);
    options.extra_arguments = vec!["--result-row-count-max=4500".into()];
    let mut device = DeviceProcess::start(options);
    device.subscribe(QUERY, json!({}));
    // `writes` are pending on the device, and rolled back in the database.
    let check_order = |device: &mut DeviceProcess, writes: &str| {
        let ids =
            cluster.run_sql(&format!("BEGIN; {writes} SELECT id FROM parts {ORDER}; ROLLBACK"));
        let expected: Vec<u64> = ids.lines().filter_map(|id| id.parse().ok()).collect();
        device.wait_until("the result has the first rows", |device, _| {
            let result = device.get_result(QUERY);
            let count = if expected.len() > 4500 { 100 } else { expected.len() };
            result["revision"].is_number()
                && read_row_count(result) == expected.len() as u64
                && read_ids(result) == expected[..count]
        });
        let pages = (0..expected.len() + 700).step_by(700).flat_map(|offset| {
            let request = json!({"op": "get_page", "query": QUERY, "offset": offset, "limit": 700});
            read_ids(&device.request(request))
        });
        assert_eq!(pages.collect::<Vec<_>>(), expected);
    };
    check_order(&mut device, "");
    cluster.run_sql(
        "UPDATE parts SET name = 'zinc ' || id % 40 WHERE id % 7 = 0;
         UPDATE parts SET description = '' WHERE id % 5 = 0;
         DELETE FROM parts WHERE id % 333 = 0 OR id BETWEEN 1000 AND 1200",
    );
    check_order(&mut device, "");

    device.set_online(false);
    let mut writes = String::new();
    for (id, name) in [(7, "A"), (8, "zz"), (9, "Pump"), (2000, "Pump seal 46 mm")] {
        device.mutate("rename_part", json!({"id": id, "name": name}));
        writes += &RENAME.replace(":name", &format!("'{name}'")).replace(":id", &id.to_string());
    }
    check_order(&mut device, &writes);
    device.restart(false);
    check_order(&mut device, &writes);

    device.set_online(true);
    device.wait_until("the writes are decided", |_, status| status["pending_write_count"] == 0);
    cluster.run_sql("DELETE FROM parts WHERE id > 4000");
    check_order(&mut device, "");
}

#[test]
fn an_oversized_join_fails_with_its_cause_and_keeps_its_rows_while_lists_continue() {
    const QUERY: &str = "superseded_parts";
    let mut cluster = start_cluster(0, 4000);
    cluster.deploy_extra_definitions(
        &format!(
            "-- name: {QUERY}\n-- access: public
             SELECT p.id, p.description, successor.sku
             FROM parts p JOIN parts successor ON successor.id = p.superseded_by_id
             WHERE p.is_discontinued;"
        ),
        "",
    );
    cluster.add_node(|config| config.limits.view_size_mb = 1);
    let update = "UPDATE parts SET is_discontinued = true, superseded_by_id = 1";
    cluster.run_sql(&format!("{update} WHERE id <= 10"));
    let mut device = cluster.start_device(1, &[NOTES]);
    device.subscribe(QUERY, json!({}));
    let wait_for_status = |device: &mut DeviceProcess, expected: &str| {
        device.wait_until(&format!("the join is {expected}"), |device, _| {
            device.get_result(QUERY)["status"] == expected
        });
        device.get_result(QUERY).clone()
    };
    assert_eq!(read_ids(&wait_for_status(&mut device, "current")).len(), 10);

    // The first device's view grows beyond the limit, and the second's is hydrated beyond it.
    cluster.run_sql(update);
    let grown = wait_for_status(&mut device, "error");
    let mut second_device = cluster.start_device(2, &[]);
    second_device.subscribe(QUERY, json!({}));
    for (result, row_count) in [(grown, 10), (wait_for_status(&mut second_device, "error"), 0)] {
        assert!(result["message"].to_string().contains("limits.view_size_mb"), "{result}");
        assert_eq!(read_ids(&result).len(), row_count);
    }
    device.unsubscribe(QUERY);
    device.create_note(1, 1, "After the refusal");
    cluster.wait_until_settled(&mut device);
}

#[test]
fn a_damaged_page_is_never_shown_and_only_its_chunk_is_downloaded_again() {
    let cluster = start_cluster(1, 10_000);
    let mut device = cluster.start_device(1, &[PARTS, OPEN_JOBS]);
    let first_count = get_received_count(&mut device);
    device.stop();
    let file = rusqlite::Connection::open(device.options.get_confirmed_path()).unwrap();
    file.execute_batch(
        "UPDATE page_data SET entries = (SELECT entries FROM page_data WHERE id = 4) WHERE id = 5;
         UPDATE parity_groups SET parity = x''",
    )
    .unwrap();
    drop(file);

    device.restart(false);
    assert_eq!(
        (&device.get_result(PARTS)["status"], device.get_numbers(OPEN_JOBS)),
        (&json!("loading"), vec![1, 2, 3])
    );
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    assert!(get_received_count(&mut device) < first_count / 5);
}
