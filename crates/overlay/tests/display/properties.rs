//! The invariants hold in random histories, and each disabled rule breaks the one that needs it.

use muster_overlay::Faults;

use crate::history::{History, Invariant};

/// `MUSTER_HISTORY_COUNT` runs more seeds.
fn get_history_count() -> u64 {
    std::env::var("MUSTER_HISTORY_COUNT")
        .map_or(400, |count| count.parse().expect("MUSTER_HISTORY_COUNT is a number"))
}

/// The remainder of a seed modulo 4 selects rejections and other writers.
fn check_histories(remainder: u64) -> usize {
    let run_history = |seed| {
        let mut history = History::new(seed, Faults::default());
        if let Err(violation) = history.run() {
            panic!(
                "seed {seed}: {:?}: {}\n{}",
                violation.invariant,
                violation.detail,
                history.steps.join("\n")
            );
        }
        history.held_count
    };
    let seeds: Vec<u64> = (remainder..get_history_count()).step_by(4).collect();
    std::thread::scope(|scope| {
        let chunks = seeds.chunks(seeds.len().div_ceil(4));
        let threads: Vec<_> = chunks
            .map(|seeds| scope.spawn(|| seeds.iter().copied().map(run_history).sum::<usize>()))
            .collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    })
}

#[test]
fn invariants_hold_with_one_writer() {
    check_histories(0);
}

#[test]
fn invariants_hold_with_rejections() {
    assert!(check_histories(1) > 0, "no checkpoint was held");
}

#[test]
fn invariants_hold_with_other_writers() {
    assert!(check_histories(2) + check_histories(3) > 0, "no checkpoint was held");
}

fn assert_detected(faults: Faults, expected: Invariant) {
    let is_detected = (0..400).any(|seed| {
        History::new(seed, faults).run().is_err_and(|violation| violation.invariant == expected)
    });
    assert!(is_detected, "no history violates {expected:?} with {faults:?}");
}

#[test]
fn one_watermark_for_all_queries_breaks_isolation() {
    assert_detected(
        Faults { skip_query_watermark: true, ..Faults::default() },
        Invariant::Isolation,
    );
}

#[test]
fn rollback_before_the_watermark_breaks_isolation() {
    assert_detected(
        Faults { skip_query_rollback: true, ..Faults::default() },
        Invariant::Isolation,
    );
}

#[test]
fn images_without_rebase_show_rejected_writes() {
    assert_detected(Faults { skip_rebase: true, ..Faults::default() }, Invariant::Rollback);
}

#[test]
fn entry_without_admission_shows_ghosts() {
    assert_detected(Faults { skip_admission: true, ..Faults::default() }, Invariant::Ghost);
}

#[test]
fn checkpoints_without_hold_flicker() {
    assert_detected(Faults { skip_hold: true, ..Faults::default() }, Invariant::Flicker);
}

#[test]
fn admitting_unknown_predicates_is_unsound() {
    assert_detected(Faults { admit_unknown: true, ..Faults::default() }, Invariant::Soundness);
}

#[test]
fn mutations_without_dependency_images_mispredict_joins() {
    assert_detected(
        Faults { skip_dependency_images: true, ..Faults::default() },
        Invariant::Prediction,
    );
}

#[test]
fn invariants_hold_in_rare_histories_of_nested_subqueries_and_unknown_rows() {
    for seed in [12_195, 14_332, 20_860, 36_921, 38_312, 51_216, 57_017] {
        let outcome = History::new(seed, Faults::default()).run();
        assert!(outcome.is_ok(), "seed {seed}: {outcome:?}");
    }
}
