//! A node whose set files and log are on a file system that is full.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::process::Command;

use crate::device_sets::{PARTS, start_cluster};
use crate::harness::*;

/// A mount in a namespace of its own needs no privilege, and ends with its process.
const UNSHARE: [&str; 4] = ["unshare", "--user", "--map-root-user", "--mount"];
/// Mounts 12 MB at `$0`, uses up its blocks and inodes, and runs `$@` with its log there.
const MOUNT_SCRIPT: &str = r#"
    mount -t tmpfs -o size=12m,nr_inodes=32 tmpfs "$0" && mkdir "$0/filler" && exec 2>"$0/log" || exit
    cat /dev/zero >"$0/filler/base"
    for number in $(seq 32); do touch "$0/filler/$number"; done
    exec "$@""#;

fn fill_disk(path: &Path) {
    let error = fs::write(path, vec![1; 12 << 20]).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
}

fn write_note(device: &mut DeviceProcess, number: u64) {
    device.create_note(number, 1, "With a full disk");
    device.wait_until("the note is confirmed", |device, status| {
        status["pending_write_count"] == 0 && device.get_result(NOTES)["status"] == "current"
    });
}

fn wait_for_disk_error(device: &mut DeviceProcess) {
    device.wait_until("the set has failed", |device, _| {
        device.get_result(PARTS)["status"] == "error"
    });
    assert_contains(&device.get_result(PARTS)["message"].to_string(), "No space left");
}

#[test]
fn lists_work_on_a_full_disk_and_sets_recover_when_there_is_space() {
    if !Command::new(UNSHARE[0]).args(&UNSHARE[1..]).arg("true").status().unwrap().success() {
        return eprintln!("skipped: this system does not allow user namespaces");
    }
    let mut cluster = start_cluster(0, 8000);
    let mount_point = cluster.get_path("disk");
    fs::create_dir(&mount_point).unwrap();
    let wrapper =
        [&UNSHARE[..], &["sh", "-c", MOUNT_SCRIPT, mount_point.to_str().unwrap()]].concat();
    cluster.add_wrapped_node(&wrapper, |config| {
        config.data_directory = Some(mount_point.clone());
        config.limits.set_row_count = 100;
    });
    let process_id = cluster.nodes[0].process.get_process_id().unwrap();
    let disk =
        Path::new(&format!("/proc/{process_id}/root")).join(mount_point.strip_prefix("/").unwrap());

    let mut device = cluster.start_device(1, &[NOTES]);
    device.subscribe(PARTS, json!({}));
    wait_for_disk_error(&mut device);
    write_note(&mut device, 1);

    // The disk stays full, but of a set that nobody uses, which the node must evict by itself.
    (1..=32).for_each(|number| _ = fs::remove_file(disk.join(format!("filler/{number}"))));
    fs::create_dir_all(disk.join("sets")).unwrap();
    fs::rename(disk.join("filler"), disk.join("sets/unused")).unwrap();
    cluster.wait_until_settled(&mut device);

    // Small changes are served from memory.
    fill_disk(&disk.join("filler"));
    cluster.run_sql("UPDATE parts SET list_price = 0 WHERE id % 7 = 0");
    cluster.wait_until_settled(&mut device);

    // These outgrow the log, and the new set is larger than the space that the old one frees.
    cluster.run_sql(
        "UPDATE parts SET description = description || (
             SELECT string_agg(encode(sha256(int8send(-id * 10 - i)), 'base64'), '') FROM generate_series(1, 9) AS i)",
    );
    wait_for_disk_error(&mut device);
    write_note(&mut device, 2);
    assert_eq!(device.get_result(PARTS)["row_count"], 8000);
    fs::remove_file(disk.join("filler")).unwrap();
    cluster.wait_until_settled(&mut device);
    cluster.nodes[0].process.check_running().unwrap();
}
