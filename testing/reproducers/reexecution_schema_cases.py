"""QU12 and P4 for re-executed queries under migrations and deployments. docs/reexecuted-queries.md has the rules.

Control: each case omits its migration.
"""

import os

from database_support import require_settled, require_within
from harness import Node, require_promise, run_cases, run_command, start_process, wait_until
from operator_support import run_muster

SCHEMA = """
CREATE SCHEMA overrides;
ALTER DATABASE postgres SET search_path = overrides, public;
CREATE TABLE public.teams (id int PRIMARY KEY);
CREATE TABLE public.members (team_id int REFERENCES public.teams, user_id int, note text, PRIMARY KEY (user_id, team_id));
CREATE TABLE public.documents (id int PRIMARY KEY, team_id int NOT NULL REFERENCES public.teams, owner_id int NOT NULL, title varchar(20), size int);
CREATE TABLE public.holds (document_id int PRIMARY KEY REFERENCES public.documents);
INSERT INTO public.teams VALUES (1), (2);
INSERT INTO public.members VALUES (1, 1), (2, 2);
INSERT INTO public.documents VALUES (1, 1, 1, 'own', 1), (2, 2, 2, 'secret', 1), (3, 1, 1, 'own', 2);
CREATE VIEW public.document_list AS SELECT id, owner_id, title FROM public.documents;
CREATE FUNCTION public.list_documents(viewer_id int) RETURNS TABLE (id int, title text) STABLE LANGUAGE sql AS $$
    SELECT d.id, d.title FROM documents d WHERE EXISTS (SELECT FROM members WHERE team_id = d.team_id AND user_id = viewer_id) $$;
CREATE FUNCTION public.list_own(viewer_id int) RETURNS SETOF public.documents STABLE LANGUAGE sql AS 'SELECT * FROM documents WHERE owner_id = $1';
"""
ACCESS = "link: teams.id -> documents.team_id\nlink: documents.id -> holds.document_id"
OWN = "owner_id = :auth_owner_id"
QUERIES = {"shared": "SELECT id, title FROM list_documents(:auth_owner_id) ORDER BY id",
           "rows": "SELECT id, to_jsonb(own) - 'id' ->> 'color' AS color FROM list_own(:auth_owner_id) AS own ORDER BY id",
           "half": f"SELECT (sum(size) / 2)::text AS half, max(title) AS title FROM documents WHERE {OWN}",
           "list": f"SELECT * FROM document_list WHERE {OWN} ORDER BY id"}


def start_application(cluster, queries):
    cluster.access = ACCESS
    cluster.start(SCHEMA, queries, {})
    return cluster.open_device(*queries, options=("--catalog", cluster.export_catalog()))


def require_error(device, query, text):
    require_within(lambda: text in device.last_results[query].get("message", ""), lambda: f"{query} is {device.last_results[query]}")


def require_rows(device, query, expected_rows):
    require_within(lambda: (device.last_results[query]["status"], device.get_rows(query)) == ("current", expected_rows),
                   lambda: f"{query} is {device.last_results[query]}")


def check_capture(cluster, has_trigger, migration):
    device = start_application(cluster, {"shared": QUERIES["shared"]})
    cluster.run_sql(f"{migration * has_trigger}; UPDATE public.documents SET title = 'edited' WHERE id = 1")
    require_error(device, "shared", "what a name in the body of public.list_documents(integer) refers to") if has_trigger else require_settled(device)
    require_promise("secret" not in str(device.events), f"the device has another owner's row: {device.last_results}")


def added_column_captures_parameter(cluster, has_trigger):
    check_capture(cluster, has_trigger, "ALTER TABLE members ADD viewer_id int GENERATED ALWAYS AS (user_id) STORED")


def new_view_captures_table(cluster, has_trigger):
    check_capture(cluster, has_trigger, "CREATE VIEW overrides.members AS SELECT id AS team_id, 1 AS user_id FROM teams")


def harmless_migrations_keep_queries(cluster, has_trigger):
    device = start_application(cluster, QUERIES)
    if has_trigger:
        cluster.run_sql("""ALTER TABLE documents ADD color text; ALTER TABLE members DROP note; ALTER TABLE documents ALTER size TYPE bigint;
                           CREATE TABLE folders (id int); CREATE FUNCTION get_one() RETURNS int RETURN 1""")
        cluster.wait_for_nodes()
        device.wait_for_commits()
        cluster.run_sql("UPDATE documents SET color = 'red'")
    require_settled(device)
    require_promise("'error'" not in str(device.events), f"a query has failed: {device.events}")


def widened_sum_is_not_rounded(cluster, has_trigger):
    device = start_application(cluster, {"half": f"SELECT sum(size) / 2 AS half FROM documents WHERE {OWN}"})
    cluster.run_sql("ALTER TABLE documents ALTER size TYPE bigint" * has_trigger + ";")
    require_error(device, "half", "not valid for its type") if has_trigger else require_settled(device)


def installed_version_follows_new_table(cluster, has_trigger):
    device = start_application(cluster, {"list": QUERIES["list"]})
    if has_trigger:
        cluster.run_sql("""CREATE OR REPLACE VIEW public.document_list AS
                           SELECT id, owner_id, title, size FROM documents WHERE NOT EXISTS (SELECT FROM holds WHERE document_id = id)""")
        require_error(device, "list", "run muster deploy")
    run_muster(cluster, "deploy", cluster.write_application({"other": f"SELECT id FROM documents WHERE {OWN}"}, {}), "--keep-old")
    rows = [{"id": row_id, "owner_id": 1, "title": "own"} for row_id in (1, 3)]
    require_rows(device, "list", rows)
    cluster.run_sql("INSERT INTO holds VALUES (3)")
    require_rows(device, "list", rows[:1] if has_trigger else rows)


def installed_version_that_leaks_is_refused(cluster, has_trigger):
    device = start_application(cluster, {"list": QUERIES["list"]})
    if has_trigger:
        cluster.run_sql("CREATE OR REPLACE VIEW public.document_list AS SELECT id, owner_id, (SELECT title FROM documents WHERE id = 2) FROM documents")
    run_muster(cluster, "deploy", cluster.write_application({"other": f"SELECT id FROM documents WHERE {OWN}"}, {}), "--keep-old")
    require_error(device, "list", "a deployment has refused this version") if has_trigger else require_settled(device)
    require_promise("secret" not in str(device.events), f"the device has another owner's row: {device.last_results}")


def nodes_of_both_releases_serve_an_upgrade(cluster, has_trigger):
    """The query `rows` gets another plan, because it reads whole rows."""
    program = os.environ["MUSTER_RELEASE_0_4"] if has_trigger else "muster"
    cluster.access, cluster.queries = ACCESS, QUERIES
    cluster.start_database(SCHEMA)
    application, catalog_path = cluster.write_application(QUERIES, {}), cluster.directory / "installed.json"
    run_command(program, "deploy", application, "--database-url", cluster.database.url)
    catalog_path.write_text(cluster.run_sql("SELECT content FROM muster.catalogs"))
    node = Node(cluster, cluster.database.url, {})
    cluster.nodes.append(node)
    with open(node.log_path, "a") as log_file:
        node.process = start_process(cluster.stack, program, "serve", "--config", node.directory / "muster.toml", stdout=log_file, stderr=log_file)
    wait_until(node.is_ready, "the node is ready")
    devices = [cluster.open_device(*QUERIES, options=("--catalog", catalog_path))]
    run_muster(cluster, "deploy", application)
    cluster.wait_for_nodes()
    devices.append(cluster.open_device(*QUERIES))
    cluster.run_sql("UPDATE documents SET title = 'edited'")
    for device in devices:
        require_settled(device)
    node.stop()
    node.start()
    cluster.run_sql("ALTER TABLE documents ADD color text")
    cluster.wait_for_nodes()
    for device in devices:
        device.wait_for_commits()
    cluster.run_sql("UPDATE documents SET color = 'red'")
    for device in devices:
        require_settled(device)


run_cases(added_column_captures_parameter, new_view_captures_table, harmless_migrations_keep_queries, widened_sum_is_not_rounded,
          installed_version_follows_new_table, installed_version_that_leaks_is_refused, nodes_of_both_releases_serve_an_upgrade)
