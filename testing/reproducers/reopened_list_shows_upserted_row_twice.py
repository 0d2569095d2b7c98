"""P2: a result is a confirmed membership plus the device's writes, so it never has one row twice.

Trigger: while its list is closed, a device upserts a row by a unique column, gets the verdict, and upserts it again.
Reopened offline, the list has two rows with that unique value.
Control: the first upsert is still pending at the second.
"""

from harness import require_promise, run_reproducer

SCHEMA = "CREATE TABLE tags (id serial PRIMARY KEY, owner_id int NOT NULL, name text NOT NULL, hits int NOT NULL, UNIQUE (owner_id, name))"
QUERIES = {"tags": "SELECT id, name, hits FROM tags WHERE owner_id = :auth_owner_id ORDER BY name"}
MUTATIONS = {"add_tag": """INSERT INTO tags (owner_id, name, hits) VALUES (:auth_owner_id, :name, 1)
    ON CONFLICT (owner_id, name) DO UPDATE SET hits = tags.hits + 1"""}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("tags")
    device.unsubscribe("tags")
    device.set_online(has_trigger)
    device.run_mutation("add_tag", name="urgent")
    if has_trigger:
        device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("add_tag", name="urgent")
    device.subscribe("tags")
    rows = [(row["name"], row["hits"]) for row in device.get_rows("tags")]
    require_promise(rows == [("urgent", 2)], f"the reopened list has {rows}; expected one row with 2 hits")


run_reproducer(check)
