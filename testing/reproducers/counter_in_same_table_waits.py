"""WR7: an insert whose AFTER trigger violates the CHECK of another row of its table is rejected.

Control: the counter is in another table.
"""

from harness import SETTLE_TIMEOUT_S, poll_until, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE tasks (id int PRIMARY KEY, owner_id int NOT NULL, parent_id int REFERENCES tasks, child_count int NOT NULL DEFAULT 0 CHECK (child_count <= 2));
CREATE TABLE counters (id int PRIMARY KEY, child_count int NOT NULL DEFAULT 0 CHECK (child_count <= 2));
INSERT INTO tasks VALUES (100, 1);
INSERT INTO counters VALUES (100);
CREATE FUNCTION count_child() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE {table} SET child_count = child_count + 1 WHERE id = NEW.parent_id; RETURN NULL; END $$;
CREATE TRIGGER count_child AFTER INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION count_child();
"""
QUERIES = {"tasks": "SELECT id, parent_id FROM tasks WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_subtask": "INSERT INTO tasks (id, owner_id, parent_id) SELECT :id, :auth_owner_id, id FROM tasks WHERE id = :parent_id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(table="tasks" if has_trigger else "counters"), QUERIES, MUTATIONS)
    device = cluster.open_device("tasks")
    for task_id in (101, 102, 103):
        device.run_mutation("add_subtask", id=task_id, parent_id=100)
    is_decided = poll_until(lambda: not device.get_status()["pending_write_count"], SETTLE_TIMEOUT_S)
    require_promise(is_decided, f"the third subtask waits after {SETTLE_TIMEOUT_S} s: {device.get_status()['blocked_write']}")
    assert [rejection["code"] for rejection in device.get_rejections()] == ["23514"], device.get_rejections()


run_reproducer(check)
