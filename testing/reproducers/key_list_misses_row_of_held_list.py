"""P3, WR1: a write by a list of keys shows on each listed row that a held list shows, also if an earlier edit of that row was rejected.

Control: that edit is accepted.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, minutes int NOT NULL DEFAULT 0, version int NOT NULL DEFAULT 1);
CREATE TABLE counters (id int PRIMARY KEY, owner_id int NOT NULL, total int); INSERT INTO counters VALUES (1, 1, 0);
CREATE FUNCTION count_visit(owner int) RETURNS void LANGUAGE sql AS 'UPDATE counters SET total = total + 1 WHERE owner_id = owner';
INSERT INTO jobs SELECT n, 1 FROM generate_series(1, 4) n"""
QUERIES = {"jobs": "SELECT id, minutes, version FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id",
           "counters": "SELECT id, total FROM counters WHERE owner_id = :auth_owner_id ORDER BY id"}
OWN = "owner_id = :auth_owner_id"
MUTATIONS = {
    "edit": f"UPDATE jobs SET minutes = 1, version = version + 1 WHERE id = :id AND {OWN} AND version = :version",
    "count_visit": "SELECT count_visit(:auth_owner_id)",
    "log_all": f"-- rows: all\nUPDATE jobs SET minutes = minutes + 100 WHERE id = ANY (:ids) AND {OWN}",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device, session = cluster.open_device(*QUERIES), cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM counters FOR UPDATE")
    device.set_online(False)
    device.run_mutation("edit", id=1, version=0 if has_trigger else 1)
    device.run_mutation("count_visit")
    cluster.run_sql("UPDATE jobs SET owner_id = 2 WHERE id = 4")
    device.set_online(True)
    device.wait_until_blocked()
    wait_until(lambda: device.get_status()["pending_write_count"] == 1, "the edit is decided")
    device.set_online(False)
    device.run_mutation("log_all", ids=[1, 2])
    device.wait_until_idle()
    rows = device.get_rows("jobs")
    require_promise(all(row["minutes"] >= 100 for row in rows if row["id"] <= 2), f"the write is not shown on every listed row: {rows}")


run_reproducer(check)
