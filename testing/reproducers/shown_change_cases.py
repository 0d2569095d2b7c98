"""P1, DW3: a write in doubt is applied if its row is as its device has shown it, and rejected if it is not.

In each case the office edits note 2, and the device stays connected without another change to its results. Offline, it loses a conflict on note 1,
and edits note 2, which has an undeclared `updated_at` trigger. In the controls, there is no conflict on note 1.
"""

import signal

from harness import require_promise, run_cases

SCHEMA = """CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text, version int NOT NULL DEFAULT 1, updated_at timestamptz);
INSERT INTO notes SELECT n, 1, 'first' FROM generate_series(1, 3) n;
CREATE TABLE labels (id int PRIMARY KEY, owner_id int NOT NULL);
INSERT INTO labels SELECT n, 1 FROM generate_series(1, 30) n;
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at = now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION set_updated_at()"""
OWN_ROWS = "WHERE owner_id = :auth_owner_id ORDER BY id"
QUERIES = {
    "notes": f"SELECT id, body, version FROM notes {OWN_ROWS}",
    "ranked_notes": f"SELECT id, body, version, percent_rank() OVER (ORDER BY id) < 0.5 AS is_low FROM notes {OWN_ROWS}",
    "labels": f"SELECT id FROM labels {OWN_ROWS}",
}
MUTATIONS = {"edit": "UPDATE notes SET body = :body, version = version + 1 WHERE id = :id AND owner_id = :auth_owner_id AND version = :version"}
OFFICE_EDIT = "UPDATE notes SET body = 'office', version = version + 1 WHERE id = {}"


def open_device(cluster, *queries, **limits):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, MUTATIONS)
    cluster.start_node(**limits)
    return cluster.open_device(*queries)


def wait_for_clock_mark(cluster):
    cluster.wait_for_value(f"SELECT count(*) > 0 FROM muster.position_times WHERE marked_at > '{cluster.run_sql('SELECT now()')}'", "t")


def edit_while_connected(cluster, device):
    cluster.run_sql(OFFICE_EDIT.format(2))
    wait_for_clock_mark(cluster)
    device.wait_for_commits()


def edit_offline(cluster, device, has_conflict):
    """Returns the codes with which the edit of note 2 is rejected."""
    device.set_online(False)
    device.run_mutation("edit", id=1, body="device", version=1)
    device.run_mutation("edit", id=2, body="device", version=2)
    if has_conflict:
        cluster.run_sql(OFFICE_EDIT.format(1))
    device.set_online(True)
    device.wait_until_settled()
    return [item["code"] for item in device.get_rejections() if item["args"]["id"] == 2]


def require_applied_edit(cluster, device, has_conflict):
    codes = edit_offline(cluster, device, has_conflict)
    require_promise(not codes, f"the edit of a row that the device had shown was rejected: {codes}")


def require_rejected_edit(cluster, device, has_conflict):
    codes = edit_offline(cluster, device, has_conflict)
    require_promise(codes == (["dependency_rejected"] if has_conflict else []), f"the edit of a row that the device had not shown has the codes {codes}")


def last_change_of_list_is_seen(cluster, has_trigger):
    device = open_device(cluster, "notes")
    edit_while_connected(cluster, device)
    require_applied_edit(cluster, device, has_trigger)


def change_beside_unchanged_large_set_is_seen_after_restart(cluster, has_trigger):
    device = open_device(cluster, "notes", "labels", set_row_count=10)
    edit_while_connected(cluster, device)
    # A set has only a time, which must follow the arrival of a position.
    device.wait_for_commits()
    device.set_online(False)
    device.restart("--offline")
    require_applied_edit(cluster, device, has_trigger)


def reexecuted_result_keeps_its_position_after_restart(cluster, has_trigger):
    device = open_device(cluster, "ranked_notes", "labels")
    edit_while_connected(cluster, device)
    cluster.run_sql("INSERT INTO labels VALUES (31, 1)")
    device.wait_until_settled()
    device.stop(signal.SIGKILL)
    device.start("--offline")
    require_applied_edit(cluster, device, has_trigger)


def change_after_closing_is_unseen(cluster, has_trigger):
    device = open_device(cluster, "notes", "labels")
    device.unsubscribe("notes")
    edit_while_connected(cluster, device)
    require_rejected_edit(cluster, device, has_trigger)


def change_after_last_confirmation_is_unseen(cluster, has_trigger):
    device = open_device(cluster, "notes", "ranked_notes")
    device.wait_for_commits()
    device.set_online(False)
    cluster.run_sql(OFFICE_EDIT.format(2))
    wait_for_clock_mark(cluster)
    device.restart("--offline")
    require_rejected_edit(cluster, device, has_trigger)


run_cases(last_change_of_list_is_seen, change_beside_unchanged_large_set_is_seen_after_restart,
          reexecuted_result_keeps_its_position_after_restart, change_after_closing_is_unseen, change_after_last_confirmation_is_unseen)
