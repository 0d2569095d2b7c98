"""P2, B1, QU10: a pending `DELETE ... WHERE owner_id = :auth_owner_id` leaves the teammates' rows in a re-executed result.

Control: the result also has `owner_id`.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE tasks (id int PRIMARY KEY, team_id int NOT NULL, owner_id int NOT NULL, title text NOT NULL);
INSERT INTO tasks VALUES (1, 7, 1, 'mine'), (2, 7, 2, 'of a teammate'), (3, 7, 3, 'of another teammate');
CREATE VIEW task_list AS SELECT * FROM tasks;
"""
MUTATIONS = {"delete_my_tasks": "DELETE FROM tasks WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    columns = "id, title" if has_trigger else "id, title, owner_id"
    cluster.start(SCHEMA, {"team_tasks": f"SELECT {columns} FROM task_list WHERE team_id = :auth_team_id ORDER BY id"}, MUTATIONS)
    device = cluster.open_device(token=cluster.create_token(1, extra_claims=("--claim", "team_id=7")))
    device.subscribe("team_tasks")
    device.wait_for_status("team_tasks", "current")
    assert device.get_ids("team_tasks") == [1, 2, 3]
    device.set_online(False)
    device.run_mutation("delete_my_tasks")
    device.wait_until_idle()
    shown_ids = device.get_ids("team_tasks")
    require_promise({2, 3} <= set(shown_ids), f"the pending write has removed the rows of other owners: the list has the ids {shown_ids}")


run_reproducer(check)
