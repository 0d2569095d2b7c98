//! Forms of queries, and series of writes that can go on for any number of pending writes.

use serde_json::json;

use crate::wicklow::{Wicklow, format_uuid};

macro_rules! notes_of_my_jobs {
    ($columns:literal, $order:literal) => {
        concat!(
            "SELECT ",
            $columns,
            " FROM notes WHERE job_id IN (SELECT id FROM jobs WHERE technician_id = :auth_technician_id AND status <> 'closed')",
            $order
        )
    };
}

/// Those whose names start with `hashed` have no `-- keys:`.
pub const QUERIES: [(&str, &str); 12] = [
    ("list", "SELECT id, body FROM notes WHERE author_id = :auth_technician_id"),
    (
        "window",
        "SELECT id, body FROM notes WHERE author_id = :auth_technician_id ORDER BY id DESC LIMIT 50",
    ),
    ("count", "SELECT count(*) AS total FROM notes WHERE author_id = :auth_technician_id"),
    ("hashed_count", "SELECT count(*) AS total FROM notes WHERE author_id = :auth_technician_id"),
    ("hashed_list", "SELECT body FROM notes WHERE author_id = :auth_technician_id"),
    (
        "count_by_job",
        "SELECT job_id, count(*) AS total FROM notes WHERE author_id = :auth_technician_id GROUP BY job_id",
    ),
    ("subquery", notes_of_my_jobs!("id, job_id, body", "")),
    ("subquery_window", notes_of_my_jobs!("id, job_id, body", " ORDER BY id DESC LIMIT 50")),
    ("hashed_subquery", notes_of_my_jobs!("id, body", "")),
    ("hashed_subquery_count", notes_of_my_jobs!("count(*) AS total", "")),
    (
        "join",
        "SELECT n.id, n.job_id, j.title FROM notes n JOIN jobs j ON j.id = n.job_id WHERE n.author_id = :auth_technician_id",
    ),
    (
        "hashed_witness",
        "SELECT id, title FROM jobs j WHERE technician_id = :auth_technician_id AND EXISTS (SELECT 1 FROM notes n WHERE n.job_id = j.id)",
    ),
];

/// Makes the write with this number, from 1.
type Write = fn(&mut Wicklow, u32);

pub const WRITES: [(&str, Write); 3] = [
    ("inserts", |wicklow, number| create_note(wicklow, 1, number)),
    ("edits", |wicklow, number| match number % 2 {
        1 => create_note(wicklow, 1, number),
        _ => {
            let note_id = format_uuid(number - 1);
            wicklow.mutate("edit_note", json!({"note_id": note_id, "expected_revision": 1}));
        }
    }),
    ("parents", |wicklow, number| match number % 2 {
        1 => {
            let arguments = json!({
                "job_id": format_uuid(number + 1), "parent_job_id": format_uuid(1), "priority": 2,
                "task_id": format_uuid(number), "title": "Return", "task_label": "Fit",
            });
            wicklow.mutate("create_follow_up_job", arguments);
        }
        _ => create_note(wicklow, number, number),
    }),
];

fn create_note(wicklow: &mut Wicklow, job_id: u32, id: u32) {
    wicklow
        .mutate("create_note", json!({"job_id": format_uuid(job_id), "note_id": format_uuid(id)}));
}

/// The device has `query`, and a list of its jobs with job 1.
pub fn create_wicklow(query: (&str, &str)) -> Wicklow {
    let jobs = "SELECT id, status, title FROM jobs WHERE technician_id = :auth_technician_id";
    let mut wicklow = Wicklow::with_definitions(&[query, ("my_jobs", jobs)], &[]);
    wicklow.put_job(1, json!({}));
    wicklow.synchronize();
    wicklow
}

#[test]
fn window_of_a_join_continues_after_the_images_of_a_statement_are_erased() {
    let list = "SELECT n.id, n.revision, s.name FROM notes n JOIN sites s ON s.id = n.author_id \
                ORDER BY n.revision, n.id LIMIT 2";
    let mutations = [
        ("raise_notes", "-- rows: any\nUPDATE notes SET revision = 0 WHERE revision = 2"),
        ("rename_site", "UPDATE sites SET name = 'Quay' WHERE id = :site_id"),
    ];
    let mut wicklow = Wicklow::with_definitions(&[("list", list)], &mutations);
    for id in 1..=3 {
        wicklow.put_row("notes", json!({"id": format_uuid(id), "author_id": 1, "revision": id}));
    }
    wicklow.synchronize();
    let id = wicklow.mutate("raise_notes", json!({}));
    assert_eq!(wicklow.get_ids("list"), json!([2, 1]));
    wicklow.device.overlay.erase_images(id);
    wicklow.mutate("rename_site", json!({"site_id": 2}));
    assert_eq!(wicklow.get_ids("list"), json!([2, 1]));
}
