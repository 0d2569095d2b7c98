"""A pending insert with ON CONFLICT DO NOTHING shows again when another writer deletes the row that it conflicted with.

Control: the other writer's row has another code.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE tags (id int PRIMARY KEY, owner_id int NOT NULL, code text NOT NULL, UNIQUE (owner_id, code));
CREATE TABLE users (id int PRIMARY KEY, visit_count int NOT NULL);
INSERT INTO users VALUES (1, 0);
"""
QUERIES = {"my_tags": "SELECT id, code FROM tags WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "count_visit": "UPDATE users SET visit_count = visit_count + 1 WHERE id = :auth_owner_id",
    "add_tag": "INSERT INTO tags VALUES (:id, :auth_owner_id, :code) ON CONFLICT (owner_id, code) DO NOTHING",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device, session = cluster.open_device("my_tags"), cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM users FOR UPDATE")
    device.run_mutation("count_visit")
    device.run_mutation("add_tag", id=1, code="urgent")
    assert device.get_ids("my_tags") == [1]
    cluster.run_sql(f"INSERT INTO tags VALUES (2, 1, '{'urgent' if has_trigger else 'late'}')")
    wait_until(lambda: 2 in device.get_ids("my_tags"), "the other row is shown")
    cluster.run_sql("DELETE FROM tags WHERE id = 2")
    wait_until(lambda: 2 not in device.get_ids("my_tags"), "the other row has left")
    shown_ids = device.get_ids("my_tags")
    session.run_sql("ROLLBACK")
    device.wait_until_settled()
    assert device.get_ids("my_tags") == [1]
    require_promise(shown_ids == [1], f"the inserted row left and returned: the list had {shown_ids}")


run_reproducer(check)
