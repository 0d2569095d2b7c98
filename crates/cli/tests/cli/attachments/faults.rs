//! Kills and cuts during transfers, failovers and restores lose no file.

use muster_cluster::{ClusterOptions, DatabaseCluster, Failover, S3Server};

use super::*;

const FILE_CHUNK_COUNT: usize = 24;
/// A chunk takes 0.1 s, so a fault falls into the transfer.
const LINK_BITS_PER_S: u64 = 20_000_000;

/// One node, which devices reach through the proxy.
fn add_slow_node(cluster: &mut Cluster, wrapper: &[String], url: Option<String>) -> SlowProxy {
    let mut proxy = None;
    cluster.add_wrapped_node(wrapper, |config| {
        let port = proxy.insert(SlowProxy::start(config.listen.port())).get_port();
        (config.public_url, config.attachments.url) = (Some(format!("ws://127.0.0.1:{port}")), url);
    });
    proxy
        .inspect(|proxy| {
            proxy.set_link(SlowLink { bits_per_s: Some(LINK_BITS_PER_S), ..SlowLink::default() })
        })
        .unwrap()
}

/// Waits until `device` has transferred more of `file` than `chunk_count` chunks.
fn wait_for_chunks(device: &mut DeviceProcess, file: &TestFile, chunk_count: usize) {
    wait_until("the transfer has advanced", || {
        let status = device.get_attachment(file);
        status["transferred_size"].as_u64().unwrap() > (chunk_count * CHUNK_SIZE) as u64
            || status["state"] == "absent"
    });
}

/// Uploads and downloads a file, each with a kill of the device, a kill of the node, and `fail_storage`.
fn transfer_with_faults(
    cluster: &mut Cluster,
    proxy: &SlowProxy,
    mut fail_storage: impl FnMut(&mut Cluster),
) -> TestFile {
    let file = TestFile::create(cluster, 1, FILE_CHUNK_COUNT * CHUNK_SIZE - 1);
    let mut options = cluster.get_device_options(1);
    options.extra_arguments = vec!["--attachment-cache-mb=0".into()];
    let mut author = start_device(options);
    author.add_photo(1, &file, "Large");
    wait_for_chunks(&mut author, &file, 3);
    fail_storage(cluster);
    wait_for_chunks(&mut author, &file, 9);
    cluster.nodes[0].restart_empty();
    wait_for_chunks(&mut author, &file, 15);
    author.restart(true);
    // The device's copy is deleted, so the download proves that the storage has the file.
    author.wait_for_state(&file, "absent");
    assert!(
        author.get_status()["sent_byte_count"].as_u64().unwrap() < file.content.len() as u64,
        "the upload has started again"
    );

    let mut reader = start_device(cluster.get_device_options(2));
    reader.start_download(&file);
    wait_for_chunks(&mut reader, &file, 3);
    fail_storage(cluster);
    wait_for_chunks(&mut reader, &file, 9);
    cluster.nodes[0].restart_empty();
    wait_for_chunks(&mut reader, &file, 15);
    reader.restart(true);
    let start_count = proxy.get_byte_counts()[1];
    reader.download_file(&file);
    assert!(
        proxy.get_byte_counts()[1] - start_count < file.content.len(),
        "the download has started again"
    );
    file
}

#[test]
fn transfers_resume_after_kills_of_the_device_the_node_and_the_database() {
    let mut cluster = start_cluster(0);
    let proxy = add_slow_node(&mut cluster, &[], None);
    let file = transfer_with_faults(&mut cluster, &proxy, |cluster| cluster.database.restart());
    assert!(file.is_in_database(&cluster));
}

#[test]
fn transfers_resume_after_kills_and_cuts_of_the_object_store() {
    let mut server = S3Server::start().unwrap();
    let storage_proxy = TcpProxy::start(server.get_port(), b"");
    let mut cluster = start_cluster(0);
    let url = format!("{}/photos", server.get_url());
    let proxy =
        add_slow_node(&mut cluster, &server.create_wrapper(storage_proxy.get_port()), Some(url));
    // A restart takes long, so the download gets only the cut.
    let mut is_uploading = true;
    let file = transfer_with_faults(&mut cluster, &proxy, |_| {
        storage_proxy.cut_connections();
        if std::mem::take(&mut is_uploading) {
            server.restart().unwrap();
        }
    });
    assert!(
        server.read_object(&format!("photos/files/{}", file.hash.to_hex())) == Some(file.content)
    );
    assert_eq!(server.read_object(&format!("photos/uploads/{}/0", file.hash.to_hex())), None);
    assert_eq!(cluster.run_sql("SELECT count(*) FROM muster.attachment_chunks"), "0");
}

#[test]
fn a_chunk_continues_across_resets_and_a_write_passes_it() {
    let mut cluster = start_cluster(0);
    let proxy = add_slow_node(&mut cluster, &[], None);
    let mut device = start_device(cluster.get_device_options(1));
    let files = [(1, CHUNK_SIZE), (2, 40 * CHUNK_SIZE)]
        .map(|(seed, size)| TestFile::create(&cluster, seed, size));
    device.set_online(false);
    device.add_photo(1, &files[0], "No connection lasts for a whole chunk");
    let lifetime = Some(std::time::Duration::from_millis(1900));
    proxy.set_link(SlowLink { bits_per_s: Some(1_000_000), lifetime, ..SlowLink::default() });
    device.set_online(true);
    device.wait_for_uploads();
    assert!(files[0].is_in_database(&cluster));

    device.add_photo(2, &files[1], "It takes over a minute");
    let start_count = proxy.get_byte_counts()[0];
    wait_until("the upload has started", || proxy.get_byte_counts()[0] > start_count + 50_000);
    device.mutate("add_photo", json!({"id": 3, "hash": null, "caption": "Later"}));
    device.wait_for_verdicts();
    assert_eq!(device.get_attachment(&files[1])["state"], "uploading");
}

#[test]
fn a_device_keeps_its_copy_until_a_standby_has_the_file() {
    upload_without_standby(false);
}

#[test]
fn a_cancelled_wait_for_the_standby_confirms_no_upload() {
    upload_without_standby(true);
}

fn upload_without_standby(cancels_wait: bool) {
    let options = ClusterOptions {
        standby_count: 1,
        failover: Failover::Manual,
        ..ClusterOptions::default()
    };
    let mut database = DatabaseCluster::start(options, None).unwrap();
    let primary = database.wait_until_healthy(TIMEOUT).unwrap();
    let mut deployment = Deployment::create_empty(&database.get_url(), database.get_psql(primary));
    deploy_photos(&deployment);
    deployment.add_node(|_| {});
    let mut device = start_device(deployment.get_device_options(1));
    let file = TestFile::create(&deployment, 1, 100_000);
    deployment.nodes[0]
        .proxy
        .hold_from_device(|message| matches!(message, muster_protocol::ClientMessage::Piece(_)));
    device.add_photo(1, &file, "Replicated");
    device.wait_for_verdicts();

    database.kill(1 - primary).unwrap();
    deployment.nodes[0].proxy.release_messages();
    let sql = "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE 'UPDATE muster.attachments%'";
    // Without the standby, the node ends its connections after a few seconds.
    device.wait_until("the upload waits for the standby", |_, status| {
        deployment.run_sql(sql) == "t" || status["connection"] != "connected"
    });
    if cancels_wait {
        deployment.run_sql(&sql.replace("count(*) > 0", "pg_cancel_backend(pid)"));
        device.wait_until("the node has ended the connection", |_, status| {
            status["connection"] != "connected"
        });
    }
    assert_eq!(device.get_attachment(&file)["state"], "uploading");
    database.restart(1 - primary).unwrap();
    device.wait_for_state(&file, "stored");
    database.kill(primary).unwrap();
    deployment.psql = database.get_psql(1 - primary).clone();
    wait_until("the standby has replayed the file", || file.is_in_database(&deployment));
}

#[test]
fn a_restore_that_loses_files_with_or_without_their_writes_gets_them_back() {
    let mut cluster = start_cluster(1);
    let mut device = start_device(cluster.get_device_options(1));
    let files = [1, 2].map(|seed| TestFile::create(&cluster, seed, 300_000));
    cluster.nodes[0]
        .proxy
        .hold_from_device(|message| matches!(message, muster_protocol::ClientMessage::Piece(_)));
    device.add_photo(1, &files[0], "The backup has only the row");
    device.wait_for_verdicts();
    cluster.database.get_process().save_disk().unwrap();
    cluster.nodes[0].proxy.release_messages();
    device.wait_for_uploads();
    cluster.restore_database();
    cluster.declare_restore();
    wait_until("the first file is back", || files[0].is_in_database(&cluster));

    device.add_photo(2, &files[1], "The backup has neither");
    device.wait_for_uploads();
    cluster.restore_database();
    cluster.declare_restore();
    cluster.wait_for_sql("SELECT count(*) FROM photos", "2");
    wait_until("both files are back", || files.iter().all(|file| file.is_in_database(&cluster)));
    assert_eq!(device.get_rejections(), [] as [Json; 0]);
}

#[test]
fn a_restore_that_loses_an_evicted_file_is_reported_and_adding_it_again_repairs_that() {
    let mut cluster = start_cluster(1);
    let mut options = cluster.get_device_options(1);
    options.extra_arguments = vec!["--attachment-cache-mb=0".into()];
    let mut device = start_device(options);
    let [kept, lost] = [1, 2].map(|seed| TestFile::create(&cluster, seed, 300_000));
    device.add_photo(1, &kept, "The backup has it");
    device.wait_for_state(&kept, "absent");
    cluster.database.get_process().save_disk().unwrap();
    device.add_photo(2, &lost, "The backup lacks it");
    device.wait_for_state(&lost, "absent");
    cluster.restore_database();
    cluster.declare_restore();
    device.wait_for_state(&lost, "damaged");
    assert_eq!(device.get_attachment(&kept)["state"], "absent");
    device.add_file(&lost);
    wait_until("the file is back", || lost.is_in_database(&cluster));
}
