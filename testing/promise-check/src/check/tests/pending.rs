//! What a result may show while a write waits for its verdict, and once its rejection is stored.

use super::*;
use crate::queries::{DAY_JOBS, EDITED_NOTES, JOBS_BY_PRIORITY, RECENT_NOTES, SCHEDULE};

const ONLY_B: Jobs = &[("b", "assigned")];

/// Overrides members of a result line.
fn set_members(mut entry: Entry, members: Value) -> Entry {
    if let Entry::Received { line, .. } = &mut entry {
        line.as_object_mut().unwrap().extend(members.as_object().unwrap().clone());
    }
    entry
}

/// A result whose row at `index` is pending, and that awaits confirmation.
fn create_awaiting_result(jobs: Jobs, index: usize) -> Entry {
    let members = json!({"is_awaiting_confirmation": true, "pending_rows": [{"index": index}]});
    set_members(create_result("stale", 0, jobs), members)
}

fn create_write(id: usize, mutation: &str, arguments: Value) -> [Entry; 2] {
    let request = json!({"op": "mutate", "mutation": mutation, "args": arguments});
    let reply = json!({"id": id, "ok": true, "mutation_id": id});
    [Entry::Sent { time_ms: 100, request }, create_line(reply)]
}

fn create_rejection(id: usize, mutation: &str, arguments: Value) -> Entry {
    create_line(
        json!({"event": "rejection", "mutation_id": id, "mutation": mutation, "args": arguments}),
    )
}

/// Checks `entries` after a first result with the seeded jobs, against a history in which the
/// dispatcher makes `versions`. The log is cut short, so the end of the run is not judged.
fn list_early_violations(
    versions: &[Jobs],
    entries: Vec<Entry>,
    tamper: impl FnOnce(&mut Oracle),
) -> Vec<Promise> {
    let mut violations = list_violations(|oracle, all_entries| {
        oracle.database.changes.truncate(1);
        oracle.timelines[0] = create_timeline(versions);
        all_entries.splice(4.., entries);
        tamper(oracle);
    });
    violations.retain(|promise| ![Promise::Convergence, Promise::ExactlyOnce].contains(promise));
    violations
}

/// The device starts job a, and the dispatcher reassigns jobs a and c.
fn start_reassigned_job(later_entries: &[Entry]) -> Vec<Promise> {
    let [request, reply] = create_write(1, "start_job", json!({"job_id": "a"}));
    let started = &[("a", "in_progress"), ("b", "assigned"), ("c", "assigned")];
    let entries = [&[request, create_awaiting_result(started, 0), reply], later_entries].concat();
    list_early_violations(&[SEEDED, ONLY_B], entries, |_| {})
}

#[test]
fn written_row_stays_marked_until_its_verdict_and_no_other_does() {
    assert_eq!(start_reassigned_job(&[create_awaiting_result(STARTED, 0)]), []);
    assert_eq!(start_reassigned_job(&[create_result("stale", 0, ONLY_B)]), [Promise::Visible]);
    assert_eq!(start_reassigned_job(&[create_result("stale", 0, STARTED)]), [Promise::Membership]);
}

#[test]
fn written_row_keeps_its_old_values_only_beyond_the_spare_rows() {
    for (new_rank, expected) in [(26, vec![]), (25, vec![Promise::Membership])] {
        let create_job =
            |id: &str, status, priority| json!({"id": id, "status": status, "priority": priority});
        let create_jobs = |rows: Value| {
            let members = json!({"query": JOBS_BY_PRIORITY, "rows": rows});
            set_members(create_awaiting_result(&[], 0), members)
        };
        let mut jobs = Vec::from_iter((0..30).map(|n| create_job(&format!("j{n}"), "assigned", 2)));
        let seeded = [vec![create_job("z", "assigned", 1)], jobs.clone()].concat();
        let started = create_jobs(json!([create_job("z", "in_progress", 1)]));
        jobs[0]["priority"] = json!(1);
        let result = create_jobs(json!([create_job("z", "in_progress", 1), jobs[0]]));
        jobs.insert(new_rank, create_job("z", "assigned", 2));
        let [request, reply] = create_write(1, "start_job", json!({"job_id": "z"}));
        let violations =
            list_early_violations(&[SEEDED], vec![request, started, reply, result], |oracle| {
                oracle.devices[0].query_indexes.insert(JOBS_BY_PRIORITY.into(), 1);
                let create_version = |(commit_index, rows)| Version {
                    commit_index,
                    rows: normalize_rows(&json!(rows)),
                };
                let versions = [(0, seeded), (1, jobs)].map(create_version).into();
                oracle.timelines.push(Timeline { limit: Some(1), versions, edits: Vec::new() });
                oracle.database.final_results.push(Vec::new());
            });
        assert_eq!(violations, expected);
    }
}

#[test]
fn stored_rejection_is_not_shown() {
    let rejection = create_rejection(1, "start_job", json!({"job_id": "a"}));
    let retained = create_awaiting_result(STARTED, 0);
    let rolled_back = create_result("stale", 1, ONLY_B);
    assert_eq!(start_reassigned_job(&[retained.clone(), rolled_back, rejection.clone()]), []);
    assert_eq!(start_reassigned_job(&[rejection.clone(), retained.clone()]), [Promise::Rollback]);
    let [request, reply] =
        [Entry::Sent { time_ms: 100, request: json!({}) }, create_line(json!({}))];
    let unchanged = [retained, request.clone(), reply.clone(), rejection, request, reply];
    assert_eq!(start_reassigned_job(&unchanged), [Promise::Rollback]);
}

#[test]
fn rollback_omits_a_reassigned_row_and_says_so() {
    let roll_back = |jobs: Jobs, is_flagged: bool| {
        let arguments = json!({"job_id": "c"});
        let [request, reply] = create_write(1, "close_job", arguments.clone());
        let flags = json!({"is_awaiting_confirmation": is_flagged, "is_complete": !is_flagged});
        let entries = vec![
            request,
            create_result("stale", 0, REASSIGNED),
            reply,
            create_rejection(1, "close_job", arguments),
            set_members(create_result("stale", 0, jobs), flags),
        ];
        list_early_violations(&[SEEDED, REASSIGNED], entries, |_| {})
    };
    assert_eq!(roll_back(REASSIGNED, true), []);
    assert_eq!(roll_back(SEEDED, false), [Promise::Membership]);
}

#[test]
fn write_through_a_stale_list_brings_back_no_reassigned_job() {
    let [request, reply] = create_write(1, "start_job", json!({"job_id": "c"}));
    let ghost = &[("a", "assigned"), ("b", "assigned"), ("c", "in_progress")];
    let entries = vec![
        create_result("stale", 0, REASSIGNED),
        request,
        reply,
        create_awaiting_result(ghost, 2),
    ];
    assert_eq!(list_early_violations(&[SEEDED, REASSIGNED], entries, |_| {}), [Promise::Monotonic]);
}

#[test]
fn claimed_job_shows_at_once_unless_the_result_awaits_confirmation() {
    for (is_awaiting, expected) in [(true, vec![]), (false, vec![Promise::Visible; 2])] {
        let [request, reply] = create_write(1, "claim_job", json!({"job_id": "d"}));
        let flags = json!({"is_awaiting_confirmation": is_awaiting});
        let result = set_members(create_result("stale", 0, SEEDED), flags);
        let entries = vec![request, result.clone(), reply, result];
        assert_eq!(list_early_violations(&[SEEDED], entries, |_| {}), expected);
    }
}

#[test]
fn accepted_claim_does_not_admit_a_job_that_a_newer_list_lacks() {
    let create_shown = |watermark: usize, jobs: Jobs| {
        let line = json!({"status": "stale", "is_complete": true, "watermark": watermark,
            "rows": format_jobs(jobs), "pending_rows": [{"index": 2}]});
        Shown { new_keys: ["c".to_owned()].into(), ..Shown::parse(&line, 0..1, true) }
    };
    let cases = [(SEEDED, "", false), (REASSIGNED, "", true), (REASSIGNED, "c", false)];
    for (newer_jobs, spare_key, is_ghost) in cases {
        let former_spare_keys = [spare_key.to_owned()].into();
        let results = [
            (JOB_DETAILS, create_shown(1, newer_jobs)),
            (JOBS_BY_PRIORITY, Shown { former_spare_keys, ..create_shown(0, SEEDED) }),
        ];
        assert_eq!(agreement::find_ghost(&results.into(), 0).is_some(), is_ghost);
    }
}

#[test]
fn time_of_the_server_is_predicted_and_moves_no_row_beyond_the_limit() {
    let touch_note = |rows: Value| {
        let [request, reply] = create_write(1, "touch_note", json!({"note_id": "a"}));
        let create_notes = |rows: Value| {
            let members = json!({"query": EDITED_NOTES, "rows": rows});
            set_members(create_result("stale", 0, &[]), members)
        };
        let notes = json!([{"id": "a", "edited_at": "2020"}, {"id": "b", "edited_at": null}]);
        let entries = vec![create_notes(json!([notes[0]])), request, create_notes(rows), reply];
        list_early_violations(&[SEEDED], entries, |oracle| {
            oracle.devices[0].query_indexes.insert(EDITED_NOTES.into(), 1);
            let versions = vec![Version { commit_index: 0, rows: normalize_rows(&notes) }];
            oracle.timelines.push(Timeline { limit: Some(1), versions, edits: Vec::new() });
            oracle.database.final_results.push(Vec::new());
        })
    };
    assert_eq!(touch_note(json!([{"id": "a", "edited_at": "predicted"}])), []);
    assert_eq!(touch_note(json!([{"id": "b", "edited_at": null}])), [Promise::Visible]);
}

/// The job of note n has been reassigned, and a pending start keeps the note.
#[test]
fn retained_row_keeps_the_prediction_of_an_accepted_write_only_as_a_prediction() {
    const QUERY: &str = "my_open_job_notes";
    let create_note = |time: &str| json!([{"id": "n", "job_id": "a", "edited_at": time}]);
    for (columns, expected) in
        [(json!(["edited_at"]), vec![]), (json!([]), vec![Promise::Membership])]
    {
        let create_notes = |watermark| {
            let members = json!({"query": QUERY, "rows": create_note("predicted"),
                "pending_rows": [{"index": 0, "predicted_columns": columns}]});
            set_members(create_result("stale", watermark, &[]), members)
        };
        let entries = [
            create_write(1, "touch_note", json!({"note_id": "n"})),
            create_write(2, "start_job", json!({"job_id": "a"})),
            [0, 1].map(create_notes),
        ];
        let violations = list_early_violations(&[SEEDED], entries.concat(), |oracle| {
            oracle.devices[0].query_indexes.insert(QUERY.into(), 1);
            let mut timeline = create_timeline(&[&[], &[]]);
            timeline.versions[0].rows = normalize_rows(&create_note("old"));
            oracle.timelines.push(timeline);
            oracle.database.final_results.push(Vec::new());
        });
        assert_eq!(violations, expected);
    }
}

/// A pending start keeps note n, whose newest copy lacks `job_id`.
#[test]
fn retained_row_may_lack_its_job_only_if_that_is_marked_as_unknown() {
    const QUERY: &str = "my_open_job_notes";
    let create_note = |job_id: Value| json!([{"id": "n", "job_id": job_id}]);
    for (columns, expected) in [(json!(["job_id"]), vec![]), (json!([]), vec![Promise::Membership])]
    {
        let notes = [(json!("a"), json!([])), (Value::Null, columns)].map(|(job_id, columns)| {
            let members = json!({"query": QUERY, "rows": create_note(job_id),
                "pending_rows": [{"index": 0, "unknown_columns": columns}]});
            set_members(create_result("stale", 0, &[]), members)
        });
        let entries = [create_write(1, "start_job", json!({"job_id": "a"})), notes];
        let violations = list_early_violations(&[SEEDED], entries.concat(), |oracle| {
            oracle.devices[0].query_indexes.insert(QUERY.into(), 1);
            let mut timeline = create_timeline(&[&[], &[]]);
            timeline.versions[0].rows = normalize_rows(&create_note(json!("a")));
            oracle.timelines.push(timeline);
            oracle.database.final_results.push(Vec::new());
        });
        assert_eq!(violations, expected);
    }
}

/// A claim of job d is accepted, the office holds the job, and the device's start is rejected.
#[test]
fn admitted_row_with_newer_values_may_lack_only_those_that_it_marks_as_unknown() {
    for (columns, expected) in [(json!(["title"]), vec![]), (json!([]), vec![Promise::Membership])]
    {
        let create_job = |title: Value| json!([{"id": "d", "status": "on_hold", "title": title}]);
        let arguments = json!({"job_id": "d"});
        let members = json!({"query": SCHEDULE, "rows": create_job(Value::Null),
            "pending_rows": [{"index": 0, "unknown_columns": columns}]});
        let entries = [
            create_write(1, "claim_job", arguments.clone()),
            create_write(2, "start_job", arguments.clone()),
            [
                create_rejection(2, "start_job", arguments),
                set_members(create_result("stale", 0, &[]), members),
            ],
        ];
        let mut entries = entries.concat();
        let flags = json!({"is_awaiting_confirmation": true});
        entries.insert(5, create_result("stale", 2, SEEDED));
        entries.insert(1, set_members(create_result("stale", 0, SEEDED), flags));
        let violations = list_early_violations(&[SEEDED], entries, |oracle| {
            oracle.devices[0].query_indexes.insert(SCHEDULE.into(), 1);
            let mut timeline = create_timeline(&[&[], &[]]);
            timeline.versions[1].rows = normalize_rows(&create_job(json!("Pump")));
            oracle.timelines.push(timeline);
            oracle.database.final_results.push(Vec::new());
        });
        assert_eq!(violations, expected);
    }
}

#[test]
fn created_row_must_be_shown_unless_any_later_write_deletes_it() {
    for (mutation, expected) in [("delete_note", vec![]), ("touch_note", vec![Promise::Visible])] {
        let writes = (1..).zip(["create_note", mutation, "touch_note"]);
        let writes = writes.flat_map(|(id, name)| create_write(id, name, json!({"note_id": "n"})));
        let result = set_members(create_result("stale", 0, &[]), json!({"query": RECENT_NOTES}));
        let violations =
            list_early_violations(&[SEEDED], writes.chain([result]).collect(), |oracle| {
                oracle.devices[0].query_indexes.insert(RECENT_NOTES.into(), 1);
                oracle.timelines.push(create_timeline(&[&[]]));
                oracle.database.final_results.push(Vec::new());
            });
        assert_eq!(violations, expected);
    }
}

/// The write after the rejected one is commit 1.
#[test]
fn rollback_restores_a_row_that_leaves_only_after_the_rejection() {
    const RESTORED: Jobs = &[("a", "in_progress"), ("b", "assigned"), ("c", "assigned")];
    for (reassignment_index, expected) in [(2, vec![]), (1, vec![Promise::Membership])] {
        let arguments = json!({"job_id": "c"});
        let mut entries = [
            create_write(1, "close_job", arguments.clone()),
            create_write(2, "start_job", json!({"job_id": "a"})),
            [create_rejection(1, "close_job", arguments), create_result("stale", 0, RESTORED)],
        ]
        .concat();
        entries.insert(1, create_result("stale", 0, REASSIGNED));
        let violations = list_early_violations(&[SEEDED, REASSIGNED], entries, |oracle| {
            oracle.database.changes.push(create_change(1, "a"));
            oracle.timelines[0].versions[1].commit_index = reassignment_index;
        });
        assert_eq!(violations, expected);
    }
}

#[test]
fn closed_query_may_lose_a_row_before_its_write_only_while_a_derived_query_is_open() {
    // The write is saved at 100 ms, so the last reassignment follows it.
    for (other_query, reassigned_at_us, expected) in [
        (DAY_JOBS, 0, vec![]),
        (SCHEDULE, 0, vec![Promise::Visible]),
        (DAY_JOBS, 200_000, vec![Promise::Visible]),
    ] {
        let request = json!({"op": "unsubscribe", "query": JOB_DETAILS});
        let mut entries = vec![
            set_members(create_result("stale", 0, &[]), json!({"query": other_query})),
            Entry::Sent { time_ms: 100, request },
            create_line(json!({"id": 9, "ok": true})),
        ];
        entries.extend(create_write(1, "start_job", json!({"job_id": "c"})));
        entries.push(create_result("stale", 0, REASSIGNED));
        let violations = list_early_violations(&[SEEDED, REASSIGNED], entries, |oracle| {
            oracle.database.changes[0].transaction.started_at_us = reassigned_at_us;
            oracle.database.acknowledgements.clear();
            oracle.devices[0].query_indexes.insert(other_query.into(), 1);
            oracle.timelines.push(create_timeline(&[&[]]));
            oracle.database.final_results.push(Vec::new());
        });
        assert_eq!(violations, expected);
    }
}

#[test]
fn edit_that_expects_the_revision_of_a_rejected_edit_must_be_rejected() {
    for (rejected_count, expected) in [(2, vec![]), (1, vec![Promise::Dependency])] {
        let arguments = json!({"note_id": "n"});
        let writes = [1, 2].map(|id| create_write(id, "edit_note", arguments.clone()));
        let rejections =
            (1..=rejected_count).map(|id| create_rejection(id, "edit_note", arguments.clone()));
        let entries = writes.concat().into_iter().chain(rejections).collect();
        assert_eq!(list_early_violations(&[SEEDED], entries, |_| {}), expected);
    }
}

#[test]
fn flags_are_true_to_the_result() {
    let show = |members: Value| {
        let entries = vec![set_members(create_result("stale", 0, SEEDED), members)];
        list_early_violations(&[SEEDED], entries, |_| {})
    };
    assert_eq!(show(json!({"has_more_rows": false})), []);
    assert_eq!(show(json!({"has_more_rows": true})), [Promise::Membership]);
    assert_eq!(show(json!({"is_awaiting_confirmation": true})), [Promise::Status]);
    assert_eq!(show(json!({"is_complete": false})), [Promise::Status]);
}

/// The reassignment of job c is acknowledged at 50 ms.
#[test]
fn current_is_at_most_five_seconds_old_and_stale_has_the_true_time() {
    let list_age_violations =
        |entries| list_early_violations(&[SEEDED, REASSIGNED], entries, |_| {});
    for (time_ms, expected) in [(5_000, vec![]), (5_400, vec![Promise::Freshness])] {
        let entries = vec![Entry::Sent { time_ms, request: json!({}) }, create_line(json!({}))];
        assert_eq!(list_age_violations(entries), expected);
    }
    for (time_ms, expected) in [(40, vec![]), (400, vec![Promise::Freshness])] {
        let members = json!({"confirmed_at_ms": time_ms});
        let entries = vec![set_members(create_result("stale", 0, SEEDED), members)];
        assert_eq!(list_age_violations(entries), expected);
    }
}

/// The device starts and holds job a, which is a member at watermark 0 and none at watermark 1.
#[test]
fn start_time_is_the_confirmed_one_or_the_argument_of_a_start() {
    for (watermark, seeded_time, shown_time, is_correct) in [
        (0, None, "own", true),
        (0, None, "other", false),
        (0, Some("old"), "old", true),
        (0, Some("old"), "own", false),
        (1, None, "own", true),
        (1, None, "other", false),
    ] {
        let create_job = |time| json!([{"id": "a", "started_at": time}]);
        let create_jobs = |time, watermark| {
            let members = json!({"query": JOBS_BY_PRIORITY, "rows": create_job(time),
                "pending_rows": [{"index": 0}]});
            set_members(create_result("stale", watermark, &[]), members)
        };
        let mut entries = vec![create_jobs(seeded_time, 0)];
        entries.extend(create_write(1, "start_job", json!({"job_id": "a", "occurred_at": "own"})));
        entries.extend(create_write(2, "hold_job", json!({"job_id": "a"})));
        entries.push(create_jobs(Some(shown_time), watermark));
        let violations = list_early_violations(&[SEEDED], entries, |oracle| {
            oracle.devices[0].query_indexes.insert(JOBS_BY_PRIORITY.into(), 1);
            let mut timeline = create_timeline(&vec![&[][..]; watermark + 1]);
            timeline.versions[0].rows = normalize_rows(&create_job(seeded_time));
            oracle.timelines.push(timeline);
            oracle.database.final_results.push(Vec::new());
        });
        assert_eq!(violations, Vec::from_iter((!is_correct).then_some(Promise::Membership)));
    }
}

/// Note n gets revision 2 in the lost commit 1, and again in the restored state, commit 2, or after it in
/// commit 3. The edit that expects it follows two accepted writes.
#[test]
fn edit_is_superseded_only_if_it_is_older_than_the_restore_and_its_note_is_newer() {
    for (shown_body, shown_jobs, code, edit_index, expected) in [
        ("lost", REASSIGNED, "superseded", 3, vec![]),
        ("lost", REASSIGNED, "superseded", 2, vec![Promise::Rejection]),
        ("lost", REASSIGNED, "superseded", 203, vec![Promise::Rejection]),
        ("lost", REASSIGNED, "no_row", 3, vec![Promise::Rejection]),
        ("new", SEEDED, "superseded", 3, vec![]),
        ("new", REASSIGNED, "superseded", 3, vec![Promise::Rejection]),
    ] {
        let create_notes = |body| json!([{"id": "n", "body": body}]);
        let members = json!({"query": RECENT_NOTES, "rows": create_notes(shown_body)});
        let arguments = json!({"note_id": "n", "expected_revision": 2});
        let mut entries = vec![
            set_members(create_result("stale", 0, &[]), members),
            create_result("stale", 0, shown_jobs),
        ];
        entries.extend(create_write(1, "start_job", json!({"job_id": "a"})));
        entries.extend(create_write(2, "start_job", json!({"job_id": "b"})));
        entries.extend(create_write(3, "edit_note", arguments.clone()));
        entries
            .push(set_members(create_rejection(3, "edit_note", arguments), json!({"code": code})));
        entries.extend(create_write(4, "start_job", json!({"job_id": "c"})));
        let violations = list_early_violations(&[SEEDED, SEEDED, REASSIGNED], entries, |oracle| {
            let new = json!({"id": "n", "author_id": 1, "revision": 2}).as_object().cloned();
            let edit = Change {
                table: "notes".into(),
                is_dispatcher: true,
                old: new.clone().filter(|_| edit_index > 202),
                new,
                ..create_change(edit_index, "n")
            };
            let lost_edit = Change { is_lost: true, is_dispatcher: true, ..create_change(1, "n") };
            oracle.database.changes = vec![
                lost_edit,
                edit,
                create_change(200, "a"),
                create_change(201, "b"),
                Change { is_dispatcher: false, ..create_change(202, "c") },
            ];
            oracle.database.changes.sort_by_key(|change| change.commit_index);
            oracle.database.acknowledgements.clear();
            oracle.database.restore = Some(Restore { commit_index: 2, time_ms: 50 });
            oracle.database.final_results.push(Vec::new());
            oracle.devices[0].query_indexes.insert(RECENT_NOTES.into(), 1);
            let create_version = |(commit_index, body)| Version {
                commit_index,
                rows: normalize_rows(&create_notes(body)),
            };
            let versions =
                ["old", "lost", "old", "new"].into_iter().enumerate().map(create_version).collect();
            oracle.timelines.push(Timeline { versions, ..Timeline::default() });
        });
        assert_eq!(violations, expected, "{shown_body}, {code}, {edit_index}");
    }
}

/// The claim of job c is commit 2. No result has its watermark when the job leaves the list.
#[test]
fn stored_verdict_lets_a_claimed_job_leave_only_if_it_was_reassigned() {
    let arguments = json!({"note_id": "n"});
    let create_status = |id| create_line(json!({"id": 9, "ok": true, "status": {"watermark": id}}));
    let rejection = create_rejection(2, "delete_note", arguments.clone());
    for (entry, has_verdict) in
        [(create_status(0), false), (create_status(1), true), (rejection, true)]
    {
        for last_version in [SEEDED, REASSIGNED] {
            let [request, reply] = create_write(1, "claim_job", json!({"job_id": "c"}));
            let mut entries = vec![
                create_result("stale", 0, REASSIGNED),
                request,
                create_awaiting_result(SEEDED, 2),
                reply,
            ];
            entries.extend(create_write(2, "delete_note", arguments.clone()));
            entries.extend([entry.clone(), create_awaiting_result(REASSIGNED, 0)]);
            let versions = [SEEDED, REASSIGNED, SEEDED, last_version];
            let violations = list_early_violations(&versions, entries, |oracle| {
                let mut claim = Change { is_dispatcher: false, ..create_change(2, "c") };
                claim.new.as_mut().unwrap()["status"] = json!("assigned");
                oracle.database.changes.push(claim);
            });
            let is_correct = has_verdict && last_version == REASSIGNED;
            assert_eq!(violations, Vec::from_iter((!is_correct).then_some(Promise::Visible)));
        }
    }
}
