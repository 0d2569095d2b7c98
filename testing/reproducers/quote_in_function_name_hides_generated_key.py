"""Regression test: after a restore, a pending edit changes the row that has got its key again, if the name of the key's function has a double quote.

Control: the name has none.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_with_other_writer

SCHEMA = """
CREATE SEQUENCE numbers;
CREATE FUNCTION {0}() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN nextval('public.numbers'); END$$;
CREATE TABLE jobs (id bigint PRIMARY KEY DEFAULT {0}(), owner_id int NOT NULL, title text)"""
QUERIES = {"my_jobs": "SELECT id, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"rename_job": "UPDATE jobs SET title = :title WHERE id = :id AND owner_id = :auth_owner_id"}
INSERT_SQL = "INSERT INTO jobs (owner_id, title) VALUES (1, '{}')"


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format('"next ""job"" id"' if has_trigger else '"next job id"'), QUERIES, MUTATIONS)
    backup_directory = create_base_backup(cluster)
    cluster.run_sql(INSERT_SQL.format("lost"))
    device = cluster.open_device("my_jobs")
    device.set_online(False)
    device.run_mutation("rename_job", id=1, title="edited")
    restore_with_other_writer(cluster, backup_directory, device, INSERT_SQL.format("other"))
    require_promise(cluster.run_sql("SELECT title FROM jobs") == "other", "the edit has changed another row")


run_reproducer(check)
