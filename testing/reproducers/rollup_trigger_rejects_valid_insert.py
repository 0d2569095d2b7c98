"""An insert whose trigger adds to a shared total is applied after one whose trigger has created another total.

Control: the first total exists, so the trigger updates it.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, day int NOT NULL, minutes int NOT NULL);
CREATE TABLE daily_totals (day int PRIMARY KEY, minutes int NOT NULL);
CREATE FUNCTION add_minutes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO daily_totals VALUES (NEW.day, NEW.minutes) ON CONFLICT (day) DO UPDATE SET minutes = daily_totals.minutes + excluded.minutes;
    RETURN NEW; END $$;
CREATE TRIGGER add_minutes AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION add_minutes();
"""
QUERIES = {"jobs": "SELECT id, day, minutes FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"log_job": "INSERT INTO jobs VALUES (:id, :auth_owner_id, :day, :minutes)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("jobs")
    device.set_online(False)
    cluster.run_sql("INSERT INTO jobs VALUES (50, 2, 2, 10)" + ("" if has_trigger else ", (51, 2, 1, 10)"))
    device.run_mutation("log_job", id=1, day=1, minutes=30)
    device.run_mutation("log_job", id=2, day=2, minutes=45)
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(codes == [], f"a valid write is rejected, although no earlier one was rejected or skipped a row: {codes}")


run_reproducer(check)
