//! The upgrade of a database that a released binary has deployed, with a device of that release whose
//! application bundles its catalog.
//!
//! The tests run each release's own binary, and upgrade the very database that it used.
//! `tests/releases` has a dump of such a database for each release, with its device's files. To add
//! those of a release, copy its directory from `target/tmp/releases` after the tests have run.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;

use muster_cluster::{
    Installation, PortReservation, ProcessOptions, RELEASE_COMMITS, SupervisedProcess,
    install_release,
};

use crate::harness::*;
use crate::tickets::*;

/// The releases whose devices and running nodes work beside this one.
pub const SUPPORTED_COMMITS: &[&str] = RELEASE_COMMITS.split_at(2).1;
const RELEASES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases");
const DEVICE_FILES: [&str; 3] =
    ["technician-1.store", "technician-1.store-confirmed", "catalog.json"];

/// Everything that defines the schema `muster`, and what Muster has added to the application's tables.
const DEFINITIONS_SQL: &str = "
    SELECT concat_ws(' ', attrelid::regclass, attname, atttypid::regtype, relreplident, relpersistence)
    FROM pg_attribute JOIN pg_class AS c ON c.oid = attrelid
    WHERE relnamespace::regnamespace::text IN ('muster', 'public') AND attnum > 0 AND NOT attisdropped
    UNION ALL SELECT concat(oid::regprocedure, ' ', md5(regexp_replace(prosrc, '\\s', '', 'g'))) FROM pg_proc
    WHERE pronamespace = 'muster'::regnamespace AND prosrc !~ 'IF mutation_id =' AND proname !~ '^(run_)?mutation'
    UNION ALL SELECT concat(tgrelid::regclass, ' ', tgname) FROM pg_trigger WHERE NOT tgisinternal
    UNION ALL SELECT concat(evtname, evtenabled, evttags) FROM pg_event_trigger
    UNION ALL SELECT concat(pubname, ' ', tablename) FROM pg_publication_tables";

/// The path of the `muster` binary that `commit` released.
pub fn install_released_program(commit: &str) -> String {
    let repository_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    install_release(&repository_directory, commit).unwrap().display().to_string()
}

fn start_empty_cluster() -> Cluster {
    let cluster = Cluster::start(0);
    cluster.run_command(&["uninstall", "--discard-write-streams"]);
    cluster.run_sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    cluster
}

fn copy_files(names: &[&str], source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for name in names {
        fs::copy(source.join(name), destination.join(name)).unwrap();
    }
}

pub fn get_released_device_options(cluster: &Deployment, program: &str) -> DeviceOptions {
    DeviceOptions {
        wrapper: ["sh", "-c", r#"shift; exec "$0" "$@""#, program].map(Into::into).into(),
        ..cluster.get_device_options(1)
    }
}

/// Also returns its URL.
pub fn start_released_node(
    cluster: &Deployment,
    program: &str,
    name: &str,
) -> (SupervisedProcess, String, PortReservation) {
    let port = PortReservation::reserve().unwrap();
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port.get_port()));
    let config = cluster.credentials.create_config(&cluster.database_url, address, false);
    let config: toml::Table = config.to_toml().unwrap().parse().unwrap();
    // Version 0.1.0 has no `durability`, and refuses unknown keys.
    let is_first_release = program.contains(RELEASE_COMMITS[0]);
    let keys = &["durability", "database_url", "listen", "auth"][usize::from(is_first_release)..];
    let config: toml::Table =
        config.into_iter().filter(|(key, _)| keys.contains(&&**key)).collect();
    fs::write(cluster.get_path(&format!("{name}.toml")), config.to_string()).unwrap();
    let mut node = SupervisedProcess::start(ProcessOptions {
        name: name.into(),
        program: program.into(),
        arguments: vec![
            "serve".into(),
            "--config".into(),
            cluster.get_path(&format!("{name}.toml")).into(),
        ],
        log_path: cluster.get_path(&format!("{name}.log")),
        ..ProcessOptions::default()
    })
    .unwrap();
    node.wait_until_listening(address, TIMEOUT).unwrap();
    (node, format!("ws://{address}"), port)
}

/// Leaves one confirmed write, one whose verdict the store lacks, and three unsent ones.
fn run_release(cluster: &Cluster, program: &str) {
    cluster.run_sql(TICKETS_SCHEMA_SQL);
    let deploy = ["deploy", TICKETS_DIRECTORY, "--database-url", &cluster.database_url];
    expect_success(Command::new(program).args(deploy).output().unwrap());
    let (directory, catalog_path) = (cluster.get_path(""), cluster.get_path("catalog.json"));
    save_catalog(cluster, &catalog_path);

    let (mut node, url, _port) = start_released_node(cluster, program, "release");
    let options =
        DeviceOptions { urls: vec![url], ..get_released_device_options(cluster, program) };
    let mut device = start_ticket_device(options, Some(&catalog_path));
    device.mutate("take_stock", json!({"id": 1, "amount": 1}));
    wait_until_equal(cluster, &mut device, &[]);
    device.set_online(false);
    device.mutate("take_stock", json!({"id": 1, "amount": 2}));
    device.stop();
    copy_files(&DEVICE_FILES, &directory, &cluster.get_path("copy"));
    device.restart(true);
    wait_until_equal(cluster, &mut device, &[]);
    device.stop();
    copy_files(&DEVICE_FILES, &cluster.get_path("copy"), &directory);
    device.restart(false);
    device.mutate("take_stock", json!({"id": 1, "amount": 4}));
    device.mutate("take_stock", json!({"id": 1, "amount": 8}));
    device.mutate("set_urgency", json!({"id": 2, "urgency": "high"}));
    device.stop();
    node.stop().unwrap();
}

/// Nothing is deployed: the node migrates the schema, and serves the catalog of the release.
fn check_upgrade(cluster: &mut Cluster) {
    assert_eq!(cluster.run_sql("SELECT stock FROM tickets WHERE id = 1"), "7");
    cluster.add_node(|_| {});
    let mut options = cluster.get_device_options(1);
    options.extra_arguments.push("--offline".into());
    let mut device = start_ticket_device(options, Some(&cluster.get_path("catalog.json")));
    assert_eq!(device.get_status()["pending_write_count"], 4);
    device.set_online(true);
    wait_until_equal(cluster, &mut device, &[]);
    let sql = "SELECT array_agg(concat(stock, ' ', urgency) ORDER BY id) FROM tickets";
    assert_eq!(cluster.run_sql(sql), r#"{"3 high","20 high","30 low"}"#);
    let rejections = device.get_rejections();
    assert_eq!(
        Vec::from_iter(rejections.iter().map(|rejection| &rejection["args"]["amount"])),
        [8]
    );

    cluster.run_sql(
        "CREATE TABLE late_tickets PARTITION OF tickets DEFAULT; ALTER TYPE urgency ADD VALUE 'mid' BEFORE 'high';
         INSERT INTO tickets VALUES (100, 1, 1, 'mid', 'd', 5, 2.5), (101, 1, 1, 'low', 'e', 5, 0.75)",
    );
    wait_until_equal(cluster, &mut device, &[]);
    cluster.run_sql("TRUNCATE early_tickets");
    wait_until_equal(cluster, &mut device, &[]);

    let upgraded_definitions = cluster.run_sql(DEFINITIONS_SQL);
    cluster.nodes[0].process.stop().unwrap();
    cluster.run_command(&["uninstall", "--discard-write-streams"]);
    cluster.deploy_application(TICKETS_DIRECTORY.as_ref());
    let new_definitions = cluster.run_sql(DEFINITIONS_SQL);
    let [upgraded, new] =
        [&upgraded_definitions, &new_definitions].map(|text| BTreeSet::from_iter(text.lines()));
    assert_eq!(Vec::from_iter(upgraded.symmetric_difference(&new)), [] as [&&str; 0]);
}

#[test]
fn released_database_migrates_with_its_catalog_and_applies_queued_writes_once() {
    let directories = Vec::from_iter(fs::read_dir(RELEASES_DIRECTORY).unwrap());
    assert_eq!(directories.len(), RELEASE_COMMITS.len());
    for directory in directories.into_iter().map(|entry| entry.unwrap().path()) {
        let mut cluster = start_empty_cluster();
        cluster.run_sql(&fs::read_to_string(directory.join("database.sql")).unwrap());
        copy_files(&DEVICE_FILES, &directory, &cluster.get_path(""));
        check_upgrade(&mut cluster);
    }
}

#[test]
fn database_of_a_released_binary_migrates_in_place() {
    for commit in RELEASE_COMMITS {
        let mut cluster = start_empty_cluster();
        run_release(&cluster, &install_released_program(commit));
        save_fixture(
            &cluster,
            &Path::new(env!("CARGO_TARGET_TMPDIR")).join("releases").join(commit),
        );
        check_upgrade(&mut cluster);
    }
}

/// The harness's proxy speaks only the current protocol.
pub fn add_node_without_proxy(cluster: &mut Deployment, set_row_count: usize) -> String {
    cluster.add_node(|config| {
        config.public_url = Some(format!("ws://{}", config.listen));
        config.limits.set_row_count = set_row_count;
    });
    cluster.nodes.last().unwrap().get_url()
}

#[test]
fn released_device_keeps_syncing_with_a_new_node_until_it_is_upgraded() {
    for (commit, set_row_count) in
        SUPPORTED_COMMITS.iter().flat_map(|commit| [(commit, 0), (commit, 1)])
    {
        let program = &install_released_program(commit);
        let mut cluster = start_empty_cluster();
        run_release(&cluster, program);
        let urls = vec![add_node_without_proxy(&mut cluster, set_row_count)];
        let options = DeviceOptions { urls, ..get_released_device_options(&cluster, program) };
        let mut device = start_ticket_device(options, Some(&cluster.get_path("catalog.json")));
        wait_until_equal(&cluster, &mut device, &[]);
        assert_eq!(cluster.run_sql("SELECT stock FROM tickets WHERE id = 1"), "3");
        let rejections = device.get_rejections();
        assert_eq!(
            Vec::from_iter(rejections.iter().map(|rejection| &rejection["args"]["amount"])),
            [8]
        );

        cluster.run_sql("UPDATE tickets SET stock = 50 WHERE id = 2");
        wait_until_equal(&cluster, &mut device, &[]);
        device.set_online(false);
        cluster.run_sql("DELETE FROM tickets WHERE id = 3");
        cluster.nodes[0].restart_empty();
        device.set_online(true);
        wait_until_equal(&cluster, &mut device, &[]);

        device.set_online(false);
        device.mutate("take_stock", json!({"id": 1, "amount": 1}));
        device.options.wrapper.clear();
        device.restart(true);
        wait_until_equal(&cluster, &mut device, &[]);
        assert_eq!(cluster.run_sql("SELECT stock FROM tickets WHERE id = 1"), "2");
    }
}

#[test]
fn device_of_an_unsupported_release_is_told_so_and_keeps_its_writes_for_the_update() {
    let messages = ["the frame has protocol version", "needs the SDK of Muster 0.3.0 or later"];
    for (commit, expected_message) in RELEASE_COMMITS.into_iter().zip(messages) {
        let program = &install_released_program(commit);
        let mut cluster = start_empty_cluster();
        run_release(&cluster, program);
        let urls = vec![add_node_without_proxy(&mut cluster, 0)];
        let options = DeviceOptions { urls, ..get_released_device_options(&cluster, program) };
        let mut device = start_ticket_device(options, Some(&cluster.get_path("catalog.json")));
        wait_until("the device reports the refusal", || {
            device.get_status()["last_error"].to_string().contains(expected_message)
        });
        assert!(device.get_status()["pending_write_count"].as_u64().unwrap() >= 3);
        assert_eq!(cluster.run_sql("SELECT stock FROM tickets WHERE id = 1"), "7");

        device.options.wrapper.clear();
        device.restart(true);
        wait_until_equal(&cluster, &mut device, &[]);
        assert_eq!(cluster.run_sql("SELECT stock FROM tickets WHERE id = 1"), "3");
        assert_eq!(device.get_rejections().len(), 1);
    }
}

fn save_fixture(cluster: &Cluster, directory: &Path) {
    copy_files(&DEVICE_FILES, &cluster.get_path(""), directory);
    fs::write(directory.join("database.sql"), dump_database(cluster)).unwrap();
}

/// Without comments, and without the commands of psql that older versions lack.
fn dump_database(cluster: &Cluster) -> String {
    let mut dump = Installation::find().unwrap().create_command("pg_dump");
    let dump = expect_success(dump.args(["--no-owner", &cluster.database_url]).output().unwrap());
    let is_kept =
        |line: &&str| !line.is_empty() && !line.starts_with("--") && !line.contains("restrict ");
    dump.lines().filter(is_kept).map(|line| format!("{line}\n")).collect()
}
