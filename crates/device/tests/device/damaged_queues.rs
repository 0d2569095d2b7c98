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

/// A store with a rejection report, a discard, and `write_count` further writes in two streams.
fn create_queue(write_count: usize) -> Script {
    let mut script = Script::start(&[("stock", &[(1, 500), (2, 500)])]);
    script.take_part(1);
    let mut checkpoint = script.create_checkpoint(&[1]);
    checkpoint.rejections.push(script.create_rejection(0, 1));
    script.receive(ServerMessage::Checkpoint(checkpoint));
    script.take_part(2);
    script.reopen(&["stock"]);
    for part_id in [1, 2].into_iter().cycle().take(write_count) {
        script.take_part(part_id);
    }
    script.close();
    let sql = "INSERT INTO discards VALUES (3); REPLACE INTO rejected_dependencies VALUES (3, 1);
               INSERT INTO earlier_claims SELECT 1, claims FROM device";
    rusqlite::Connection::open(&script.config.store_path).unwrap().execute_batch(sql).unwrap();
    script
}

/// Flips bits in the root page of each of `names`. The store must open with its identity and its report,
/// and push every write. Only those whose offset and count pass `allows_discards` may go as discards.
fn check_repairs(script: &mut Script, names: &[&str], allows_discards: fn(usize, usize) -> bool) {
    let reopen_store = |script: &mut Script, case: &str| {
        script.events.clear();
        assert_eq!(script.try_reopen(), Ok(()), "the store does not open: {case}");
        let reports = script.get_reports();
        let reports = Vec::from_iter(
            reports.iter().map(|own| (own.mutation_id, own.stream_id, own.sequence)),
        );
        let writes = list_pushed_writes(script);
        let device_id = script.hello.as_ref().unwrap().device_id;
        script.close();
        (device_id, reports, writes)
    };
    let expected = reopen_store(script, "no damage");
    let path = script.config.store_path.clone();
    let bytes = std::fs::read(&path).unwrap();
    for name in names {
        for (offset, damaged) in iter_damaged_files(&path, &bytes, name) {
            std::fs::write(&path, damaged).unwrap();
            let (case, mut discard_count) = (format!("{name}, offset {offset}"), 0);
            let mut actual = reopen_store(script, &case);
            for (own, original) in actual.2.iter_mut().zip(&expected.2) {
                if own.2 == PushedMutation::Discard && own != original {
                    (own.2, discard_count) = (original.2.clone(), discard_count + 1);
                }
            }
            assert_eq!(actual, expected, "{case}");
            assert!(
                discard_count == 0 || allows_discards(offset, discard_count),
                "{case}: {discard_count} discards"
            );
        }
    }
    std::fs::write(&path, bytes).unwrap();
}

#[test]
fn two_copies_repair_any_flipped_bit_of_the_third() {
    let mut script = create_queue(2);
    let names = [
        "device",
        "device_copy",
        "streams",
        "streams_second_copy",
        "plans_copy",
        "sqlite_autoindex_plans_1",
        "mutations_copy",
        "mutations_second_copy",
        "withdrawable_mutations",
        "discards",
        "discards_copy",
        "rejected_dependencies",
        "rejected_dependencies_copy",
        "rejected_dependencies_second_copy",
        "earlier_claims",
        "rejections",
        "rejections_copy",
    ];
    check_repairs(&mut script, &names, |_, _| false);
}

#[test]
fn a_flipped_bit_in_the_row_of_a_write_costs_no_other_write() {
    const PAGE_HEADER_SIZE: usize = 8;
    check_repairs(&mut create_queue(2), &["mutations"], |offset, count| {
        offset < PAGE_HEADER_SIZE || count == 1
    });
}

#[test]
fn a_flipped_bit_in_an_interior_page_changes_or_drops_no_write() {
    check_repairs(&mut create_queue(200), &["mutations"], |_, _| true);
}

#[test]
#[should_panic(expected = "the store does not open")]
fn a_flipped_bit_of_the_schema_does_not_keep_the_store_from_opening() {
    let mut script = create_queue(2);
    let mut bytes = std::fs::read(&script.config.store_path).unwrap();
    // The type of the first page, which follows the file's header.
    bytes[100] ^= 2;
    std::fs::write(&script.config.store_path, bytes).unwrap();
    assert_eq!(script.try_reopen(), Ok(()), "the store does not open");
}
