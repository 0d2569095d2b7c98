//! New catalogs, schema changes and restarts while devices are served.

use std::path::PathBuf;

use muster_catalog::fixtures::{WICKLOW_ACCESS, WICKLOW_MUTATIONS_SQL, WICKLOW_QUERIES_SQL};
use muster_protocol::{CatalogRequest, Hello, ServerMessage};

use crate::harness::*;

const JOBS: &str = "my_open_jobs_by_priority";
const NOTES: &str = "my_recent_notes";

/// Wicklow, with each `(old, new)` replaced in its queries and mutations.
fn write_application(cluster: &Cluster, replacements: &[(&str, &str)]) -> PathBuf {
    let directory = cluster.get_path("application");
    std::fs::create_dir_all(&directory).unwrap();
    for (name, sql) in [
        ("queries.sql", WICKLOW_QUERIES_SQL),
        ("mutations.sql", WICKLOW_MUTATIONS_SQL),
        ("access.conf", WICKLOW_ACCESS),
    ] {
        let sql = replacements.iter().fold(sql.to_owned(), |sql, (old, new)| sql.replace(old, new));
        std::fs::write(directory.join(name), sql).unwrap();
    }
    directory
}

/// Changes `my_recent_notes` and `create_note`.
fn deploy_second_version(cluster: &Cluster) {
    let replacements = [
        ("ORDER BY created_at DESC, id\nLIMIT 30", "ORDER BY created_at DESC, id\nLIMIT 31"),
        (":auth_technician_id, :body,", ":auth_technician_id, 'New: ' || :body,"),
    ];
    cluster.deploy_application(&write_application(cluster, &replacements));
    let hello = create_hello(&cluster.create_token(2, json!({})), Vec::new());
    let hello = Hello { catalog: CatalogRequest::Newest(None), ..hello };
    wait_until("the node serves the new catalog", || {
        RawConnection::open(&cluster.nodes[0], hello.clone()).receive(|message| match message {
            ServerMessage::Catalog(json) => Some(String::from_utf8_lossy(json).contains("New: ")),
            _ => None,
        })
    });
}

/// A device whose application bundles the first catalog, and so never learns of a later one.
fn start_old_device(cluster: &Cluster, queries: &[&str]) -> DeviceProcess {
    let path = cluster.get_path("catalog.json");
    std::fs::write(&path, WICKLOW.to_json()).unwrap();
    let mut options = cluster.get_device_options(1);
    options.extra_arguments = vec!["--catalog".into(), path.display().to_string()];
    let mut device = DeviceProcess::start(options);
    queries.iter().for_each(|query| device.subscribe(query, json!({})));
    cluster.wait_until_settled(&mut device);
    device
}

fn wait_for_status(device: &mut DeviceProcess, query: &str, expected: &str) {
    let condition = format!("{query} is {expected}");
    device.wait_until(&condition, |device, _| device.get_result(query)["status"] == expected);
}

#[test]
fn old_application_keeps_working_after_a_deployment_until_it_is_retired() {
    let cluster = Cluster::start(1);
    let mut old = start_old_device(&cluster, &[JOBS, NOTES]);
    let first_event = old.events.len();
    old.set_online(false);
    old.create_note(1, 1, "Queued");
    let mut busy = cluster.start_device(3, &["my_recent_part_usage"]);
    std::thread::scope(|scope| {
        let deployment = scope.spawn(|| deploy_second_version(&cluster));
        (1..)
            .take_while(|_| !deployment.is_finished())
            .for_each(|number| _ = busy.log_part(number));
    });
    cluster.wait_until_settled(&mut busy);
    assert_eq!(busy.get_rejections(), [] as [Json; 0]);
    cluster.wait_for_sql("SELECT count(*) > 0 FROM muster.definition_usage", "t");
    let mut new = cluster.start_device(2, &[NOTES]);
    new.create_note(2, 1, "Fresh");
    cluster.wait_until_settled(&mut new);
    old.set_online(true);
    cluster.wait_until_settled(&mut old);
    assert_eq!(cluster.run_sql("SELECT body FROM notes ORDER BY id"), "Queued\nNew: Fresh");

    wait_until("both definitions of the old catalog are reported in use", || {
        let catalogs = cluster.read_report(&["definitions"]);
        let definitions = catalogs[0]["definitions"].as_array().unwrap().iter();
        let used = definitions.filter(|definition| {
            definition["is_shared"] == false && definition["unused_for_s"].is_i64()
        });
        used.map(|used| json!([used["name"], used["subscription_count"]])).collect::<Json>()
            == json!([[NOTES, 1], ["create_note", 0]])
    });
    let catalogs = cluster.read_report(&["definitions"]);
    let [old_id, new_id] = [0, 1].map(|index| catalogs[index]["id"].as_str().unwrap());
    assert_contains(&cluster.run_command(&["definitions"]), &format!("Catalog {old_id} (served)"));
    assert_contains(&expect_failure(cluster.try_command(&["retire", new_id])), "is the newest");
    assert_contains(
        &expect_failure(cluster.try_command(&["retire", old_id])),
        "my_recent_notes, create_note",
    );

    cluster.run_command(&["retire", old_id, "--unused-days", "0"]);
    wait_for_status(&mut old, NOTES, "error");
    assert_contains(old.get_result(NOTES)["message"].as_str().unwrap(), "is retired");
    assert_eq!(old.get_history(NOTES, first_event, read_numbers), [vec![], vec![1]]);
    old.create_note(3, 1, "Too late");
    old.start_job(2);
    old.wait_until("the writes are decided", |_, status| status["pending_write_count"] == 0);
    let rejections = old.get_rejections();
    assert_eq!((rejections.len(), &rejections[0]["code"]), (1, &json!("definition_retired")));
    assert_eq!(rejections[0]["args"]["body"], "Too late");
    assert_eq!(cluster.run_sql("SELECT status FROM jobs WHERE id = make_id(2)"), "in_progress");

    cluster.deploy_application(WICKLOW_DIRECTORY.as_ref());
    cluster.wait_until_settled(&mut old);
}

#[test]
fn added_and_dropped_columns_empty_no_list_and_lose_no_write() {
    let cluster = Cluster::start(1);
    let mut device = start_old_device(&cluster, &[JOBS, NOTES]);
    let first_event = device.events.len();
    let statements = [
        "ADD COLUMN colour text DEFAULT 'red'",
        "ADD COLUMN seed float DEFAULT random()",
        "RENAME colour TO shade",
        "ALTER seed TYPE text",
        "DROP COLUMN shade",
    ];
    for (number, statement) in (1..).zip(statements) {
        cluster.nodes[0].proxy.hold_from_device(is_push);
        device.create_note(number, 1, "Pending");
        cluster.run_sql(&format!(
            "ALTER TABLE jobs {statement}; ALTER TABLE notes {statement}; UPDATE jobs SET title = 'Title {number}'"
        ));
        cluster.nodes[0].proxy.release_messages();
        cluster.wait_until_settled(&mut device);
    }
    assert_eq!(device.get_history(JOBS, first_event, read_numbers), [[1, 2, 3]]);
    assert_eq!(
        device.get_history(NOTES, first_event, |result| read_numbers(result).len()),
        [1, 2, 3, 4, 5]
    );
    assert_eq!(cluster.run_sql("SELECT count(*) FROM notes"), "5");
}

#[test]
fn query_of_a_renamed_retyped_or_dropped_column_fails_clearly_and_keeps_its_rows() {
    let cluster = Cluster::start(1);
    let mut device = start_old_device(&cluster, &[JOBS, NOTES]);
    let first_event = device.events.len();
    for (number, (change, reversal)) in (1..).zip([
        ("RENAME hold_reason TO pause_reason", "RENAME pause_reason TO hold_reason"),
        ("ALTER hold_reason TYPE integer USING 1", "ALTER hold_reason TYPE text"),
        ("DROP hold_reason", "ADD hold_reason text DEFAULT 'Restored'"),
    ]) {
        cluster.run_sql(&format!("ALTER TABLE jobs {change}"));
        wait_for_status(&mut device, JOBS, "error");
        assert_contains(device.get_result(JOBS)["message"].as_str().unwrap(), "hold_reason");
        device.create_note(number, 1, "Unaffected");
        device.wait_until("the note is confirmed", |_, status| status["pending_write_count"] == 0);
        cluster.run_sql(&format!("ALTER TABLE jobs {reversal}"));
        cluster.wait_until_settled(&mut device);
    }
    assert_eq!(device.get_history(JOBS, first_event, read_numbers), [[1, 2, 3]]);
}

#[test]
fn write_to_a_renamed_column_waits_and_is_not_lost() {
    let cluster = Cluster::start(1);
    let mut device = start_old_device(&cluster, &[JOBS]);
    cluster.run_sql("ALTER TABLE notes RENAME body TO content");
    device.create_note(1, 1, "Waiting");
    wait_until("inspect names the cause", || {
        cluster.run_command(&["inspect", "--subject", "technician-1"]).contains("was not committed")
    });
    assert_eq!(device.get_status()["pending_write_count"], 1);
    cluster.run_sql("ALTER TABLE notes RENAME content TO body");
    cluster.wait_until_settled(&mut device);
    assert_eq!(cluster.run_sql("SELECT body FROM notes"), "Waiting");
}

#[test]
fn rolling_restart_under_load_loses_repeats_and_hides_nothing() {
    let mut cluster = Cluster::start(3);
    let usage = "my_recent_part_usage";
    let mut devices =
        [1, 2, 3].map(|technician_id| cluster.start_device(technician_id, &[JOBS, usage]));
    let first_event = devices[0].events.len();
    let mut write_count = 0;
    for node in &mut cluster.nodes {
        std::thread::scope(|scope| {
            let restart = scope.spawn(|| {
                node.process.stop().unwrap();
                node.process.restart().unwrap();
                node.wait_until_ready();
            });
            while !restart.is_finished() {
                for device in &mut devices {
                    write_count += 1;
                    device.log_part(write_count);
                }
                std::thread::sleep(std::time::Duration::from_millis(10));
            }
        });
    }
    devices.iter_mut().for_each(|device| cluster.wait_until_settled(device));
    let sql = "SELECT (2000 - sum(quantity_on_hand))::integer, (SELECT count(*) FROM muster.rejections) FROM depot_stock";
    assert_eq!(cluster.run_sql(sql), format!("{write_count}|0"));
    assert_eq!(devices[0].get_history(JOBS, first_event, read_numbers), [[1, 2, 3]]);
    assert!(
        devices[0].get_history(usage, first_event, |result| read_numbers(result).len()).is_sorted()
    );
    assert_contains(&std::fs::read_to_string(cluster.get_path("node0.log")).unwrap(), "draining");
    cluster.wait_for_sql("SELECT count(*) FROM pg_replication_slots", "1");
}
