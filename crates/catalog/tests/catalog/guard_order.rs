//! A mutation's condition does not fail on a row that its token may not read.

use muster_catalog::{load_schema, order_guards};

use crate::support::{compile_definition, create_database, declare_access, expect_catalog};

/// The low cost makes PostgreSQL call the function before it evaluates other conditions.
const SCHEMA: &str = "
    CREATE TABLE jobs (id int PRIMARY KEY, tenant_id int, title text);
    CREATE TABLE notes (id int PRIMARY KEY, job_id int REFERENCES jobs, body text);
    CREATE FUNCTION is_approved(text) RETURNS boolean LANGUAGE plpgsql COST 0.001
        AS 'BEGIN RETURN $1::boolean; END';
    INSERT INTO jobs VALUES (1, 1, 'true'), (2, 2, 'secret');
    INSERT INTO notes VALUES (1, 1, 'true'), (2, 2, 'secret');";
const ACCESS: &str = "link: jobs.id -> notes.job_id\nspare rows: jobs";

#[tokio::test]
async fn function_or_cast_is_evaluated_only_on_rows_that_the_other_conditions_accept() {
    let client = create_database(SCHEMA).await;
    let schema = declare_access(&load_schema(&client).await.unwrap(), ACCESS);
    for sql in [
        "UPDATE jobs SET title = title WHERE id = :id AND tenant_id = :auth_tenant AND is_approved(title)",
        "UPDATE jobs SET title = title WHERE id = :id AND tenant_id = :auth_tenant AND is_approved(title) = true",
        "UPDATE notes SET body = body FROM jobs
         WHERE notes.id = :id AND jobs.id = job_id AND tenant_id = :auth_tenant AND body::boolean",
        "UPDATE notes SET body = body WHERE id = :id AND is_approved(body)
         AND job_id IN (SELECT id FROM jobs WHERE tenant_id = :auth_tenant)",
        "UPDATE jobs SET title = title WHERE id = :id AND tenant_id = :auth_tenant
         AND EXISTS (SELECT FROM notes WHERE job_id = jobs.id AND is_approved(body))",
        "UPDATE jobs SET title = title WHERE id = :id
         AND (is_approved(title) AND tenant_id = :auth_tenant OR title = '' AND tenant_id = ANY (ARRAY[:auth_tenant]))",
        "UPDATE jobs SET title = title WHERE id = :id AND is_approved(title) = (id > 0) AND tenant_id = :auth_tenant",
        "UPDATE jobs SET title = title WHERE id = :id AND title NOT LIKE 's\\' AND tenant_id = :auth_tenant",
        "UPDATE jobs SET title = title
         WHERE id = :id AND tenant_id = :auth_tenant AND is_approved(title) = (:auth_tenant > 0)",
        "UPDATE jobs SET title = title
         WHERE id = :id AND is_approved(title) = (:auth_tenant::int > 0) AND tenant_id::text = :auth_tenant::int::text",
        "UPDATE jobs SET title = title WHERE id = :id AND title::text::boolean AND tenant_id::text = :auth_tenant::int::text",
        "UPDATE notes SET body = body WHERE id = :id AND is_approved(body) = (:auth_tenant > 0)
         AND EXISTS (SELECT FROM jobs WHERE id = job_id AND tenant_id = :auth_tenant AND id + :id > 0)",
        "UPDATE notes SET body = body WHERE id = :id AND is_approved(body) = (:auth_tenant > 0)
         AND job_id = (SELECT id FROM jobs WHERE tenant_id = :auth_tenant AND id + :id > 0)",
        "INSERT INTO notes SELECT 10, j.id FROM notes n JOIN jobs j ON j.id = n.job_id AND j.tenant_id = :auth_tenant
         WHERE n.id = :id AND is_approved(n.body)",
        "INSERT INTO notes SELECT 11, j.id FROM jobs j LEFT OUTER JOIN notes n ON j.id = n.job_id, jobs k
         WHERE n.id = :id AND is_approved(n.body) AND k.id = j.id AND k.tenant_id = :auth_tenant",
    ] {
        let catalog = expect_catalog(compile_definition(&schema, sql), sql);
        let plan = &catalog.mutations[0];
        let guarded_sql = order_guards(&plan.statements[0].sql, &plan.parameters);
        for (id, expected_row_count) in [(1, 1), (2, 0)] {
            let [first, second] =
                [0, 1].map(|item| if plan.parameters[item].is_claim { 1 } else { id });
            let result = client.execute(&guarded_sql, &[&first, &second]).await;
            assert_eq!(result.expect(&guarded_sql), expected_row_count, "{guarded_sql}");
        }
    }
}

#[tokio::test]
async fn mutation_is_refused_if_its_rejection_could_reveal_another_tenants_value() {
    let sites = "CREATE TABLE sites (id int PRIMARY KEY, tenant_id int);
        CREATE INDEX ON jobs (title); CREATE INDEX ON jobs (tenant_id)";
    let schema = declare_access(
        &load_schema(&create_database(&format!("{SCHEMA} {sites}")).await).await.unwrap(),
        ACCESS,
    );
    let guard = "UPDATE jobs SET title = title WHERE id = :id AND tenant_id = :auth_tenant";
    let delete = "DELETE FROM jobs WHERE id = :id AND";
    let new_job = "INSERT INTO jobs VALUES (:id, :auth_tenant)";
    let new_note = "INSERT INTO notes VALUES (:note, :id)";
    let insert_from = |table| {
        format!(
            "INSERT INTO notes VALUES (:id, (SELECT id FROM {table} WHERE tenant_id = :auth_tenant), :auth_name)"
        )
    };
    for (sql, expected) in [
        (
            format!("{guard} AND id IN (SELECT job_id FROM notes WHERE body::boolean)"),
            Some("subquery of IN"),
        ),
        (
            format!(
                "{guard} AND EXISTS (SELECT FROM notes n JOIN notes m ON m.id = n.id AND m.body::boolean WHERE n.job_id = jobs.id)"
            ),
            Some("function in ON"),
        ),
        (
            format!(
                "UPDATE notes SET body = '' WHERE id = :note AND job_id = :id AND body = :guess; {guard}"
            ),
            Some("no claim restricts"),
        ),
        (
            format!(
                "{guard}; UPDATE notes SET body = '' WHERE id = :note AND job_id = :id AND body = :guess"
            ),
            None,
        ),
        (format!("DELETE FROM notes WHERE id = :note AND job_id = :id; {guard}"), None),
        (insert_from("sites"), Some("value written to notes.job_id")),
        (
            format!("{new_job} ON CONFLICT (id) DO UPDATE SET title = :title"),
            Some("can write any row"),
        ),
        (
            format!(
                "{new_job} ON CONFLICT (id) DO UPDATE SET title = :title WHERE excluded.tenant_id = :auth_tenant"
            ),
            Some("can write any row"),
        ),
        (
            format!(
                "{new_job} ON CONFLICT (id) DO UPDATE SET title = :title WHERE jobs.tenant_id = excluded.tenant_id; {new_note}"
            ),
            None,
        ),
        (format!("{new_job} ON CONFLICT DO NOTHING; {new_note}"), Some("no claim restricts")),
        (format!("-- rows: any\n{guard}; {new_note}"), Some("no claim restricts")),
        (format!("{guard}; DELETE FROM notes WHERE job_id = :id"), None),
        (format!("{guard}; DELETE FROM notes WHERE body = :body"), Some("can write any row")),
        (format!("{guard}; SELECT is_approved(:title)"), Some("no claim restricts the call")),
        (format!("{guard}; SELECT is_approved(:auth_name)"), None),
        (insert_from("jobs"), None),
        ("SELECT id FROM jobs WHERE title::int = :auth_tenant".into(), Some("cast the claim")),
        ("SELECT id FROM jobs WHERE title = :auth_tenant::int::text".into(), None),
        (
            "SELECT id FROM jobs WHERE id = :id AND tenant_id::bigint = :auth_tenant AND title::boolean".into(),
            None,
        ),
        ("-- access: public\nSELECT id, title FROM jobs ORDER BY id LIMIT least(:n, 10)".into(), Some("-- inputs:")),
        (format!("{delete} title::int = :auth_tenant"), Some("cast the claim")),
        (format!("{delete} tenant_id::bigint = :auth_tenant"), None),
        (
            format!("{delete} title::int = :auth_level AND tenant_id::bigint = :auth_tenant"),
            Some("cast the claim"),
        ),
        (
            format!("{guard} AND EXISTS (SELECT FROM notes WHERE body::int = jobs.id)"),
            Some("any row of public.notes"),
        ),
    ] {
        let diagnostics = compile_definition(&schema, &sql).diagnostics;
        let message = diagnostics.first().map(ToString::to_string);
        assert_eq!(message.is_some(), expected.is_some(), "{sql}: {message:?}");
        assert!(
            message.as_ref().zip(expected).is_none_or(|(item, part)| item.contains(part)),
            "{message:?}"
        );
    }
}

#[tokio::test]
async fn count_needs_declared_inputs_if_its_entries_reveal_more_than_its_result() {
    let schema =
        declare_access(&load_schema(&create_database(SCHEMA).await).await.unwrap(), ACCESS);
    let own_jobs = "FROM jobs WHERE tenant_id = :auth_tenant";
    let ranking = "GROUP BY title ORDER BY 2 DESC, 1 LIMIT 3";
    for (sql, is_accepted) in [
        (format!("-- access: public\nSELECT title, count(*) FROM jobs {ranking}"), false),
        (format!("SELECT title, count(*) {own_jobs} {ranking}"), true),
        (format!("SELECT count(title), count(*) FILTER (WHERE id = 1) AS n {own_jobs}"), false),
        (format!("SELECT count(title), count(*) FILTER (WHERE title = '') AS n {own_jobs}"), true),
    ] {
        assert_eq!(compile_definition(&schema, &sql).catalog.is_some(), is_accepted, "{sql}");
        expect_catalog(compile_definition(&schema, &format!("-- inputs: jobs\n{sql}")), &sql);
    }
}
