//! A store with an encryption key.

use std::collections::BTreeMap;
use std::path::PathBuf;

use muster_device::encryption::{EncryptionKey, unlock_own_store, unlock_store};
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
        .map(|item| (item.clone(), std::fs::read(item).unwrap()))
        .collect()
}

fn has_plaintext(script: &Script) -> bool {
    read_files(script)
        .values()
        .any(|bytes| bytes.windows(5).any(|pair| pair == b"stock" || pair == b"TABLE"))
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
fn a_refused_opening_or_deletion_keeps_the_key_of_the_owner() {
    /// An unsigned token whose `sub` is `other`.
    const OTHER_TOKEN: &str = "e30.eyJzdWIiOiJvdGhlciJ9.c2ln";
    for owner_key in [None, Some(1)] {
        let mut script = Script::start(&[("stock", &[(1, 5)])]);
        script.take_part(1);
        reopen_with_keys(&mut script, owner_key, None).unwrap();
        script.close();
        let (path, stored_key) = (script.config.store_path.clone(), owner_key.map(create_key));
        let unlock = |token| {
            unlock_own_store(&path, Some(&create_key(2)), stored_key.as_ref(), token).map(drop)
        };
        assert!(matches!(unlock(Some(OTHER_TOKEN)), Err(Error::SubjectMismatch { .. })));
        assert!(matches!(unlock(Some("malformed")), Err(Error::InvalidToken(_))));
        assert!(delete_encrypted_store(&path, Some(&create_key(2)), false).is_err());
        reopen_with_keys(&mut script, owner_key, None).unwrap();
        script.close();

        unlock(script.config.token.as_deref()).unwrap();
        assert_eq!(reopen_with_keys(&mut script, owner_key, None), Err(Error::WrongEncryptionKey));
        reopen_with_keys(&mut script, Some(2), None).unwrap();
        assert_eq!(list_pushed_mutations(&mut script).len(), 1);
    }
}

#[test]
fn an_opening_without_the_key_and_the_key_file_changes_nothing() {
    let (mut script, _) = create_encrypted_store();
    reopen_with_keys(&mut script, Some(1), None).unwrap();
    script.subscribe("stock");
    // This is what a crash leaves.
    let mut files = read_files(&script);
    script.close();
    let path = script.config.store_path.clone();
    assert!(!files[&path.with_file_name("store-wal")].is_empty());
    files.iter().for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
    std::fs::remove_file(path.with_file_name("store-key")).unwrap();
    files.remove(&path.with_file_name("store-key"));

    assert!(reopen_with_keys(&mut script, None, None).is_err());
    assert!(delete_store(&path, false).is_err());
    assert!(read_files(&script) == files);
    reopen_with_keys(&mut script, Some(1), None).unwrap();
    assert_eq!(list_pushed_mutations(&mut script).len(), 2);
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
        .flat_map(|(path, bytes)| (0..bytes.len()).step_by(4096).map(move |index| (path, index)))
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

/// `low_stock` shows the confirmed row `(2, 6)`, and `(1, 4)`, which it retains for a pending write.
fn create_store_with_retained_row() -> Script {
    let mut script = Script::start(&[("low_stock", &[(1, 5), (2, 5)])]);
    script.take_part(1);
    let update = script.create_delta("low_stock", &[(1, 5), (2, 5)], &[(2, 6)]);
    script.receive_checkpoint(&[0], vec![update], &[]);
    script.close();
    script
}

/// Flips one bit of `STORE-confirmed` at each offset in turn. Returns how often a row was then missing.
fn check_damaged_rows(script: &mut Script, key: Option<u8>, offsets: &[usize]) -> usize {
    let (files, path) = (read_files(script), get_confirmed_path(script));
    let is_row_missing = |offset: &&usize| {
        files.iter().for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
        let mut damaged = files[&path].clone();
        damaged[**offset] ^= 2;
        std::fs::write(&path, damaged).unwrap();
        reopen_with_keys(script, key, None).unwrap_or_else(|error| panic!("{offset}: {error}"));
        script.subscribe("low_stock");
        let rows = script.get_rows("low_stock");
        script.close();
        assert!(rows.iter().all(|row| [(1, 4), (2, 6)].contains(row)), "{offset}: {rows:?}");
        rows.len() < 2
    };
    offsets.iter().filter(is_row_missing).count()
}

fn get_confirmed_path(script: &Script) -> PathBuf {
    script.config.store_path.with_file_name("store-confirmed")
}

/// With a key, one flipped bit changes all 16 bytes of its block.
#[test]
fn a_damaged_row_is_never_shown_with_or_without_a_key() {
    let mut script = create_store_with_retained_row();
    let path = get_confirmed_path(&script);
    let sql = "SELECT rootpage FROM sqlite_schema
               WHERE name IN ('queries', 'entries', 'entry_changes', 'retained_rows')";
    let page_numbers: Vec<usize> =
        (rusqlite::Connection::open(&path).unwrap().prepare(sql).unwrap())
            .query_map([], |row| row.get(0))
            .and_then(Iterator::collect)
            .unwrap();
    let bytes = std::fs::read(path).unwrap();
    let offsets = page_numbers.iter().flat_map(|number| (number - 1) * 4096..number * 4096);
    let mut offsets = Vec::from_iter(offsets.filter(|&offset| bytes[offset] != 0));
    assert!(check_damaged_rows(&mut script, None, &offsets) > 0);

    let mut script = create_store_with_retained_row();
    reopen_with_keys(&mut script, Some(1), None).unwrap();
    script.close();
    offsets.dedup_by_key(|offset| *offset / 16);
    assert!(check_damaged_rows(&mut script, Some(1), &offsets) > 0);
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
