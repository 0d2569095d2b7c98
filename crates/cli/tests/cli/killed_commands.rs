//! Operators' commands that are killed between two of their statements, and run again.

use std::process::{Command, Stdio};

use muster_protocol::ErrorCode;

use crate::harness::*;
use crate::shards::{copy_depot, run_shards_command, start_shards};

const USAGE: &str = "my_recent_part_usage";

/// Kills `muster ARGUMENTS` and its sessions when it waits to write to `table` of `cluster`.
fn kill_at_table(cluster: &Cluster, table: &str, arguments: &[&str]) {
    let mut psql = muster_cluster::Installation::find().unwrap().create_command("psql");
    let sql = format!("LOCK muster.{table} IN SHARE MODE; SELECT pg_sleep(600)");
    psql.args([&cluster.database_url, "-c", &sql]).stdout(Stdio::null()).stderr(Stdio::null());
    let mut holder = psql.spawn().unwrap();
    cluster.wait_for_sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", "1");
    let mut command = Command::new(MUSTER);
    command.args(arguments).env("MUSTER_DATABASE_URL", &cluster.database_url);
    let mut process = command.env("PGAPPNAME", "killed").spawn().unwrap();
    let sessions = "FROM pg_stat_activity WHERE application_name = 'killed'";
    cluster
        .wait_for_sql(&format!("SELECT count(*) > 0 {sessions} AND wait_event_type = 'Lock'"), "t");
    process.kill().unwrap();
    process.wait().unwrap();
    cluster.run_sql(&format!("SELECT pg_terminate_backend(pid, 60000) {sessions}"));
    cluster.run_sql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'",
    );
    holder.wait().unwrap();
}

fn wait_until_revoked(cluster: &Cluster, token: &str) {
    wait_until("the subject is revoked", || {
        let mut connection =
            RawConnection::open(&cluster.nodes[0], create_hello(token, Vec::new()));
        connection.receive_close().code == ErrorCode::Revoked
    });
}

#[test]
fn killed_revoke_retire_and_restore_lose_nothing() {
    let mut cluster = Cluster::start(1);
    let old_id = cluster.run_sql("SELECT encode(id, 'hex') FROM muster.catalogs");
    cluster.deploy_extra_mutations(
        "-- name: clear\n-- access: public\nDELETE FROM notes WHERE id = :id;",
    );
    let retirement = ["retire", &old_id, "--unused-days", "0"];
    kill_at_table(&cluster, "catalogs", &retirement);
    cluster.run_command(&retirement);
    assert_eq!(cluster.run_sql("SELECT count(retired_deployment) FROM muster.catalogs"), "1");

    let mut device = cluster.start_device(1, &[USAGE]);
    cluster.database.get_process().save_disk().unwrap();
    device.log_part(1);
    cluster.wait_until_settled(&mut device);
    let revocation = ["revoke", "--subject", "technician-2"];
    kill_at_table(&cluster, "revocations", &revocation);
    cluster.run_command(&revocation);
    let path = cluster.get_path("revocations.json");
    std::fs::write(&path, cluster.run_command(&["revocations"])).unwrap();

    cluster.restore_database();
    let declaration = ["restore", "--revocations", path.to_str().unwrap()];
    for table in ["revocations", "restores", "shard_devices"] {
        kill_at_table(&cluster, table, &declaration);
        assert_eq!(cluster.run_sql("SELECT count(*) FROM muster.restores"), "0");
    }
    cluster.run_command(&declaration);
    cluster.nodes[0].restart_empty();
    wait_until_revoked(&cluster, &cluster.create_token(2, json!({})));
    cluster.wait_for_sql("SELECT count(*) FROM part_usage", "1");
}

#[test]
fn killed_fence_and_assign_lose_and_repeat_nothing() {
    let shards = start_shards();
    let mut device = shards[0].start_device(1, &[USAGE]);
    let proxy = &shards[0].nodes[0].proxy;
    proxy.hold_from_node(|message| is_checkpoint(message) || is_push_reply(message));
    device.log_part(1);
    shards[0].wait_for_sql("SELECT count(*) FROM part_usage", "1");
    device.set_online(false);
    proxy.drop_connections();
    proxy.release_messages();
    device.log_part(2);
    shards[0].run_command(&["revoke", "--subject", "technician-2"]);
    let kill_command = |index: usize, table, action: &[&str]| {
        let urls = shards.iter().flat_map(|shard| ["--database-url", &shard.database_url]);
        let arguments = ["shards"].into_iter().chain(urls).chain(action.iter().copied());
        kill_at_table(&shards[index], table, &Vec::from_iter(arguments));
    };
    for (index, table) in [(0, "shard_devices"), (1, "shard_keys")] {
        kill_command(index, table, &["fence", "3"]);
    }
    expect_success(run_shards_command(&shards, &["fence", "3"]));
    copy_depot(&shards[0], &shards[1]);
    // The second is within the takeover, after the old shard has released the device.
    for (index, table) in
        [(1, "revocations"), (1, "rejections"), (0, "shard_keys"), (1, "stream_origins")]
    {
        kill_command(index, table, &["assign", "3", "1"]);
    }
    expect_success(run_shards_command(&shards, &["assign", "3", "1"]));
    assert_eq!(shards[0].run_sql("SELECT count(*) FROM muster.shard_keys"), "0");
    let sql = "SELECT sequence FROM muster.write_streams";
    assert_eq!(shards[1].run_sql(sql), "1", "the stream has not moved with its key");
    device.set_online(true);
    shards[1].wait_until_settled(&mut device);
    assert_eq!(shards[1].run_sql("SELECT count(*) FROM part_usage"), "2");
    assert_eq!(device.get_rejections(), [] as [Json; 0]);
    wait_until_revoked(&shards[1], &shards[0].create_token(2, json!({})));
}
