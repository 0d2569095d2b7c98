//! Flipped bits in the file that has the pending writes.

use crate::script::*;

const PAGE_SIZE: usize = 4096;

fn list_pushed_writes(script: &mut Script) -> Vec<(StreamId, u64, PushedMutation)> {
    let list_writes = |push: Push| {
        let writes = (push.first_sequence..).zip(push.mutations);
        writes.map(move |(sequence, mutation)| (push.stream_id, sequence, mutation))
    };
    filter_pushes(script.connect()).into_iter().flat_map(list_writes).collect()
}

/// For each used offset of the root page of `table`, `bytes` with a bit flipped there. It overwrites `path`.
fn iter_damaged_files(
    path: &std::path::Path,
    bytes: &[u8],
    table: &str,
) -> impl Iterator<Item = (usize, Vec<u8>)> {
    std::fs::write(path, bytes).unwrap();
    let sql = "SELECT rootpage - 1 FROM sqlite_schema WHERE name = ?";
    let page: usize = rusqlite::Connection::open(path)
        .and_then(|connection| connection.query_row(sql, [table], |row| row.get(0)))
        .unwrap();
    let start = page * PAGE_SIZE;
    let content_offset = u16::from_be_bytes([bytes[start + 5], bytes[start + 6]]).into();
    (0..12).chain(content_offset..PAGE_SIZE).map(move |offset| {
        let mut damaged = bytes.to_vec();
        damaged[start + offset] ^= 2;
        (offset, damaged)
    })
}

#[test]
fn no_flipped_bit_of_a_table_changes_or_drops_a_pending_write() {
    let mut script = Script::start(&[("stock", &[(1, 5), (2, 5)])]);
    script.take_part(1);
    script.reopen(&["stock"]);
    script.take_part(2);
    script.reopen(&[]);
    let expected = list_pushed_writes(&mut script);
    let device_id = script.hello.as_ref().unwrap().device_id;
    script.close();
    let path = script.config.store_path.clone();
    let bytes = std::fs::read(&path).unwrap();
    let mut discard_count = 0;
    for table in ["device", "streams", "mutations"] {
        for (offset, damaged) in iter_damaged_files(&path, &bytes, table) {
            std::fs::write(&path, damaged).unwrap();
            if let Err(error) = script.try_reopen() {
                assert!(
                    matches!(error, Error::StoreCorrupt(_) | Error::SubjectMismatch { .. }),
                    "{table} {offset}: {error}"
                );
                continue;
            }
            script.subscribe("stock");
            let mut actual = list_pushed_writes(&mut script);
            for (own, original) in actual.iter_mut().zip(&expected) {
                if own.2 == PushedMutation::Discard {
                    (own.2, discard_count) = (original.2.clone(), discard_count + 1);
                }
            }
            assert_eq!(actual, expected, "{table} {offset}");
            assert_eq!(script.hello.as_ref().unwrap().device_id, device_id);
            script.close();
        }
    }
    assert!(discard_count > 0);
}

#[test]
fn a_write_with_a_damaged_plan_or_damaged_images_is_shown_and_pushed() {
    for sql in [
        "UPDATE plans SET json = replace(json, 'quantity_on_hand', 'quantity_on_hanb')",
        "UPDATE mutations SET images = substr(images, 2)",
    ] {
        let mut script = Script::start(&[("stock", &[(1, 5)])]);
        script.take_part(1);
        script.reopen(&[]);
        let expected = list_pushed_writes(&mut script);
        script.close();
        rusqlite::Connection::open(&script.config.store_path).unwrap().execute_batch(sql).unwrap();
        script.reopen(&["stock"]);
        assert_eq!(script.get_rows("stock"), [(1, 4)], "{sql}");
        assert_eq!(list_pushed_writes(&mut script), expected, "{sql}");
    }
}

#[test]
fn a_damaged_rejection_report_is_not_repeated_with_other_arguments() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.take_part(1);
    let mut checkpoint = script.create_checkpoint(&[1]);
    checkpoint.rejections.push(script.create_rejection(0, 1));
    script.receive(ServerMessage::Checkpoint(checkpoint));
    let reopen_and_list_part_ids = |script: &mut Script| {
        script.events.clear();
        assert!(matches!(script.try_reopen(), Ok(()) | Err(Error::StoreCorrupt(_))));
        Vec::from_iter(script.get_reports().iter().map(|own| own.arguments.get("part_id").cloned()))
    };
    assert_eq!(reopen_and_list_part_ids(&mut script), [Some(json!(1))]);
    script.close();
    // The digits 1 and 9 differ in one bit.
    let sql =
        r#"UPDATE rejections SET arguments = replace(arguments, '"part_id":1', '"part_id":9')"#;
    rusqlite::Connection::open(&script.config.store_path).unwrap().execute_batch(sql).unwrap();
    let part_ids = reopen_and_list_part_ids(&mut script);
    assert!(!part_ids.contains(&Some(json!(9))), "the report has the damaged arguments");
}

#[test]
fn no_flipped_bit_changes_or_drops_a_rejection_report() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.take_part(1);
    let mut checkpoint = script.create_checkpoint(&[1]);
    checkpoint.rejections.push(script.create_rejection(0, 1));
    script.receive(ServerMessage::Checkpoint(checkpoint));
    let expected = script.get_reports()[0].clone();
    script.close();
    let path = script.config.store_path.clone();
    let (bytes, mut damaged_count) = (std::fs::read(&path).unwrap(), 0);
    for (offset, damaged) in iter_damaged_files(&path, &bytes, "rejections") {
        std::fs::write(&path, damaged).unwrap();
        script.events.clear();
        if let Err(error) = script.try_reopen() {
            assert!(matches!(error, Error::StoreCorrupt(_)), "{offset}: {error}");
            continue;
        }
        let mut actual = script.get_reports()[0].clone();
        if actual.code == "damaged" {
            (actual.code, actual.reason) = (expected.code.clone(), expected.reason.clone());
            damaged_count += 1;
        }
        assert_eq!(actual, expected, "{offset}");
        script.close();
    }
    assert!(damaged_count > 0);
}

#[test]
fn a_damaged_stream_id_of_a_report_keeps_no_write_from_being_pushed() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.take_part(1);
    let mut checkpoint = script.create_checkpoint(&[1]);
    checkpoint.rejections.push(script.create_rejection(0, 1));
    script.receive(ServerMessage::Checkpoint(checkpoint));
    script.take_part(1);
    script.reopen(&[]);
    let (report, writes) = (script.get_reports()[0].clone(), list_pushed_writes(&mut script));
    script.close();
    let path = script.config.store_path.clone();
    let bytes = std::fs::read(&path).unwrap();
    let count_ids = |file: &[u8]| file.windows(16).filter(|own| *own == report.stream_id.0).count();
    for table in ["rejections", "rejections_copy"] {
        let mut files = iter_damaged_files(&path, &bytes, table).map(|(_, damaged)| damaged);
        let damaged = files.find(|own| count_ids(own) < count_ids(&bytes)).unwrap();
        std::fs::write(&path, damaged).unwrap();
        script.events.clear();
        script.reopen(&[]);
        assert_eq!(*script.get_reports()[0], report, "{table}");
        assert_eq!(list_pushed_writes(&mut script), writes, "{table}");
        script.close();
    }
}

#[test]
#[should_panic(expected = "the store does not open")]
fn no_flipped_bit_of_a_report_keeps_the_store_from_opening() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.take_part(1);
    let mut checkpoint = script.create_checkpoint(&[1]);
    checkpoint.rejections.push(script.create_rejection(0, 1));
    script.receive(ServerMessage::Checkpoint(checkpoint));
    script.take_part(1);
    script.close();
    let path = script.config.store_path.clone();
    let bytes = std::fs::read(&path).unwrap();
    for (offset, damaged) in iter_damaged_files(&path, &bytes, "rejections") {
        std::fs::write(&path, damaged).unwrap();
        assert_eq!(script.try_reopen(), Ok(()), "the store does not open: offset {offset}");
        script.close();
    }
}
