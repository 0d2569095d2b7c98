//! A Wicklow database and a device store with pending writes, both written by release 0.1.0.
//!
//! If a test here fails, a stored format has changed: add a migration or a version.

use std::fs;
use std::path::Path;

use crate::harness::*;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.1.0");
const JOBS: &str = "my_open_jobs_by_priority";
const USAGE: &str = "my_recent_part_usage";
const STORE_FILES: [&str; 2] = ["technician-1.store", "technician-1.store-confirmed"];

#[test]
fn stored_database_and_device_with_pending_writes_continue_after_an_upgrade() {
    let fixture = Path::new(FIXTURE_DIRECTORY);
    let mut cluster = Cluster::start(0);
    cluster.run_command(&["uninstall", "--discard-write-streams"]);
    cluster.run_sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    cluster.run_sql(&fs::read_to_string(fixture.join("database.sql")).unwrap());
    cluster.deploy_application(WICKLOW_DIRECTORY.as_ref());
    // Such a function would keep the application from dropping an enum.
    let sql = "SELECT count(*) FROM pg_depend JOIN pg_proc AS p ON p.oid = objid
            JOIN pg_type AS t ON t.oid = refobjid AND typnamespace = 'public'::regnamespace
            WHERE classid = 'pg_proc'::regclass AND pronamespace = 'muster'::regnamespace";
    assert_eq!(cluster.run_sql(sql), "0");
    cluster.add_node(|_| {});
    for name in STORE_FILES {
        fs::copy(fixture.join(name), cluster.get_path(name)).unwrap();
    }
    let mut options = cluster.get_device_options(1);
    options.extra_arguments.push("--offline".into());
    let mut device = DeviceProcess::start(options);
    [JOBS, USAGE].iter().for_each(|query| device.subscribe(query, json!({})));
    assert_eq!(device.get_status()["pending_write_count"], 3);

    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    assert_eq!(device.get_history(JOBS, 0, read_numbers), [[2, 3]]);
    assert_eq!(device.get_history(USAGE, 0, read_numbers), [[1, 2, 3]]);
    let rejections = device.get_rejections();
    assert_eq!(
        rejections.iter().map(|rejection| &rejection["args"]["body"]).collect::<Vec<_>>(),
        ["Rejected"]
    );
    assert_eq!(cluster.get_stock(3), 997);
}

#[test]
fn node_refuses_a_schema_that_is_newer_than_it_knows() {
    let mut cluster = Cluster::start(1);
    cluster.nodes[0].process.stop().unwrap();
    cluster.run_sql(
        "INSERT INTO muster.migrations SELECT max(extended_to) + 1 FROM muster.migrations",
    );
    let output = run_muster(&["serve", "--config", cluster.nodes[0].config_path.to_str().unwrap()]);
    assert_contains(&expect_failure(output), "upgrade this program");
}

#[test]
fn node_serves_a_later_compatible_schema_and_deploy_refuses_it() {
    let mut cluster = Cluster::start(0);
    cluster.run_sql("UPDATE muster.migrations SET extended_to = extended_to + 1");
    cluster.add_node(|_| {});
    let deploy = [
        "deploy",
        crate::tickets::TICKETS_DIRECTORY,
        "--keep-old",
        "--database-url",
        &cluster.database_url,
    ];
    cluster.run_sql(crate::tickets::TICKETS_SCHEMA_SQL);
    assert_contains(&expect_failure(run_muster(&deploy)), "upgrade this program");
}
