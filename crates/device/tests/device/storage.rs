//! Retention, damage and a full disk.

use muster_device::encryption::{EncryptionKey, unlock_store};

use crate::backend::{Backend, OTHER_TECHNICIAN_ID, Source};
use crate::script::*;

fn get_confirmed_path(script: &Script) -> String {
    format!("{}-confirmed", script.config.store_path.display())
}

fn run_confirmed_sql(script: &mut Script, sql: &str) {
    script.close();
    rusqlite::Connection::open(get_confirmed_path(script)).unwrap().execute_batch(sql).unwrap();
}

#[test]
fn an_unsubscribed_query_is_freed_after_its_retention_time() {
    let rows: Vec<_> = (0..20_000).map(|part_id| (part_id, 50)).collect();
    let mut script =
        Script::start(&[("stock", &rows), ("low_stock", &[(1, 5)]), ("depots", &[(7, 7)])]);
    let get_file_size =
        |script: &Script| std::fs::metadata(get_confirmed_path(script)).unwrap().len();
    script.config.is_online = false;
    script.reopen(&["stock", "low_stock", "depots"]);
    let full_size = get_file_size(&script);
    script.unsubscribe("stock");
    script.unsubscribe("low_stock");
    script.advance_time(DAY * 6);
    script.subscribe("low_stock");
    script.unsubscribe("low_stock");
    script.advance_time(DAY * 2);
    script.reopen(&["stock", "low_stock", "depots"]);
    assert_eq!(script.get_result("stock").status, QueryStatus::Loading);
    assert_eq!(
        (script.get_rows("low_stock"), script.get_rows("depots")),
        (vec![(1, 5)], vec![(7, 7)])
    );
    assert!(get_file_size(&script) < full_size / 3);
}

#[test]
fn a_store_that_was_closed_for_a_month_still_has_its_lists() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.now.unix_ms += 30 * DAY.as_millis() as u64;
    script.reopen(&[]);
    script.advance_time(SECOND * 120);
    script.subscribe("stock");
    assert_eq!(script.get_rows("stock"), [(1, 5)]);
}

#[test]
fn a_retained_query_shows_the_writes_that_were_confirmed_without_it() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.config.storage.mutation_retention = SECOND;
    script.reopen(&[]);
    script.connect();
    script.take_part(1);
    script.receive_checkpoint(&[1], vec![], &[]);
    script.advance_time(SECOND * 120);
    script.subscribe("stock");
    assert_eq!(script.get_rows("stock"), [(1, 4)]);
}

#[test]
fn an_altered_entry_discards_only_its_query() {
    let mut script = Script::start(&[("stock", &[(1, 5), (2, 5)]), ("depots", &[(7, 7)])]);
    script.take_part(1);
    run_confirmed_sql(
        &mut script,
        "UPDATE entries SET entry = (SELECT max(entry) FROM entries WHERE query_id = 1) WHERE query_id = 1",
    );
    script.reopen(&["stock", "depots"]);
    assert_eq!(
        (&script.get_result("stock").status, script.get_rows("depots")),
        (&QueryStatus::Loading, vec![(7, 7)])
    );
    script.connect();
    script.receive_checkpoint(
        &[0, 0],
        vec![script.create_replacement("stock", &[(1, 5)])],
        &["depots"],
    );
    assert_eq!(script.get_rows("stock"), [(1, 4)]);
}

/// The changes of about ten of these checkpoints fill the log.
#[test]
fn a_list_reopens_with_its_changes_before_and_after_their_log_is_merged() {
    let create_rows = |round: i64| -> Vec<Stock> {
        let part_ids = (1..2_000).filter(|id| (id + round) % 7 != 0);
        part_ids.map(|id| (id, if id % 2 == 0 { round } else { id })).collect()
    };
    let mut script = Script::start(&[("stock", &create_rows(0)), ("depots", &[(7, 7)])]);
    let mut log_row_counts = Vec::new();
    for round in 1..30 {
        let delta = script.create_delta("stock", &create_rows(round - 1), &create_rows(round));
        script.receive_checkpoint(&[0], vec![delta], &["depots"]);
        script.close();
        let connection = rusqlite::Connection::open(get_confirmed_path(&script)).unwrap();
        let sql = "SELECT count(*) FROM entry_changes";
        log_row_counts.push(connection.query_row(sql, [], |row| row.get::<_, u32>(0)).unwrap());
        drop(connection);
        script.reopen(&["stock", "depots"]);
        assert_eq!(script.get_rows("stock"), create_rows(round));
        script.connect();
    }
    assert!(log_row_counts.contains(&0) && log_row_counts.contains(&3), "{log_row_counts:?}");
}

#[test]
fn a_damaged_change_discards_only_its_query() {
    let mut script = Script::start(&[("stock", &[(1, 5), (2, 5)]), ("depots", &[(7, 7)])]);
    let delta = script.create_delta("stock", &[(1, 5), (2, 5)], &[(1, 4)]);
    script.receive_checkpoint(&[0], vec![delta], &["depots"]);
    run_confirmed_sql(&mut script, "UPDATE entry_changes SET changes = substr(changes, 2)");
    script.reopen(&["stock", "depots"]);
    assert_eq!(
        (&script.get_result("stock").status, script.get_rows("depots")),
        (&QueryStatus::Loading, vec![(7, 7)])
    );
}

#[test]
fn damage_found_by_a_checkpoint_keeps_the_list_until_it_is_downloaded_again() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.close();
    let (path, sql) =
        (get_confirmed_path(&script), "SELECT rootpage FROM sqlite_schema WHERE name = 'plans'");
    let page: usize =
        rusqlite::Connection::open(&path).unwrap().query_row(sql, [], |row| row.get(0)).unwrap();
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[(page - 1) * 4096..][..4096].fill(0x5a);
    std::fs::write(&path, bytes).unwrap();
    script.reopen(&["stock", "depots"]);
    for _ in 0..2 {
        script.connect();
        let updates = vec![
            script.create_replacement("stock", &[(1, 6)]),
            script.create_replacement("depots", &[]),
        ];
        script.receive_checkpoint(&[0], updates, &[]);
    }
    assert_eq!(script.subscriptions["stock"].digest, None);
    script.reopen(&["stock"]);
    assert_eq!(script.get_history("stock"), [[(1, 5)], [(1, 6)]]);
}

#[test]
fn confirmed_data_that_cannot_be_used_is_reset_with_its_digests() {
    let cases: [fn(&mut Script); 4] = [
        |script| run_confirmed_sql(script, "PRAGMA user_version = 99"),
        |script| run_confirmed_sql(script, "UPDATE owner SET device_id = zeroblob(16)"),
        |script| run_confirmed_sql(script, "UPDATE checkpoints SET watermark = 9"),
        |script| std::fs::write(get_confirmed_path(script), [0x5a; 10_000]).unwrap(),
    ];
    for damage_file in cases {
        let mut script = Script::start(&[("stock", &[(1, 5)])]);
        script.take_part(1);
        script.close();
        damage_file(&mut script);
        script.reopen(&["stock"]);
        assert_eq!(filter_pushes(script.connect()).len(), 1);
        assert_eq!(
            (script.subscriptions["stock"].digest, script.get_rows("stock")),
            (None, vec![])
        );
    }
}

#[test]
fn a_write_that_does_not_fit_fails_clearly_and_is_not_shown() {
    let mut script = Script::start(&[("stock", &[(1, 9000)])]);
    script.config.storage.queue_size_max = 96 << 10;
    script.reopen(&["stock"]);
    let error = (0..9000).find_map(|_| script.request(create_take_part(1)).err());
    assert_eq!(error, Some(Error::StoreFull));
    let saved_count = script.get_status().pending_write_count as i64;
    assert!(saved_count > 0);
    assert_eq!(script.get_rows("stock"), [(1, 9000 - saved_count)]);

    script.config.storage = StorageLimits::default();
    script.reopen(&["stock"]);
    script.take_part(1);
    assert_eq!(script.get_rows("stock"), [(1, 8999 - saved_count)]);
}

#[test]
fn a_full_queue_still_stores_its_verdicts() {
    let mut script = Script::start(&[("stock", &[(1, 9000)])]);
    script.config.storage.queue_size_max = 96 << 10;
    script.reopen(&["stock"]);
    while script.request(create_take_part(1)).is_ok() {}
    let saved_count = script.get_status().pending_write_count;
    assert!(saved_count > 0);
    script.connect();
    let mut checkpoint = script.create_checkpoint(&[saved_count]);
    checkpoint.rejections =
        (1..=saved_count).map(|index| script.create_rejection(0, index)).collect();
    script.receive(ServerMessage::Checkpoint(checkpoint));
    script.advance_time(SECOND);
    assert_eq!(script.get_reports().len() as u64, saved_count);
}

#[test]
fn no_damaged_byte_of_the_header_or_the_schema_keeps_a_store_from_syncing() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.close();
    let path = get_confirmed_path(&script);
    let bytes = std::fs::read(&path).unwrap();
    let column_offset = bytes.windows(15).position(|text| text == b"confirmed_at_ms").unwrap();
    for offset in (0..108).chain([column_offset]) {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 0x15;
        std::fs::write(&path, damaged).unwrap();
        eprintln!("offset {offset}");
        script.reopen(&["stock"]);
        for _ in 0..2 {
            script.reconnect();
            script.receive_checkpoint(
                &[0],
                vec![script.create_replacement("stock", &[(1, 6)])],
                &[],
            );
        }
        assert_eq!(script.get_rows("stock"), [(1, 6)]);
        script.close();
    }
}

#[test]
fn a_path_that_is_no_store_is_refused_and_left_as_it_is() {
    let script = Script::open();
    let open_path = |store_path| {
        Device::open(Config { store_path, ..script.config.clone() }, script.now).err().unwrap()
    };
    assert_eq!(open_path(script.config.store_path.clone()), Error::StoreInUse);
    // The process also has an encrypted store, whose path each opening compares.
    let key = EncryptionKey::from_bytes(&[1; 32]).unwrap();
    let encrypted_path = script.config.store_path.with_extension("encrypted");
    let _store = unlock_store(&encrypted_path, Some(&key), None).unwrap();
    for path in ["", ":memory:"] {
        assert!(matches!(open_path(path.into()), Error::InvalidOption(_)));
    }
    let [text_path, database_path] =
        ["text", "database"].map(|name| script.config.store_path.with_extension(name));
    std::fs::write(&text_path, "Not a database. ".repeat(100)).unwrap();
    rusqlite::Connection::open(&database_path)
        .unwrap()
        .execute_batch("CREATE TABLE other (value)")
        .unwrap();
    for path in [text_path, database_path] {
        let bytes = std::fs::read(&path).unwrap();
        assert!(matches!(open_path(path.clone()), Error::StoreCorrupt(_)));
        assert_eq!(std::fs::read(&path).unwrap(), bytes);
    }
}

#[test]
fn only_a_store_with_a_reserve_keeps_rewritten_pages_in_a_long_wal() {
    for has_reserve in [false, true] {
        let mut script = Script::start(&[("stock", &[])]);
        script.config.storage.reserved_size = u64::from(has_reserve) << 20;
        script.reopen(&["stock"]);
        script.connect();
        script.advance_time(SECOND);
        for quantity in 0..400 {
            let update = script.create_replacement("stock", &[(1, quantity)]);
            script.receive_checkpoint(&[0], vec![update], &[]);
        }
        assert_eq!(script.get_rows("stock"), [(1, 399)]);
        let wal_size = std::fs::metadata(get_confirmed_path(&script) + "-wal").unwrap().len();
        assert_eq!(wal_size >> 20, if has_reserve { 2 } else { 1 }, "{wal_size} bytes");
    }
}

#[test]
fn a_wall_clock_that_is_wrong_for_a_while_ends_no_retention_period() {
    for offset_ms in [-1, 1].map(|sign| sign * 365 * DAY.as_millis() as i64) {
        let mut script = Script::start(&[("stock", &[(1, 5)])]);
        script.config.is_online = false;
        for step_ms in [[offset_ms, -offset_ms]; 2].concat() {
            script.now.unix_ms = script.now.unix_ms.strict_add_signed(step_ms);
            script.reopen(&[]);
            script.advance_time(SECOND * 700);
        }
        script.subscribe("stock");
        assert_eq!(script.get_rows("stock"), [(1, 5)], "{offset_ms}");
    }
}

#[test]
fn a_damaged_watermark_applies_no_write_twice() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.take_part(1);
    script.receive_checkpoint(&[1], vec![script.create_replacement("stock", &[(1, 4)])], &[]);
    run_confirmed_sql(&mut script, "UPDATE checkpoints SET watermark = 0");
    script.reopen(&["stock"]);
    assert_eq!(script.get_result("stock").status, QueryStatus::Loading);
}

#[test]
fn a_damaged_description_of_a_page_or_an_index_hides_no_row() {
    let add_query = |queries: &str| {
        format!("{queries}-- name: found\nSELECT id FROM depot_jobs WHERE priority = 2;")
    };
    for sql in [
        "UPDATE pages SET document_id = document_id + 1 - 2 * (document_id % 2)",
        "UPDATE segments SET bit_count = bit_count - 1",
        "UPDATE pages SET first_key = last_key",
        "UPDATE pages SET digest = CAST(substr(digest, 1, 15) || 'x' AS BLOB)",
    ] {
        let mut backend = Backend::start(Source::DerivedFromSet, 250, &[]);
        backend.update_job(20, &[("priority", muster_plan::Value::Int(2))]);
        backend.upgrade_offline(add_query, &["found", "depot_jobs"]);
        backend.connect();
        backend.send_checkpoint();
        run_confirmed_sql(&mut backend.script, sql);
        backend.restart_offline(&["found", "depot_jobs"]);
        for is_connected in [false, true] {
            if is_connected {
                backend.connect();
                backend.send_checkpoint();
            } else if backend.script.get_result("found").status == QueryStatus::Loading {
                continue;
            }
            assert_eq!(backend.get_rows("found"), "20", "{sql}");
            let key = vec![json!("00000000-0000-0000-0000-000000000014")];
            let request =
                Request::GetRow { name: "depot_jobs".into(), arguments: JsonObject::new(), key };
            let Ok(Response::Rows(page)) = backend.script.request(request) else {
                panic!("no page")
            };
            assert_eq!(page.rows.len(), 1, "{sql}");
        }
    }
}

#[test]
fn a_set_with_a_damaged_page_keeps_its_rows_offline() {
    const QUERIES: &[&str] = &["depot_jobs", "my_jobs"];
    let mut backend = Backend::start(Source::DerivedFromSet, 250, QUERIES);
    let damages = [
        ("page_data", "UPDATE page_data SET entries = substr(entries, 2)"),
        ("page_data", "UPDATE page_data SET entries = 7"),
        ("page_edits", "UPDATE page_edits SET edits = substr(edits, 2)"),
        ("page_edits", "UPDATE page_edits SET data_id = data_id + 1"),
        ("pages", "UPDATE pages SET first_key = last_key"),
        ("pages", "UPDATE pages SET row_count = -1"),
        ("pages", "UPDATE pages SET digest = x'00'"),
    ];
    // The pages change in between, and each group is damaged more than once.
    for (round, (table, damage)) in (0..21).zip(damages.into_iter().cycle()) {
        backend.assign_job(1 + round * 11, OTHER_TECHNICIAN_ID);
        backend.connect();
        backend.send_checkpoint();
        let expected_rows = Vec::from_iter(QUERIES.iter().map(|name| backend.get_rows(name)));
        let row_id = format!("SELECT id FROM {table} ORDER BY (id + {round}) % 7, id LIMIT 1");
        run_confirmed_sql(&mut backend.script, &format!("{damage} WHERE id = ({row_id})"));
        backend.restart_offline(QUERIES);
        for (name, expected) in QUERIES.iter().zip(expected_rows) {
            assert_eq!(backend.get_rows(name), expected, "{name} after {damage} in round {round}");
            assert!(backend.script.get_result(name).is_complete);
        }
    }
}

#[test]
fn a_set_of_a_store_without_parity_gets_it_offline() {
    let mut backend = Backend::start(Source::DerivedFromSet, 250, &["depot_jobs"]);
    for sql in [
        "DELETE FROM parity_members; DELETE FROM parity_groups",
        "DELETE FROM page_data WHERE id = 1",
    ] {
        run_confirmed_sql(&mut backend.script, sql);
        backend.restart_offline(&["depot_jobs"]);
        assert_eq!(backend.script.get_result("depot_jobs").row_count, 251, "{sql}");
    }
}

#[test]
fn a_set_that_its_parity_cannot_restore_shows_no_row_until_it_is_online() {
    for sql in [
        "UPDATE page_data SET entries = substr(entries, 2) WHERE id IN (2, 3)",
        "UPDATE page_data SET entries = x'' WHERE id = 1; UPDATE parity_groups SET parity = substr(parity, 2)",
    ] {
        let mut backend = Backend::start(Source::DerivedFromSet, 250, &["depot_jobs"]);
        run_confirmed_sql(&mut backend.script, sql);
        backend.restart_offline(&["depot_jobs"]);
        assert_eq!(backend.script.get_result("depot_jobs").status, QueryStatus::Loading, "{sql}");
        for _ in 0..2 {
            backend.connect();
            backend.send_checkpoint();
        }
        assert_eq!(backend.script.get_result("depot_jobs").row_count, 251, "{sql}");
    }
}
