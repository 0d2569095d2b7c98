//! What a technician may see while writes are pending. Each test has a right and a wrong screen.

use muster_checker::Rule;
use muster_checker::log::{Event, Row, Status, get_time_us};
use serde_json::json;

use crate::harness::Run;
use crate::{DECREMENT_SQL, start_with_pending_write};

type Rows = &'static [(i64, i64)];

const REASSIGN_SQL: &str = "UPDATE items SET owner_id = 8 WHERE id = 1";

#[tokio::test]
async fn written_row_stays_until_its_verdict_and_other_reassigned_rows_leave() {
    let cases: [(Rows, &[Rule]); 3] =
        [(&[(1, 4)], &[]), (&[], &[Rule::Flicker]), (&[(1, 4), (2, 5)], &[Rule::Ghost])];
    for (rows, expected) in cases {
        let mut run = start_with_pending_write().await;
        run.run_sql("UPDATE items SET owner_id = 8");
        run.show_checkpoint(0, rows);
        assert_eq!(run.list_broken_rules().await, expected, "{rows:?}");
    }
}

/// The parent is open itself, or only through a derived query that has no row.
#[tokio::test]
async fn derived_query_takes_only_a_row_that_its_parent_has_retained_and_that_matched_it() {
    // The quantity before the reassignment, the one after it, and whether the write precedes the reassignment.
    let cases: [(i64, i64, bool, Rows, &[Rule]); 6] = [
        (5, 5, true, &[(1, 4)], &[]),
        (9, 9, true, &[(1, 8)], &[]),
        (5, 5, true, &[(1, 4), (2, 5)], &[Rule::Ghost]),
        (5, 5, true, &[(1, 3)], &[Rule::Ghost]),
        (2, 9, true, &[(1, 8)], &[Rule::Ghost]),
        (5, 5, false, &[(1, 4)], &[Rule::Ghost]),
    ];
    for open_query in ["my_items", "my_empty_items"] {
        for (before, after, is_written_first, rows, expected) in cases {
            let mut run = Run::start_with_query(open_query).await;
            let select_rows = |rows: &[(i64, i64)]| {
                if open_query == "my_items" { rows.to_vec() } else { Vec::new() }
            };
            run.show_checkpoint(0, &select_rows(&[(1, 5), (2, 5)]));
            let taken_count = i64::from(is_written_first);
            if is_written_first {
                run.save_write(1);
                run.show_rows(&select_rows(&[(1, 4), (2, 5)]));
            }
            run.run_sql(&format!("UPDATE items SET quantity = {before} WHERE id = 1"));
            run.show_checkpoint(0, &select_rows(&[(1, before - taken_count), (2, 5)]));
            run.run_sql(&format!("UPDATE items SET owner_id = 8, quantity = {after}"));
            run.result.is_awaiting_confirmation = is_written_first;
            run.show_checkpoint(0, &select_rows(&[(1, after - 1)][..taken_count as usize]));
            if !is_written_first {
                run.save_write(1);
            }
            let position = run.result.position;
            run.subscribe("my_plentiful_items");
            (run.result.position, run.result.is_awaiting_confirmation) = (position, true);
            run.show_rows(rows);
            run.run_sql("UPDATE items SET touched_at = now()");
            run.show_checkpoint(0, rows);
            let context = format!("{open_query} {before} {after} {is_written_first} {rows:?}");
            assert_eq!(run.list_broken_rules().await, expected, "{context}");
        }
    }
}

#[tokio::test]
async fn only_the_dependents_of_a_written_row_stay_with_it() {
    let cases: [(Rows, &[Rule]); 2] = [(&[(11, 1)], &[]), (&[(11, 1), (12, 2)], &[Rule::Ghost])];
    for (rows, expected) in cases {
        let mut run = Run::start_with_query("my_parts").await;
        run.show_checkpoint(0, &[(11, 1), (12, 2)]);
        run.save_write(1);
        run.run_sql("UPDATE items SET owner_id = 8");
        run.show_checkpoint(0, rows);
        assert_eq!(run.list_broken_rules().await, expected, "{rows:?}");
    }
}

#[tokio::test]
async fn retained_row_whose_witness_is_written_still_shows_its_own_writes() {
    let cases: [(&str, Rows, &[Rule]); 4] = [
        ("take_item", &[(1, 3), (2, 5)], &[]),
        ("take_item", &[(1, 4), (2, 5)], &[Rule::Ghost]),
        ("release_item", &[(2, 5)], &[]),
        ("release_item", &[(1, 4), (2, 5)], &[Rule::Ghost]),
    ];
    for (mutation, rows, expected) in cases {
        let mut run = Run::start_with_query("my_items_with_parts").await;
        run.show_checkpoint(0, &[(1, 5), (2, 5)]);
        run.save_write(1);
        run.show_rows(&[(1, 4), (2, 5)]);
        run.run_sql(REASSIGN_SQL);
        run.result.is_awaiting_confirmation = true;
        run.show_checkpoint(0, &[(1, 4), (2, 5)]);
        run.save_mutation("delete_part", 11);
        run.save_mutation(mutation, 1);
        run.show_rows(rows);
        assert_eq!(run.list_broken_rules().await, expected, "{mutation} {rows:?}");
    }
}

#[tokio::test]
async fn row_that_stayed_for_a_rejected_write_to_its_witness_stays_only_for_a_write_of_its_own() {
    for (written_id, expected) in [(11, &[][..]), (99, &[Rule::Ghost])] {
        let (mut run, rows) = (Run::start_with_query("my_parts").await, &[(11, 1), (12, 2)]);
        run.show_checkpoint(0, rows);
        run.save_write(1);
        run.run_sql(REASSIGN_SQL);
        run.result.is_awaiting_confirmation = true;
        run.show_checkpoint(0, rows);
        run.save_mutation("move_part", written_id);
        run.show_rows(rows);
        run.decide_write("", true);
        run.show_checkpoint(1, rows);
        run.log_rejection(1);
        assert_eq!(run.list_broken_rules().await, expected, "{written_id}");
    }
}

#[tokio::test]
async fn reassigned_row_leaves_a_window_whose_spare_rows_are_used_up() {
    let cases: [(Rows, &[Rule]); 2] =
        [(&[(28, 5), (29, 5)], &[]), (&[(27, 5), (28, 5), (29, 5)], &[Rule::Ghost])];
    for (rows, expected) in cases {
        let mut run = Run::start_with_query("my_first_items").await;
        run.run_sql("INSERT INTO items SELECT generate_series(3, 40), 7, 5");
        (1..=26).for_each(|id| run.save_mutation("release_item", id));
        (run.result.is_awaiting_confirmation, run.result.is_complete) = (true, false);
        run.show_checkpoint(0, &[(27, 5), (28, 5)]);
        run.run_sql("UPDATE items SET owner_id = 8 WHERE id = 27");
        run.show_checkpoint(0, rows);
        assert_eq!(run.list_broken_rules().await, expected, "{rows:?}");
    }
}

/// The window ends with item 28. Each row is an id and its quantity, which is unknown if it is `None`.
#[tokio::test]
async fn only_a_row_from_beyond_the_window_may_lack_a_column() {
    let cases: [([_; 3], &[Rule]); 4] = [
        ([(27, Some(5)), (28, Some(5)), (29, None)], &[]),
        ([(27, Some(5)), (28, None), (29, None)], &[Rule::Membership]),
        ([(27, Some(5)), (28, Some(5)), (29, Some(6))], &[Rule::Membership]),
        ([(27, Some(5)), (28, Some(5)), (30, None)], &[Rule::Membership]),
    ];
    for (rows, expected) in cases {
        let mut run = Run::start_with_query("my_first_items").await;
        run.run_sql("INSERT INTO items SELECT generate_series(3, 40), 7, 5");
        (1..=26).for_each(|id| run.save_mutation("release_item", id));
        run.log_checkpoint(0);
        let create_row = |(id, quantity): (i64, Option<i64>)| Row {
            values: vec![id.into(), quantity.into()],
            unknown: Vec::from_iter(quantity.is_none().then_some(1)),
            has_pending_writes: id > 28 || quantity.is_none(),
            ..Row::default()
        };
        run.show_marked_rows(rows.map(create_row).into());
        assert_eq!(run.list_broken_rules().await, expected, "{rows:?}");
    }
}

#[tokio::test]
async fn row_that_a_pending_witness_keeps_does_not_flicker() {
    let cases: [(Rows, &[Rule]); 2] = [(&[(11, 1), (12, 2)], &[]), (&[(12, 2)], &[Rule::Flicker])];
    for (rows, expected) in cases {
        let mut run = Run::start_with_query("my_parts").await;
        run.show_checkpoint(0, &[(11, 1), (12, 2)]);
        run.save_mutation("claim_item", 1);
        run.run_sql(REASSIGN_SQL);
        run.result.is_awaiting_confirmation = true;
        run.show_checkpoint(0, rows);
        assert_eq!(run.list_broken_rules().await, expected, "{rows:?}");
    }
}

#[tokio::test]
async fn list_that_is_behind_a_stored_rejection_does_not_show_its_write() {
    let cases: [(Option<Rows>, &[Rule]); 2] =
        [(Some(&[(1, 5), (2, 5)]), &[]), (None, &[Rule::Rollback])];
    for (rows, expected) in cases {
        let mut run = start_with_pending_write().await;
        run.run_sql(REASSIGN_SQL);
        run.decide_write("", true);
        rows.into_iter().for_each(|rows| run.show_rows(rows));
        run.log_rejection(1);
        assert_eq!(run.list_broken_rules().await, expected, "{rows:?}");
    }
}

#[tokio::test]
async fn rollback_omits_a_row_that_has_left_and_says_so() {
    let cases: [(&str, Rows, bool, &[Rule]); 3] = [
        (REASSIGN_SQL, &[(2, 5)], true, &[]),
        (REASSIGN_SQL, &[(1, 5), (2, 5)], false, &[Rule::Ghost]),
        // The row was not reassigned, so the rejection is wrong too.
        ("SELECT", &[(2, 5)], false, &[Rule::ExactlyOnce, Rule::Rollback]),
    ];
    for (sql, rows, is_flagged, expected) in cases {
        let mut run = Run::start().await;
        run.show_checkpoint(0, &[(1, 5), (2, 5)]);
        run.save_mutation("release_item", 1);
        run.show_rows(&[(2, 5)]);
        run.run_sql(sql);
        run.decide_write("", true);
        (run.result.is_awaiting_confirmation, run.result.is_complete) = (is_flagged, !is_flagged);
        run.show_rows(rows);
        run.log_rejection(1);
        assert_eq!(run.list_broken_rules().await, expected, "{rows:?}");
    }
}

/// A claim of item 3 is accepted, and the item is then reassigned. Only `peer` has seen both.
#[tokio::test]
async fn accepted_claim_admits_no_row_against_a_newer_list() {
    let (with_item, without_item): (Rows, Rows) = (&[(1, 5), (2, 5), (3, 5)], &[(1, 5), (2, 5)]);
    let cases: [(&str, Rows, Rows, &[Rule]); 4] = [
        ("my_items", without_item, without_item, &[]),
        ("my_items", without_item, with_item, &[Rule::Ghost]),
        ("all_items", &[(1, 7), (2, 7), (3, 9)], with_item, &[Rule::Ghost]),
        // Leaving a LIMIT window proves nothing.
        ("my_first_item", &[(1, 5)], with_item, &[]),
    ];
    for (peer, peer_rows, rows, expected) in cases {
        let mut run = Run::start_with_query("my_stocked_items").await;
        run.run_sql("INSERT INTO items VALUES (3, 8, 5)");
        run.show_checkpoint(0, without_item);
        run.log(Event::Unsubscribe { subscription: 0 });
        let position = run.result.position;
        run.save_mutation("claim_item", 3);
        run.decide_write("UPDATE items SET owner_id = 7 WHERE id = 3", false);
        run.run_sql("UPDATE items SET owner_id = 9 WHERE id = 3");
        run.subscribe(peer);
        run.show_checkpoint(1, peer_rows);
        run.subscribe("my_stocked_items");
        (run.result.position, run.result.watermark) = (position, 0);
        run.show_rows(rows);
        assert_eq!(run.list_broken_rules().await, expected, "{peer} {rows:?}");
    }
}

/// As above, for a derived query. Its parent has shown the claim before the newer list, or opens after it.
#[tokio::test]
async fn derived_query_takes_a_row_against_a_newer_list_only_from_its_parent() {
    let (with_item, without_item): (Rows, Rows) = (&[(1, 5), (2, 5), (3, 5)], &[(1, 5), (2, 5)]);
    for (is_parent_open, expected) in [(true, &[][..]), (false, &[Rule::Ghost])] {
        let mut run = Run::start().await;
        run.run_sql("INSERT INTO items VALUES (3, 8, 5)");
        run.show_checkpoint(0, without_item);
        let position = run.result.position;
        if !is_parent_open {
            run.log(Event::Unsubscribe { subscription: 0 });
        }
        run.save_mutation("claim_item", 3);
        if is_parent_open {
            run.show_rows(with_item);
        }
        run.decide_write("UPDATE items SET owner_id = 7 WHERE id = 3", false);
        run.run_sql("UPDATE items SET owner_id = 9 WHERE id = 3");
        run.subscribe("all_items");
        run.show_checkpoint(1, &[(1, 7), (2, 7), (3, 9)]);
        let parent_rows = if is_parent_open { with_item } else { without_item };
        for (query, rows) in [("my_items", parent_rows), ("my_plentiful_items", with_item)] {
            run.subscribe(query);
            (run.result.position, run.result.watermark) = (position, 0);
            run.show_rows(rows);
        }
        assert_eq!(run.list_broken_rules().await, expected, "{is_parent_open}");
    }
}

#[tokio::test]
async fn write_through_a_stale_list_brings_back_no_reassigned_row() {
    let cases: [(Rows, &[Rule]); 2] = [(&[(2, 5)], &[]), (&[(1, 4), (2, 5)], &[Rule::Ghost])];
    for (rows, expected) in cases {
        let mut run = Run::start_with_query("my_parts").await;
        run.show_checkpoint(0, &[(11, 1), (12, 2)]);
        run.run_sql(REASSIGN_SQL);
        run.subscribe("my_items");
        run.show_checkpoint(0, &[(2, 5)]);
        run.save_write(1);
        run.show_rows(rows);
        assert_eq!(run.list_broken_rules().await, expected, "{rows:?}");
    }
}

#[tokio::test]
async fn awaiting_confirmation_excuses_only_rows_that_the_device_cannot_place() {
    let cases: [(Rows, bool, &[Rule]); 3] = [
        (&[(12, 2)], true, &[]),
        (&[(12, 2)], false, &[Rule::Visibility]),
        (&[], true, &[Rule::Membership]),
    ];
    for (rows, is_awaiting, expected) in cases {
        let mut run = Run::start_with_query("my_parts").await;
        run.run_sql(REASSIGN_SQL);
        run.show_checkpoint(0, &[(12, 2)]);
        run.save_mutation("claim_item", 1);
        run.result.is_awaiting_confirmation = is_awaiting;
        run.show_rows(rows);
        assert_eq!(run.list_broken_rules().await, expected, "{rows:?} {is_awaiting}");
    }
}

#[tokio::test]
async fn count_follows_a_write_unless_the_device_lacks_its_keys_and_says_so() {
    let cases: [(&str, i64, bool, &[Rule]); 4] = [
        ("my_item_count_with_keys", 1, false, &[]),
        ("my_item_count_with_keys", 2, true, &[Rule::Membership]),
        ("my_item_count", 2, true, &[]),
        ("my_item_count", 2, false, &[Rule::Membership]),
    ];
    for (query, count, is_awaiting, expected) in cases {
        let mut run = Run::start_with_query(query).await;
        run.show_checkpoint(0, &[(2, 2)]);
        run.save_mutation("release_item", 1);
        run.result.is_awaiting_confirmation = is_awaiting;
        run.show_rows(&[(count, count)]);
        assert_eq!(run.list_broken_rules().await, expected, "{query} {is_awaiting}");
    }
}

#[tokio::test]
async fn flags_are_true_to_their_meaning() {
    let cases: [(bool, bool, &[Rule]); 3] =
        [(true, false, &[]), (false, false, &[Rule::Flags]), (true, true, &[Rule::Flags])];
    for (has_more_rows, is_awaiting, expected) in cases {
        let mut run = Run::start_with_query("my_first_item").await;
        run.result.has_more_rows = Some(has_more_rows);
        run.result.is_awaiting_confirmation = is_awaiting;
        run.show_checkpoint(0, &[(1, 5)]);
        assert_eq!(run.list_broken_rules().await, expected, "{has_more_rows} {is_awaiting}");
    }
}

#[tokio::test]
async fn time_of_the_server_is_predicted_and_removes_no_row() {
    let create_row = |id: i64, time| Row { values: vec![json!(id), time], ..Row::default() };
    let pending = Row { has_pending_writes: true, ..create_row(1, json!("1999-01-01T00:00:00Z")) };
    let cases: [(Row, &[Rule]); 3] = [
        (Row { predicted: vec![1], ..pending.clone() }, &[]),
        (Row { unknown: vec![1], ..pending }, &[Rule::Visibility]),
        (create_row(2, json!("2020-01-01T00:00:00Z")), &[Rule::Flicker]),
    ];
    for (row, expected) in cases {
        let mut run = Run::start_with_query("my_touched_item").await;
        run.log_checkpoint(0);
        run.show_marked_rows(vec![create_row(1, json!("2020-01-02T00:00:00Z"))]);
        run.save_mutation("touch_item", 1);
        run.show_marked_rows(vec![row.clone()]);
        assert_eq!(run.list_broken_rules().await, expected, "{row:?}");
    }
}

/// The office raises the quantity to the value that the device's second write expects.
#[tokio::test]
async fn write_that_rests_on_a_rejected_write_is_rejected() {
    let cases: [(bool, &[Rule]); 2] = [(true, &[]), (false, &[Rule::Dependency])];
    for (is_rejected, expected) in cases {
        let mut run = Run::start().await;
        for quantity in [5, 6] {
            let arguments = json!({"id": 1, "quantity": quantity});
            run.save_call("count_item", arguments.as_object().unwrap().clone());
        }
        let increment_sql = "UPDATE items SET quantity = quantity + 1 WHERE id = 1";
        run.run_sql(increment_sql);
        run.decide_write("", true);
        run.decide_write(if is_rejected { "" } else { increment_sql }, is_rejected);
        (1..=1 + u64::from(is_rejected)).for_each(|id| run.log_rejection(id));
        assert_eq!(run.list_broken_rules().await, expected);
    }
}

#[tokio::test]
async fn current_result_has_every_change_that_is_five_seconds_old() {
    let cases: [(&str, &str, &[Rule]); 4] = [
        ("my_items", DECREMENT_SQL, &[Rule::Freshness]),
        ("my_first_item", DECREMENT_SQL, &[Rule::Freshness]),
        ("my_items", "UPDATE items SET touched_at = now()", &[]),
        ("my_first_item", "UPDATE items SET quantity = 0 WHERE id = 2", &[]),
    ];
    for (query, sql, expected) in cases {
        let mut run = Run::start_with_query(query).await;
        let row_count = if query == "my_items" { 2 } else { 1 };
        run.show_checkpoint(0, &[(1, 5), (2, 5)][..row_count]);
        run.run_sql(sql);
        for offset_s in [6, 7] {
            run.clock_offset_s = offset_s;
            run.log(Event::Probe { expired: Vec::new() });
        }
        assert_eq!(run.list_broken_rules().await, expected, "{query} {sql}");
    }
}

#[tokio::test]
async fn probe_excuses_only_the_results_whose_getter_has_expired_them() {
    for (expired_id, expected) in [(0, &[][..]), (1, &[Rule::Freshness])] {
        let mut run = Run::start().await;
        run.show_checkpoint(0, &[(1, 5), (2, 5)]);
        run.run_sql(DECREMENT_SQL);
        for offset_s in [6, 7] {
            run.clock_offset_s = offset_s;
            run.log(Event::Probe { expired: vec![expired_id] });
        }
        assert_eq!(run.list_broken_rules().await, expected, "{expired_id}");
    }
}

#[tokio::test]
async fn current_result_may_equal_a_later_state_than_its_time_requires() {
    let cases: [(u64, &[Rule]); 2] = [(5, &[]), (6, &[Rule::Freshness])];
    for (quantity, expected) in cases {
        let mut run = Run::start().await;
        run.show_checkpoint(0, &[(1, 5), (2, 5)]);
        run.run_sql(DECREMENT_SQL);
        run.clock_offset_s = 5;
        run.log(Event::Probe { expired: Vec::new() });
        run.run_sql(&format!("UPDATE items SET quantity = {quantity} WHERE id = 1"));
        run.log(Event::Probe { expired: Vec::new() });
        assert_eq!(run.list_broken_rules().await, expected, "{quantity}");
    }
}

/// A node confirms rows that have changed and changed back, without a checkpoint.
#[tokio::test]
async fn stale_result_may_equal_a_later_state_than_its_time_requires() {
    for (query, row_count) in [("my_items", 2), ("my_first_item", 1)] {
        let cases: [(u64, &[Rule]); 2] = [(5, &[]), (6, &[Rule::Freshness])];
        for (quantity, expected) in cases {
            let mut run = Run::start_with_query(query).await;
            let rows = &[(1, 5), (2, 5)][..row_count];
            run.show_checkpoint(0, rows);
            run.run_sql(DECREMENT_SQL);
            // The checker requires the commits from a second before this time.
            run.result.confirmed_at_us = Some(get_time_us() + 1_000_000);
            run.run_sql(&format!("UPDATE items SET quantity = {quantity} WHERE id = 1"));
            (run.result.status, run.clock_offset_s) = (Status::Stale, 1);
            run.show_rows(rows);
            assert_eq!(run.list_broken_rules().await, expected, "{query} {quantity}");
        }
    }
}

#[tokio::test]
async fn stale_result_gives_its_true_age() {
    let cases: [(i64, &[Rule]); 3] =
        [(0, &[]), (600, &[Rule::Freshness]), (-600, &[Rule::Freshness])];
    for (error_s, expected) in cases {
        let mut run = Run::start().await;
        run.run_sql(DECREMENT_SQL);
        run.result.confirmed_at_us = get_time_us().checked_add_signed(error_s * 1_000_000);
        run.result.status = Status::Stale;
        run.show_checkpoint(0, &[(1, 4), (2, 5)]);
        run.run_sql(DECREMENT_SQL);
        assert_eq!(run.list_broken_rules().await, expected, "{error_s}");
    }
}

/// Four writes bring item 1 in from beyond the window. Its quantity goes from 5 to 4, which another
/// list confirms, and then to 3.
#[tokio::test]
async fn admitted_row_keeps_its_last_copy_only_while_no_list_has_a_newer_one() {
    let cases: [(i64, bool, bool, &[Rule]); 5] = [
        (0, true, false, &[]),
        (0, false, false, &[Rule::Visibility]),
        (0, true, true, &[Rule::Visibility]),
        (-1, true, true, &[]),
        (-2, true, false, &[Rule::Visibility]),
    ];
    for (quantity, is_awaiting, is_peer_current, expected) in cases {
        let mut run = Run::start_with_query("my_first_item").await;
        run.run_sql("INSERT INTO items SELECT generate_series(3, 40), 7, 2");
        (0..4).for_each(|_| run.save_write(1));
        run.run_sql(DECREMENT_SQL);
        run.show_checkpoint(0, &[(1, 0)]);
        run.subscribe("my_scarcest_item");
        run.show_checkpoint(0, &[(1, 0)]);
        run.run_sql(DECREMENT_SQL);
        if is_peer_current {
            run.select_subscription(0);
            run.show_checkpoint(0, &[(1, -1)]);
            run.select_subscription(1);
        }
        run.result.is_awaiting_confirmation = is_awaiting;
        run.show_checkpoint(0, &[(1, quantity)]);
        run.show_checkpoint(0, &[(1, quantity)]);
        let context = format!("{quantity} {is_awaiting} {is_peer_current}");
        assert_eq!(run.list_broken_rules().await, expected, "{context}");
    }
}
