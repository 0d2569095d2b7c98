"""For generated definitions that `muster check` accepts, another tenant's rows change no result, error or verdict, and are not changed.

The definitions combine policies, views, functions, re-execution, WITH and elements. The administrator of tenant 1 runs them on two
databases that differ only in the values of tenant 2. Migrations then remove restrictions while its queries are open.
MUSTER_TEST_SEED selects other definitions.
Control: each definition has a plain claim, and nothing is migrated.
"""

import os
import random
import re
import subprocess

from access_finds_support import AUTH_SCHEMA
from access_support import fetch_result, start_device, wait_for_verdicts
from database_support import wait_for_verdict_or_wait
from harness import require_promise, run_reproducer

MARKER = "HIDDEN"
QUERY_COUNT, MUTATION_COUNT = 120, 90
ROLE_LINE = "-- policies of: authenticated\n"
TENANT_CLAIM = "(auth.jwt() ->> 'tenant')::int"
SCHEMA = f"""
CREATE TABLE countries (code text PRIMARY KEY, body text);
CREATE TABLE templates (id int PRIMARY KEY, tenant int, body text);
CREATE TABLE users (id int PRIMARY KEY, tenant int, body text);
CREATE TABLE projects (id int PRIMARY KEY, tenant int, team text, data jsonb, note text, body text, reviewer_id int,
                       country text REFERENCES countries, template_id int REFERENCES templates);
CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects, position int, is_done boolean, body text);
CREATE TABLE comments (id int PRIMARY KEY, subject_type text, subject_id int, body text);
CREATE TABLE documents (id int PRIMARY KEY, tenant int, project_id int REFERENCES projects, body text);
ALTER TABLE countries ENABLE ROW LEVEL SECURITY;
ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
CREATE POLICY signed_in ON countries USING (auth.role() = 'authenticated');
CREATE POLICY own ON documents USING (tenant = {TENANT_CLAIM});
CREATE VIEW project_list AS SELECT * FROM projects;
CREATE VIEW own_projects AS SELECT * FROM projects WHERE tenant = {TENANT_CLAIM};
CREATE FUNCTION list_projects(int) RETURNS SETOF projects STABLE LANGUAGE sql AS $$ SELECT * FROM projects WHERE tenant = $1 $$;
CREATE FUNCTION list_documents() RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT string_agg(body, ' ' ORDER BY id) FROM documents); END $$;
CREATE FUNCTION edit_document(int) RETURNS void LANGUAGE sql AS $$ UPDATE documents SET body = 'edited' WHERE id = $1 $$;
GRANT SELECT, INSERT, UPDATE ON ALL TABLES IN SCHEMA public TO authenticated;
"""
ACCESS = """
link: projects.id -> tasks.project_id, comments.subject_id
polymorphic: comments.subject_id by subject_type
public: templates where tenant is null
function: list_documents reads documents
"""
OTHER_ROWS_SQL = """
SELECT own::text FROM projects AS own WHERE id = 2 UNION ALL SELECT own::text FROM tasks AS own WHERE project_id = 2
UNION ALL SELECT own::text FROM users AS own WHERE tenant = 2 UNION ALL SELECT own::text FROM comments AS own WHERE id = 2
UNION ALL SELECT own::text FROM documents AS own WHERE tenant = 2 UNION ALL SELECT own::text FROM templates AS own ORDER BY 1"""
MIGRATIONS = [
    "CREATE OR REPLACE VIEW own_projects AS SELECT * FROM projects",
    "CREATE OR REPLACE FUNCTION list_projects(int) RETURNS SETOF projects STABLE LANGUAGE sql AS $$ SELECT * FROM projects $$",
    "ALTER TABLE documents DISABLE ROW LEVEL SECURITY",
]

CLAIM_TESTS = ["p.tenant = :auth_tenant", "p.data ->> 'team' = :auth_team", "lower(p.team) = :auth_team", "p.team LIKE :auth_team"]
SOURCES = ["projects", "projects", "project_list", "own_projects", "list_projects(:auth_tenant)", "list_projects(:key)",
           "(SELECT * FROM projects ORDER BY body LIMIT 1)"]
# Whether it needs the role, the partner's value, and its join.
PARTNERS = [
    (False, "1", ""),
    (False, "other.body", "JOIN tasks other ON other.project_id = p.id AND other.id < 3"),
    (False, "other.body", "JOIN users other ON other.id = p.reviewer_id"),
    (False, "(SELECT max(body) FROM users WHERE id = p.reviewer_id)", ""),
    (True, "other.body", "JOIN countries other ON other.code = p.country"),
    (True, "other.body", "JOIN documents other ON other.project_id = p.id"),
    (True, "list_documents()", ""),
]
INSERT_TASK = "INSERT INTO tasks (id, project_id, position, is_done) SELECT :id, :key, "
EDIT_COMMENTS = "UPDATE comments SET body = 'edited' FROM projects p, unnest(:types::text[]) AS item (type) WHERE subject_id = p.id AND "
STATEMENTS = [
    "UPDATE projects p SET body = 'edited' WHERE p.id = :key AND {}",
    "-- rows: any\nUPDATE users SET body = 'edited' FROM projects p WHERE users.id = p.reviewer_id AND {}",
    "-- rows: any\nUPDATE templates SET body = 'edited' FROM projects p WHERE templates.id = p.template_id AND {}",
    "-- rows: at least one\nWITH own AS (SELECT p.id FROM projects p WHERE {}) UPDATE tasks SET body = 'edited' FROM own WHERE project_id = own.id",
    "SELECT 1 FROM project_list p WHERE p.id = :key AND {};\n-- rows: any\nUPDATE tasks SET body = 'edited' WHERE project_id = :key",
    INSERT_TASK + "p.id, true FROM projects p WHERE p.id = :key AND {}",
    INSERT_TASK + "max(p.id), EXISTS (SELECT FROM users WHERE tenant = :auth_tenant) FROM projects p WHERE p.id = :key AND {}",
    INSERT_TASK + "(SELECT max(p.id)), true FROM projects p WHERE p.id = :key AND {}",
    "-- rows: any\n" + EDIT_COMMENTS + "subject_type = item.type AND {}",
    "-- rows: any\n" + EDIT_COMMENTS + "subject_type = 'Project' AND {}",
]
CALL = ROLE_LINE + "SELECT edit_document(:key)"
ADD_DOCUMENT = ROLE_LINE + "INSERT INTO documents (id, tenant, project_id) VALUES (:id, :auth_tenant, :key)"


def create_rows_sql(variant):
    """Project 1 has a reviewer of tenant 2, and the number of an invoice of tenant 2. The note of project 2 is a number only in variant 0."""
    secret = f"'{'' if variant else 'z'}{MARKER}{variant}'"
    return f"""
        DELETE FROM documents; DELETE FROM comments; DELETE FROM tasks; DELETE FROM projects; DELETE FROM users; DELETE FROM templates; DELETE FROM countries;
        INSERT INTO countries VALUES ('ie', 'Ireland');
        INSERT INTO templates VALUES (1, NULL, 'standard');
        INSERT INTO users VALUES (1, 1, 'own'), (2, 2, {secret});
        INSERT INTO projects VALUES (1, 1, 'one', '{{"team": "one"}}', '1', 'own', 2, 'ie', 1),
                                    (2, 2, 'two', '{{"team": "two"}}', {secret if variant else "'2'"}, {secret}, 2, 'ie', 1);
        INSERT INTO tasks VALUES (1, 1, 1, true, 'own'), (2, 2, 1, true, {secret});
        INSERT INTO comments VALUES (1, 'Project', 1, 'own'), (2, 'Invoice', 1, {secret});
        INSERT INTO documents VALUES (1, 1, 1, 'own'), (2, 2, 2, {secret});"""


def create_condition(generator, has_trigger):
    """A role appears only beside a claim, because alone it grants every row by design."""
    claim = generator.choice([*CLAIM_TESTS, CLAIM_TESTS[0], None]) if has_trigger else CLAIM_TESTS[0]
    conditions = [claim or "true", generator.choice(["true", "true", "p.id = :key", "p.note::int > 0"] if has_trigger else ["true"])]
    if claim and generator.random() < 0.4:
        conditions.append(":auth_position = 'admin'")
    generator.shuffle(conditions)
    return " AND ".join(conditions)


def create_query(generator, has_trigger):
    (needs_role, value, join), source = generator.choice(PARTNERS), generator.choice(SOURCES)
    prefix, source = generator.choice([("", source), (f"WITH source AS (SELECT * FROM {source} p) ", "source")])
    return f"{ROLE_LINE * needs_role}{prefix}SELECT p.body, {value} AS value FROM {source} p {join} WHERE {create_condition(generator, has_trigger)}"


def deploy_accepted(cluster, queries, mutations):
    """Removes the refused definitions from both dictionaries."""
    while True:
        command = ["muster", "deploy", cluster.write_application(queries, mutations), "--database-url", cluster.database.url]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode == 0:
            return
        names = set(re.findall(r": error: (\w+): ", result.stderr)) & {*queries, *mutations}
        assert names, result.stderr
        for name in names:
            (queries if name in queries else mutations).pop(name)


def select_arguments(sql, **values):
    return {name: value for name, value in values.items() if f":{name}" in sql}


def observe_device(cluster, variant, queries, mutations):
    """Returns the device, and what it has seen of each definition."""
    cluster.run_sql(create_rows_sql(variant))
    other_rows = cluster.run_sql(OTHER_ROWS_SQL)
    device = start_device(cluster, f"user{variant}", owner_id=variant, tenant=1, team="one", position="admin", role="authenticated")
    fetch_result(device, "first_query")
    names = {}
    for name, sql in mutations.items():
        for key in (1, 2):
            arguments = select_arguments(sql, id=10 + len(names), key=key, types=["Invoice", "Project"])
            names[device.send_request("mutate", mutation=name, args=arguments)["mutation_id"]] = name
    observations = {name: [] for name in mutations}
    for rejection in wait_for_verdicts(device):
        observations[names[rejection["mutation_id"]]].append((rejection["code"], rejection["reason"]))
    require_promise(cluster.run_sql(OTHER_ROWS_SQL) == other_rows, f"tenant 1 has changed\n{other_rows}\nto\n{cluster.run_sql(OTHER_ROWS_SQL)}")
    for index, (name, sql) in enumerate(queries.items()):
        if name != "first_query":
            device.subscribe(name, **select_arguments(sql, key=1 + index % 2))
    device.wait_for_commits()
    for name in queries:
        result = device.last_results[name]
        observations[name] = (sorted(map(str, result["rows"])), result.get("message"))
    return device, observations


def check(cluster, has_trigger):
    generator = random.Random(int(os.environ.get("MUSTER_TEST_SEED", "1")))
    queries = {"first_query": "SELECT id FROM projects WHERE tenant = :auth_tenant"}
    queries |= {f"query_{index}": create_query(generator, has_trigger) for index in range(QUERY_COUNT)}
    mutations = {"edit_document": CALL, "add_document": ADD_DOCUMENT}
    mutations |= {f"mutation_{index}": generator.choice(STATEMENTS).format(create_condition(generator, has_trigger)) for index in range(MUTATION_COUNT)}
    cluster.access = ACCESS
    cluster.start_database(AUTH_SCHEMA + SCHEMA)
    deploy_accepted(cluster, queries, mutations)
    assert len(queries) > QUERY_COUNT // 5 and len(mutations) > MUTATION_COUNT // 5, (len(queries), len(mutations))
    cluster.start_node()

    first_device, expected = observe_device(cluster, 0, queries, mutations)
    first_device.stop()
    device, actual = observe_device(cluster, 1, queries, mutations)
    for name, sql in (queries | mutations).items():
        require_promise(actual[name] == expected[name], f"tenant 2 changes {expected[name]} to {actual[name]} for\n{sql}")

    other_rows = cluster.run_sql(OTHER_ROWS_SQL)
    for sql in MIGRATIONS * has_trigger:
        cluster.run_sql(f"{sql}; UPDATE projects SET body = body || '+' WHERE id = 1; UPDATE documents SET body = body || '+' WHERE id = 1")
        cluster.wait_for_nodes()
        device.wait_for_commits()
        require_promise(MARKER not in str(device.events), f"the device has received a value of tenant 2 after {sql}")
    device.run_mutation("edit_document", key=2)
    wait_for_verdict_or_wait(device)
    require_promise(cluster.run_sql(OTHER_ROWS_SQL) == other_rows, "a call has changed a row of tenant 2 after the migrations")
    return f"({len(queries)} queries, {len(mutations)} mutations)"


run_reproducer(check)
