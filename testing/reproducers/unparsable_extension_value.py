"""A write whose argument `ltree` or `hstore` cannot parse is rejected, and does not block the device's queue.

Control: the arguments are valid.
"""

from database_support import push_backlog, require_verdicts, try_deploy
from harness import BrokenPromise, require_promise, run_reproducer

SCHEMA = """
CREATE EXTENSION ltree;
CREATE EXTENSION hstore;
CREATE TABLE assets (id bigint PRIMARY KEY, owner_id int NOT NULL, path ltree, attributes hstore, note text);
CREATE INDEX ON assets (owner_id);
INSERT INTO assets VALUES (1, 1, 'site.basement', 'a=>1'), (2, 2, 'site.roof', 'a=>1');
"""
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
QUERIES = {"assets": "SELECT id, path, note FROM assets WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_path": f"UPDATE assets SET path = CAST(:value AS text)::ltree {OWN_ROW}",
             "set_attributes": f"UPDATE assets SET attributes = CAST(:value AS text)::hstore {OWN_ROW}",
             "set_note": f"UPDATE assets SET note = :note {OWN_ROW}"}
# The mutation, an unparsable argument and a valid one.
CASES = [("set_path", "site.plant room", "site.plant_room"), ("set_attributes", "colour=red", "colour=>red")]


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    if refusal := try_deploy(cluster, QUERIES, MUTATIONS):
        return refusal
    cluster.start_node()
    devices, problems = [], []
    for owner_id, (mutation, invalid_value, valid_value) in enumerate(CASES, 1):
        devices.append(cluster.open_device("assets", owner_id=owner_id))
        push_backlog(devices[-1], (mutation, {"id": owner_id, "value": invalid_value if has_trigger else valid_value}),
                     ("set_note", {"id": owner_id, "note": "later write"}))
    for device, (mutation, *_) in zip(devices, CASES):
        try:
            require_verdicts(device, timeout_s=1 if problems else 30)
        except BrokenPromise as error:
            problems.append(f"{mutation}: {error}")
    require_promise(not problems, "; ".join(problems))
    require_promise(cluster.run_sql("SELECT count(note) FROM assets") == "2", "a later write is not applied")


run_reproducer(check)
