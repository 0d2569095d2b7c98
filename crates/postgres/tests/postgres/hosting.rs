//! Imitations of hosted PostgreSQL, built from the settings and roles that those services have.

use muster_cluster::{
    Installation, ProcessOptions, SupervisedProcess, TemporaryDirectory, TestDatabase,
};
use muster_postgres::{Database, Options, create_grant_sql};

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn member_of_the_replication_role_of_rds_passes_the_check() {
    let fixture = Fixture::start().await;
    fixture.run_sql("CREATE ROLE rds_replication; CREATE ROLE node LOGIN PASSWORD 'node'");
    let grants = create_grant_sql(&fixture.connect().await, "node").await.unwrap();
    fixture.run_sql(&format!("{grants} REVOKE rds_replication FROM node"));
    let url = format!("postgresql://node:node@127.0.0.1:{}/postgres", fixture.server.get_port());
    let error = Database::open(Options::new(&url)).await.err().unwrap();
    assert!(error.to_string().contains("GRANT rds_replication TO node"), "{error}");
    fixture.run_sql(&grants);
    let mut node = Node::open(Options::new(&url)).await;
    // Only the server of RDS lets the membership itself stream.
    fixture.run_sql("ALTER ROLE node REPLICATION");
    assert!(matches!(node.receive_event().await, muster_stream::StreamEvent::Reset(_)));
}

#[tokio::test(flavor = "multi_thread")]
async fn server_without_commit_times_is_refused_on_neon_too() {
    let settings = [("track_commit_timestamp", "off"), ("neon.timeline_id", "1")];
    let server = TestDatabase::start_with_settings(&settings);
    server.run_sql(SCHEMA);
    deploy(&server.get_url(), QUERIES, MUTATIONS).await;
    let error = Database::open(Options::new(&server.get_url())).await.err().unwrap();
    assert!(error.to_string().contains("track_commit_timestamp is off"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn server_without_fsync_is_accepted_if_it_commits_to_the_wal_service_of_neon() {
    let settings = [("fsync", "off"), ("neon.timeline_id", "1")];
    let server = TestDatabase::start_with_settings(&settings);
    server.run_sql(SCHEMA);
    let url = server.get_url();
    let catalog = deploy(&url, QUERIES, MUTATIONS).await;
    let error = Database::open(Options::new(&url)).await.err().unwrap();
    assert!(error.to_string().contains("fsync is off"), "{error}");

    let directory = TemporaryDirectory::create().unwrap();
    std::fs::create_dir_all(directory.get_path()).unwrap();
    let arguments = [
        "--synchronous".to_owned(),
        format!("--directory={}", directory.get_path().display()),
        format!("--dbname={url}&application_name=walproposer"),
    ];
    let _wal_service = SupervisedProcess::start(ProcessOptions {
        name: "pg_receivewal".into(),
        program: Installation::find().unwrap().get_directory().join("pg_receivewal"),
        arguments: arguments.map(Into::into).into(),
        log_path: directory.get_path().join("log"),
        ..ProcessOptions::default()
    })
    .unwrap();
    server.run_sql(
        "ALTER SYSTEM SET synchronous_standby_names = walproposer; SELECT pg_reload_conf()",
    );
    let client = muster_postgres::connect(&url).await.unwrap();
    wait_for_sql(&client, "EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')")
        .await;
    let mut node = Node::start(Options::new(&url)).await;
    let add = create_mutation(&catalog, "add_item", &[("id", 1), ("quantity", 5)]);
    push_until_decided(&node.database, create_push(1, 1, vec![add])).await;
    assert_eq!(node.receive_summaries().await, ["write_streams, items +1"]);
}
