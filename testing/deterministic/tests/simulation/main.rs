//! Fixed seeds: the promises hold, every branch is reached, and each deliberate bug is detected.

mod slow_links;

use muster_simulation::{Coverage, Options, Promise, run_history};

const HISTORY_COUNT: u64 = 600;

#[test]
fn promises_hold_and_every_branch_is_reached() {
    let mut coverage = Coverage::default();
    // Every change of the code draws other histories, and the rarest branches need hundreds.
    for seed in 0..10 * HISTORY_COUNT {
        if seed >= HISTORY_COUNT && coverage.get_unreached().is_empty() {
            break;
        }
        let outcome = run_history(seed, Options::default());
        assert!(outcome.violations.is_empty(), "seed {seed}: {:?}", outcome.violations);
        coverage.merge(&outcome.coverage);
    }
    assert_eq!(coverage.get_unreached(), []);
}

#[test]
fn promises_hold_with_transactions() {
    for seed in 0..HISTORY_COUNT / 3 {
        let options = Options { has_transactions: true, ..Options::default() };
        let violations = run_history(seed, options).violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:?}");
    }
}

/// `journal/bugs/rare-histories-lose-or-keep-a-row.md` lists what each of these has found.
#[test]
fn promises_hold_in_rare_histories() {
    for seed in [
        18_049_910, 53_007_845, 53_010_468, 53_011_950, 60_000_087, 62_000_086, 64_000_134,
        64_000_676, 66_010_424, 69_001_715, 70_014_202, 83_016_480, 83_027_772, 83_028_616,
        83_031_230, 83_035_485, 83_039_345, 84_002_420,
    ] {
        let violations = run_history(seed, Options::default()).violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:?}");
    }
}

#[test]
fn promises_hold_when_commits_arrive_as_summaries() {
    for seed in 0..100 {
        let options = Options { has_bulk_changes: true, ..Options::default() };
        let violations = run_history(seed, options).violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:?}");
    }
}

#[test]
fn promises_hold_when_nodes_hold_only_the_verdicts_that_devices_can_lack() {
    for seed in 0..100 {
        let verdict_row_count_max = Some(1 + seed as usize % 3);
        let violations =
            run_history(seed, Options { verdict_row_count_max, ..Options::default() }).violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:?}");
    }
}

#[test]
fn seed_determines_every_frame() {
    for seed in 0..60 {
        let [first, second] = [(); 2].map(|()| run_history(seed, Options::default()).fingerprint);
        assert_eq!(first, second, "seed {seed}");
    }
}

fn assert_detected(expected: Promise, add_fault: impl FnOnce(&mut Options)) {
    let mut options = Options::default();
    add_fault(&mut options);
    let is_violated = |seed, options| {
        run_history(seed, options).violations.iter().any(|violation| violation.promise == expected)
    };
    let is_detected = |seed| is_violated(seed, options) && !is_violated(seed, Options::default());
    assert!(
        (0..HISTORY_COUNT).any(is_detected),
        "no history violates {expected:?} with {options:?}"
    );
}

#[test]
fn retiring_a_write_on_its_acknowledgement_violates_p3() {
    assert_detected(Promise::P3, |options| options.device_faults.retire_on_ack = true);
}

#[test]
fn skipping_retention_makes_a_row_flicker() {
    assert_detected(Promise::NoFlicker, |options| options.device_faults.skip_hold = true);
}

#[test]
fn holding_a_plain_list_violates_isolation() {
    assert_detected(Promise::Isolation, |item| item.device_faults.hold_written_queries = true);
}

#[test]
fn holding_a_query_after_its_verdicts_violates_p4() {
    assert_detected(Promise::P4, |options| options.device_faults.hold_after_verdicts = true);
}

#[test]
fn skipping_admission_shows_a_ghost() {
    assert_detected(Promise::NoGhost, |options| options.device_faults.skip_admission = true);
}

#[test]
fn retained_row_that_enters_a_derived_query_through_another_writer_is_a_ghost() {
    assert_detected(Promise::NoGhost, |options| options.device_faults.skip_former_match = true);
}

#[test]
fn sending_an_unready_view_as_empty_violates_p5() {
    assert_detected(Promise::P5, |options| options.engine_faults.send_unready_view_as_empty = true);
}
