"""DW3: a write in doubt is applied if only its own device has ever changed its rows.

Each line's trigger adds to its job's total, and the second line is invalid.
Control: the second line is valid.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, total int NOT NULL);
INSERT INTO jobs VALUES (1, 1, 0);
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, job_id int NOT NULL REFERENCES jobs, amount int CHECK (amount > 0));
CREATE FUNCTION add_amount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE jobs SET total = total + NEW.amount WHERE id = NEW.job_id; RETURN NEW; END $$;
CREATE TRIGGER add_amount AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION add_amount();
"""
QUERIES = {"jobs": "SELECT id, total FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_line": "INSERT INTO lines VALUES (:id, :auth_owner_id, 1, :amount)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("jobs")
    device.set_online(False)
    for line_id, amount in enumerate([10, 0 if has_trigger else 20, 30, 40]):
        device.run_mutation("add_line", id=line_id, amount=amount)
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(codes == ["23514"] * has_trigger, f"a valid write is rejected, although the device is the only writer: {codes}")


run_reproducer(check)
