"""WR11: a write is rejected if a default stores a changed claim in a row whose `timestamptz(0)` key is rounded.

Control: the time is a whole second.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE readings (owner_id int, taken_at timestamptz(0), value int NOT NULL, PRIMARY KEY (owner_id, taken_at),
                       depot_id int DEFAULT (current_setting('request.jwt.claims')::jsonb ->> 'depot_id')::int);
"""
QUERIES = {"readings": "SELECT taken_at, depot_id FROM readings WHERE owner_id = :auth_owner_id ORDER BY taken_at"}
MUTATIONS = {"log_reading": "INSERT INTO readings (owner_id, taken_at, value) VALUES (:auth_owner_id, :taken_at, :value)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("readings", token=cluster.create_token(1, extra_claims=("--claim", "depot_id=3")))
    device.set_online(False)
    device.run_mutation("log_reading", taken_at="2030-01-01T10:00:00.4Z" if has_trigger else "2030-01-01T10:00:00Z", value=7)
    device.send_request("set_token", token=cluster.create_token(1, extra_claims=("--claim", "depot_id=4")))
    device.set_online(True)
    device.wait_until_settled()
    codes = [rejection["code"] for rejection in device.get_rejections()]
    require_promise(codes == ["claims_changed"], f"the write from depot 3 has the rejections {codes}, and the table has {device.get_rows('readings')}")


run_reproducer(check)
