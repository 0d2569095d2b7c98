//! Diagnostics, routing, draining, least privileges and removal.

use muster_protocol::{DeviceId, ErrorCode, Hello, ServerMessage, Subscription};
use std::collections::BTreeSet;

use crate::harness::*;

const JOBS: &str = "my_open_jobs_by_priority";

/// Changes rows without an event in the change stream, as only an administrator can.
fn create_hidden_update(table: &str, assignment: &str) -> String {
    // From PostgreSQL 18 on, the decoder keeps its cache after a direct change of `pg_publication_rel`.
    let reset_cache = "UPDATE pg_namespace SET nspname = nspname WHERE nspname = 'pg_toast'";
    format!(
        "BEGIN;
         UPDATE pg_publication_rel SET prrelid = 0 WHERE prrelid = '{table}'::regclass;
         {reset_cache};
         UPDATE {table} SET {assignment};
         UPDATE pg_publication_rel SET prrelid = '{table}'::regclass WHERE prrelid = 0;
         {reset_cache};
         COMMIT"
    )
}

fn wait_for_registrations(cluster: &Cluster) {
    let sql = "SELECT count(*) FROM muster.live_nodes WHERE is_ready";
    cluster.wait_for_sql(sql, &cluster.nodes.len().to_string());
}

#[test]
fn status_shows_nodes_views_and_slots() {
    let mut cluster = Cluster::start(2);
    let _device = cluster.start_device(1, &[JOBS]);
    cluster.nodes[1].process.kill().unwrap();
    let find_node = |status: &Json, index: usize| {
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        nodes.find(|node| node["url"] == cluster.nodes[index].get_url()).unwrap().clone()
    };
    wait_until("the status shows the device and the dead node", || {
        let status = cluster.read_report(&["status"]);
        let (live, dead) = (find_node(&status, 0), find_node(&status, 1));
        let mut slots = status["slots"].as_array().unwrap().iter();
        (live["session_count"] == 1 && live["view_count"] == 3 && dead["is_live"] == false)
            && live["stream_lag_ms"].is_u64()
            && slots.any(|slot| slot["is_active"] == true && slot["retained_wal_bytes"].is_i64())
    });
    let text = cluster.run_command(&["status"]);
    ["ready", "down", "RETAINED WAL"].iter().for_each(|expected| assert_contains(&text, expected));
}

#[test]
fn inspect_shows_what_a_device_waits_for_and_what_was_rejected() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[JOBS]);
    device.create_note(1, 99, "On a missing job \u{1b}[2J");
    cluster.wait_until_settled(&mut device);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let locker = runtime.block_on(muster_postgres::connect(&cluster.database_url)).unwrap();
    runtime.block_on(locker.batch_execute("BEGIN; LOCK time_entries")).unwrap();
    device.subscribe("my_running_timer", json!({}));

    let inspect = ["inspect", "--subject", "technician-1"];
    wait_until("one query waits and the other does not", || {
        let report = cluster.read_report(&inspect);
        let subscriptions = &report["sessions"][0]["result"]["Ok"][0]["subscriptions"];
        subscriptions[0]["waiting_for"].is_null()
            && subscriptions[1]["waiting_for"] == "rows from the database"
    });
    let text = cluster.run_command(&inspect);
    for expected in
        [r#"{"auth_technician_id":1}"#, "create_note", "no_row", "On a missing job \\u001b"]
    {
        assert_contains(&text, expected);
    }
    let text = cluster.run_command(&["inspect", "--subject", "technician-2"]);
    assert_contains(&text, "No device is connected");
    assert!(!text.contains("create_note"));
}

#[test]
fn inspect_explains_why_a_row_is_not_in_a_list() {
    let cluster = Cluster::start(1);
    cluster.run_sql(
        "CALL create_jobs(101, 160, 1, 3, 'assigned');
         UPDATE job_tasks SET completed_at = now(), completed_by_id = 1 WHERE job_id = make_id(1)",
    );
    let _device = cluster.start_device(1, &[JOBS, "my_jobs_with_incomplete_tasks"]);
    let explain = |query: &str, job_number, extra: &[&str]| {
        let arguments = [
            "inspect",
            "--subject",
            "technician-1",
            "--query",
            query,
            "--key",
            &make_id(job_number),
        ];
        cluster.try_command(&[&arguments, extra].concat())
    };
    for (query, job_number, expected) in [
        (JOBS, 2, "is number 2,"),
        (JOBS, 160, "is number 63 and the limit is 50"),
        (JOBS, 6, r#"does not satisfy ("jobs"."technician_id" = "#),
        (JOBS, 99, "public.jobs has no row"),
        ("my_jobs_with_incomplete_tasks", 1, "does not satisfy EXISTS"),
    ] {
        assert_contains(&expect_success(explain(query, job_number, &[])), expected);
    }
    let error = expect_failure(explain("my_open_job_details", 6, &[]));
    assert_contains(&error, "pass --parameter auth_technician_id=VALUE");
    let text =
        expect_success(explain("my_open_job_details", 6, &["--parameter", "auth_technician_id=2"]));
    assert_contains(&text, "is number 1,");
}

#[test]
fn verify_accepts_every_wicklow_view_and_rebuilds_one_that_differs() {
    let mut cluster = Cluster::start(0);
    cluster.add_node(|config| config.limits.audit_interval_ms = 0);
    cluster.run_sql("CALL create_jobs(101, 200, 1, 3, 'assigned')");
    let mut device = cluster.start_device(1, &[]);
    let mut query_count = 0;
    for plan in WICKLOW.queries.iter().filter(|plan| plan.parent.is_none()) {
        let parameters = plan.parameters.iter().filter(|parameter| !parameter.is_claim);
        let arguments = parameters.map(|parameter| {
            let value = match &*parameter.name {
                "asset_id" | "site_id" => json!(3),
                "name_start" => json!(""),
                "skills" => json!([]),
                "history_start" => json!("2020-01-01"),
                _ => json!(OCCURRED_AT),
            };
            (parameter.name.to_string(), value)
        });
        device.subscribe(&plan.name, arguments.collect());
        query_count += 1;
    }
    device.create_note(1, 1, "A note");
    device.log_part(1);
    cluster.wait_until_settled(&mut device);
    let report = cluster.read_report(&["verify"])[0]["result"]["Ok"].take();
    // The device's write streams and rejections are views too.
    assert_eq!(report["equal_count"], query_count + 2, "{report}");

    cluster.run_sql(&create_hidden_update("jobs", "title = 'Hidden'"));
    let output = cluster.try_command(&["verify"]);
    assert_contains(&String::from_utf8_lossy(&output.stdout), &format!("rebuilt {JOBS} "));
    assert_contains(&expect_failure(output), "a view differed");
    cluster.wait_until_settled(&mut device);
    cluster.run_command(&["verify"]);
}

#[test]
fn background_audit_rebuilds_a_view_that_differs_and_counts_it() {
    let mut cluster = Cluster::start(0);
    cluster.add_node(|config| config.limits.audit_interval_ms = 20);
    let mut device = cluster.start_device(1, &[JOBS]);
    let read_count = |outcome| {
        cluster.nodes[0].read_metric(&format!("muster_audits_total{{outcome=\"{outcome}\"}}"))
    };
    // A view that changes during its audit is not a difference.
    let mut number = 0;
    wait_until("views were audited while they changed", || {
        number += 1;
        cluster.run_sql(&format!("UPDATE jobs SET title = 'Title {number}'"));
        read_count("equal") >= 30.0
    });
    assert_eq!(read_count("different"), 0.0);

    cluster.run_sql(&create_hidden_update("jobs", "title = 'Hidden'"));
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_result(JOBS)["rows"][1]["title"], "Hidden");
    assert_eq!(read_count("different"), 1.0);
}

#[test]
fn metrics_count_traffic_and_the_log_has_no_token_or_row() {
    let mut cluster = Cluster::start(0);
    let wrapper = ["env", "MUSTER_LOG_FORMAT=json", "MUSTER_LOG=info,muster=debug"];
    cluster.add_wrapped_node(&wrapper.map(str::to_owned), |_| {});
    let node = &cluster.nodes[0];
    let mut device = cluster.start_device(1, &["my_recent_notes"]);
    // An error that outlasts the node's second attempt, and so is logged, and that quotes the row.
    cluster.run_sql(
        "CREATE SEQUENCE attempts;
         CREATE FUNCTION fail_twice() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             IF nextval('attempts') <= 2 THEN RAISE '%', NEW.body USING ERRCODE = '40001'; END IF;
             RETURN NEW;
         END $$;
         CREATE TRIGGER fail_twice BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION fail_twice()",
    );
    device.create_note(1, 1, "Private text");
    cluster.wait_until_settled(&mut device);
    let token = cluster.create_token(1, json!({"aud": "other"}));
    RawConnection::open(node, create_hello(&token, Vec::new())).receive_close();

    assert_contains(&node.request_admin_path("/health").unwrap(), "200 OK");
    for (series, expected) in [
        ("muster_ready", 1.0),
        ("muster_sessions", 1.0),
        ("muster_mutations_total", 1.0),
        (r#"muster_pushes_total{outcome="waiting"}"#, 1.0),
        (r#"muster_refusals_total{code="InvalidToken"}"#, 1.0),
    ] {
        assert_eq!(node.read_metric(series), expected, "{series}");
    }
    let log = std::fs::read_to_string(cluster.get_path("node0.log")).unwrap();
    let records = Vec::from_iter(log.lines().map(|line| line.parse::<Json>().expect(line)));
    assert!(records.iter().any(|record| record["fields"]["message"] == "accepting devices"));
    assert!(records.iter().any(|record| record["level"] == "DEBUG"));
    let password = cluster.database_url.split([':', '@']).nth(2).unwrap();
    for secret in ["Private text", "eyJ", password] {
        assert!(!log.contains(secret), "{secret} is in the log:\n{log}");
    }
}

#[test]
fn alert_rules_name_only_series_that_a_new_node_has() {
    let cluster = Cluster::start(1);
    let metrics = cluster.nodes[0].request_admin_path("/metrics").unwrap();
    let rules = include_str!("../../../../deploy/alerts.yml");
    let words = rules.split([' ', '(', '[']);
    let all_series: Vec<_> = words.filter(|word| word.starts_with("muster_")).collect();
    assert!(!all_series.is_empty());
    for series in all_series {
        let is_exported =
            [' ', '{'].iter().any(|end| metrics.contains(&format!("\n{series}{end}")));
        assert!(is_exported, "{series} is not in {metrics}");
    }
}

#[test]
fn node_that_loses_the_database_in_any_step_of_its_start_tries_again() {
    let mut cluster = Cluster::start(1);
    for table in ["muster.migrations", "muster.catalogs", "muster.revocations"] {
        cluster.nodes[0].process.stop().unwrap();
        let mut node = cluster.nodes.remove(0);
        cluster.run_with_table_locked(table, || {
            node.process.restart().unwrap();
            let sql = "SELECT count(pg_terminate_backend(pid)) > 0 FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
            cluster.wait_for_sql(sql, "t");
        });
        node.wait_until_ready();
        cluster.nodes.push(node);
    }
}

#[test]
fn example_configuration_is_valid() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/muster.toml");
    let mut command = std::process::Command::new(MUSTER);
    command.args(["serve", "--config", path]).env("MUSTER_DATABASE_URL", "postgres://unused");
    command
        .env("MUSTER_TLS__KEY_FILE", "missing.pem")
        .env("MUSTER_TLS__CERTIFICATE_FILE", "missing.pem");
    // The certificate is the first thing that a node loads after it has validated the settings.
    assert_contains(&expect_failure(command.output().unwrap()), "cannot load missing.pem for TLS");
}

#[test]
fn new_devices_with_one_affinity_value_meet_on_one_node() {
    let mut cluster = Cluster::start(0);
    (0..3).for_each(|_| {
        cluster.add_node(|config| config.routing.affinity_claim = Some("region_id".into()))
    });
    wait_for_registrations(&cluster);
    let hello = create_hello(&cluster.create_token(1, json!({})), Vec::new());
    let mut device_number = 0u128;
    wait_until("every node knows the others", || {
        cluster.nodes.iter().all(|node| {
            device_number += 1;
            let hello = Hello { device_id: DeviceId(device_number.to_le_bytes()), ..hello.clone() };
            RawConnection::open(node, hello).receive(|message| match message {
                ServerMessage::Welcome { urls, .. } | ServerMessage::Close { urls, .. } => {
                    Some(urls.len() == 3)
                }
                _ => None,
            })
        })
    });
    for technician_id in 1..=3 {
        let mut options = cluster.get_device_options(technician_id);
        options.urls = vec![options.urls.remove(technician_id as usize - 1)];
        let mut device = DeviceProcess::start(options);
        device.subscribe(JOBS, json!({}));
        cluster.wait_until_settled(&mut device);
    }
    // A device whose handshake is slow also dials the next node, so its last URL depends on timing.
    let (mut preferred_urls, mut redirecting_urls) = (BTreeSet::new(), BTreeSet::new());
    for node in &cluster.nodes {
        for message in node.proxy.take_traffic().from_node {
            match message {
                ServerMessage::Welcome { urls, .. } => _ = preferred_urls.insert(urls[0].clone()),
                ServerMessage::Close { error, urls } if error.code == ErrorCode::Redirect => {
                    preferred_urls.insert(urls[0].clone());
                    redirecting_urls.insert(node.get_url());
                }
                _ => {}
            }
        }
    }
    assert_eq!((preferred_urls.len(), redirecting_urls.len()), (1, 2), "{preferred_urls:?}");
    assert!(preferred_urls.is_disjoint(&redirecting_urls));
}

#[test]
fn node_runs_with_the_printed_privileges_and_uninstall_leaves_nothing() {
    let mut cluster = Cluster::start(0);
    cluster.run_sql("CREATE ROLE node LOGIN PASSWORD 'secret'");
    cluster.run_sql(&cluster.run_command(&["grants", "--role", "node"]));
    // The application's own trigger writes these when a job is closed.
    cluster.run_sql("GRANT INSERT ON service_history TO node; GRANT UPDATE ON assets TO node");
    let url = format!("postgres://node:secret@127.0.0.1:{}/postgres", cluster.database.get_port());
    cluster.add_node(|config| config.database_url = url);
    let mut device = cluster.start_device(1, &[JOBS, "my_open_job_tasks"]);
    device.log_part(1);
    device.close_job(1);
    device.create_note(1, 99, "Rejected");
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_rejections().len(), 1);
    wait_for_registrations(&cluster);
    cluster.run_command(&["verify"]);
    cluster.wait_for_sql("SELECT count(*) > 0 FROM muster.definition_usage", "t");
    cluster.wait_for_sql("SELECT count(*) FROM muster.view_hints", "1");
    let log = std::fs::read_to_string(cluster.get_path("node0.log")).unwrap();
    assert!(!log.contains("permission denied"), "{log}");

    let uninstall = ["uninstall", "--discard-write-streams"];
    expect_failure(cluster.try_command(&uninstall));
    cluster.nodes[0].process.stop().unwrap();
    assert_eq!(cluster.run_sql("SELECT count(*) FROM muster.nodes"), "0");
    cluster.run_command(&uninstall);
    let sql = "SELECT (SELECT count(*) FROM pg_replication_slots), (SELECT count(*) FROM pg_publication),
        (SELECT count(*) FROM pg_event_trigger), (SELECT count(*) FROM pg_class WHERE relreplident = 'f'),
        (SELECT count(*) FROM part_usage)";
    assert_eq!(cluster.run_sql(sql), "0|0|0|0|1");
    assert_contains(&expect_failure(cluster.try_command(&["status"])), "run muster deploy");
}

#[test]
fn verify_compares_large_sets_too() {
    let mut cluster = Cluster::start(0);
    cluster.add_node(|config| config.limits.set_row_count = 100);
    let subscription =
        Subscription { is_large_set: true, ..create_subscription(0, "region_sites", &[]) };
    let hello = create_hello(&cluster.create_token(1, json!({})), vec![subscription]);
    let mut connection = RawConnection::open(&cluster.nodes[0], hello);
    connection.receive(|message| matches!(message, ServerMessage::SetData(_)).then_some(()));
    cluster.run_sql("UPDATE sites SET name = 'Streamed' WHERE id = 3");
    let verify = ["verify", "--query", "region_sites"];
    wait_until("the set is equal", || cluster.run_command(&verify).contains("1 equal"));
    cluster.run_sql(&create_hidden_update("sites", "name = 'Hidden'"));
    expect_failure(cluster.try_command(&verify));
    wait_until("the set is rebuilt", || cluster.run_command(&verify).contains("1 equal"));
}

#[test]
fn printed_deployment_changes_nothing_until_an_administrator_runs_it() {
    let mut cluster = Cluster::start(0);
    cluster.run_command(&["uninstall", "--discard-write-streams"]);
    let script = cluster.run_command(&["deploy", WICKLOW_DIRECTORY, "--print-sql"]);
    assert_eq!(cluster.run_sql("SELECT count(*) FROM pg_namespace WHERE nspname = 'muster'"), "0");
    cluster.run_sql(&script);
    cluster.add_node(|_| {});
    let mut device = cluster.start_device(1, &[JOBS]);
    device.create_note(1, 1, "Kept");
    cluster.wait_until_settled(&mut device);
    assert_eq!(cluster.run_sql("SELECT body FROM notes"), "Kept");
}

#[test]
fn node_refuses_a_database_without_a_synchronous_standby_unless_that_is_declared() {
    let mut cluster = Cluster::start(0);
    cluster.add_node(|config| config.durability = muster_server::Durability::ReplicatedStorage);
    let node = &mut cluster.nodes[0];
    node.process.stop().unwrap();
    let text = std::fs::read_to_string(&node.config_path).unwrap();
    std::fs::write(&node.config_path, text.replace("durability = \"replicated_storage\"", ""))
        .unwrap();
    let error =
        expect_failure(run_muster(&["serve", "--config", node.config_path.to_str().unwrap()]));
    assert_contains(&error, "synchronous_standby_names is empty");
    assert_contains(&error, "durability = \"single_server\"");
}
