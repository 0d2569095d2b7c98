"""`current_date` follows ALTER DATABASE ... SET timezone while the node runs.

The two zones are 25 hours apart, so their dates always differ.

Control: the time zone changes before the node starts.
"""


from database_support import require_settled
from harness import run_reproducer

SCHEMA = """
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, due_on date NOT NULL, note text);
CREATE INDEX ON jobs (owner_id);
INSERT INTO jobs SELECT n, 1, current_date + n - 4 FROM generate_series(1, 7) n;
ALTER DATABASE postgres SET timezone = 'Pacific/Pago_Pago';
"""
QUERIES = {"jobs_today": "SELECT id, due_on FROM jobs WHERE owner_id = :auth_owner_id AND due_on = current_date ORDER BY id"}
MUTATIONS = {"set_note": "UPDATE jobs SET note = :note WHERE id = :id AND owner_id = :auth_owner_id"}
NEW_TIME_ZONE = "Pacific/Kiritimati"
CHANGE_SQL = f"ALTER DATABASE postgres SET timezone = '{NEW_TIME_ZONE}'"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA + ("" if has_trigger else CHANGE_SQL))
    cluster.deploy_application(QUERIES, MUTATIONS)
    cluster.start_node()
    cluster.run_sql(CHANGE_SQL)
    cluster.deploy_application()
    cluster.wait_for_nodes()
    # The harness runs its oracle in UTC, so the oracle's SQL names the database's time zone.
    cluster.queries = {"jobs_today": QUERIES["jobs_today"].replace("current_date", f"date(now() AT TIME ZONE '{NEW_TIME_ZONE}')")}
    device = cluster.open_device()
    device.subscribe("jobs_today")
    require_settled(device, is_error_allowed=has_trigger)


run_reproducer(check)
