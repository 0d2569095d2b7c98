//! The set tracker, store and sender, on real files.

mod fixture;
mod memory;
mod snapshots;
mod tracker;

use std::path::{Path, PathBuf};

use muster_protocol::{ChunkRequest, SetRequest};
use muster_sets::{SetError, SetSender, SetStore};
use muster_stream::SetId;
use tempfile::{TempDir, tempdir};

use crate::fixture::{Device, Table, WINDOW_SIZE, open_store};

const UNLIMITED: usize = usize::MAX;

/// A store with a set of 5 MB, and a device that has it. Also returns the download's size.
fn start_synchronised() -> (TempDir, SetStore, Table, Device, usize) {
    let (directory, table, mut device) =
        (tempdir().unwrap(), Table::new(50_000), Device::default());
    let store = open_store(directory.path(), u64::MAX);
    table.build(&store).unwrap();
    let transfer = device.synchronize(&store, &table, UNLIMITED);
    assert!(transfer.is_confirmed && transfer.has_manifest);
    (directory, store, table, device, transfer.byte_count)
}

fn find_file(directory: &Path, name: &str) -> PathBuf {
    let mut paths =
        std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path().join(name));
    paths.find(|path| path.exists()).unwrap()
}

fn corrupt_file(path: &Path) {
    let mut bytes = std::fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

#[test]
fn a_known_digest_gets_only_its_deltas() {
    let (_directory, store, mut table, mut device, _) = start_synchronised();
    assert!(device.synchronize(&store, &table, UNLIMITED).byte_count < 50);
    table.change_rows(2000, &[&store]);
    let transfer = device.synchronize(&store, &table, UNLIMITED);
    assert!(transfer.is_confirmed && !transfer.has_manifest);
    assert!(transfer.byte_count < 2000 * 100, "{transfer:?}");
}

#[test]
fn a_node_that_never_had_the_digest_sends_little_more_than_the_difference() {
    let (_directory, _store, mut table, mut device, download_size) = start_synchronised();
    table.change_rows(100, &[]);
    let other_directory = tempdir().unwrap();
    let other_store = open_store(other_directory.path(), u64::MAX);
    table.build(&other_store).unwrap();
    let transfer = device.synchronize(&other_store, &table, UNLIMITED);
    assert!(transfer.is_confirmed && transfer.has_manifest);
    assert!(transfer.byte_count < download_size / 30, "{transfer:?} of {download_size}");
}

#[test]
fn an_interrupted_download_resumes_on_another_node() {
    let (_directory, store, mut table, _, download_size) = start_synchronised();
    let mut device = Device::default();
    assert!(!device.synchronize(&store, &table, download_size * 3 / 4).is_confirmed);
    table.change_rows(20, &[]);
    let other_directory = tempdir().unwrap();
    let other_store = open_store(other_directory.path(), u64::MAX);
    table.build(&other_store).unwrap();
    let transfer = device.synchronize(&other_store, &table, UNLIMITED);
    assert!(transfer.is_confirmed && transfer.byte_count < download_size / 3, "{transfer:?}");
}

#[test]
fn a_restarted_node_turns_the_changes_that_it_missed_into_a_delta() {
    let (directory, store, mut table, mut device, _) = start_synchronised();
    table.change_rows(300, &[&store]);
    assert_eq!(store.run_maintenance(), []);
    table.change_rows(300, &[&store]);
    assert_eq!(store.run_maintenance(), []);
    table.change_rows(300, &[]);
    let store = open_store(directory.path(), u64::MAX);
    table.build(&store).unwrap();
    let transfer = device.synchronize(&store, &table, UNLIMITED);
    assert!(transfer.is_confirmed && !transfer.has_manifest);
}

#[test]
fn compaction_keeps_recent_digests_and_bounds_the_log() {
    let (_directory, store, mut table, mut old_device, _) = start_synchronised();
    let mut device = Device::default();
    for round in 0..10 {
        table.change_rows(4000, &[&store]);
        assert_eq!(store.run_maintenance(), []);
        let transfer = device.synchronize(&store, &table, UNLIMITED);
        assert!(transfer.is_confirmed);
        assert_eq!(transfer.has_manifest, round == 0);
    }
    assert!(store.get_statistics().memory_bytes < 4 << 20);
    let transfer = old_device.synchronize(&store, &table, UNLIMITED);
    assert!(transfer.is_confirmed && transfer.has_manifest);
}

#[test]
fn a_corrupt_chunk_is_never_sent_and_the_set_is_rebuilt() {
    let (directory, store, table, _, _) = start_synchronised();
    corrupt_file(&find_file(directory.path(), "base"));
    let mut device = Device::default();
    assert!(!device.synchronize(&store, &table, UNLIMITED).is_confirmed);
    assert_eq!(store.run_maintenance(), std::slice::from_ref(&table.set));
    table.build(&store).unwrap();
    assert!(device.synchronize(&store, &table, UNLIMITED).is_confirmed);
}

#[test]
fn a_corrupt_log_is_read_up_to_the_damage() {
    let (directory, store, mut table, mut device, _) = start_synchronised();
    table.change_rows(500, &[&store]);
    store.run_maintenance();
    corrupt_file(&find_file(directory.path(), "log"));
    let store = open_store(directory.path(), u64::MAX);
    table.build(&store).unwrap();
    let transfer = device.synchronize(&store, &table, UNLIMITED);
    assert!(transfer.is_confirmed && !transfer.has_manifest);
}

#[test]
fn the_disk_budget_evicts_unused_sets_and_refuses_builds_beyond_the_used_ones() {
    let (directory, _, mut table, _, download_size) = start_synchronised();
    let old_base = find_file(directory.path(), "base");
    let store = open_store(directory.path(), download_size as u64 / 2);
    table.set = SetId(table.set.0, "second".into());
    table.build(&store).unwrap();
    assert!(!old_base.exists());
    table.set = SetId(table.set.0, "third".into());
    assert!(matches!(table.build(&store), Err(SetError::OverBudget(_))));
}

#[test]
fn a_scan_in_ranges_and_a_compaction_give_the_file_of_a_single_scan() {
    let (compacted_directory, store, mut table, ..) = start_synchronised();
    table.change_rows(12_000, &[&store]);
    assert_eq!(store.run_maintenance(), []);
    let read_base =
        |directory: &TempDir| std::fs::read(find_file(directory.path(), "base")).unwrap();
    for start_ids in [&[][..], &[0, 1, 30_000, 30_010, 70_000, 1_000_000]] {
        let directory = tempdir().unwrap();
        table.build_in_ranges(&open_store(directory.path(), u64::MAX), start_ids).unwrap();
        assert!(read_base(&directory) == read_base(&compacted_directory), "{start_ids:?}");
    }
}

#[test]
fn connections_share_the_bytes_of_a_manifest() {
    let (_directory, store, table, ..) = start_synchronised();
    let [first, second] = [(); 2].map(|()| {
        let mut sender = SetSender::new(store.clone());
        sender.set_target(table.create_delivery(None), table.get_digest());
        sender.poll_piece(WINDOW_SIZE).unwrap()
    });
    assert_eq!(first.as_ptr(), second.as_ptr());
}

#[test]
fn an_empty_set_is_confirmed() {
    let (_directory, store, mut table, mut device, _) = start_synchronised();
    table.rows.clear();
    table.build(&store).unwrap();
    assert!(device.synchronize(&store, &table, UNLIMITED).is_confirmed);
}

#[test]
fn a_device_gets_no_chunk_outside_its_own_manifests() {
    let (_directory, store, table, _, _) = start_synchronised();
    let (mut sender, base) = (SetSender::new(store), table.get_digest());
    let request = |id, index| SetRequest::Chunks {
        id,
        base,
        requests: vec![ChunkRequest { index, sketch: None }],
    };
    sender.handle_request(request(7, 0)).unwrap();
    assert_eq!(sender.poll_piece(WINDOW_SIZE), None);
    sender.set_target(table.create_delivery(None), base);
    while sender.poll_piece(WINDOW_SIZE).is_some() {}
    assert!(sender.handle_request(request(7, 1_000_000)).is_err());
    assert!(sender.handle_request(SetRequest::Acknowledge(u32::MAX)).is_err());
}
