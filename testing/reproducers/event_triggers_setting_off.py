"""With PostgreSQL 18's event_triggers = off, nodes notice DDL that was undone, as they do without the event triggers.

Control: the triggers are disabled with ALTER EVENT TRIGGER instead.
"""


from database_support import require_settled
from harness import run_reproducer, use_newest_postgres

SCHEMA = """
CREATE TABLE jobs (id bigint, year int, owner_id int NOT NULL, title text NOT NULL, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
CREATE INDEX ON jobs (owner_id);
CREATE TABLE jobs_2026 PARTITION OF jobs FOR VALUES IN (2026);
INSERT INTO jobs VALUES (1, 2026, 1, 'job'), (2, 2026, 1, 'job');
"""
QUERIES = {"jobs": "SELECT id, year, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id, year"}
MUTATIONS = {"rename_job": "UPDATE jobs SET title = :title WHERE id = :id AND year = :year AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA, event_triggers="off" if has_trigger else "on")
    cluster.deploy_application(QUERIES, MUTATIONS)
    if not has_trigger:
        cluster.run_sql("SELECT format('ALTER EVENT TRIGGER %I DISABLE', evtname) FROM pg_event_trigger \\gexec")
    try:
        cluster.start_node(audit_interval_ms=0)
    except AssertionError as error:
        if "event_triggers" not in str(error):
            raise
        return "(the node refuses the setting)"
    device = cluster.open_device("jobs")
    cluster.run_sql("""BEGIN; ALTER TABLE jobs DETACH PARTITION jobs_2026; DELETE FROM jobs_2026 WHERE id = 1;
                       ALTER TABLE jobs ATTACH PARTITION jobs_2026 FOR VALUES IN (2026); COMMIT""")
    require_settled(device, is_error_allowed=has_trigger)


use_newest_postgres()
run_reproducer(check)
