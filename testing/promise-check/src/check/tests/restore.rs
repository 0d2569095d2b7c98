//! The same record, followed by a restore that loses both writes.

use super::*;

/// The restore is commit 4. The device replays its writes as commits 5 and 6.
fn list_violations_with_restore(tamper: impl FnOnce(&mut Oracle, &mut Vec<Entry>)) -> Vec<Promise> {
    list_violations(|oracle, entries| {
        let database = &mut oracle.database;
        database.changes[1..].iter_mut().for_each(|change| change.is_lost = true);
        database.changes.extend([create_change(5, "a"), create_change(6, "b")]);
        database.restore = Some(Restore { commit_index: 4, time_ms: 150 });
        let after_write = [REASSIGNED, STARTED, BOTH_STARTED];
        oracle.timelines[0] =
            create_timeline(&[&[SEEDED][..], &after_write, &after_write].concat());
        entries.push(create_replay());
        entries.push(create_result("current", 2, BOTH_STARTED));
        tamper(oracle, entries);
    })
}

fn create_replay() -> Entry {
    create_line(json!({"event": "replay", "first_mutation_id": 1, "mutation_count": 2}))
}

fn create_rejection(time_ms: u64) -> Entry {
    let line = json!({"event": "rejection", "mutation_id": 2, "mutation": "start_job",
        "args": {"job_id": "b"}});
    Entry::Received { time_ms, line }
}

#[test]
fn correct_replay_passes() {
    assert_eq!(list_violations_with_restore(|_, _| {}), []);
}

#[test]
fn replay_that_reports_a_conflict_passes() {
    let violations = list_violations_with_restore(|oracle, entries| {
        oracle.database.changes.pop();
        oracle.timelines[0].versions.pop();
        oracle.database.final_results[0] = normalize_rows(&format_jobs(STARTED));
        entries.extend([create_rejection(200), create_result("current", 2, STARTED)]);
    });
    assert_eq!(violations, []);
}

#[test]
fn write_that_is_not_replayed_or_replayed_twice_fails() {
    let tampers: [fn(&mut Vec<Change>); 2] =
        [|changes| drop(changes.pop()), |changes| changes[1].is_lost = false];
    for tamper in tampers {
        let violations =
            list_violations_with_restore(|oracle, _| tamper(&mut oracle.database.changes));
        assert!(violations.contains(&Promise::ExactlyOnce), "{violations:?}");
    }
}

#[test]
fn rejected_write_that_the_replay_applies_fails() {
    let violations = list_violations_with_restore(|oracle, entries| {
        oracle.database.changes.remove(2);
        entries.insert(PENDING_INDEX, create_rejection(100));
    });
    assert!(violations.contains(&Promise::ExactlyOnce), "{violations:?}");
}

#[test]
fn write_that_disappears_during_the_replay_fails() {
    for jobs in [REASSIGNED, STARTED] {
        let violations = list_violations_with_restore(|_, entries| {
            entries.insert(entries.len() - 1, create_result("current", 2, jobs));
        });
        assert_eq!(violations, [Promise::Membership]);
    }
}

#[test]
fn replay_without_a_restore_fails() {
    assert_eq!(insert_entry(PENDING_INDEX, create_replay()), [Promise::Durable]);
}
