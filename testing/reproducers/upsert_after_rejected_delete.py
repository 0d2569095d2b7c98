"""A saved upsert is visible in a list that was closed while an earlier deletion of the same key was rejected.

The upsert creates the row in every state of the database, so the device can show that it matches.

Control: the deletion is accepted.
"""


from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE preferences (owner_id int, name text, content text NOT NULL, PRIMARY KEY (owner_id, name));
INSERT INTO preferences VALUES (1, 'language', 'en'), (1, 'theme', 'light');
"""
QUERIES = {"my_preferences": "SELECT name, content FROM preferences WHERE owner_id = :auth_owner_id ORDER BY name"}
MUTATIONS = {
    "set_preference": "INSERT INTO preferences (owner_id, name, content) VALUES (:auth_owner_id, :name, :content) "
                      "ON CONFLICT (owner_id, name) DO UPDATE SET content = excluded.content",
    "delete_preference": "DELETE FROM preferences WHERE owner_id = :auth_owner_id AND name = :name",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_preferences")
    device.unsubscribe("my_preferences")
    if has_trigger:
        cluster.run_sql("DELETE FROM preferences WHERE name = 'theme'")
    device.run_mutation("delete_preference", name="theme")
    wait_until(lambda: not device.get_status()["pending_write_count"], "the verdict on the deletion")
    device.set_online(False)
    device.subscribe("my_preferences")
    device.run_mutation("set_preference", name="theme", content="dark")
    device.wait_until_idle()
    rows = device.get_rows("my_preferences")
    require_promise({"name": "theme", "content": "dark"} in rows, f"after the upsert of theme = dark, the list shows {rows}")


run_reproducer(check)
