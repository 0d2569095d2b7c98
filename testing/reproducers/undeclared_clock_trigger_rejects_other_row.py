"""After one rejection, an edit of another row that the office has labelled should be applied, also if its `updated_at` trigger is not
declared.

Control: the first write is valid.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL CHECK (status <> ''), title text, label text, updated_at timestamptz);
INSERT INTO jobs VALUES (1, 1, 'open'), (2, 1, 'open');
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION set_updated_at();
"""
QUERIES = {"jobs": "SELECT id, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_status": f"UPDATE jobs SET status = :status {OWN_ROW}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("jobs")
    device.set_online(False)
    cluster.run_sql("UPDATE jobs SET label = 'office' WHERE id = 2")
    device.run_mutation("set_status", id=1, status="" if has_trigger else "done")
    device.run_mutation("set_status", id=2, status="done")
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(codes == ["23514"] * has_trigger, f"the valid edit of another row is rejected: {codes}")


run_reproducer(check, known_failure="is rejected")
