"""Regression test: while another job creates unrelated tables in quick succession, inserts with a generated key are hardly ever applied.

The database also has an unrelated function with `WHEN OTHERS`.

Control: that job creates temporary tables.
"""

from contextlib import suppress

from harness import require_promise, run_reproducer

WRITE_COUNT = 100
SCHEMA = """
CREATE TABLE jobs (id serial PRIMARY KEY, owner_id int NOT NULL);
CREATE FUNCTION parse_integer(content text) RETURNS int LANGUAGE plpgsql AS $$
BEGIN RETURN content::int; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
"""
QUERIES = {"my_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"create_job": "INSERT INTO jobs (owner_id) VALUES (:auth_owner_id)"}
STAGING_SQL = "DO $$ BEGIN LOOP CREATE {} TABLE staging (id int); COMMIT; PERFORM pg_sleep(0.01); DROP TABLE staging; END LOOP; END $$"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_jobs")
    device.set_online(False)
    for _ in range(WRITE_COUNT):
        device.run_mutation("create_job")
    cluster.database.open_session().send_sql(STAGING_SQL.format("UNLOGGED" if has_trigger else "TEMPORARY"))
    device.set_online(True)
    with suppress(AssertionError):
        device.wait_until_settled(timeout_s=60)
    status = device.get_status()
    require_promise(not status["pending_write_count"],
                    f"{status['pending_write_count']} writes are pending after 60 s; blocked_write is {status['blocked_write']}")


run_reproducer(check)
