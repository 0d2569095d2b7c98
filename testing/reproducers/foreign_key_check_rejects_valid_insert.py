"""An insert whose trigger subtracts from a shared stock is applied after one whose trigger has done nothing.

Control: there is no foreign key.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE parts (id int PRIMARY KEY, stock int NOT NULL);
INSERT INTO parts VALUES (1, 100), (2, 100);
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, part_id int REFERENCES parts, used_count int NOT NULL);
CREATE FUNCTION take_stock() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.used_count > 0 THEN UPDATE parts SET stock = stock - NEW.used_count WHERE id = NEW.part_id; END IF;
    RETURN NEW; END $$;
CREATE TRIGGER take_stock AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION take_stock();
"""
QUERIES = {"jobs": "SELECT id, part_id, used_count FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"log_job": "-- unrestricted: jobs.part_id\nINSERT INTO jobs VALUES (:id, :auth_owner_id, :part_id, :used_count)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA if has_trigger else SCHEMA.replace(" REFERENCES parts", ""), QUERIES,
                  MUTATIONS if has_trigger else {"log_job": MUTATIONS["log_job"].split("\n")[1]})
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("jobs")
    device.set_online(False)
    cluster.run_sql("INSERT INTO jobs VALUES (50, 2, 2, 1)")
    device.run_mutation("log_job", id=1, part_id=1, used_count=0)
    device.run_mutation("log_job", id=2, part_id=2, used_count=3)
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(codes == [], f"a valid write is rejected, although no earlier one was rejected or skipped a row: {codes}")


run_reproducer(check)
