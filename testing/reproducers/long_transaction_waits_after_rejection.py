"""After an unrelated rejection, a valid transaction of 100 calls with a trigger gets its verdict.

Control: the earlier write is not rejected.
"""

from database_support import require_verdicts
from harness import run_reproducer

CALL_COUNT = 100
SCHEMA = f"""
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL DEFAULT 'open');
CREATE TABLE tasks (id bigint PRIMARY KEY, owner_id int NOT NULL, outcome text, remark text, priority int NOT NULL DEFAULT 0, updated_at timestamptz);
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION set_updated_at();
INSERT INTO jobs (id, owner_id) VALUES (1, 1), (2, 1);
INSERT INTO tasks (id, owner_id) SELECT n, 1 FROM generate_series(1, {CALL_COUNT}) n;
"""
QUERIES = {"all_tasks": "SELECT id, outcome, remark FROM tasks WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "start_job": "UPDATE jobs SET status = 'started' WHERE id = :id AND owner_id = :auth_owner_id",
    "record_outcome": "UPDATE tasks SET outcome = :outcome, remark = :remark WHERE id = :id AND owner_id = :auth_owner_id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("all_tasks")
    device.set_online(False)
    device.run_mutation("start_job", id=1)
    device.send_request("run_transaction", calls=[
        {"mutation": "record_outcome", "args": {"id": task_id, "outcome": f"passed at {task_id + 20} bar", "remark": f"valve {task_id + 5} replaced"}}
        for task_id in range(1, CALL_COUNT + 1)])
    device.run_mutation("start_job", id=2)
    cluster.run_sql("UPDATE tasks SET priority = 1 WHERE id = 1")
    if has_trigger:
        cluster.run_sql("UPDATE jobs SET owner_id = 2 WHERE id = 1")
    device.set_online(True)
    require_verdicts(device, timeout_s=60)


run_reproducer(check)
