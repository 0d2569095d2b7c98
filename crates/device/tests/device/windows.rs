//! A list whose pending writes use up its spare rows asks for more.

use crate::backend::*;
use crate::script::*;

/// Jobs 1 to 26 have pending closures. Job 0 enters, and the last member, job 30, is reassigned.
fn use_up_spare_rows(has_extended_windows: bool) -> Backend {
    let mut backend = Backend::start(Source::List, 40, &["my_first_jobs"]);
    backend.has_extended_windows = has_extended_windows;
    (1..=26).for_each(|job| backend.mutate("close_job", job));
    backend.assign_job(0, TECHNICIAN_ID);
    backend.assign_job(30, OTHER_TECHNICIAN_ID);
    backend.clear_history();
    for _ in 0..3 {
        backend.send_checkpoint();
        backend.script.advance_time(SECOND);
    }
    backend
}

#[test]
fn a_reassigned_row_leaves_a_list_whose_spare_rows_are_used_up() {
    let backend = use_up_spare_rows(true);
    assert_eq!(backend.get_history("my_first_jobs"), ["27 28 29 30", "0 27 28 29 31"]);
    assert!(backend.script.get_result("my_first_jobs").is_complete);
}

/// As for a query whose LIMIT hides the further rows, the device cannot tell job 30 from a row that
/// job 0 has pushed out.
#[test]
fn a_used_up_window_that_cannot_grow_is_held_until_the_verdicts() {
    let mut backend = use_up_spare_rows(false);
    assert!(matches!(backend.script.get_result("my_first_jobs").status, QueryStatus::Stale { .. }));
    assert_eq!(backend.get_rows("my_first_jobs"), "27 28 29 30");
    (1..=26).for_each(|_| backend.run_mutation(true));
    backend.send_checkpoint();
    assert_eq!(backend.script.get_result("my_first_jobs").status, QueryStatus::Current);
    assert_eq!(backend.get_rows("my_first_jobs"), "0 27 28 29 31");
}
