//! Which earlier writes a push says that each write rests on.

use crate::script::*;

const MUTATIONS: &str = r#"
-- name: create
-- access: public
INSERT INTO notes (id, job_id, author_id, body) VALUES (:id, :id, 1, '');
-- name: edit
-- access: public
UPDATE notes SET body = 'x', revision = revision + 1 WHERE id = :id AND revision = :n;
-- name: edit_with_alias
-- access: public
UPDATE public.notes AS "N" SET (body, revision) = (' where '' ', :n + 1)
WHERE "N".id = :id AND (body = 'and' OR coalesce("N".revision, 0) IS NOT DISTINCT FROM :n);
-- name: edit_or_force
-- access: public
UPDATE notes SET revision = revision + 1 WHERE id = :id AND (revision = :n OR :n IS NULL);
-- name: edit_in_value
-- access: public
UPDATE notes SET body = CASE WHEN revision = :n THEN 'x' ELSE body END WHERE id = :id;
-- name: edit_from_subquery
-- access: public
UPDATE notes SET body = 'x' WHERE id = :id AND EXISTS (SELECT FROM parts WHERE revision = :n);
-- name: touch
-- access: public
UPDATE notes SET revision = revision + 1 WHERE id = :id;
-- name: reset
-- access: public
UPDATE notes SET revision = 1 WHERE id = :id;
-- name: rename
-- access: public
UPDATE notes SET body = 'y' WHERE id = :id AND revision = 1 AND revision <> :auth_depot_id;
-- name: delete_if_unchanged
-- access: public
DELETE FROM notes WHERE id = :id AND revision BETWEEN 0 AND :n;
-- name: approve
-- access: public
UPDATE parts SET name = 'approved'
WHERE id = 1 AND EXISTS (SELECT 1 FROM notes AS n WHERE n.id = :id AND n.revision = :n);
-- name: copy
-- access: public
INSERT INTO notes (id, job_id, author_id, body)
SELECT '00000000-0000-0000-0000-000000000009', job_id, 1, body FROM notes WHERE id = :id AND revision = :n;
-- name: edit_in_subquery
-- access: public
UPDATE notes SET revision = revision + 1
WHERE id = :id AND EXISTS (SELECT FROM notes AS own WHERE own.id = notes.id AND own.revision = :n);
-- name: rank_job
-- access: public
UPDATE jobs SET priority = 2 WHERE id = :id;
-- name: edit_with_join
-- access: public
UPDATE notes AS n SET body = 'z' FROM jobs AS j WHERE n.id = :id AND j.id = n.job_id AND j.priority = :n;
-- name: edit_with_in
-- access: public
UPDATE notes SET body = 'z' WHERE id = :id AND job_id IN (SELECT id FROM jobs WHERE priority = :n);
-- name: approve_by_body
-- access: public
UPDATE jobs SET title = 'x' WHERE id = :id AND EXISTS (SELECT FROM notes WHERE body = 'x' AND revision = :n);
-- name: approve_either
-- access: public
UPDATE parts SET name = 'approved'
WHERE id = 1 AND EXISTS (SELECT FROM notes WHERE (id = :id OR job_id = :id) AND revision = :n);
-- name: put
-- access: public
INSERT INTO notes (id, job_id, author_id, body, revision) VALUES (:id, :id, 1, '', :n)
ON CONFLICT (id) DO UPDATE SET revision = notes.revision + 1 WHERE notes.revision = excluded.revision;
-- name: edit_by_job
-- access: public
-- rows: one
UPDATE notes SET revision = :n + 1 WHERE job_id = :id AND revision = :n;
-- name: move
-- access: public
UPDATE notes SET job_id = :id WHERE id = :id;
-- name: take
-- access: public
UPDATE notes SET revision = revision - :n WHERE id = :id AND revision >= :n;
"#;

fn open_script() -> Script {
    let catalog = muster_catalog::fixtures::compile_with_wicklow_schema("", MUTATIONS);
    Script::open_with(|config| config.catalog = Some(catalog))
}

/// `calls` are names, each with the number of its row if that is not 1.
fn make_writes(script: &mut Script, calls: &str) {
    for call in calls.split(", ") {
        let (name, row) = call.split_once(' ').unwrap_or((call, "1"));
        let mut arguments = json!({"id": format!("00000000-0000-0000-0000-00000000000{row}")});
        if !["create", "touch", "reset", "rename", "rank_job", "move"].contains(&name) {
            arguments["n"] = json!(1);
        }
        let arguments = arguments.as_object().unwrap().clone();
        script.request(Request::Mutate { name: name.into(), arguments }).unwrap();
    }
}

/// `(sequence, the sequence that it rests on)` of each dependency.
fn list_dependencies(pushes: &[Push]) -> Vec<(u64, u64)> {
    let dependencies = pushes.iter().flat_map(|push| {
        (push.dependencies.iter().filter(|dependency| dependency.names_mutation())).map(
            |dependency| {
                (push.first_sequence + u64::from(dependency.index), dependency.cursor.sequence)
            },
        )
    });
    dependencies.collect()
}

#[test]
fn write_depends_on_those_that_assigned_a_column_that_its_guard_compares_with_an_argument() {
    let cases: [(&str, &[(u64, u64)]); 25] = [
        ("edit, edit_in_value, edit_in_value 2", &[(2, 1)]),
        ("edit, edit_from_subquery", &[(2, 1)]),
        ("reset 2, approve_either", &[(2, 1)]),
        ("put, put, put 2", &[(2, 1)]),
        ("put, rename", &[]),
        // The second write can pass through its alternative.
        ("edit, edit_or_force, edit", &[(2, 1), (3, 1), (3, 2)]),
        (
            "edit_or_force, edit_or_force, edit_or_force, edit",
            &[(2, 1), (3, 1), (3, 2), (4, 1), (4, 2), (4, 3)],
        ),
        ("edit, edit 2, edit, edit", &[(3, 1), (4, 3)]),
        ("edit_with_alias, edit_with_alias", &[(2, 1)]),
        ("create, touch, touch 2", &[(2, 1)]),
        ("touch, touch, edit", &[(3, 1), (3, 2)]),
        ("touch, reset, edit", &[(3, 2)]),
        ("edit, delete_if_unchanged", &[(2, 1)]),
        ("edit, approve, approve 2", &[(2, 1)]),
        ("edit, copy", &[(2, 1)]),
        ("edit, rename, rename, touch", &[]),
        ("take, take", &[]),
        ("edit_in_subquery, edit_in_subquery 2, edit_in_subquery", &[(3, 1)]),
        // The device knows the job of a note that it has created.
        ("create, rank_job, rank_job 2, edit_with_join", &[(4, 1), (4, 2)]),
        ("create, rank_job, rank_job 2, edit_with_in", &[(4, 1), (4, 2)]),
        ("rank_job, rank_job 2, edit_with_join", &[(3, 1), (3, 2)]),
        ("touch, reset 2, approve_by_body", &[(3, 1), (3, 2)]),
        ("edit_by_job, edit_by_job 2, edit_by_job, edit_by_job", &[(3, 1), (4, 3)]),
        // Once a note has moved, a job no longer tells the rows apart.
        ("edit_by_job, edit_by_job 2, move 3, edit_by_job", &[(4, 1), (4, 2), (4, 3)]),
        ("edit_by_job, edit, edit_by_job 2", &[(2, 1), (3, 2)]),
    ];
    for (calls, expected) in cases {
        let mut script = open_script();
        make_writes(&mut script, calls);
        assert_eq!(list_dependencies(&filter_pushes(script.connect())), expected, "{calls}");
        script.reopen(&[]);
        assert_eq!(
            list_dependencies(&filter_pushes(script.connect())),
            expected,
            "{calls}, reopened"
        );
    }
}

#[test]
fn dependency_on_a_rejected_write_outlasts_signing_out_and_is_not_made_afterwards() {
    let mut script = open_script();
    make_writes(&mut script, "edit, edit 2, touch 3, edit, edit 2");
    script.connect();
    let rejections = vec![script.create_rejection(0, 1), script.create_rejection(0, 3)];
    script.receive(ServerMessage::Checkpoint(Checkpoint {
        rejections,
        ..script.create_checkpoint(&[3])
    }));
    make_writes(&mut script, "edit 3");
    assert_eq!(list_dependencies(&filter_pushes(script.reconnect())), [(4, 1)]);

    script.request(Request::SignOut).unwrap();
    script.reopen(&[]);
    assert_eq!(list_dependencies(&filter_pushes(script.connect())), [(4, 1)]);
}

#[test]
fn write_rests_on_a_rejection_that_was_stored_while_its_request_was_on_its_way() {
    let mut script = open_script();
    make_writes(&mut script, "edit, edit 2");
    let mut basis = String::new();
    script.run(|device, _| basis = device.get_basis().to_string());
    script.connect();
    let rejections = vec![script.create_rejection(0, 1)];
    script.receive(ServerMessage::Checkpoint(Checkpoint {
        rejections,
        ..script.create_checkpoint(&[2])
    }));
    for row in [1, 2] {
        let arguments = json!({"id": format!("00000000-0000-0000-0000-00000000000{row}"), "n": 2});
        let arguments = arguments.as_object().unwrap().clone();
        let request = Request::Mutate { name: "edit".into(), arguments };
        script.request(request.with_basis(basis.parse().unwrap())).unwrap();
    }
    assert_eq!(list_dependencies(&script.take_pushes()), [(3, 1)]);

    script.request(Request::SignOut).unwrap();
    script.reopen(&[]);
    assert_eq!(list_dependencies(&filter_pushes(script.connect())), [(3, 1)]);
}

#[test]
fn long_backlog_of_guards_with_an_alternative_depends_on_its_only_rejected_write() {
    const WRITE_COUNT: u64 = 300;
    for signs_out in [false, true] {
        let mut script = open_script();
        (1..WRITE_COUNT).for_each(|_| make_writes(&mut script, "edit_or_force"));
        make_writes(&mut script, "edit");
        let mut pushes = filter_pushes(script.connect());
        let mut rejections = vec![script.create_rejection(0, 2)];
        let mut dependencies = Vec::new();
        loop {
            dependencies.extend(list_dependencies(&pushes));
            let last_push = pushes.last().expect("a checkpoint releases the next push");
            let last_sequence = last_push.first_sequence + last_push.mutations.len() as u64 - 1;
            if last_sequence == WRITE_COUNT {
                break;
            }
            // Reopening the store adds an empty stream.
            let is_first = !rejections.is_empty();
            let stream_count = if signs_out && !is_first { 2 } else { 1 };
            script.receive(ServerMessage::Checkpoint(Checkpoint {
                rejections: std::mem::take(&mut rejections),
                ..script.create_checkpoint(&[last_sequence, 0][..stream_count])
            }));
            pushes = script.take_pushes();
            if signs_out && is_first {
                script.request(Request::SignOut).unwrap();
                script.reopen(&[]);
                pushes = filter_pushes(script.connect());
            }
        }
        for sequence in 3..=WRITE_COUNT {
            assert!(dependencies.contains(&(sequence, 2)), "write {sequence}");
            assert!(
                dependencies.iter().filter(|(candidate, _)| *candidate == sequence).count() <= 65
            );
        }
    }
}

#[test]
fn guard_without_a_key_lists_a_bounded_number_of_writers_and_every_rejected_row_up_to_128() {
    const WRITER_COUNT: u64 = 300;
    for (rejected_count, expected_count) in [(3, 3), (200, 128)] {
        let mut script = open_script();
        for row in 1..=WRITER_COUNT {
            let arguments = json!({"id": format!("00000000-0000-0000-0000-{row:012}")});
            let arguments = arguments.as_object().unwrap().clone();
            script.request(Request::Mutate { name: "touch".into(), arguments }).unwrap();
        }
        make_writes(&mut script, "approve_by_body");
        assert_eq!(list_dependencies(&filter_pushes(script.connect())), []);
        let rejections =
            (1..=rejected_count).map(|index| script.create_rejection(0, index)).collect();
        script.receive(ServerMessage::Checkpoint(Checkpoint {
            rejections,
            ..script.create_checkpoint(&[WRITER_COUNT])
        }));
        let expected = Vec::from_iter((1..=expected_count).map(|index| (WRITER_COUNT + 1, index)));
        assert_eq!(list_dependencies(&script.take_pushes()), expected);
        script.request(Request::SignOut).unwrap();
        script.reopen(&[]);
        assert_eq!(list_dependencies(&filter_pushes(script.connect())), expected);
    }
}

#[test]
fn replay_makes_a_pending_write_depend_on_a_confirmed_one() {
    let mut script = open_script();
    make_writes(&mut script, "edit");
    script.connect();
    script.receive_checkpoint(&[1], vec![], &[]);
    make_writes(&mut script, "edit");
    assert_eq!(list_dependencies(&filter_pushes(script.reconnect())), []);
    script.receive_checkpoint(&[0], vec![], &[]);
    assert_eq!(list_dependencies(&filter_pushes(script.connect())), [(2, 1)]);
}

#[test]
fn device_pushes_only_the_waiting_write_until_it_is_committed() {
    let mut script = Script::start(&[]);
    script.set_online(false);
    (0..4).for_each(|_| script.take_part(1));
    script.reconnect();
    let wait =
        Wait { cursor: script.get_cursor(0, 2), code: "42501".into(), reason: "denied".into() };
    script.receive(ServerMessage::PushReply(PushReply::Waiting(wait)));
    assert_eq!(script.get_status().blocked_write.map(|write| write.mutation_id), Some(2));
    script.advance_time(SECOND * 2);
    let list_ranges = |pushes: Vec<Push>| {
        Vec::from_iter(pushes.iter().map(|push| (push.first_sequence, push.mutations.len())))
    };
    assert_eq!(list_ranges(script.take_pushes()), [(2, 1)]);
    script.receive(ServerMessage::PushReply(PushReply::Committed(script.get_cursor(0, 2))));
    assert_eq!(
        (list_ranges(script.take_pushes()), script.get_status().blocked_write),
        (vec![(3, 2)], None)
    );
}

/// Returns the seconds until the next push, during which the node only sends heartbeats.
fn wait_for_push(script: &mut Script, timeout_s: u64) -> u64 {
    let mut duration_s = 0;
    while duration_s < timeout_s && script.take_pushes().is_empty() {
        script.advance_time(SECOND);
        script.receive(ServerMessage::Heartbeat);
        duration_s += 1;
    }
    duration_s
}

#[test]
fn write_that_always_exceeds_the_time_limit_pauses_until_it_is_discarded() {
    for (code, attempt_s, expected_s) in
        [("57014", 10, 20..=20), ("57014", 0, 1..=3), ("55P03", 10, 1..=2)]
    {
        let mut script = Script::start(&[]);
        script.take_part(1);
        script.take_pushes();
        let wait =
            Wait { cursor: script.get_cursor(0, 1), code: code.into(), reason: String::new() };
        let fail_attempt = |script: &mut Script| {
            assert_eq!(wait_for_push(script, attempt_s), attempt_s);
            script.receive(ServerMessage::PushReply(PushReply::Waiting(wait.clone())));
        };
        fail_attempt(&mut script);
        assert!(wait_for_push(&mut script, 60) <= 2, "one timeout can be the database's fault");
        fail_attempt(&mut script);
        let pause_s = wait_for_push(&mut script, 60);
        assert!(expected_s.contains(&pause_s), "{code} after {attempt_s} s: {pause_s} s");
        fail_attempt(&mut script);
        script.request(Request::DiscardWrite(1)).unwrap();
        assert!(wait_for_push(&mut script, 60) <= 2);
    }
}
