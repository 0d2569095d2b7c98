"""P1, WR7: a WITH query updates a row with an old value under a NOT VALID constraint of a domain, as it does in psql.

The statement neither assigns nor returns that column. Control: the old value is valid.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE DOMAIN phone AS text;
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status text, contact phone);
CREATE TABLE history (id int PRIMARY KEY, owner_id int NOT NULL, status text);
INSERT INTO jobs VALUES (1, 1, 'open', 'ask at the gate'), (2, 1, 'open', '+353');
ALTER DOMAIN phone ADD CHECK (VALUE LIKE '+%') NOT VALID;
"""
QUERIES = {"jobs": "SELECT id, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_status": f"""WITH job AS (UPDATE jobs SET status = :status {OWN_ROW} RETURNING status)
    INSERT INTO history SELECT :history_id, :auth_owner_id, status FROM job"""}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("jobs")
    device.set_online(False)
    device.run_mutation("set_status", id=1 if has_trigger else 2, status="done", history_id=1)
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(codes == [], f"a write that psql applies is rejected: {codes}")


run_reproducer(check)
