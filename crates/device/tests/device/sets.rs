//! Large sets: confirmations, written rows, and the space of pages.

use crate::script::*;

fn receive_set_message(script: &mut Script, message: SetMessage) {
    let mut data = Vec::new();
    encode_set_message(&message, &mut data);
    script.receive(ServerMessage::SetData(data.into()));
    script.advance_time(SECOND / 1000);
}

/// A device whose `low_stock` is a confirmed large set of one chunk.
fn start_set(rows: &[Stock]) -> Script {
    let mut script = Script::start(&[]);
    script.subscribe("low_stock");
    receive_pages(&mut script, rows);
    assert_eq!(script.get_result("low_stock").status, QueryStatus::Loading);
    receive_confirmation(&mut script, rows, 0);
    script
}

fn receive_pages(script: &mut Script, rows: &[Stock]) {
    let (id, plan) =
        (script.subscriptions["low_stock"].id, CATALOG.find_query("low_stock").unwrap());
    let (mut items, mut chunk_digest) = (Vec::new(), Digest::new(false));
    for entry in rows.iter().map(encode_entry) {
        append_entry(&entry, &mut items);
        chunk_digest.add_entry(&entry);
    }
    let last_key = SetKeyEncoder::new(plan).encode_entry(plan, &encode_entry(rows.last().unwrap()));
    let chunk = ChunkInfo {
        last_key: last_key.unwrap().into(),
        hash: get_chunk_hash(chunk_digest),
        row_count: rows.len() as u32,
    };
    receive_set_message(
        script,
        SetMessage::Manifest { id, digest: compute_digest(rows), chunks: vec![chunk] },
    );
    receive_set_message(
        script,
        SetMessage::Chunk { id, index: 0, mask: BucketMask::ALL, entries: compress_items(&items) },
    );
}

fn receive_delta(script: &mut Script, from: &[Stock], to: &[Stock], digest: Digest) {
    let MembershipUpdate { id, change: MembershipChange::Delta { changes }, .. } =
        script.create_delta("low_stock", from, to)
    else {
        panic!("no delta")
    };
    let mut items = Vec::new();
    changes.iter().for_each(|change| append_item(change, &mut items));
    receive_set_message(
        script,
        SetMessage::Delta {
            id,
            base: compute_digest(from),
            digest,
            changes: compress_items(&items),
        },
    );
}

fn receive_confirmation(script: &mut Script, rows: &[Stock], sequence: u64) {
    let (id, digest) = (script.subscriptions["low_stock"].id, compute_digest(rows));
    receive_set_message(
        script,
        SetMessage::Confirm {
            time_ms: 0,
            id,
            digest,
            position: Position::default(),
            sequences: vec![sequence],
        },
    );
}

#[test]
fn a_written_row_that_a_confirmation_removes_stays_until_its_verdict_also_across_a_restart() {
    let mut script = start_set(&[(1, 5), (2, 5)]);
    script.take_part(1);
    receive_delta(&mut script, &[(1, 5), (2, 5)], &[(2, 6)], compute_digest(&[(2, 6)]));
    receive_confirmation(&mut script, &[(2, 6)], 0);
    script.reopen(&["low_stock"]);
    assert_eq!(script.get_rows("low_stock"), [(1, 4), (2, 6)]);

    script.connect();
    let Subscription { id, digest, is_large_set, .. } = script.subscriptions["low_stock"];
    assert_eq!((digest, is_large_set), (Some(compute_digest(&[(2, 6)])), true));
    let (digest, position) = (compute_digest(&[(2, 6)]), Position::default());
    receive_set_message(
        &mut script,
        SetMessage::Confirm { id, digest, position, time_ms: 0, sequences: vec![1, 0] },
    );
    assert_eq!(script.get_rows("low_stock"), [(1, 4), (2, 6)], "the verdict is not stored yet");
    script.receive_checkpoint(&[1, 0], vec![], &[]);
    script.advance_time(SECOND / 1000);
    assert_eq!(script.get_rows("low_stock"), [(2, 6)]);
}

#[test]
fn a_delta_that_does_not_reach_its_digest_is_never_shown() {
    let mut script = start_set(&[(1, 5), (2, 5)]);
    receive_delta(&mut script, &[(1, 5), (2, 5)], &[(1, 5)], compute_digest(&[(1, 9)]));
    receive_confirmation(&mut script, &[(1, 9)], 0);
    assert_eq!(script.subscriptions["low_stock"].digest, None);
    script.reopen(&["low_stock"]);
    assert_eq!(script.get_history("low_stock"), [[(1, 5), (2, 5)]]);
}

#[test]
fn a_list_that_becomes_a_set_keeps_its_written_row() {
    let mut script = Script::start(&[("low_stock", &[(1, 5), (2, 5)])]);
    script.take_part(1);
    receive_pages(&mut script, &[(2, 6)]);
    receive_confirmation(&mut script, &[(2, 6)], 0);
    assert_eq!(script.get_rows("low_stock"), [(1, 4), (2, 6)]);
    script.receive_checkpoint(&[1], Vec::new(), &[]);
    receive_confirmation(&mut script, &[(2, 6)], 1);
    assert_eq!(script.get_rows("low_stock"), [(2, 6)]);
}

#[test]
fn replaced_pages_and_expired_sets_are_deleted() {
    let count_rows = |script: &mut Script| -> [i64; 4] {
        script.close();
        let file =
            rusqlite::Connection::open(format!("{}-confirmed", script.config.store_path.display()))
                .unwrap();
        ["pages", "page_data", "page_edits", "parity_members"].map(|table| {
            file.query_row(&format!("SELECT count(*) FROM {table}"), [], |row| row.get(0)).unwrap()
        })
    };
    let mut script = start_set(&[(1, 5), (2, 0)]);
    for quantity in 0..5 {
        let (from, to) = ([(1, 5), (2, quantity)], [(1, 5), (2, quantity + 1)]);
        receive_delta(&mut script, &from, &to, compute_digest(&to));
        receive_confirmation(&mut script, &to, 0);
    }
    // An edited page, and the order page of `low_stock`.
    assert_eq!(count_rows(&mut script), [2, 2, 1, 5]);
    script.config.is_online = false;
    script.reopen(&["low_stock"]);
    assert_eq!(script.get_rows("low_stock"), [(1, 5), (2, 5)]);
    script.unsubscribe("low_stock");
    script.advance_time(DAY * 8);
    assert_eq!(count_rows(&mut script), [0; 4]);
}
