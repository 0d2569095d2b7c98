"""DW3: a write in doubt is applied if its row was changed only by its own device's updates by key, however long the backlog is.

The application has no trigger or function, and nobody else writes. Offline, the device updates task 1, makes 160 other writes,
lowers the task's total below `done` (rejected by the CHECK) and then sets a valid `done`. That last write is `dependency_rejected`.
Control: 150 other writes, so the backlog is one push.
"""

from database_support import list_rejection_codes, push_backlog, require_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE tasks (id int PRIMARY KEY, owner_id int NOT NULL, done int NOT NULL DEFAULT 0, total int NOT NULL DEFAULT 10, note text, CHECK (done <= total));
INSERT INTO tasks (id, owner_id) VALUES (1, 1), (2, 1);
"""
QUERIES = {"tasks": "SELECT id, done, total, note FROM tasks WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {f"set_{column}": f"UPDATE tasks SET {column} = :value WHERE id = :id AND owner_id = :auth_owner_id" for column in ("done", "total", "note")}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("tasks")
    device.wait_for_commits()
    other_writes = [("set_note", {"id": 2, "value": str(index)}) for index in range(160 if has_trigger else 150)]
    push_backlog(device, ("set_done", {"id": 1, "value": 2}), *other_writes, ("set_total", {"id": 1, "value": 1}), ("set_done", {"id": 1, "value": 3}))
    require_verdicts(device)
    codes, done = list_rejection_codes(device), cluster.run_sql("SELECT done FROM tasks WHERE id = 1")
    require_promise(codes == ["23514"] and done == "3", f"the rejections are {codes}, and done is {done}; expected ['23514'] and 3")


run_reproducer(check)
