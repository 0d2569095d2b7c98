//! A store with an encryption key.

use std::collections::BTreeMap;
use std::path::PathBuf;

use muster_device::encryption::{EncryptionKey, unlock_store};
use muster_device::{delete_encrypted_store, delete_store};

use crate::script::*;

fn create_key(byte: u8) -> EncryptionKey {
    EncryptionKey::from_bytes(&[byte; 32]).unwrap()
}

fn reopen_with_keys(
    script: &mut Script,
    key: Option<u8>,
    previous: Option<u8>,
) -> Result<(), Error> {
    script.close();
    let (key, previous) = (key.map(create_key), previous.map(create_key));
    let _unlocked = unlock_store(&script.config.store_path, key.as_ref(), previous.as_ref())?;
    script.try_reopen()
}

fn read_files(script: &Script) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = std::fs::read_dir(script.config.store_path.parent().unwrap()).unwrap();
    entries
        .map(|entry| entry.unwrap().path())
        .map(|own| (own.clone(), std::fs::read(own).unwrap()))
        .collect()
}

fn has_plaintext(script: &Script) -> bool {
    read_files(script)
        .values()
        .any(|bytes| bytes.windows(5).any(|own| own == b"stock" || own == b"TABLE"))
}

fn list_pushed_mutations(script: &mut Script) -> Vec<PushedMutation> {
    filter_pushes(script.connect()).into_iter().flat_map(|push| push.mutations).collect()
}

/// A plain store that was given the key 1 between its two pending writes.
fn create_encrypted_store() -> (Script, Vec<PushedMutation>) {
    let mut script = Script::start(&[("stock", &[(1, 5), (2, 5)])]);
    script.take_part(1);
    assert!(has_plaintext(&script));
    reopen_with_keys(&mut script, Some(1), None).unwrap();
    script.subscribe("stock");
    script.take_part(2);
    assert!(!has_plaintext(&script));
    reopen_with_keys(&mut script, Some(1), None).unwrap();
    let mutations = list_pushed_mutations(&mut script);
    assert_eq!(mutations.len(), 2);
    script.close();
    (script, mutations)
}

#[test]
fn only_the_current_key_opens_the_store() {
    let (mut script, expected) = create_encrypted_store();
    let files = read_files(&script);
    for (key, previous) in [(None, None), (Some(2), None), (Some(2), Some(3))] {
        assert_eq!(reopen_with_keys(&mut script, key, previous), Err(Error::WrongEncryptionKey));
        assert!(read_files(&script) == files);
    }
    for previous in [Some(1), Some(1), None] {
        reopen_with_keys(&mut script, Some(2), previous).unwrap();
        assert_eq!(list_pushed_mutations(&mut script), expected);
    }
    assert_eq!(reopen_with_keys(&mut script, Some(1), None), Err(Error::WrongEncryptionKey));
    assert!(!has_plaintext(&script));
}

#[test]
fn an_open_store_is_not_converted() {
    let script = Script::start(&[("stock", &[(1, 5)])]);
    let result = unlock_store(&script.config.store_path, Some(&create_key(1)), None);
    assert_eq!(result.err(), Some(Error::StoreInUse));
    assert!(has_plaintext(&script));
}

#[test]
fn any_damaged_page_is_repaired_or_costs_only_its_writes() {
    let (mut script, expected) = create_encrypted_store();
    let files = read_files(&script);
    let mut discarding_page_count = 0;
    for (path, offset) in files
        .iter()
        .flat_map(|(path, bytes)| (0..bytes.len()).step_by(4096).map(move |own| (path, own)))
    {
        files.iter().for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
        let mut damaged = files[path].clone();
        damaged[offset..offset + 512].fill(0);
        std::fs::write(path, damaged).unwrap();
        reopen_with_keys(&mut script, Some(1), None)
            .unwrap_or_else(|error| panic!("{path:?} {offset}: {error}"));
        script.subscribe("stock");
        let actual = list_pushed_mutations(&mut script);
        if actual != expected {
            assert_eq!(
                actual,
                [PushedMutation::Discard, PushedMutation::Discard],
                "{path:?} {offset}"
            );
            discarding_page_count += 1;
        }
        script.close();
        assert!(!has_plaintext(&script));
    }
    assert!(discarding_page_count <= 1);
}

#[test]
fn deletion_needs_the_key_unless_it_discards_writes() {
    let (script, _) = create_encrypted_store();
    let path = &script.config.store_path;
    assert_eq!(delete_store(path, false), Err(Error::WrongEncryptionKey));
    let result = delete_encrypted_store(path, Some(&create_key(1)), false);
    assert_eq!(result, Err(Error::StoreHasWrites { pending_write_count: 2, rejection_count: 0 }));
    delete_store(path, true).unwrap();
    assert!(read_files(&script).is_empty());
}
