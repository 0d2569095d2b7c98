//! The device's own copies: their limits, the cache, erasure and damage.

use super::*;

fn get_attachments_path(device: &DeviceProcess) -> PathBuf {
    format!("{}-attachments", device.options.store_path.display()).into()
}

/// Where the device's file has the first bytes of `file`.
fn find_content(device: &DeviceProcess, file: &TestFile) -> Option<usize> {
    let stored = std::fs::read(get_attachments_path(device)).unwrap();
    stored.windows(64).position(|bytes| *bytes == file.content[..64])
}

#[test]
fn the_largest_file_streams_in_bounded_memory_and_a_larger_one_is_refused() {
    const SIZE_MAX: u64 = muster_protocol::ATTACHMENT_SIZE_MAX;
    let mut cluster = start_cluster(0);
    // The harness's proxy would keep every message.
    cluster.add_node(|config| config.public_url = Some(format!("ws://{}", config.listen)));
    let mut options = cluster.get_device_options(1);
    options.extra_arguments = vec!["--attachment-cache-mb=0".into()];
    let mut device = start_device(options);
    let file = TestFile::create(&cluster, 1, SIZE_MAX as usize);
    device.add_photo(1, &file, "Video");
    device.wait_for_state(&file, "absent");
    device.download_file(&file);
    let peak_sizes = [device.get_peak_memory_size(), cluster.nodes[0].process.get_peak_rss_bytes()];
    println!("the peak memory of the device and the node: {peak_sizes:?} bytes");
    assert!(peak_sizes.iter().all(|size| *size < SIZE_MAX * 3 / 4), "{peak_sizes:?}");

    std::fs::File::options().write(true).open(&file.path).unwrap().set_len(SIZE_MAX + 1).unwrap();
    // The size of the second is unknown until the device has read too much of it.
    for path in [&*file.path, "/dev/zero".as_ref()] {
        let error =
            device.try_request(json!({"op": "add_attachment", "path": path}))["error"].take();
        assert_eq!(error["code"], "limit_exceeded");
        assert_contains(error["message"].as_str().unwrap(), "more than 209715200 bytes (200 MB)");
    }
    wait_until("the space is free", || {
        get_attachments_path(&device).metadata().unwrap().len() < 1 << 20
    });
}

#[test]
fn a_prefetch_fills_the_cache_and_a_download_evicts_the_least_recently_used_file() {
    let cluster = start_cluster(1);
    let files = [1, 2, 3].map(|seed| TestFile::create(&cluster, seed, 400_000));
    let mut author = start_device(cluster.get_device_options(1));
    (1..).zip(&files).for_each(|(id, file)| _ = author.add_photo(id, file, "Photo"));
    author.wait_for_uploads();
    let mut options = cluster.get_device_options(2);
    options.extra_arguments = vec!["--attachment-cache-mb=1".into()];
    let mut reader = start_device(options);
    for (file, state) in files.iter().zip(["stored", "stored", "absent"]) {
        reader.request(json!({"op": "prefetch_attachments", "hashes": [file.hash]}));
        reader.wait_for_state(file, state);
    }

    reader.restart(false);
    reader.assert_content(&files[0]);
    reader.set_online(true);
    reader.download_file(&files[2]);
    reader.wait_for_state(&files[1], "absent");
    assert_eq!(reader.get_attachment(&files[0])["state"], "stored");
}

#[test]
fn losing_access_erases_the_cache_and_keeps_the_only_copies() {
    let cluster = start_cluster(1);
    let [first, second, unsent] = [1, 2, 3].map(|seed| TestFile::create(&cluster, seed, 100_000));
    let mut device = start_device(cluster.get_device_options(1));
    device.add_photo(1, &first, "In depot 3");
    device.wait_for_uploads();
    assert!(find_content(&device, &first).is_some());
    device.set_token(cluster.create_token(1, json!({"depot_id": 4})));
    device.wait_for_state(&first, "absent");
    assert_eq!(find_content(&device, &first), None);

    device.add_photo(2, &second, "In depot 4");
    device.wait_for_uploads();
    cluster.nodes[0]
        .proxy
        .hold_from_device(|message| matches!(message, muster_protocol::ClientMessage::Piece(_)));
    device.add_photo(3, &unsent, "Accepted, and not uploaded");
    device.wait_for_verdicts();
    device.request(json!({"op": "sign_out"}));
    assert_eq!(find_content(&device, &second), None);
    assert_eq!(device.read_file(&unsent), Err("signed_out".into()));
    device.stop();
    let deletion = muster_client::delete_store(&device.options.store_path, false);
    assert_eq!(deletion, Err(muster_client::Error::StoreHasUploads { upload_count: 1 }));

    cluster.nodes[0].proxy.drop_connections();
    cluster.nodes[0].proxy.release_messages();
    device.restart(true);
    device.wait_for_uploads();
    assert!(unsent.is_in_database(&cluster));
    device.stop();
    muster_client::delete_store(&device.options.store_path, false).unwrap();
    assert!(!get_attachments_path(&device).exists());
}

#[test]
fn damaged_bytes_are_reported_and_never_returned_or_uploaded() {
    let cluster = start_cluster(1);
    let [damaged, intact] = [1, 2].map(|seed| TestFile::create(&cluster, seed, 300_000));
    let mut author = start_device(cluster.get_device_options(1));
    author.set_online(false);
    author.add_photo(1, &damaged, "First");
    author.add_photo(2, &intact, "Second");
    author.stop();
    let mut stored = std::fs::read(get_attachments_path(&author)).unwrap();
    stored[find_content(&author, &damaged).unwrap()] ^= 1;
    std::fs::write(get_attachments_path(&author), stored).unwrap();
    author.restart(true);
    author.wait_for_uploads();
    assert_eq!(author.read_file(&damaged), Err("attachment_damaged".into()));
    assert_eq!([&damaged, &intact].map(|file| file.is_in_database(&cluster)), [false, true]);
    author.add_file(&damaged);
    author.wait_for_state(&damaged, "stored");

    cluster.run_sql("UPDATE muster.attachment_chunks SET content = set_bit(content, 0, 1 - get_bit(content, 0))");
    let mut reader = start_device(cluster.get_device_options(2));
    reader.start_download(&intact);
    reader.wait_for_state(&intact, "damaged");
    assert_eq!(reader.read_file(&intact), Err("attachment_damaged".into()));
}

#[test]
fn a_write_that_would_not_keep_its_file_is_refused() {
    let cluster = start_cluster(1);
    let mut device = start_device(cluster.get_device_options(1));
    let hash =
        device.request(json!({"op": "add_attachment", "data": "AQID"}))["attachment"]["hash"]
            .take();
    for (arguments, expected) in [
        (json!({"id": 1, "hash": null, "caption": hash}), "declare the column in access.conf"),
        (
            json!({"id": 1, "hash": "photo.jpg", "caption": null}),
            "followed by 64 lowercase hexadecimal digits",
        ),
    ] {
        let response =
            device.try_request(json!({"op": "mutate", "mutation": "add_photo", "args": arguments}));
        assert_contains(response["error"]["message"].as_str().unwrap(), expected);
    }
    assert_eq!(
        device.request(json!({"op": "read_attachment", "hash": hash, "offset": 1}))["data"],
        "AgM="
    );
    device.request(json!({"op": "remove_attachment", "hash": hash}));
    assert_eq!(
        device.try_request(json!({"op": "read_attachment", "hash": hash}))["error"]["code"],
        "attachment_absent"
    );
}

#[test]
fn a_store_of_the_last_release_keeps_its_writes_and_takes_attachments() {
    let cluster = start_cluster(0);
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/../device/tests/fixtures/0.3.0/store");
    let (store_path, catalog_path) =
        (cluster.get_path("released.store"), cluster.get_path("catalog.json"));
    std::fs::copy(fixture, &store_path).unwrap();
    std::fs::write(&catalog_path, cluster.run_sql("SELECT content FROM muster.catalogs")).unwrap();
    let unused_port = muster_cluster::PortReservation::reserve().unwrap();
    let claims = json!({"owner_id": 1, "team_id": 1, "depot_id": 3});
    let mut device = DeviceProcess::start(DeviceOptions {
        store_path,
        urls: vec![format!("ws://127.0.0.1:{}", unused_port.get_port())],
        token: cluster.credentials.create_token("1", claims.as_object().unwrap(), TIMEOUT).ok(),
        extra_arguments: vec![format!("--catalog={}", catalog_path.display())],
        wrapper: Vec::new(),
    });
    device.restart(false);
    let file = TestFile::create(&cluster, 1, 300_000);
    device.add_photo(1, &file, "After the upgrade");
    device.restart(false);
    let status = device.get_status();
    assert_eq!(
        [
            &status["pending_write_count"],
            &status["rejection_count"],
            &status["pending_upload_count"]
        ],
        [5, 2, 1]
    );
    device.assert_content(&file);
}

#[test]
fn a_cached_file_that_is_added_again_is_not_evicted_before_a_write_names_it() {
    let cluster = start_cluster(1);
    let mut options = cluster.get_device_options(1);
    options.extra_arguments = vec!["--attachment-cache-mb=1".into()];
    let mut device = start_device(options);
    let [picked, large] =
        [(1, 300_000), (2, 2 << 20)].map(|(seed, size)| TestFile::create(&cluster, seed, size));
    device.add_photo(1, &picked, "First");
    device.wait_for_state(&picked, "stored");
    device.add_file(&picked);
    device.add_photo(2, &large, "It exceeds the cache");
    device.wait_for_state(&large, "absent");
    device.assert_content(&picked);
}
