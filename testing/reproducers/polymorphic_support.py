"""Alerts for a user and for a team with the same number."""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise

SCHEMA = """
CREATE TABLE alerts (id int PRIMARY KEY, subject_type text NOT NULL, subject_id int NOT NULL);
INSERT INTO alerts VALUES (1, 'User', 1), (2, 'Team', 1);
"""


def check_alerts(cluster, is_declared, index_sql):
    cluster.access = "polymorphic: alerts.subject_id by subject_type" if is_declared else ""
    cluster.start_database(SCHEMA + index_sql)
    if try_deployment(cluster, {"alerts": "SELECT id FROM alerts WHERE subject_id = :auth_user_id ORDER BY id"}, {}):
        return "(refused at deployment)"
    cluster.start_node()
    rows = fetch_result(start_device(cluster, "user1", user_id=1), "alerts")["rows"]
    require_promise({"id": 2} not in rows, f"user 1 reads the alert of team 1: {rows}")
