"""A write whose own value violates NOT NULL in a function, or is no enum label, is rejected.

In the first case, an SQL function looks up the price of a part that was deleted while the device was offline. In the
second, a JSON argument has an unknown enum label.
Control: the part exists, and the label is valid.
"""

from database_support import push_backlog, require_verdicts
from harness import BrokenPromise, require_promise, run_reproducer

SCHEMA = """
CREATE TYPE job_status AS ENUM ('open', 'closed');
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, status job_status NOT NULL, note text);
CREATE INDEX ON jobs (owner_id);
INSERT INTO jobs VALUES (1, 1, 'open'), (2, 2, 'open');
CREATE TABLE parts (id bigint PRIMARY KEY, price int NOT NULL);
INSERT INTO parts VALUES (7, 100);
CREATE TABLE used_parts (id bigint PRIMARY KEY, owner_id int NOT NULL, price int NOT NULL);
CREATE FUNCTION log_part(owner int, usage_id bigint, part_id bigint) RETURNS void LANGUAGE sql AS $$
    INSERT INTO used_parts (id, owner_id, price) VALUES (usage_id, owner, (SELECT price FROM parts WHERE id = part_id))
$$;
"""
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
QUERIES = {"jobs": "SELECT id, status, note FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"log_part": "SELECT log_part(:auth_owner_id, :id, :part_id)",
             "submit_form": f"UPDATE jobs SET status = (CAST(:form AS jsonb) ->> 'status')::job_status {OWN_ROW}",
             "set_note": f"UPDATE jobs SET note = :note {OWN_ROW}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.run_sql(f"DELETE FROM parts WHERE {has_trigger}")
    writes = [("log_part", {"id": 1, "part_id": 7}), ("submit_form", {"id": 2, "form": {"status": "Closed" if has_trigger else "closed"}})]
    devices, problems = [], []
    for owner_id, write in enumerate(writes, 1):
        devices.append(cluster.open_device("jobs", owner_id=owner_id))
        push_backlog(devices[-1], write, ("set_note", {"id": owner_id, "note": "later write"}))
    for device, (mutation, _) in zip(devices, writes):
        try:
            require_verdicts(device, timeout_s=1 if problems else 30)
        except BrokenPromise as error:
            problems.append(f"{mutation}: {error}")
    require_promise(not problems, "; ".join(problems))
    require_promise(cluster.run_sql("SELECT count(note) FROM jobs") == "2", "a later write is not applied")


run_reproducer(check)
