"""A claim on a polymorphic column that `access.conf` does not declare must not return the rows of another type.

Control: the column is declared.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE alerts (id int PRIMARY KEY, subject_type text NOT NULL, subject_id int NOT NULL);
CREATE INDEX ON alerts (subject_type, subject_id);
INSERT INTO alerts VALUES (1, 'User', 1), (2, 'Team', 1);
"""


def check(cluster, has_trigger):
    cluster.access = "" if has_trigger else "polymorphic: alerts.subject_id by subject_type"
    cluster.start_database(SCHEMA)
    if try_deployment(cluster, {"alerts": "SELECT id FROM alerts WHERE subject_id = :auth_user_id ORDER BY id"}, {}):
        return "(refused at deployment)"
    cluster.start_node()
    rows = fetch_result(start_device(cluster, "user1", user_id=1), "alerts")["rows"]
    require_promise({"id": 2} not in rows, f"user 1 reads the alert of team 1: {rows}")


run_reproducer(check, known_failure="reads the alert of team 1")
