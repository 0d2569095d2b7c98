"""Regression test: a pending write stores the claim of its push if a trigger computes its history table's name, or populates a variable from the claims.

No name comes from a row. Control: a claim changes that nothing reads.
"""

from access_support import create_token, wait_for_verdicts
from harness import require_promise, run_reproducer

CLAIMS = "current_setting('request.jwt.claims')::json"
DEFAULT_SQL = f"DEFAULT ({CLAIMS} ->> 'depot_id')::int"
INSERT_SQL = "EXECUTE format('INSERT INTO {}%I DEFAULT VALUES', {})"
# By table: its history table, and the statement of its trigger.
CASES = {
    "jobs": ("history.jobs_v", INSERT_SQL.format("history.", "TG_TABLE_NAME || '_v'")),
    "visits": ("history.visits", INSERT_SQL.format("history.", "TG_TABLE_NAME")),
    "notes": ('"notesHistory"', INSERT_SQL.format("", "TG_TABLE_NAME || 'History'")),
    "photos": ("audit_photos", INSERT_SQL.format("", "concat('audit_', TG_TABLE_NAME)")),
    "parts": ("charges", f"INSERT INTO charges SELECT * FROM json_populate_record(own_claims, {CLAIMS})"),
}
SCHEMA = "CREATE SCHEMA history; CREATE TYPE token AS (depot_id int);" + "".join(f"""
CREATE TABLE {table} (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE {history_table} (depot_id int {DEFAULT_SQL * (table != "parts")});
CREATE FUNCTION record_{table}() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE own_claims token; BEGIN {statement}; RETURN NULL; END $$;
CREATE TRIGGER record AFTER INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION record_{table}();
""" for table, (history_table, statement) in CASES.items())


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {}, {table: f"INSERT INTO {table} (id, owner_id) VALUES (:id, :auth_owner_id)" for table in CASES})
    device = cluster.open_device(options=("--catalog", cluster.export_catalog()), token=create_token(cluster, "user1", owner_id=1, depot_id=3, shift=1))
    device.run_mutation("jobs", id=0)
    assert not wait_for_verdicts(device)
    device.set_online(False)
    for table in CASES:
        device.run_mutation(table, id=1)
    device.send_request("set_token", token=create_token(cluster, "user1", owner_id=1, depot_id=3 + has_trigger, shift=2))
    device.set_online(True)
    wait_for_verdicts(device)
    tables = [own for own, _ in CASES.values() if cluster.run_sql(f"SELECT 1 FROM {own} WHERE depot_id = 4")]
    require_promise(not tables, f"writes from depot 3 are recorded for depot 4 in {tables}")


run_reproducer(check)
