//! A device whose key moves to another shard.

use muster_checker::Rule;

use crate::harness::Run;
use crate::{DECREMENT_SQL, start_with_pending_write};

/// The source has applied the device's write, and the device does not know that yet.
async fn start_with_applied_write() -> Run {
    let mut run = start_with_pending_write().await;
    run.decide_write(DECREMENT_SQL, false);
    run
}

#[tokio::test]
async fn correct_move_has_no_violation() {
    let mut run = start_with_applied_write().await;
    run.move_key(DECREMENT_SQL, 1).await;
    run.show_checkpoint(1, &[(1, 4), (2, 5)]);
    run.save_write(1);
    run.show_rows(&[(1, 3), (2, 5)]);
    run.decide_write(DECREMENT_SQL, false);
    run.show_checkpoint(2, &[(1, 3), (2, 5)]);
    let report = run.check().await;
    assert_eq!(report.count_violations(), 0, "{report:?}");
    assert_eq!((report.results_shown, report.results_checked), (5, 5));
}

#[tokio::test]
async fn change_that_the_copy_lacks_is_found() {
    let mut run = start_with_applied_write().await;
    run.move_key("SELECT", 1).await;
    run.show_checkpoint(1, &[(1, 5), (2, 5)]);
    run.assert_violation(Rule::Membership, "my_items").await;
}

#[tokio::test]
async fn change_that_the_source_accepts_after_the_switch_is_found() {
    let mut run = start_with_applied_write().await;
    run.move_key(DECREMENT_SQL, 1).await;
    run.show_checkpoint(1, &[(1, 4), (2, 5)]);
    run.source_database.as_ref().unwrap().run_sql("INSERT INTO items VALUES (3, 7, 5)");
    run.assert_violation(Rule::Membership, "my_items").await;
}

#[tokio::test]
async fn write_that_both_shards_decide_is_found() {
    let mut run = start_with_applied_write().await;
    run.move_key(DECREMENT_SQL, 0).await;
    run.decide_write(DECREMENT_SQL, false);
    run.show_checkpoint(1, &[(1, 3), (2, 5)]);
    run.assert_violation(Rule::ExactlyOnce, "like another shard").await;
}

#[tokio::test]
async fn write_that_the_takeover_skips_is_found() {
    let mut run = start_with_pending_write().await;
    run.move_key("SELECT", 1).await;
    run.show_checkpoint(1, &[(1, 5), (2, 5)]);
    run.assert_violation(Rule::ExactlyOnce, "neither applied nor rejected").await;
}
