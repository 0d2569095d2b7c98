"""A write whose function creates a tenant's schema fails its own check for concurrent DDL at every attempt.

It blocks the device's queue without a `blocked_write`.

Control: the function creates no table.
"""

from contextlib import suppress

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE projects (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE documents (id int PRIMARY KEY, body text);
CREATE FUNCTION create_project(project_id int, owner int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO projects VALUES (project_id, owner);
    EXECUTE format('CREATE SCHEMA project_%s', project_id);
    {}
END $$;
"""
TABLE_SQL = "EXECUTE format('CREATE TABLE project_%s.documents (LIKE documents INCLUDING ALL)', project_id);"
QUERIES = {"my_projects": "SELECT id FROM projects WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"create_project": "SELECT create_project(:id, :auth_owner_id)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(TABLE_SQL if has_trigger else ""), QUERIES, MUTATIONS)
    device = cluster.open_device("my_projects")
    device.run_mutation("create_project", id=1)
    with suppress(AssertionError):
        device.wait_until_settled()
    status = device.get_status()
    require_promise(device.get_ids("my_projects") == [1],
                    f"a valid write is never applied; blocked_write is {status['blocked_write']}, last_error is {status['last_error']}")


run_reproducer(check)
