//! Stores that a release's binary wrote, with `tests/fixtures/write_store.py`.

use std::path::Path;

use crate::script::*;

const QUERIES: [&str; 4] = ["my_items", "unowned_items", "all_readings", "nonzero_readings"];

/// Each row's values, with `*` if it is pending.
fn format_rows(result: &QueryResult) -> Vec<String> {
    let format_row = |row: &std::sync::Arc<Row>| {
        let values = Vec::from_iter(result.format_row(row).values().map(Json::to_string));
        values.join(" ").replace('"', "") + if row.has_pending_writes() { "*" } else { "" }
    };
    result.rows.iter().map(format_row).collect()
}

#[test]
fn a_released_store_opens_whole_and_shows_no_stored_rejection() {
    ["0.1.0", "0.2.0", "0.3.0", "0.4.0"].into_iter().for_each(check_released_store);
}

fn check_released_store(version: &str) {
    eprintln!("the store of {version}");
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(version);
    let mut script = Script::open_with(|config| {
        for name in ["store", "store-confirmed"] {
            std::fs::copy(fixture.join(name), config.store_path.with_file_name(name)).unwrap();
        }
        config.token = Some(create_token(json!({"sub": "1", "owner_id": 1, "team_id": 1})));
        (config.catalog, config.is_online) = (None, false);
    });
    // The second opening reads the upgraded files.
    for _ in 0..2 {
        script.events.clear();
        script.reopen(&QUERIES);
        script.advance_time(SECOND);
        let rejected_ids = script.get_reports().into_iter().map(|report| report.mutation_id);
        assert_eq!(Vec::from_iter(rejected_ids), [2, 3]);
        assert_eq!(script.get_status().pending_write_count, 4);

        let [items, unowned_items, readings, nonzero_readings] =
            QUERIES.map(|name| script.get_result(name));
        assert_eq!(format_rows(items), ["3 renamed*", "4 four", "5 five*", "6 six*"]);
        assert_eq!((unowned_items.rows.len(), unowned_items.is_complete), (0, true));
        assert_eq!(format_rows(nonzero_readings), ["6 6*", "10100 7*"]);
        assert_eq!((readings.row_count, readings.large_set.is_some()), (10_099, true));
        // These were closed during a rejection, and no other query has its row.
        for result in [items, readings, nonzero_readings] {
            assert!(!result.is_complete && result.is_awaiting_confirmation, "{}", result.name);
        }
    }

    script.set_online(true);
    let pushes = filter_pushes(script.connect());
    assert_eq!(
        Vec::from_iter(pushes.iter().map(|push| (push.first_sequence, push.mutations.len()))),
        [(5, 4)]
    );
    let subscriptions = &script.hello.as_ref().unwrap().subscriptions;
    let bases = subscriptions
        .iter()
        .map(|subscription| (subscription.digest.is_some(), subscription.is_large_set));
    assert_eq!(Vec::from_iter(bases), [(true, false), (true, false), (true, true)]);
}

#[test]
fn a_write_without_a_position_gets_the_newest_only_if_it_is_of_that_epoch() {
    let mut script = Script::start(&[("stock", &[(1, 5)])]);
    script.take_part(1);
    let mut checkpoint = script.create_checkpoint(&[0]);
    checkpoint.position.epoch -= 1;
    checkpoint.unchanged.push(script.subscriptions["stock"].id);
    let newest = checkpoint.position;
    script.receive(ServerMessage::Checkpoint(checkpoint));
    script.take_part(1);
    script.close();
    // As 0.2.0 has stored them.
    let sql = "UPDATE mutations SET shown_epoch = 0, shown_lsn = 0, parameters_checksum = NULL";
    rusqlite::Connection::open(&script.config.store_path).unwrap().execute_batch(sql).unwrap();
    script.reopen(&[]);
    let dependencies = filter_pushes(script.connect()).remove(0).dependencies;
    let positions =
        dependencies.iter().filter_map(|entry| Some((entry.index, entry.get_position()?)));
    assert_eq!(Vec::from_iter(positions.skip(1)), [(0, Position::UNKNOWN), (1, newest)]);
}
