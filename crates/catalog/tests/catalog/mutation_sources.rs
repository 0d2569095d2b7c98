//! The elements of arguments, `WITH` and rejection codes in a mutation: what the compiler refuses.

use muster_catalog::fixtures::get_wicklow_schema;
use muster_catalog::{compile, load_schema};

use crate::support::{compile_public, create_database, expect_catalog};

const NOTES: &str = "INSERT INTO notes (id, job_id, author_id, body, created_at)";
const ITEMS: &str = "unnest(:ids::uuid[], :job_ids::uuid[]) AS item (id, job_id)";
const OWN_JOBS: &str = "SELECT id, title FROM jobs WHERE technician_id = :auth_technician_id";
const DELETE: &str = "DELETE FROM notes WHERE id = :id AND author_id = :auth_technician_id";

const ACCEPTED: &[&str] = &[
    "NOTES SELECT item.id, jobs.id, :auth_technician_id, '', now() FROM ITEMS JOIN jobs ON jobs.id = item.job_id
     WHERE technician_id = :auth_technician_id",
    "DELETE FROM notes USING ITEMS WHERE notes.id = item.id AND author_id = :auth_technician_id",
    "WITH own AS (OWN_JOBS) NOTES SELECT :id, id, :auth_technician_id, title, now() FROM own WHERE id = :job_id",
    "WITH own AS (OWN_JOBS) UPDATE job_tasks SET reading = 1 WHERE id = :id AND job_id IN (SELECT id FROM own)",
    "WITH every_job AS (SELECT id, technician_id FROM jobs)
     UPDATE job_tasks SET reading = 1 FROM every_job
     WHERE job_tasks.id = :id AND job_id = every_job.id AND technician_id = :auth_technician_id",
    "WITH deleted AS (DELETE RETURNING id) SELECT id FROM deleted",
    "WITH deleted AS (DELETE RETURNING id) SELECT 1 FROM deleted",
    "WITH deleted AS (DELETE FROM notes WHERE author_id = :auth_technician_id) SELECT 1",
    "-- else reject: not_yours\nSELECT 1 FROM jobs WHERE id = :job_id AND technician_id = :auth_technician_id;
     -- else reject: Missing2\nDELETE",
];

/// Each with a part of its message. An empty one stands for the access check.
const REFUSED: &[(&str, &str)] = &[
    ("NOTES SELECT id, job_id, :auth_technician_id, '', now() FROM ITEMS", ""),
    ("DELETE FROM notes USING ITEMS WHERE notes.id = item.id", ""),
    ("DELETE FROM notes USING unnest(:ids::uuid[], :authors::bigint[]) AS item (id, author)
      WHERE notes.id = item.id AND item.author = :auth_technician_id", ""),
    ("NOTES SELECT item.id, own.id, :auth_technician_id, other.title, now() FROM ITEMS, jobs AS own, jobs AS other
      WHERE own.id = :job_id AND own.technician_id = :auth_technician_id AND other.id = item.job_id", ""),
    ("WITH other AS (SELECT title FROM jobs WHERE id = :job_id)
      UPDATE notes SET body = (SELECT title FROM other) WHERE id = :id AND author_id = :auth_technician_id", ""),
    ("WITH other AS (SELECT title FROM jobs ORDER BY id LIMIT 1)
      UPDATE notes SET body = title FROM other WHERE id = :id AND author_id = :auth_technician_id", ""),
    ("WITH own AS (OWN_JOBS) DELETE FROM notes WHERE id = :id AND EXISTS (SELECT FROM own)", ""),
    ("WITH own AS (OWN_JOBS) DELETE FROM notes USING own WHERE notes.id = :id", ""),
    ("WITH other AS (UPDATE jobs SET title = '' WHERE id = :job_id) DELETE", ""),
    ("SELECT 1 FROM jobs WHERE id = :job_id AND title = :title; DELETE", ""),
    ("WITH every_job AS (SELECT id, technician_id, title::int AS number FROM jobs)
      UPDATE job_tasks SET reading = number FROM every_job
      WHERE job_tasks.id = :id AND job_id = every_job.id AND technician_id = :auth_technician_id", "could fail on a row"),
    ("DELETE FROM notes USING ITEMS WHERE notes.job_id = item.job_id AND author_id = :auth_technician_id", "an element can give several"),
    ("DELETE FROM notes USING unnest(:ids) AS item (id) WHERE notes.id = item.id AND author_id = :auth_technician_id", "known type"),
    ("WITH RECURSIVE own AS (OWN_JOBS) DELETE", "WITH RECURSIVE"),
    ("WITH own AS (SELECT random() AS value) DELETE AND 0.5 < (SELECT value FROM own)", "may be volatile"),
    ("WITH deleted AS (DELETE) UPDATE notes SET body = '' WHERE author_id = :auth_technician_id", "without seeing the change"),
    ("WITH deleted AS (DELETE RETURNING job_id)
      UPDATE jobs SET title = '' FROM deleted WHERE id = job_id AND technician_id = :auth_technician_id", "exactly one row"),
    (
        "WITH deleted AS (DELETE FROM jobs WHERE id = :job_id AND technician_id = :auth_technician_id) DELETE",
        "without seeing the change",
    ),
    ("WITH own AS (OWN_JOBS), deleted AS (DELETE) SELECT id FROM own", "cannot contain a SELECT"),
    ("WITH deleted AS (DELETE FROM notes WHERE author_id = :auth_technician_id RETURNING id) SELECT 1 FROM deleted", "final SELECT requires"),
    ("WITH deleted AS (WITH own AS (OWN_JOBS) DELETE) SELECT 1", "must begin with"),
    ("WITH task AS (UPDATE job_tasks SET reading = 1 FROM jobs
          WHERE job_tasks.id = :task_id AND jobs.id = job_id AND technician_id = :auth_technician_id RETURNING created_at)
      UPDATE notes SET created_at = (SELECT created_at FROM task) WHERE id = :id AND author_id = :auth_technician_id", "created_at"),
    ("-- else reject: no_row\nDELETE", "own rejection codes"),
    ("-- else reject: 23505\nDELETE", "not a rejection code"),
    ("-- else reject: one\n-- else reject: two\nDELETE", "two rejection codes"),
    ("-- rows: any\n-- else reject: missing\nDELETE", "no effect"),
    ("-- else rejcet: not_yours\nDELETE", "misspelled"),
];

fn create_definition(template: &str) -> String {
    let sql = template.replace("DELETE FROM", "delete FROM").replace("DELETE", DELETE);
    let sql = sql.replace("NOTES", NOTES).replace("ITEMS", ITEMS).replace("OWN_JOBS", OWN_JOBS);
    format!("-- name: subject\n{sql};")
}

#[test]
fn restricted_forms_are_accepted() {
    let schema = get_wicklow_schema();
    for sql in ACCEPTED.iter().map(|item| create_definition(item)) {
        expect_catalog(compile(&schema, "", &sql), &sql);
    }
}

#[test]
fn unrestricted_or_ambiguous_forms_are_refused() {
    let schema = get_wicklow_schema();
    let problems = REFUSED.iter().filter_map(|(template, expected)| {
        let sql = create_definition(template);
        let compilation = compile(&schema, "", &sql);
        let message = format!("{:?}", compilation.diagnostics);
        let expected = if expected.is_empty() { "claim" } else { expected };
        let is_refused = compilation.catalog.is_none() && message.contains(expected);
        (!is_refused).then(|| format!("{sql}\n{message}\n"))
    });
    let problems = String::from_iter(problems);
    assert!(problems.is_empty(), "{problems}");
}

#[test]
fn rejection_code_changes_the_catalog_but_not_the_id_of_its_mutation() {
    let schema = get_wicklow_schema();
    let [plain, named] = ["DELETE", "-- else reject: missing\nDELETE"]
        .map(|item| expect_catalog(compile(&schema, "", &create_definition(item)), item));
    assert_eq!(plain.mutations[0].id, named.mutations[0].id);
    assert_ne!(plain.id, named.id);
}

#[tokio::test]
async fn view_or_function_after_a_change_in_with_is_refused() {
    let client = create_database(
        "CREATE TABLE a (id int PRIMARY KEY, title text); CREATE TABLE b (id int PRIMARY KEY REFERENCES a, title text);
         CREATE VIEW titles AS TABLE a; CREATE FUNCTION get_title() RETURNS text STABLE RETURN (SELECT min(title) FROM a)",
    )
    .await;
    let schema = load_schema(&client).await.unwrap();
    for (value, is_refused) in
        [("(SELECT min(title) FROM titles)", true), ("get_title()", true), ("lower(title)", false)]
    {
        let sql = format!(
            "WITH changed AS (UPDATE a SET title = 'new' WHERE id = :id) UPDATE b SET title = {value} WHERE id = :id"
        );
        let message = format!("{:?}", compile_public(&schema, &sql).diagnostics);
        assert_eq!(message.contains("without seeing the change"), is_refused, "{sql}: {message}");
    }
}
