//! Which definitions a claim restricts.

use muster_catalog::fixtures::get_wicklow_schema;

use crate::support::{compile_definition, compile_public, expect_catalog};

const RESTRICTED: &[&str] = &[
    "JOBS technician_id = :auth_id OR (created_by_id = :auth_id AND priority = 1)",
    "JOBS depot_id = ANY (:auth_depots)",
    "JOBS :auth_skill = ANY (required_skills)",
    "JOBS required_skills && :auth_skills",
    "JOBS required_skills @> ARRAY[CAST(:auth_skill AS text)]",
    "JOBS technician_id = :auth_id OR :auth_role = 'dispatcher' OR :auth_is_admin",
    "JOBS depot_id IN (SELECT depot_id FROM technicians WHERE id = :auth_id)",
    "JOBS site_id = :site AND EXISTS (SELECT FROM sites WHERE id = :site AND region_id = :auth_region)",
    "SELECT j.id FROM jobs j JOIN sites s ON s.id = j.site_id WHERE s.region_id = :auth_region",
    "UPDATE jobs SET title = '' WHERE id = :id AND depot_id = (SELECT depot_id FROM technicians WHERE id = :auth_id)",
    "INSERT INTO job_tasks (id, job_id, completed_at) SELECT :id, :job, now() FROM jobs WHERE id = :job AND depot_id = :auth_depot",
    "DELETE FROM job_tasks WHERE id = :task AND job_id = :job; DELETE FROM jobs WHERE id = :job AND depot_id = :auth_depot",
];

const UNRESTRICTED: &[&str] = &[
    "JOBS technician_id = :technician_id",
    "JOBS technician_id = :auth_id OR priority = 1",
    "JOBS technician_id IN (:auth_id, :other_id)",
    "JOBS technician_id <> :auth_id",
    "JOBS technician_id >= :auth_id",
    "JOBS NOT technician_id = :auth_id",
    "JOBS (technician_id = :auth_id) IS NULL",
    "JOBS technician_id = :auth_id + CAST(:offset AS bigint)",
    "JOBS technician_id = coalesce(:other_id, CAST(:auth_id AS bigint))",
    "JOBS :auth_id = :other_id",
    "JOBS :auth_id IS NOT NULL AND :auth_id <> 0",
    "JOBS depot_id = ALL (:auth_depots)",
    "JOBS required_skills <@ :auth_skills",
    "JOBS :auth_id = ANY (CAST(:ids AS bigint[])) AND technician_id = ANY (:ids)",
    "JOBS EXISTS (SELECT FROM technicians WHERE id = :auth_id)",
    "JOBS NOT EXISTS (SELECT FROM notes WHERE job_id = jobs.id AND author_id = :auth_id)",
    "JOBS id IN (SELECT job_id FROM notes WHERE author_id = :auth_id OR revision = 1)",
    "JOBS priority = 1 OR id IN (SELECT job_id FROM notes WHERE author_id = :auth_id)",
    "JOBS status IN (SELECT status FROM jobs WHERE technician_id = :auth_id)",
    "SELECT j.id FROM jobs j LEFT JOIN sites s ON s.id = j.site_id AND s.region_id = :auth_region",
    "SELECT id, :auth_id AS viewer FROM jobs",
    "UPDATE jobs SET technician_id = :auth_id WHERE id = :id",
    "UPDATE jobs SET title = '' FROM technicians t WHERE jobs.id = :id AND t.id = :auth_id",
    "DELETE FROM jobs WHERE id = :id AND EXISTS (SELECT count(*) FROM notes WHERE job_id = :id AND author_id = :auth_id)",
    "INSERT INTO job_tasks (id, job_id, step_number) SELECT :id, :job, count(*) FROM jobs WHERE id = :job AND depot_id = :auth_depot",
    "INSERT INTO job_tasks (id, job_id) SELECT :id, :job FROM jobs WHERE id = :job AND depot_id = :auth_depot ORDER BY count(*)",
    "DELETE FROM notes WHERE id = :note AND author_id = :auth_id; DELETE FROM jobs WHERE id = :job",
];

fn expand_case(case: &str) -> String {
    case.replace("JOBS", "SELECT id FROM jobs WHERE")
}

#[test]
fn restricted_definitions_are_accepted() {
    let schema = get_wicklow_schema();
    for case in RESTRICTED {
        expect_catalog(compile_definition(&schema, &expand_case(case)), case);
    }
}

#[test]
fn unrestricted_definitions_need_the_public_mark() {
    let schema = get_wicklow_schema();
    for case in UNRESTRICTED {
        let compilation = compile_definition(&schema, &expand_case(case));
        assert!(compilation.catalog.is_none(), "{case}");
        assert!(compilation.diagnostics[0].message.contains("no claim restricts"), "{case}");
        expect_catalog(compile_public(&schema, &expand_case(case)), case);
    }
}

#[test]
fn public_mark_after_a_statement_does_not_apply_to_it() {
    let sql = "SELECT id FROM jobs;\n-- access: public";
    assert!(compile_definition(&get_wicklow_schema(), sql).catalog.is_none());
}
