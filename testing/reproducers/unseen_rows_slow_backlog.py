"""P4, B3: the work for a valid write does not grow with the unseen rows that its function updates. The script counts the rows that are read one by one.

A function moves a task to the top of a list of 90, and renumbers the others. The office has updated those rows once.
Control: the office updates nothing.
"""

from access_support import wait_for_verdicts
from database_support import push_backlog
from harness import require_promise, run_reproducer

WRITE_COUNT, ROWS_PER_WRITE_MAX = 40, 30
SCHEMA = """
CREATE TABLE tasks (id int PRIMARY KEY, owner_id int NOT NULL, position int NOT NULL, label text);
CREATE INDEX ON tasks (owner_id);
INSERT INTO tasks SELECT n, 1, n FROM generate_series(1, 90) n;
CREATE FUNCTION move_up(owner int, task int) RETURNS void LANGUAGE sql AS $$
UPDATE tasks SET position = CASE WHEN id = task THEN 0 ELSE position + 1 END WHERE owner_id = owner $$;
"""


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, {"tasks": "SELECT id, position FROM tasks WHERE owner_id = :auth_owner_id ORDER BY position, id LIMIT 20"},
                  {"move_up": "SELECT move_up(:auth_owner_id, :id)"}, track_functions="all")
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("tasks")
    device.wait_for_commits()
    device.set_online(False)
    if has_trigger:
        cluster.run_sql("UPDATE tasks SET label = 'office'")
    push_backlog(device, *[("move_up", {"id": 1 + index}) for index in range(WRITE_COUNT)])
    rejections = wait_for_verdicts(device)
    require_promise(not rejections, f"valid writes are rejected: {rejections[:3]}")
    # A session reports its statistics when it ends.
    node.stop()
    cluster.wait_for_value("SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()", 0)
    row_count = int(cluster.run_sql("SELECT coalesce(sum(calls), 0) FROM pg_stat_user_functions WHERE funcname = 'read_row_now'"))
    require_promise(row_count <= ROWS_PER_WRITE_MAX * WRITE_COUNT, f"{WRITE_COUNT} writes have read {row_count} rows one by one")


run_reproducer(check)
