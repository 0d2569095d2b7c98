//! The rules hold in random histories, and each disabled part of the overlay breaks the rule that needs it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use muster_overlay::Faults;

use crate::history::workload::FIRST_HASHED_COUNT_SEED;
use crate::history::{Generator, Rule, Violation, describe_failure};

/// The default run, which must also detect each disabled part.
const HISTORY_COUNT: u64 = 2_000;
/// A thread takes this many consecutive seeds at a time.
const BATCH_SEED_COUNT: u64 = 64;

fn get_setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| {
        value.parse().unwrap_or_else(|_| panic!("{name} is not a number: {value}"))
    })
}

/// Returns the numbers of retained rows and of holds, or the violation. A panic is reported like one.
fn run_history(seed: u64) -> Result<[usize; 2], (String, String)> {
    let outcome = std::panic::catch_unwind(|| {
        let mut generator = Generator::new(seed, Faults::default());
        generator.run().map(|()| [generator.history.retention_count, generator.history.hold_count])
    });
    match outcome {
        Ok(outcome) => outcome.map_err(|Violation { rule, detail }| (format!("{rule:?}"), detail)),
        Err(_) => Err(("Panic".to_owned(), String::new())),
    }
}

/// `MUSTER_FIRST_SEED`, `MUSTER_HISTORY_COUNT` and `MUSTER_THREAD_COUNT` select a longer run. With
/// one history, a failure prints a shrunk script.
#[test]
fn every_rule_holds_in_random_histories() {
    let first_seed = get_setting("MUSTER_FIRST_SEED", 0);
    let end_seed = first_seed + get_setting("MUSTER_HISTORY_COUNT", HISTORY_COUNT);
    let next_seed = AtomicU64::new(first_seed);
    let run_batches = || {
        let batches =
            std::iter::repeat_with(|| next_seed.fetch_add(BATCH_SEED_COUNT, Ordering::Relaxed));
        let seeds = batches
            .take_while(|&seed| seed < end_seed)
            .flat_map(|seed| seed..end_seed.min(seed + BATCH_SEED_COUNT));
        let run_seed = |seed| {
            (
                seed,
                run_history(seed).inspect_err(|(rule, _)| println!("seed {seed} violates {rule}")),
            )
        };
        seeds.map(run_seed).collect::<Vec<_>>()
    };
    let outcomes: BTreeMap<_, _> = std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..get_setting("MUSTER_THREAD_COUNT", 4)).map(|_| scope.spawn(run_batches)).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });

    let mut failures: BTreeMap<&str, Vec<u64>> = BTreeMap::new();
    for (&seed, (rule, _)) in
        outcomes.iter().filter_map(|(seed, outcome)| Some((seed, outcome.as_ref().err()?)))
    {
        failures.entry(rule).or_default().push(seed);
    }
    let describe_failures = |(rule, seeds): (&&str, &Vec<u64>)| {
        let (_, detail) = outcomes[&seeds[0]].as_ref().unwrap_err();
        format!(
            "{rule}: {} seeds, first {:?}\n    {detail}\n",
            seeds.len(),
            &seeds[..seeds.len().min(12)]
        )
    };
    let steps = (outcomes.len() == 1 && !failures.is_empty()).then(|| describe_failure(first_seed));
    assert!(
        failures.is_empty(),
        "{}\n{}",
        steps.unwrap_or_default(),
        failures.iter().map(describe_failures).collect::<String>()
    );
    let [retention_count, hold_count]: [usize; 2] =
        [0, 1].map(|index| outcomes.values().flatten().map(|counts| counts[index]).sum());
    println!(
        "seeds {first_seed}..{end_seed} passed, with {retention_count} retained rows and {hold_count} holds"
    );
    assert!(
        retention_count > 0 && hold_count > 0 || end_seed - first_seed < 1000,
        "no history retained a row, or none held a query"
    );
}

fn assert_history_passes(seed: u64, step_count: usize) {
    let mut generator = Generator::new(seed, Faults::default());
    generator.step_count = step_count;
    generator.run().unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
}

#[test]
fn moved_row_keeps_its_new_link_when_another_write_is_rejected() {
    assert_history_passes(8_407_677, 40);
}

#[test]
fn non_member_is_decided_again_when_a_row_of_its_proof_is_written() {
    assert_history_passes(8_939_947, 40);
}

#[test]
fn count_retains_the_same_rows_as_its_list() {
    assert_history_passes(7_217_719, 40);
}

/// Each of these histories found another fault. `journal/overlay-conflicts.md` lists them.
#[test]
fn every_rule_holds_in_rare_histories() {
    let seeds = [
        191, 2194, 5679, 6450, 6876, 7839, 8327, 8997, 100_850, 101_419, 108_366, 122_489, 124_865,
        131_564, 131_799, 184_233, 185_887, 191_034, 206_245, 222_645, 288_045, 301_075, 301_681,
        307_065, 398_326, 408_659, 430_195, 436_503, 562_247, 591_818, 635_380, 718_959, 762_762,
    ];
    seeds.into_iter().for_each(|seed| assert_history_passes(seed, 60));
}

#[test]
fn counts_with_hashed_keys_equal_their_lists_in_random_histories() {
    (0..HISTORY_COUNT / 2)
        .for_each(|offset| assert_history_passes(FIRST_HASHED_COUNT_SEED + offset, 60));
}

fn assert_detected(faults: Faults, expected: Rule) {
    let is_detected = (0..HISTORY_COUNT).any(|seed| {
        Generator::new(seed, faults).run().is_err_and(|violation| violation.rule == expected)
    });
    assert!(is_detected, "no history violates {expected:?} with {faults:?}");
}

#[test]
fn one_watermark_for_all_queries_loses_writes() {
    assert_detected(Faults { skip_query_watermark: true, ..Faults::default() }, Rule::Flicker);
}

#[test]
fn rollback_without_newer_data_shows_ghosts() {
    assert_detected(Faults { skip_query_rollback: true, ..Faults::default() }, Rule::RollbackGhost);
}

#[test]
fn images_without_rebase_show_rejected_writes() {
    assert_detected(Faults { skip_rebase: true, ..Faults::default() }, Rule::RejectedWrite);
}

#[test]
fn entry_without_admission_shows_ghosts() {
    assert_detected(Faults { skip_admission: true, ..Faults::default() }, Rule::StaleGhost);
}

#[test]
fn results_without_retention_flicker_and_lose_written_rows() {
    for rule in [Rule::Flicker, Rule::VanishedWrite] {
        assert_detected(Faults { skip_hold: true, ..Faults::default() }, rule);
    }
}

#[test]
fn advancing_every_query_flickers() {
    assert_detected(Faults { skip_query_hold: true, ..Faults::default() }, Rule::Flicker);
}

#[test]
fn holding_every_written_query_holds_plain_lists() {
    assert_detected(Faults { hold_written_queries: true, ..Faults::default() }, Rule::NeedlessHold);
}

#[test]
fn holding_after_the_verdicts_never_ends() {
    assert_detected(Faults { hold_after_verdicts: true, ..Faults::default() }, Rule::EndlessHold);
}

#[test]
fn admitting_unknown_predicates_is_unsound() {
    assert_detected(Faults { admit_unknown: true, ..Faults::default() }, Rule::Soundness);
}

#[test]
fn mutations_without_dependency_images_mispredict_joins() {
    assert_detected(Faults { skip_dependency_images: true, ..Faults::default() }, Rule::Prediction);
}
