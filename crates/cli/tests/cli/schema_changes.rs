//! Migrations of the application's schema while devices are served, with no deployment.

use muster_protocol::ServerMessage;

use crate::harness::*;
use crate::tickets::*;

/// The first device bundles its catalog, and the second uses the node's newest.
fn start_devices() -> (Cluster, [DeviceProcess; 2]) {
    let mut cluster = Cluster::start(0);
    cluster.run_sql(TICKETS_SCHEMA_SQL);
    cluster.deploy_application(TICKETS_DIRECTORY.as_ref());
    cluster.add_node(|_| {});
    let path = cluster.get_path("catalog.json");
    save_catalog(&cluster, &path);
    let options = cluster.get_device_options(1);
    let other_options = DeviceOptions {
        store_path: cluster.get_path("other.store"),
        ..cluster.get_device_options(1)
    };
    let mut devices =
        [start_ticket_device(options, Some(&path)), start_ticket_device(other_options, None)];
    devices.iter_mut().for_each(|device| wait_until_equal(&cluster, device, &[]));
    (cluster, devices)
}

fn wait_for_error(device: &mut DeviceProcess, query: &str, expected: &str) {
    device.wait_until(&format!("{query} fails with {expected}"), |device, _| {
        device.get_result(query)["message"].as_str().is_some_and(|text| text.contains(expected))
    });
}

fn list_failed_queries(device: &DeviceProcess) -> Vec<&Json> {
    let is_error = |event: &&Json| event["event"] == "result" && event["status"] == "error";
    device.events.iter().filter(is_error).collect()
}

#[test]
fn installed_applications_follow_harmless_changes_without_an_error() {
    let (cluster, mut devices) = start_devices();
    for sql in [
        "ALTER TYPE urgency ADD VALUE 'mid' BEFORE 'high'; ALTER TYPE urgency ADD VALUE 'top';
         INSERT INTO tickets VALUES (4, 1, 1, 'mid', 'd', 1, 2.5), (5, 1, 1, 'top', 'e', 1, 0.75)",
        // As an ORM replaces an enum, here with one in another order.
        "BEGIN; ALTER TYPE urgency RENAME TO old_urgency;
         CREATE TYPE urgency AS ENUM ('top', 'high', 'low', 'mid');
         ALTER TABLE tickets ALTER urgency DROP DEFAULT,
             ALTER urgency TYPE urgency USING urgency::text::urgency, ALTER urgency SET DEFAULT 'low';
         DROP TYPE old_urgency; COMMIT",
        "ALTER TABLE tickets ALTER stock TYPE bigint; UPDATE tickets SET stock = 2147483647 WHERE id = 4",
        "ALTER TABLE tickets ALTER reading TYPE double precision;
         UPDATE tickets SET reading = CASE id WHEN 4 THEN 0.1 ELSE 0.1234567890123 END WHERE id > 3",
        "ALTER TABLE tickets ALTER title TYPE varchar(9) COLLATE \"C\", ALTER title DROP NOT NULL,
             ADD extra integer DEFAULT 1, DROP CONSTRAINT tickets_desk_id_fkey;
         UPDATE tickets SET title = NULL, desk_id = 9 WHERE id = 5",
    ] {
        cluster.run_sql(sql);
        for device in &mut devices {
            wait_until_equal(&cluster, device, &[]);
            assert_eq!(list_failed_queries(device), [] as [&Json; 0], "{sql}");
        }
    }

    // The device keeps the adapted plans, and orders its own writes by them.
    let [device, _] = &mut devices;
    device.restart(false);
    device.mutate("set_urgency", json!({"id": 2, "urgency": "high"}));
    let shown = ["by_urgency", "urgent", "details_by_urgency"]
        .map(|query| (query, normalize_json(&device.get_result(query)["rows"])));
    device.set_online(true);
    wait_until_equal(&cluster, device, &[]);
    for (query, rows) in shown {
        assert_eq!(rows, run_ticket_query(&cluster, query), "{query}");
    }
    // Operators see the use of the deployed definitions.
    wait_until("every query of the catalog has subscribers", || {
        let report = cluster.read_report(&["definitions"]);
        let mut catalogs = report.as_array().unwrap().iter();
        catalogs.any(|catalog| {
            let mut definitions = catalog["definitions"].as_array().unwrap().iter();
            definitions.any(|definition| {
                definition["name"] == "by_urgency" && definition["subscription_count"] == 2
            })
        })
    });
}

#[test]
fn query_that_a_change_breaks_fails_alone_and_recovers_with_the_schema_or_a_deployment() {
    let (cluster, mut devices) = start_devices();
    let change_collation = "ALTER TABLE tickets ALTER title TYPE text COLLATE \"en-US-x-icu\"";
    for (change, query, expected, repair) in [
        (
            change_collation,
            "by_title",
            "collation en-US-x-icu",
            "ALTER TABLE tickets ALTER title TYPE text COLLATE \"C\"",
        ),
        (
            "ALTER TABLE tickets RENAME reading TO value",
            "measures",
            "reading",
            "ALTER TABLE tickets RENAME value TO reading",
        ),
        (
            "UPDATE tickets SET tags[0] = 5 WHERE id = 1",
            "tagged",
            "column tags",
            "UPDATE tickets SET tags = '{5}'",
        ),
    ] {
        cluster.run_sql(change);
        for device in &mut devices {
            wait_for_error(device, query, expected);
        }
        cluster.run_sql("UPDATE tickets SET stock = stock + 1");
        devices.iter_mut().for_each(|device| wait_until_equal(&cluster, device, &[query]));
        cluster.run_sql(repair);
        devices.iter_mut().for_each(|device| wait_until_equal(&cluster, device, &[]));
    }

    let [_, device] = &mut devices;
    cluster.run_sql(change_collation);
    wait_for_error(device, "by_title", "deploy a catalog");
    cluster.deploy_application(TICKETS_DIRECTORY.as_ref());
    wait_until_equal(&cluster, device, &[]);
}

#[test]
fn array_that_no_result_contains_discards_no_view() {
    let (cluster, [mut device, _]) = start_devices();
    cluster.run_sql("UPDATE tickets SET stock = 25 WHERE id = 2");
    wait_until_equal(&cluster, &mut device, &[]);
    // From here on, a view that is discarded fails, because its fetch cannot check the table.
    cluster.run_sql("DROP FUNCTION muster.get_table_facts");
    cluster.run_sql("UPDATE tickets SET tags = '{{1,2},{3,4}}', stock = 26 WHERE id IN (2, 3)");
    cluster.run_sql("UPDATE tickets SET tags = '[0:0]={5}', stock = 27 WHERE id IN (2, 3)");
    cluster.run_sql("UPDATE tickets SET tags = '{1}', stock = 1 WHERE id = 2");
    wait_until_equal(&cluster, &mut device, &[]);
    assert_eq!(list_failed_queries(&device), [] as [&Json; 0]);
}

#[test]
fn node_tells_a_device_when_its_failed_query_may_be_repaired() {
    let cluster = Cluster::start(1);
    cluster.run_sql("ALTER TABLE notes RENAME body TO text");
    let hello =
        create_hello(&cluster.create_token(1, json!({})), vec![create_subscription(1, NOTES, &[])]);
    let mut connection = RawConnection::open(&cluster.nodes[0], hello);
    assert_contains(&connection.receive_subscription_error().1.message, "body");
    cluster.run_sql("ALTER TABLE notes RENAME text TO body");
    connection.receive(|message| matches!(message, ServerMessage::RetryQueries).then_some(()));
}

#[test]
fn results_follow_a_redefined_function_that_their_function_calls() {
    let define_factor = |factor| {
        format!(
            "CREATE OR REPLACE FUNCTION get_factor() RETURNS integer IMMUTABLE RETURN {factor};"
        )
    };
    let mut cluster = Cluster::start(0);
    cluster.run_sql(&format!(
        "{} CREATE FUNCTION score(integer) RETURNS integer IMMUTABLE RETURN $1 * get_factor();
         CREATE TABLE players (id integer PRIMARY KEY, rival_id integer, points integer);
         INSERT INTO players VALUES (1, 2, 1), (2, 1, 5)",
        define_factor(2)
    ));
    cluster.deploy_extra_definitions(
        "-- name: scores
         -- access: public
         SELECT score(points) FROM players WHERE score(points) > score(2) + 10;
         -- name: rival_scores
         -- access: public
         SELECT score(r.points) FROM players p JOIN players r ON r.id = p.rival_id WHERE score(r.points) > 20;",
        "",
    );
    // The second fetch must use the connection that has planned the first.
    cluster.add_node(|config| config.limits.fetch_connection_count = 1);
    let mut device = cluster.start_device(1, &[]);
    for query in ["scores", "rival_scores"] {
        device.subscribe(query, json!({}));
        device.wait_until(query, |device, _| device.get_result(query)["status"] == "current");
    }
    cluster.run_sql(&define_factor(10));
    for query in ["scores", "rival_scores"] {
        device.wait_for_rows(query, json!([{"score": 50}]));
    }
}
