"""P2, DR3: a restart adds no row to a derived `LIMIT` list of a large set.

A row far beyond the limit has a pending edit and is reassigned, and the device restarts. Control: the row is not reassigned.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE gates (id int PRIMARY KEY, owner_id int NOT NULL, open_count int NOT NULL);
INSERT INTO gates VALUES (1, 1, 0);
CREATE TABLE assets (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL);
CREATE INDEX ON assets (owner_id);
INSERT INTO assets SELECT n, 1, 'asset' FROM generate_series(1, 10500) n;
"""
OWN = "owner_id = :auth_owner_id"
QUERIES = {"my_assets": f"SELECT id, title FROM assets WHERE {OWN} ORDER BY id", "first_assets": "SELECT id, title FROM my_assets ORDER BY id LIMIT 4"}
MUTATIONS = {"open_gate": f"UPDATE gates SET open_count = open_count + 1 WHERE id = 1 AND {OWN}",
             "rename_asset": f"UPDATE assets SET title = :title WHERE id = :id AND {OWN}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device()
    device.subscribe("first_assets")
    device.wait_for_commits()
    # The lock keeps the edits pending while a checkpoint arrives.
    cluster.database.open_session().run_sql("BEGIN; LOCK gates IN EXCLUSIVE MODE")
    device.run_mutation("open_gate")
    for asset_id in (5000, 6000, 7000, 8000):
        device.run_mutation("rename_asset", id=asset_id, title="edited")
    device.wait_until_blocked()
    if has_trigger:
        cluster.run_sql("UPDATE assets SET owner_id = 2 WHERE id = 5000")
    device.wait_for_commits()
    device.set_online(False)
    device.wait_until_idle()
    expected = device.get_ids("first_assets")
    device.restart("--offline")
    device.wait_until_idle()
    actual = device.get_ids("first_assets")
    require_promise(actual == expected, f"a restart has changed a list with LIMIT 4 from {expected} to {actual}")


run_reproducer(check)
