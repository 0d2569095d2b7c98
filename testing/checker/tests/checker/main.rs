//! Checks scripted logs and transactions, each with one defect, against real PostgreSQL servers.

mod copies;
mod harness;
mod key_move;
mod screen;

use harness::Run;
use muster_checker::Rule;
use muster_checker::log::{Event, Position};

const DECREMENT_SQL: &str = "UPDATE items SET quantity = quantity - 1 WHERE id = 1";

/// A run in which the device shows items 1 and 2, and has taken one of item 1.
async fn start_with_pending_write() -> Run {
    let mut run = Run::start().await;
    run.show_checkpoint(0, &[(1, 5), (2, 5)]);
    run.save_write(1);
    run.show_rows(&[(1, 4), (2, 5)]);
    run
}

#[tokio::test]
async fn correct_run_has_no_violation() {
    let mut run = start_with_pending_write().await;
    run.decide_write(DECREMENT_SQL, false);
    run.show_checkpoint(1, &[(1, 4), (2, 5)]);
    let report = run.check().await;
    assert_eq!(report.count_violations(), 0, "{report:?}");
    assert_eq!((report.results_shown, report.results_checked), (3, 3));
}

#[tokio::test]
async fn only_a_query_that_an_undecided_write_leaves_in_doubt_may_be_held() {
    for (query, is_decided, expected) in [
        ("my_items_with_parts", false, None),
        ("my_items_with_parts", true, Some("no write to its tables is undecided")),
        ("my_items", false, Some("it has one table and no limit")),
    ] {
        let mut run = Run::start_with_query(query).await;
        run.show_checkpoint(0, &[(1, 5), (2, 5)]);
        run.save_write(1);
        run.show_rows(&[(1, 4), (2, 5)]);
        let undecided_lsn = run.lsn;
        run.decide_write(DECREMENT_SQL, false);
        let (lsn, watermark) = if is_decided { (run.lsn, 1) } else { (undecided_lsn, 0) };
        let position = Position { epoch: 1, lsn };
        run.log(Event::Checkpoint { position, watermark, subscriptions: vec![], held: vec![0] });
        run.show_checkpoint(1, &[(1, 4), (2, 5)]);
        match expected {
            Some(text) => run.assert_violation(Rule::Hold, text).await,
            None => assert_eq!(run.check().await.count_violations(), 0),
        }
    }
}

#[tokio::test]
async fn rejection_of_a_valid_write_is_reported() {
    let mut run = start_with_pending_write().await;
    run.decide_write("", true);
    run.log_rejection(1);
    run.show_checkpoint(1, &[(1, 5), (2, 5)]);
    run.assert_violation(Rule::ExactlyOnce, "but its SQL succeeds there").await;
}

#[tokio::test]
async fn rejection_that_the_device_omits_is_reported() {
    let mut run = start_with_pending_write().await;
    run.run_sql("DELETE FROM items WHERE id = 1");
    run.decide_write("", true);
    run.show_checkpoint(1, &[(2, 5)]);
    run.assert_violation(Rule::ExactlyOnce, "did not report").await;
}

#[tokio::test]
async fn write_applied_twice_is_reported() {
    let mut run = start_with_pending_write().await;
    run.decide_write(&format!("{DECREMENT_SQL}; {DECREMENT_SQL}"), false);
    run.show_checkpoint(1, &[(1, 3), (2, 5)]);
    run.assert_violation(Rule::ExactlyOnce, "that one run of its writes does not").await;
}

#[tokio::test]
async fn accepted_write_without_its_effect_is_reported() {
    let mut run = start_with_pending_write().await;
    run.decide_write("", false);
    run.show_checkpoint(1, &[(1, 5), (2, 5)]);
    run.assert_violation(Rule::ExactlyOnce, "changed fewer rows").await;
}

#[tokio::test]
async fn undecided_write_is_reported() {
    let run = start_with_pending_write().await;
    run.assert_violation(Rule::ExactlyOnce, "neither applied nor rejected").await;
}

#[tokio::test]
async fn ghost_beside_a_pending_write_is_reported() {
    let mut run = start_with_pending_write().await;
    run.run_sql("DELETE FROM items WHERE id = 2");
    run.show_checkpoint(0, &[(1, 4), (2, 5)]);
    run.assert_violation(Rule::Ghost, "[2,5] is no member").await;
}

/// Write 2 claims item 3, which had the quantity 5 at write 1 and has 9 now. Write 1 is decided.
async fn claim_after_a_write_to(id: i64, shown_quantity: i64) -> Run {
    let mut run = Run::start().await;
    run.run_sql("INSERT INTO items VALUES (3, 8, 5)");
    run.show_checkpoint(0, &[(1, 5), (2, 5)]);
    run.save_write(id);
    let mut rows = vec![(1, 5 - i64::from(id == 1)), (2, 5)];
    run.show_rows(&rows);
    run.run_sql("UPDATE items SET quantity = 9 WHERE id = 3");
    run.show_checkpoint(0, &rows);
    run.save_mutation("claim_item", 3);
    rows.push((3, shown_quantity));
    run.show_rows(&rows);
    run.decide_write(&format!("UPDATE items SET quantity = quantity - 1 WHERE id = {id}"), false);
    run.show_checkpoint(1, &rows);
    run
}

#[tokio::test]
async fn admitted_row_may_have_the_image_of_an_earlier_pending_write_only_if_that_named_it() {
    let report = claim_after_a_write_to(3, 4).await.check().await;
    let is_about_pending_result = |message: &str| message.contains("pending writes from");
    assert!(
        !report.examples.iter().any(|example| is_about_pending_result(&example.message)),
        "{report:#?}"
    );
    let run = claim_after_a_write_to(1, 5).await;
    run.assert_violation(Rule::Visibility, "1 pending writes from 2: it shows [3,5]").await;
}

#[tokio::test]
async fn checkpoint_without_its_notification_is_reported() {
    let mut run = Run::start().await;
    run.show_checkpoint(0, &[(1, 5), (2, 5)]);
    run.run_sql(DECREMENT_SQL);
    run.log_checkpoint(0);
    run.show_checkpoint(0, &[(1, 4), (2, 5)]);
    run.assert_violation(Rule::Membership, "left unchanged").await;
}

#[tokio::test]
async fn write_that_is_shown_one_write_late_in_a_long_backlog_is_a_violation() {
    let mut run = start_with_pending_write().await;
    for write_count in 2..=40 {
        run.save_write(1);
        if write_count != 37 {
            run.show_rows(&[(1, 5 - write_count), (2, 5)]);
        }
    }
    run.assert_violation(Rule::Visibility, "left unchanged").await;
}

#[tokio::test]
async fn digests_of_a_large_set_are_checked_at_their_positions() {
    let mut run = Run::start().await;
    run.is_sampled = false;
    run.show_checkpoint(0, &[(1, 5), (2, 5)]);
    run.run_sql(DECREMENT_SQL);
    run.show_checkpoint(0, &[(1, 4), (2, 9)]);
    run.run_sql("DELETE FROM items WHERE id = 2; INSERT INTO items VALUES (3, 7, 1), (4, 8, 1)");
    run.show_checkpoint(0, &[(1, 4), (3, 1)]);
    let report = run.check().await;
    assert_eq!(Vec::from_iter(report.violation_counts), [(Rule::Membership, 1)]);
    assert_eq!(report.results_checked, 3);
}

#[tokio::test]
async fn watermark_ahead_of_the_stream_is_reported() {
    let mut run = start_with_pending_write().await;
    run.show_checkpoint(1, &[(1, 5), (2, 5)]);
    run.assert_violation(Rule::Watermark, "the last write decided there is 0").await;
}

#[tokio::test]
async fn outdated_final_result_is_reported() {
    let mut run = Run::start().await;
    run.show_checkpoint(0, &[(1, 5), (2, 5)]);
    run.run_sql(DECREMENT_SQL);
    run.assert_violation(Rule::Convergence, "rows differ").await;
}

#[tokio::test]
async fn final_result_without_a_digest_needs_a_checkpoint_after_the_last_change() {
    let cases = [
        ("quantity + 1", false, true),
        ("quantity + 1", true, false),
        // An UPDATE that changes no value needs no checkpoint.
        ("quantity", false, false),
    ];
    for (quantity, has_checkpoint, is_violation) in cases {
        let mut run = Run::start().await;
        run.show_position();
        run.run_sql(&format!("UPDATE items SET quantity = {quantity}"));
        if has_checkpoint {
            let position = Position { epoch: 1, lsn: run.lsn };
            run.log(Event::Checkpoint {
                position,
                watermark: 0,
                subscriptions: vec![0],
                held: Vec::new(),
            });
        }
        match is_violation {
            true => run.assert_violation(Rule::Convergence, "lacks a change").await,
            false => assert_eq!(run.check().await.count_violations(), 0),
        }
    }
}

#[tokio::test]
async fn result_that_moves_back_is_reported() {
    let mut run = Run::start().await;
    let first_lsn = run.lsn;
    run.run_sql(DECREMENT_SQL);
    run.show_checkpoint(0, &[(1, 4), (2, 5)]);
    run.lsn = first_lsn;
    run.show_checkpoint(0, &[(1, 5), (2, 5)]);
    run.assert_violation(Rule::Progress, "moved back").await;
}
