"""A write that was pending while a claim grew has no recorded effect, so its replay deletes a row that it did not delete at first.

Control: the token stays the same, and the replay is `superseded`.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer, wait_for_database

SCHEMA = """CREATE TABLE tasks (id int PRIMARY KEY, depot_id int NOT NULL, is_done boolean NOT NULL);
INSERT INTO tasks VALUES (1, 1, true), (2, 1, true)"""
QUERIES = {"tasks": "-- access: public\nSELECT id, is_done FROM tasks ORDER BY id"}
MUTATIONS = {"reopen_task": "UPDATE tasks SET is_done = false WHERE id = :id AND depot_id = ANY (:auth_depot_ids)",
             "clear_done": "DELETE FROM tasks WHERE is_done AND depot_id = ANY (:auth_depot_ids)"}


def check(cluster, has_trigger):
    def create_token(owner_id, depot_ids):
        return cluster.create_token(owner_id, extra_claims=("--claim", f"depot_ids={depot_ids}"))

    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device, other_device = (cluster.open_device("tasks", owner_id=own, token=create_token(own, [1])) for own in (1, 2))
    backup_directory = create_base_backup(cluster)
    other_device.run_mutation("reopen_task", id=2)
    for own in (other_device, device):
        own.wait_until_settled()
        own.set_online(False)
    device.run_mutation("clear_done")
    if has_trigger:
        device.send_request("set_token", token=create_token(1, [1, 2]))
    device.set_online(True)
    device.wait_until_settled()
    assert device.get_ids("tasks") == [2]

    restore_with_other_writer(cluster, backup_directory, device, "SELECT")
    other_device.set_online(True)
    wait_for_database(cluster, other_device)
    require_promise(2 in other_device.get_ids("tasks"), "the replay deleted task 2, which nobody had deleted; "
                    f"rejections: {list_rejection_codes(device)} and {list_rejection_codes(other_device)}")


run_reproducer(check)
