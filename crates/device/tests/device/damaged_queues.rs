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
            for (candidate, original) in actual.iter_mut().zip(&expected) {
                if candidate.2 == PushedMutation::Discard {
                    (candidate.2, discard_count) = (original.2.clone(), discard_count + 1);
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
        Vec::from_iter(
            script.get_reports().iter().map(|report| report.arguments.get("part_id").cloned()),
        )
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
    let count_ids =
        |file: &[u8]| file.windows(16).filter(|pair| *pair == report.stream_id.0).count();
    for table in ["rejections", "rejections_copy"] {
        let mut files = iter_damaged_files(&path, &bytes, table).map(|(_, damaged)| damaged);
        let damaged = files.find(|file| count_ids(file) < count_ids(&bytes)).unwrap();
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
            reports.iter().map(|report| (report.mutation_id, report.stream_id, report.sequence)),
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
            for (candidate, original) in actual.2.iter_mut().zip(&expected.2) {
                if candidate.2 == PushedMutation::Discard && candidate != original {
                    (candidate.2, discard_count) = (original.2.clone(), discard_count + 1);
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

/// `create_queue` with a receipt, moved tables and free pages.
fn create_queue_with_bookkeeping() -> Script {
    let mut script = create_queue(40);
    let sql = "UPDATE device SET decided_at_us = 9;
               INSERT INTO receipts SELECT 1, 1, id, 1, 1, 9, 1, randomblob(32) FROM streams LIMIT 1";
    rusqlite::Connection::open(&script.config.store_path).unwrap().execute_batch(sql).unwrap();
    // An erasure moves the tables, and the deleted row leaves free pages.
    script.reopen(&["stock"]);
    script.request(Request::SignOut).unwrap();
    script.reopen(&["stock"]);
    script.close();
    let sql =
        "INSERT INTO plans VALUES (x'00', zeroblob(20000), 0); DELETE FROM plans WHERE id = x'00'";
    rusqlite::Connection::open(&script.config.store_path).unwrap().execute_batch(sql).unwrap();
    script
}

/// Opens each of `files` as the store. It must push every write, and then save another one in an intact
/// file. A write may go as a discard only if the file's flag allows it.
fn check_damaged_files(script: &mut Script, files: impl Iterator<Item = (String, Vec<u8>, bool)>) {
    let path = script.config.store_path.clone();
    let reopen_store = |script: &mut Script, case: &str| {
        script.events.clear();
        assert_eq!(script.try_reopen(), Ok(()), "the store does not open: {case}");
        let report_ids =
            Vec::from_iter(script.get_reports().iter().map(|report| report.mutation_id));
        let writes = list_pushed_writes(script);
        let device_id = script.hello.as_ref().unwrap().device_id;
        script.subscribe("stock");
        script.take_part(1);
        script.close();
        let file = rusqlite::Connection::open(&path).unwrap();
        let report: String =
            file.query_row("PRAGMA integrity_check", [], |row| row.get(0)).unwrap();
        assert_eq!(report, "ok", "{case}");
        (device_id, report_ids, writes)
    };
    let expected = reopen_store(script, "no damage");
    assert_eq!(expected.2.len(), 41);
    for (case, bytes, allows_discards) in files {
        std::fs::write(&path, bytes).unwrap();
        let mut actual = reopen_store(script, &case);
        for (write, original) in actual.2.iter_mut().zip(&expected.2) {
            if allows_discards && write.2 == PushedMutation::Discard {
                write.2 = original.2.clone();
            }
        }
        assert!(actual == expected, "the writes differ: {case}");
    }
}

/// The indexes of the pages of the table `name`.
fn list_pages(script: &Script, name: &str) -> Vec<usize> {
    let file = rusqlite::Connection::open(&script.config.store_path).unwrap();
    let mut statement = file.prepare("SELECT pageno - 1 FROM dbstat WHERE name = ?").unwrap();
    statement.query_map([name], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
}

#[test]
fn no_damaged_sector_of_any_page_keeps_a_write_from_being_pushed() {
    const SECTOR_SIZE: usize = 512;
    let mut script = create_queue_with_bookkeeping();
    let (bytes, write_pages) =
        (std::fs::read(&script.config.store_path).unwrap(), list_pages(&script, "mutations"));
    assert_ne!(bytes[36..40], [0; 4], "the file has no free page");
    let cases = (0..bytes.len() / PAGE_SIZE).flat_map(|page| {
        (0..PAGE_SIZE / SECTOR_SIZE)
            .flat_map(move |sector| [false, true].map(|is_inverted| (page, sector, is_inverted)))
    });
    let files = cases.map(|case @ (page, sector, is_inverted)| {
        let mut damaged = bytes.clone();
        let damaged_sector = &mut damaged[page * PAGE_SIZE + sector * SECTOR_SIZE..][..SECTOR_SIZE];
        damaged_sector.iter_mut().for_each(|byte| *byte = if is_inverted { !*byte } else { 0 });
        (format!("{case:?}"), damaged, write_pages.contains(&page))
    });
    check_damaged_files(&mut script, files);
}

#[test]
fn a_flipped_bit_of_the_schema_does_not_keep_the_store_from_opening() {
    let mut script = create_queue_with_bookkeeping();
    let bytes = std::fs::read(&script.config.store_path).unwrap();
    // Each byte of the file's header and of the first page's, and a sample of the schema and the bookkeeping.
    let pages = ["sqlite_schema", "decisions", "receipts", "shown_writes", "schema_copy"]
        .map(|name| list_pages(&script, name));
    let offsets =
        pages.concat().into_iter().flat_map(|page| page * PAGE_SIZE..(page + 1) * PAGE_SIZE);
    let offsets = offsets.filter(|&offset| offset > 112 && bytes[offset] != 0).step_by(61);
    let files = (0..=112).chain(offsets).map(|offset| {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 2;
        (format!("offset {offset}"), damaged, false)
    });
    check_damaged_files(&mut script, files);
}

#[test]
fn a_repair_that_a_crash_has_interrupted_is_finished() {
    let mut script = create_queue_with_bookkeeping();
    let mut bytes = std::fs::read(&script.config.store_path).unwrap();
    // The first step of a repair leaves no free list and an empty schema.
    bytes[32..40].fill(0);
    bytes[100..PAGE_SIZE].fill(0);
    (bytes[100], bytes[105]) = (13, 16);
    check_damaged_files(&mut script, std::iter::once(("empty schema".into(), bytes, false)));
}

#[test]
fn signing_out_erases_the_rows_in_a_repaired_store() {
    const SECRET: &str = "a row that the write has read";
    let mut script = create_queue(2);
    let path = script.config.store_path.clone();
    let sql = "UPDATE mutations SET images = CAST(? || hex(zeroblob(3000)) || ?1 AS BLOB)";
    rusqlite::Connection::open(&path).unwrap().execute(sql, [SECRET]).unwrap();
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[..512].fill(0);
    std::fs::write(&path, bytes).unwrap();
    let has_secret = || String::from_utf8_lossy(&std::fs::read(&path).unwrap()).contains(SECRET);
    script.reopen(&[]);
    assert!(has_secret());
    script.request(Request::SignOut).unwrap();
    assert!(!has_secret());
    script.reopen(&[]);
    assert_eq!(list_pushed_writes(&mut script).len(), 3);
}

#[test]
fn a_damaged_plan_that_no_catalog_has_is_repaired() {
    let mut script = create_queue(2);
    script.config.catalog = None;
    let (path, page) = (script.config.store_path.clone(), list_pages(&script, "plans")[0]);
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[page * PAGE_SIZE..][..512].fill(0);
    std::fs::write(&path, bytes).unwrap();
    script.reopen(&[]);
    let writes = list_pushed_writes(&mut script);
    assert!(
        matches!(
            writes[..],
            [(.., PushedMutation::Run { .. }), _, (.., PushedMutation::Run { .. })]
        ),
        "{writes:?}"
    );
}
