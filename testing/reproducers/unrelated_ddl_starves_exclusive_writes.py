"""Regression test: while another job creates unrelated tables in quick succession, inserts with a generated key are hardly ever applied.

The database has a function with `WHEN OTHERS`, which the inserts of notes reach and those of jobs do not.
The script counts the pushes that fail because a table has changed, so it does not depend on the machine's speed.

Control: that job creates temporary tables.
"""

from harness import require_promise, run_reproducer, wait_until

WRITES = ["create_job"] * 500 + ["create_note"] * 100
# A session can fail once, after it has applied a write. The rest is for sessions whose first push applies none.
FAILURE_MARGIN = 20
SCHEMA = """
CREATE TABLE jobs (id serial PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE notes (id serial PRIMARY KEY, owner_id int NOT NULL);
CREATE FUNCTION parse_integer(content text) RETURNS int LANGUAGE plpgsql AS $$
BEGIN RETURN content::int; EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
CREATE FUNCTION check_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM parse_integer(NEW.id::text); RETURN NEW; END $$;
CREATE TRIGGER check_note BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION check_note();
"""
QUERIES = {"my_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {f"create_{name}": f"INSERT INTO {name}s (owner_id) VALUES (:auth_owner_id)" for name in ("job", "note")}
STAGING_SQL = "DO $$ BEGIN LOOP CREATE {} TABLE staging (id int); COMMIT; PERFORM pg_sleep(0.01); DROP TABLE staging; END LOOP; END $$"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_jobs")
    device.set_online(False)
    for mutation in WRITES:
        device.run_mutation(mutation)
    cluster.database.open_session().send_sql(STAGING_SQL.format("UNLOGGED" if has_trigger else "TEMPORARY"))
    device.set_online(True)

    def count_applied_writes():
        failure_count = (cluster.database.directory / "server.log").read_text().count("ERROR:  a column has changed")
        applied_count = int(cluster.run_sql("SELECT (SELECT count(*) FROM jobs) + (SELECT count(*) FROM notes)"))
        require_promise(failure_count <= applied_count + FAILURE_MARGIN, f"{failure_count} pushes have failed for {applied_count} applied writes")
        return applied_count

    while (applied_count := count_applied_writes()) < len(WRITES):
        wait_until(lambda: count_applied_writes() > applied_count, lambda: f"write {applied_count + 1} is applied: {device.get_status()}")
    device.wait_until_settled()
    device.assert_no_rejection()


run_reproducer(check)
