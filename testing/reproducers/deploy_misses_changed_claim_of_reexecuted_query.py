"""`muster deploy --retire-old` retires a re-executed query whose new version has a claim in the place of an argument.

Control: the query sorts by a selected column, so it is not re-executed.
"""

from harness import Device, poll_until, require_promise, run_reproducer
from operator_support import run_muster

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL, amount int NOT NULL);
INSERT INTO jobs VALUES (1, 1, 'own', 10), (2, 2, 'of another user', 20);
"""


def check(cluster, has_trigger):
    sql = "SELECT id, title FROM jobs WHERE owner_id = {} ORDER BY " + ("amount, id" if has_trigger else "id") + " LIMIT 5"
    cluster.start(SCHEMA, {"top_jobs": "-- access: public\n" + sql.format(":owner_id")}, {})
    old_catalog = cluster.export_catalog()
    application = cluster.write_application({"top_jobs": sql.format(":auth_owner_id")}, {})
    output = run_muster(cluster, "deploy", application, "--retire-old")
    assert ("re-executed" in output) == has_trigger, output
    cluster.wait_for_nodes()
    device = Device(cluster, 1, cluster.create_token(1), ["--catalog", old_catalog])
    device.start()
    device.subscribe("top_jobs", owner_id=2)
    assert poll_until(lambda: device.last_results["top_jobs"]["status"] in ("current", "error"), 30)
    require_promise(not device.get_rows("top_jobs"), f"after --retire-old, user 1 has read {device.get_rows('top_jobs')}")


run_reproducer(check)
