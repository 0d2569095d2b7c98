//! The work of a write or a checkpoint follows the rows that it changes, and not the pending writes.

use serde_json::json;

use crate::wicklow::{Wicklow, format_uuid};
use crate::write_forms::{QUERIES, WRITES, create_wicklow};

fn count_decisions(wicklow: &mut Wicklow, step: impl FnOnce(&mut Wicklow)) -> u64 {
    let start_count = wicklow.device.overlay.get_decision_count();
    step(wicklow);
    wicklow.device.overlay.get_decision_count() - start_count
}

#[test]
fn write_decides_no_more_rows_as_pending_writes_accumulate() {
    let mut failures = Vec::new();
    for (query, (name, write)) in
        QUERIES.into_iter().flat_map(|query| WRITES.map(|write| (query, write)))
    {
        let mut wicklow = create_wicklow(query);
        let counts =
            (1..=160).map(|number| count_decisions(&mut wicklow, |item| write(item, number)));
        let counts = Vec::from_iter(counts);
        let (early, late) = (&counts[118..120], &counts[158..]);
        if late[0] > early[0] || late[1] > early[1] {
            failures.push(format!("{} with {name}: {early:?}, then {late:?}", query.0));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// Wicklow's lists, with `write_count` notes and used parts pending.
fn create_backlog(write_count: u32) -> Wicklow {
    let mut wicklow = Wicklow::new();
    wicklow.put_job(1, json!({}));
    wicklow.put_stock(2, "Washer", 9, false);
    wicklow.synchronize();
    for id in 0..write_count {
        let name = if id % 2 == 0 { "create_note" } else { "log_part" };
        let (job_id, id) = (format_uuid(1), format_uuid(100 + id));
        let arguments = json!({"job_id": job_id, "note_id": id, "usage_id": id, "part_id": 1, "quantity": "0.001"});
        wicklow.mutate(name, arguments);
    }
    wicklow
}

#[test]
fn checkpoint_of_an_unwritten_row_decides_no_more_rows_with_a_longer_backlog() {
    let [short, long] = [40, 160].map(|write_count| {
        let mut wicklow = create_backlog(write_count);
        wicklow.synchronize();
        wicklow.put_row(
            "depot_stock",
            json!({"depot_id": 1, "part_id": 2, "quantity_on_hand": "8.000"}),
        );
        count_decisions(&mut wicklow, Wicklow::synchronize)
    });
    assert!(0 < long && long <= short, "{short} decisions, then {long}");
}

#[test]
fn checkpoint_that_holds_no_query_reuses_the_results_of_its_trial() {
    let [with_trial, without_trial] = [false, true].map(|skip_query_hold| {
        let mut wicklow = create_backlog(40);
        wicklow.device.options.faults.skip_query_hold = skip_query_hold;
        wicklow.device.restart();
        wicklow.decide_mutation(true);
        count_decisions(&mut wicklow, Wicklow::synchronize)
    });
    assert!(
        0 < with_trial && with_trial <= without_trial,
        "{with_trial} and {without_trial} decisions"
    );
}
