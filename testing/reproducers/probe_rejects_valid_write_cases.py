"""DW2, DW3: a write is rejected as `dependency_rejected` only after an earlier one was rejected or has skipped a row.

No fault, no version, no rejection and no skip. The office changes only a job's label while the device is offline. The device makes two
valid writes whose undeclared code updates that job.
  rollup   a trigger counts done tasks, and completes the job `WHERE status <> 'done'` with the last
  amount   one function renames the job, and another takes 3 of 3 parts `WHERE on_hand >= count`
  stock    one function reserves 2 of 3 parts, and then uses them
  state    one function starts the job, and then completes it `WHERE completed_at IS NULL`
  touch    a task's trigger sets its job's `updated_at`; then a plain update closes the job `WHERE status = :old_status`
  autosave a function saves an unchanged title, and then a new one
  deletion one function renames job 1, and another deletes it, while its integers equal the arguments
Control: the office changes another job.
"""

from access_support import wait_for_verdicts
from database_support import push_backlog
from harness import OWN_ROW, require_promise, run_cases

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text, label text, status text NOT NULL DEFAULT 'open', done_count int NOT NULL DEFAULT 0,
                   on_hand int NOT NULL DEFAULT 3, reserved int NOT NULL DEFAULT 0, completed_at timestamptz, updated_at timestamptz);
CREATE TABLE tasks (id int PRIMARY KEY, owner_id int NOT NULL, job_id int NOT NULL REFERENCES jobs, is_done boolean NOT NULL DEFAULT false);
INSERT INTO jobs (id, owner_id) VALUES (1, 1), (2, 1);
INSERT INTO tasks VALUES (1, 1, 1), (2, 1, 1);
"""
QUERIES = {"jobs": "SELECT id, title, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
FINISH_TASK = {"finish_task": f"UPDATE tasks SET is_done = true {OWN_ROW}"}
CLOSE_JOB = {"close_job": f"UPDATE jobs SET status = 'done' {OWN_ROW} AND status = :old_status"}
OWN_JOB = "WHERE id = job AND owner_id = owner"


def format_function(signature, body, result="void"):
    return f"CREATE FUNCTION {signature} RETURNS {result} LANGUAGE plpgsql AS $$ BEGIN {body} END $$;"


def format_trigger(name, event, body):
    return format_function(f"{name}()", f"{body} RETURN NEW;", "trigger") + f"CREATE TRIGGER {name} {event} FOR EACH ROW EXECUTE FUNCTION {name}();"


RENAME_SQL = format_function("rename_job(owner int, job int, new_title text)", f"UPDATE jobs SET title = new_title {OWN_JOB};")
RENAME_JOB = {"rename_job": "SELECT rename_job(:auth_owner_id, :id, :title)"}


def check_writes(cluster, has_trigger, code_sql, mutations, *writes, is_transaction=False):
    cluster.start(SCHEMA + code_sql, QUERIES, mutations)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("jobs")
    device.wait_for_commits()
    device.set_online(False)
    cluster.run_sql(f"UPDATE jobs SET label = 'office' WHERE id = {1 if has_trigger else 2}")
    if is_transaction:
        device.send_request("run_transaction", calls=[{"mutation": mutation, "args": arguments} for mutation, arguments in writes])
    push_backlog(device, *(() if is_transaction else writes))
    rejections = [(rejection["mutation"], rejection["code"]) for rejection in wait_for_verdicts(device)]
    require_promise(not rejections, f"valid writes are rejected: {rejections}")


def check_rollup(cluster, has_trigger):
    code_sql = format_trigger("roll_up", "AFTER UPDATE ON tasks", """UPDATE jobs SET done_count = done_count + 1 WHERE id = NEW.job_id;
        UPDATE jobs SET status = 'done', completed_at = now()
        WHERE id = NEW.job_id AND status <> 'done' AND NOT EXISTS (SELECT FROM tasks WHERE job_id = NEW.job_id AND NOT is_done);""")
    check_writes(cluster, has_trigger, code_sql, FINISH_TASK, ("finish_task", {"id": 1}), ("finish_task", {"id": 2}))


def check_amount(cluster, has_trigger):
    code_sql = format_function("rename_job(owner int, job int, new_title text)", f"UPDATE jobs SET title = new_title {OWN_JOB};") + format_function(
        "use_parts(owner int, job int, count int)", f"UPDATE jobs SET on_hand = on_hand - count {OWN_JOB} AND on_hand >= count; IF NOT FOUND THEN RAISE 'no stock'; END IF;")
    mutations = {"rename_job": "SELECT rename_job(:auth_owner_id, :id, :title)", "use_parts": "SELECT use_parts(:auth_owner_id, :id, :count)"}
    check_writes(cluster, has_trigger, code_sql, mutations, ("rename_job", {"id": 1, "title": "new"}), ("use_parts", {"id": 1, "count": 3}))


def check_stock(cluster, has_trigger):
    code_sql = format_function("move_parts(owner int, job int, kind text, count int)", f"""IF kind = 'reserve' THEN UPDATE jobs SET reserved = reserved + count {OWN_JOB};
        ELSE UPDATE jobs SET reserved = reserved - count, on_hand = on_hand - count {OWN_JOB} AND on_hand >= count; END IF; IF NOT FOUND THEN RAISE 'no stock'; END IF;""")
    check_writes(cluster, has_trigger, code_sql, {"move_parts": "SELECT move_parts(:auth_owner_id, :id, :kind, :count)"},
                 *[("move_parts", {"id": 1, "kind": kind, "count": 2}) for kind in ("reserve", "use")])


def check_state(cluster, has_trigger):
    code_sql = format_function("set_status(owner int, job int, new_status text)", f"""UPDATE jobs SET status = new_status,
        completed_at = CASE WHEN new_status = 'done' THEN now() END {OWN_JOB} AND completed_at IS NULL; IF NOT FOUND THEN RAISE 'completed'; END IF;""")
    check_writes(cluster, has_trigger, code_sql, {"set_status": "SELECT set_status(:auth_owner_id, :id, :status)"},
                 *[("set_status", {"id": 1, "status": status}) for status in ("started", "done")])


def check_touch(cluster, has_trigger):
    code_sql = format_trigger("touch_job", "AFTER UPDATE ON tasks", "UPDATE jobs SET updated_at = now() WHERE id = NEW.job_id;")
    code_sql += format_trigger("set_updated_at", "BEFORE UPDATE ON jobs", "NEW.updated_at := now();")
    check_writes(cluster, has_trigger, code_sql, FINISH_TASK | {"close_job": f"UPDATE jobs SET status = 'done' {OWN_ROW} AND status = :old_status"},
                 ("finish_task", {"id": 1}), ("close_job", {"id": 1, "old_status": "open"}))


def check_autosave(cluster, has_trigger):
    check_writes(cluster, has_trigger, RENAME_SQL, RENAME_JOB, *[("rename_job", {"id": 1, "title": title}) for title in (None, "new")])


def check_deletion(cluster, has_trigger):
    code_sql = format_function("delete_job(owner int, job int)", f"DELETE FROM tasks WHERE job_id = job; DELETE FROM jobs {OWN_JOB};")
    check_writes(cluster, has_trigger, RENAME_SQL + code_sql + "UPDATE jobs SET done_count = 1;", RENAME_JOB | {"delete_job": "SELECT delete_job(:auth_owner_id, :id)"},
                 ("rename_job", {"id": 1, "title": "new"}), ("delete_job", {"id": 1}))


def check_validation(cluster, has_trigger):
    code_sql = format_trigger("check_job", "BEFORE UPDATE ON tasks", "IF (SELECT status FROM jobs WHERE id = NEW.job_id) <> 'open' THEN RAISE 'closed'; END IF;")
    code_sql += format_trigger("set_updated_at", "BEFORE UPDATE ON jobs", "NEW.updated_at := now();")
    check_writes(cluster, has_trigger, code_sql, FINISH_TASK | CLOSE_JOB, ("finish_task", {"id": 1}), ("close_job", {"id": 1, "old_status": "open"}))


def check_transaction(cluster, has_trigger):
    code_sql = format_trigger("count_task", "AFTER UPDATE ON tasks", "UPDATE jobs SET done_count = done_count + 1 WHERE id = NEW.job_id;")
    check_writes(cluster, has_trigger, code_sql, FINISH_TASK | CLOSE_JOB, ("finish_task", {"id": 1}), ("close_job", {"id": 1, "old_status": "open"}), is_transaction=True)


def check_first_count(cluster, has_trigger):
    """The counter goes from 0 to 1, and the two writes have those numbers as arguments."""
    code_sql = format_function("take_seat(owner int, job int, count int)", f"UPDATE jobs SET reserved = reserved + count, on_hand = on_hand - count {OWN_JOB} AND reserved + count <= 1;")
    check_writes(cluster, has_trigger, code_sql, {"take_seat": "SELECT take_seat(:auth_owner_id, :id, :count)"}, *[("take_seat", {"id": 1, "count": count}) for count in (0, 1)])


run_cases(check_first_count, check_validation, check_transaction, check_autosave, check_deletion, check_rollup, check_amount, check_stock, check_state, check_touch)
