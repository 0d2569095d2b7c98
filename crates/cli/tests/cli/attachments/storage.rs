//! Files follow their rows to another shard or store, and only orphans are removed.

use muster_cluster::S3Server;

use super::*;
use crate::shards::{run_shards_command, start_shards};

/// Returns when node 0 has searched `area_count` areas for orphans.
fn run_sweep(cluster: &mut Cluster, area_count: usize) {
    cluster.nodes[0].process.kill().unwrap();
    cluster.run_sql("TRUNCATE muster.attachment_sweeps");
    cluster.nodes[0].restart_empty();
    let sql =
        "SELECT count(*) FROM muster.attachment_sweeps WHERE due_at > now() + interval '1 hour'";
    cluster.wait_for_sql(sql, &area_count.to_string());
}

fn upload_files<const COUNT: usize>(cluster: &Cluster) -> [TestFile; COUNT] {
    let mut author = start_device(cluster.get_device_options(1));
    let files = std::array::from_fn(|index| TestFile::create(cluster, index as u64, 300_000));
    (0..).zip(&files).for_each(|(id, file)| _ = author.add_photo(id, file, "Photo"));
    author.wait_for_uploads();
    files
}

const AGE_MARKS_SQL: &str =
    "UPDATE muster.attachments SET unused_since = unused_since - interval '31 days'";

#[test]
fn the_database_removes_a_file_that_no_row_has_named_for_the_retention_period() {
    let mut cluster = start_cluster(1);
    let [named, orphan, named_again] = upload_files(&cluster);
    let unfinished = TestFile::create(&cluster, 9, 2 * CHUNK_SIZE);
    access::upload_first_chunk(&mut access::open_connection(&cluster, 1), &unfinished);
    cluster.run_sql("DELETE FROM photos WHERE id > 0");
    run_sweep(&mut cluster, 1);
    assert_eq!(cluster.run_sql("SELECT count(*) FROM muster.attachments"), "4");

    cluster.run_sql(&format!(
        "{AGE_MARKS_SQL}; INSERT INTO photos VALUES (2, 3, '{}')",
        named_again.hash
    ));
    run_sweep(&mut cluster, 1);
    assert_eq!(
        [&named, &orphan, &named_again].map(|file| file.is_in_database(&cluster)),
        [true, false, true]
    );
    assert_eq!(cluster.run_sql("SELECT count(DISTINCT hash) FROM muster.attachment_chunks"), "2");

    cluster.nodes[0].process.stop().unwrap();
    assert_contains(
        &expect_failure(cluster.try_command(&["uninstall", "--discard-write-streams"])),
        "the schema holds attachments",
    );
}

#[test]
fn an_object_store_that_is_added_later_serves_the_old_files_and_removes_its_orphans() {
    let server = S3Server::start().unwrap();
    let mut cluster = start_cluster(1);
    let [old] = upload_files(&cluster);
    let start_node = |cluster: &mut Cluster, retention_days| {
        cluster.nodes.clear();
        cluster.add_wrapped_node(&server.create_wrapper(server.get_port()), |config| {
            config.attachments.url = Some(server.get_url());
            config.attachments.orphan_retention_days = retention_days;
        });
    };
    start_node(&mut cluster, 30);
    let mut author = start_device(cluster.get_device_options(1));
    let files = [(1, 0), (2, 300_000), (3, 300_000)]
        .map(|(seed, size)| TestFile::create(&cluster, seed, size));
    (1..).zip(&files).for_each(|(id, file)| _ = author.add_photo(id, file, "In the bucket"));
    author.wait_for_uploads();
    drop(author);
    let find_files = |area| {
        files
            .each_ref()
            .map(|file| server.read_object(&format!("{area}/{}", file.hash.to_hex())).is_some())
    };

    cluster.run_sql("DELETE FROM photos WHERE id > 1");
    run_sweep(&mut cluster, 4);
    assert_eq!(
        [find_files("files"), find_files("orphans")],
        [[true, false, false], [false, true, true]]
    );
    // As after a restore, a row names an orphan again.
    cluster.run_sql(&format!("INSERT INTO photos VALUES (2, 3, '{}')", files[1].hash));
    let mut reader = start_device(cluster.get_device_options(2));
    [&old, &files[0], &files[1]].into_iter().for_each(|file| reader.download_file(file));

    start_node(&mut cluster, 0);
    run_sweep(&mut cluster, 4);
    assert_eq!(
        [find_files("files"), find_files("orphans")],
        [[true, true, false], [false, true, false]]
    );
    assert!(old.is_in_database(&cluster));
}

#[test]
fn a_file_stays_readable_and_is_no_orphan_after_its_key_has_moved() {
    let mut shards = start_shards();
    for shard in &mut shards {
        deploy_photos(shard);
        shard.nodes[0].restart_empty();
    }
    let [file] = upload_files(&shards[0]);
    expect_success(run_shards_command(&shards, &["fence", "3"]));
    shards[1].run_sql(&format!("INSERT INTO photos VALUES (0, 3, '{}')", file.hash));
    expect_success(run_shards_command(&shards, &["assign", "3", "1"]));
    shards[0]
        .run_sql("DELETE FROM photos; UPDATE muster.attachments SET unused_since = '2000-01-01'");
    run_sweep(&mut shards[0], 1);

    let mut reader = start_device(shards[0].get_device_options(2));
    reader.download_file(&file);
    assert_eq!(reader.get_status()["url"], shards[1].nodes[0].get_url());
}

#[test]
fn a_subject_above_its_daily_quota_keeps_its_file_and_its_writes_continue() {
    let mut cluster = start_cluster(0);
    cluster.add_node(|config| config.attachments.subject_daily_mb = 1);
    let mut device = start_device(cluster.get_device_options(1));
    let file = TestFile::create(&cluster, 1, 2 << 20);
    device.add_photo(1, &file, "Too much");
    device.wait_until("the node has refused a chunk", |_, status| {
        status["last_error"] == "the subject has uploaded 1 MB of attachments within a day"
    });
    device.mutate("add_photo", json!({"id": 2, "hash": null, "caption": null}));
    device.wait_for_verdicts();
    assert_eq!(device.get_attachment(&file)["state"], "uploading");
}

#[test]
fn a_write_of_a_device_that_has_the_file_repairs_the_damaged_copy_of_the_server() {
    let cluster = start_cluster(1);
    let file = TestFile::create(&cluster, 1, 3 * CHUNK_SIZE);
    let mut device = start_device(cluster.get_device_options(1));
    device.add_photo(1, &file, "First");
    device.wait_for_state(&file, "stored");
    let damages = [
        "UPDATE muster.attachment_chunks SET content = set_bit(content, 0, 1 - get_bit(content, 0)) WHERE index = 1",
        "DELETE FROM muster.attachment_chunks WHERE index = 2",
    ];
    for (id, sql) in (2..).zip(damages) {
        cluster.run_sql(sql);
        assert!(!file.is_in_database(&cluster));
        device.mutate("add_photo", json!({"id": id, "hash": file.hash, "caption": "Again"}));
        // The file is due only once the write is accepted.
        wait_until("the server's copy is repaired", || file.is_in_database(&cluster));
        device.wait_for_uploads();
    }
}
