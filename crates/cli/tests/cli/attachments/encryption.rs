//! `muster device` with an encryption key.

use std::process::{Command, Stdio};

use super::*;

const CAPTION: &str = "A confidential caption";

fn format_key(option: &str, digit: u8) -> String {
    format!("--{option}={}", digit.to_string().repeat(64))
}

#[test]
fn encryption_and_a_change_of_key_survive_kills_and_leave_no_plaintext() {
    let cluster = start_cluster(1);
    let mut options = cluster.get_device_options(1);
    let mut device = start_device(options.clone());
    let files = [1, 2].map(|seed| TestFile::create(&cluster, seed, 8_000_000));
    device.set_online(false);
    device.add_photo(1, &files[0], CAPTION);
    drop(device);
    let store = options.store_path.clone();
    let has_plaintext = |file: &TestFile| {
        let suffixes = muster_device::encryption::ENCRYPTED_SUFFIXES.into_iter().chain(["-key"]);
        suffixes.flat_map(|suffix| std::fs::read(format!("{}{suffix}", store.display()))).any(
            |bytes| {
                bytes
                    .windows(16)
                    .any(|pair| pair == &CAPTION.as_bytes()[..16] || pair == &file.content[..16])
            },
        )
    };
    assert!(has_plaintext(&files[0]));

    let attachments_path = format!("{}-attachments", store.display());
    let key_changes = [
        vec![format_key("encryption-key", 1)],
        vec![format_key("encryption-key", 2), format_key("previous-encryption-key", 1)],
    ];
    for arguments in key_changes {
        let read_header = || {
            let (mut header, mut file) = ([0; 16], std::fs::File::open(&attachments_path).unwrap());
            std::io::Read::read_exact(&mut file, &mut header).map(|()| header).unwrap()
        };
        let header = read_header();
        let mut command = Command::new(env!("CARGO_BIN_EXE_muster"));
        command.args(["device", "--offline", "--url=ws://127.0.0.1:1", "--store"]).arg(&store);
        let mut child =
            command.args(&arguments).stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        // Without a pause, so that the kill falls within the conversion of that file.
        while read_header() == header {
            assert!(child.try_wait().unwrap().is_none());
        }
        child.kill().and_then(|()| child.wait()).unwrap();
        options.extra_arguments = arguments;
    }

    let mut device = start_device(options.clone());
    device.add_photo(2, &files[1], CAPTION);
    device.wait_for_uploads();
    assert!(files.iter().all(|file| file.is_in_database(&cluster) && !has_plaintext(file)));
    drop(device);
    options.extra_arguments = vec![format_key("encryption-key", 2)];
    start_device(options).wait_for_state(&files[0], "stored");
}
