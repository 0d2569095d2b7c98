"""Compares what a re-executed result shows of a pending write with what the server applies."""

from harness import require_promise

SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, code text NOT NULL, note text, status %s NOT NULL);
INSERT INTO jobs VALUES (1, 1, 'GAS', NULL, 'open'), (2, 1, 'GAS', NULL, 'open'), (3, 1, 'HVAC', NULL, 'open')"""
OWN = "owner_id = :auth_owner_id"


def check_mutation(cluster, has_trigger, status_type, sql, **arguments):
    part = "ntile(2) OVER (ORDER BY id)" if has_trigger else "1"
    cluster.start(SCHEMA % status_type, {"jobs": f"SELECT id, owner_id, code, note, status, {part} AS part FROM jobs WHERE {OWN} ORDER BY id"}, {"close_jobs": sql})
    device = cluster.open_device("jobs")
    device.set_online(False)
    device.run_mutation("close_jobs", **arguments)
    device.wait_until_idle()
    shown = [row["status"] for row in device.get_rows("jobs")]
    device.set_online(True)
    device.wait_until_settled()
    expected = [row["status"] for row in device.get_rows("jobs")]
    require_promise(shown == expected, f"the device showed the statuses {shown}; the server applied {expected}")
