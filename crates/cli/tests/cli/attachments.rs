//! Attachments, from one device through a node and its storage to another device.

mod access;
mod benchmark;
mod device_files;
mod encryption;
mod faults;
mod storage;

use std::path::PathBuf;

use muster_plan::AttachmentHash;
use rand::{RngCore, SeedableRng};

use crate::harness::*;

const PHOTOS: &str = "depot_photos";
const CHUNK_SIZE: usize = muster_protocol::ATTACHMENT_CHUNK_SIZE;
const SCHEMA_SQL: &str = "CREATE TABLE photos (
    id integer PRIMARY KEY, depot_id integer NOT NULL, hash text, caption text CHECK (caption <> 'invalid'))";
const QUERIES_SQL: &str = "
-- name: depot_photos
SELECT id, hash, caption FROM photos WHERE depot_id = :auth_depot_id ORDER BY id;
-- name: first_photo
SELECT id, hash FROM photos WHERE depot_id = :auth_depot_id ORDER BY id LIMIT 1;
-- name: captions
SELECT id, caption FROM photos WHERE depot_id = :auth_depot_id;";
const MUTATIONS_SQL: &str = "
-- name: add_photo
INSERT INTO photos (id, depot_id, hash, caption) VALUES (:id, :auth_depot_id, :hash, :caption);";

fn deploy_photos(deployment: &Deployment) {
    deployment.run_sql(SCHEMA_SQL);
    let directory = deployment.write_application(QUERIES_SQL, MUTATIONS_SQL);
    std::fs::write(directory.join("access.conf"), "attachments: photos.hash\n").unwrap();
    deployment.deploy_application(&directory);
}

/// Technicians 1 and 2 are in depot 3, and technician 3 is in depot 4.
fn start_cluster(node_count: usize) -> Cluster {
    let mut cluster = Cluster::start_empty();
    deploy_photos(&cluster);
    (0..node_count).for_each(|_| cluster.add_node(|_| {}));
    cluster
}

fn start_device(options: DeviceOptions) -> DeviceProcess {
    let mut device = DeviceProcess::start(options);
    device.subscribe(PHOTOS, json!({}));
    device.wait_until("the photos are current", |device, _| {
        device.get_result(PHOTOS)["status"] == "current"
    });
    device
}

/// Random bytes, which do not compress.
struct TestFile {
    path: PathBuf,
    content: Vec<u8>,
    hash: AttachmentHash,
}

impl TestFile {
    fn create(deployment: &Deployment, seed: u64, size: usize) -> Self {
        let (path, mut content) = (deployment.get_path(&format!("file-{seed}")), vec![0; size]);
        rand::rngs::SmallRng::seed_from_u64(seed).fill_bytes(&mut content);
        std::fs::write(&path, &content).unwrap();
        Self { path, hash: AttachmentHash(blake3::hash(&content).into()), content }
    }

    /// Whether `muster.read_attachment` returns the file.
    fn is_in_database(&self, deployment: &Deployment) -> bool {
        let digest = ring::digest::digest(&ring::digest::SHA256, &self.content);
        let sql = format!("SELECT encode(sha256(muster.read_attachment('{}')), 'hex')", self.hash);
        deployment.run_sql(&sql) == hex::encode(digest)
    }
}

impl DeviceProcess {
    fn add_file(&mut self, file: &TestFile) {
        let response = self.request(json!({"op": "add_attachment", "path": file.path}));
        assert_eq!(response["attachment"]["hash"], json!(file.hash));
    }

    /// Adds the file, and a row that names it. Returns the id of the write.
    fn add_photo(&mut self, id: u64, file: &TestFile, caption: &str) -> u64 {
        self.add_file(file);
        self.mutate("add_photo", json!({"id": id, "hash": file.hash, "caption": caption}))
    }

    fn get_attachment(&mut self, file: &TestFile) -> Json {
        self.request(json!({"op": "get_attachment_status", "hash": file.hash}))["attachment"].take()
    }

    #[track_caller]
    fn wait_for_state(&mut self, file: &TestFile, expected: &str) {
        wait_until(&format!("the attachment is {expected}"), || {
            self.get_attachment(file)["state"] == expected
        });
    }

    fn wait_for_uploads(&mut self) {
        self.wait_until("no upload is pending", |_, status| status["pending_upload_count"] == 0);
    }

    fn wait_for_hash(&mut self, file: &TestFile) {
        self.wait_until("a row names the file", |device, _| {
            device.get_result(PHOTOS)["rows"]
                .as_array()
                .unwrap()
                .iter()
                .any(|row| row["hash"] == json!(file.hash))
        });
    }

    fn start_download(&mut self, file: &TestFile) {
        self.wait_for_hash(file);
        self.request(json!({"op": "download_attachment", "hash": file.hash}));
    }

    /// The content, or the code of the error.
    fn read_file(&mut self, file: &TestFile) -> Result<Vec<u8>, String> {
        let path = file.path.with_extension("copy");
        let response =
            self.try_request(json!({"op": "read_attachment", "hash": file.hash, "path": path}));
        response["error"]["code"]
            .as_str()
            .map_or_else(|| Ok(std::fs::read(path).unwrap()), |code| Err(code.into()))
    }

    #[track_caller]
    fn assert_content(&mut self, file: &TestFile) {
        assert!(self.read_file(file).unwrap() == file.content, "the content differs");
    }

    #[track_caller]
    fn download_file(&mut self, file: &TestFile) {
        self.start_download(file);
        self.wait_for_state(file, "stored");
        self.assert_content(file);
    }

    /// The `transferred_size` of each event in which `file` has `state`.
    fn list_progress(&self, file: &TestFile, state: &str) -> Vec<u64> {
        let statuses = self.events.iter().map(|event| &event["attachment"]);
        let statuses = statuses
            .filter(|status| status["hash"] == json!(file.hash) && status["state"] == state);
        statuses.map(|status| status["transferred_size"].as_u64().unwrap()).collect()
    }
}

#[test]
fn files_that_were_added_offline_survive_a_kill_and_reach_another_device() {
    let cluster = start_cluster(1);
    let mut author = start_device(cluster.get_device_options(1));
    author.set_online(false);
    let sizes = [0, 1, 1024, 1025, CHUNK_SIZE, CHUNK_SIZE + 1, 2 * CHUNK_SIZE, 3_000_000];
    let files =
        Vec::from_iter((0..).zip(sizes).map(|(seed, size)| TestFile::create(&cluster, seed, size)));
    (0..).zip(&files).for_each(|(id, file)| _ = author.add_photo(id, file, "Offline"));
    author.restart(false);
    let status = author.get_status();
    assert_eq!(status["pending_upload_count"], files.len());
    assert_eq!(status["pending_upload_size"], sizes.iter().sum::<usize>());
    files.iter().for_each(|file| author.assert_content(file));

    author.set_online(true);
    author.wait_for_uploads();
    let mut reader = start_device(cluster.get_device_options(2));
    for file in &files {
        assert!(file.is_in_database(&cluster));
        assert_eq!(reader.read_file(file), Err("attachment_absent".into()));
        reader.download_file(file);
    }
    reader.restart(false);
    files.iter().for_each(|file| reader.assert_content(file));
    let progress = author.list_progress(&files[7], "uploading");
    assert!(progress.is_sorted() && progress.last() > Some(&0), "{progress:?}");
}

#[test]
fn a_file_is_not_uploaded_yet_until_its_last_chunk_is_stored() {
    let cluster = start_cluster(1);
    let file = TestFile::create(&cluster, 1, 2 * CHUNK_SIZE);
    cluster.run_sql(&format!("INSERT INTO photos VALUES (1, 3, '{}')", file.hash));
    let mut uploader = access::open_connection(&cluster, 1);
    access::upload_first_chunk(&mut uploader, &file);
    let mut reader = start_device(cluster.get_device_options(2));
    reader.start_download(&file);
    reader.wait_for_state(&file, "not_uploaded");
    assert_eq!(reader.read_file(&file), Err("attachment_not_uploaded".into()));
    assert_eq!(
        cluster.run_sql(&format!("SELECT muster.read_attachment('{}') IS NULL", file.hash)),
        "t"
    );

    let mut author = start_device(cluster.get_device_options(1));
    author.add_photo(2, &file, "The same file");
    reader.wait_for_state(&file, "stored");
    reader.assert_content(&file);
}

#[test]
fn a_rejected_write_keeps_its_file_until_the_report_is_acknowledged() {
    let cluster = start_cluster(1);
    let mut options = cluster.get_device_options(1);
    options.extra_arguments = vec!["--attachment-cache-mb=0".into()];
    let mut device = start_device(options);
    let file = TestFile::create(&cluster, 1, 500_000);
    let mutation_id = device.add_photo(1, &file, "invalid");
    device.wait_for_verdicts();
    device.request(json!({"op": "sign_out"}));
    device.restart(true);
    assert_eq!(device.get_rejections()[0]["args"]["hash"], json!(file.hash));
    let removal = device.try_request(json!({"op": "remove_attachment", "hash": file.hash}));
    assert_eq!(removal["error"]["code"], "attachment_in_use");
    device.assert_content(&file);

    device.request(json!({"op": "acknowledge_rejection", "mutation_id": mutation_id}));
    assert_eq!(device.get_attachment(&file)["state"], "local");
    assert_eq!(cluster.run_sql("SELECT count(*) FROM muster.attachments"), "0");
    device.mutate("add_photo", json!({"id": 1, "hash": file.hash, "caption": "Corrected"}));
    // Without a cache, the device deletes its copy as soon as that is safe.
    device.wait_for_state(&file, "absent");
    assert!(file.is_in_database(&cluster));
}
