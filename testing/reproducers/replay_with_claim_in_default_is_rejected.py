"""Regression test: a replayed write runs with the claims that it had when it was first applied.

Trigger: a default reads the claim `depot_id`. A write is confirmed in depot 1, and the device then gets a token for depot 2.
After a restore, the replay is rejected as `claims_changed`, although nobody contested it.
Control: the token stays the same.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

SCHEMA = """CREATE TABLE usages (id int PRIMARY KEY, owner_id int NOT NULL,
    depot_id int NOT NULL DEFAULT (current_setting('request.jwt.claims')::jsonb ->> 'depot_id')::int)"""
QUERIES = {"usages": "SELECT id, depot_id FROM usages WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"log_usage": "INSERT INTO usages (id, owner_id) VALUES (:id, :auth_owner_id)"}


def check(cluster, has_trigger):
    old_token, new_token = (cluster.create_token(1, extra_claims=("--claim", f"depot_id={depot_id}")) for depot_id in (1, 2))
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("usages", token=old_token)
    backup_directory = create_base_backup(cluster)
    device.run_mutation("log_usage", id=1)
    device.wait_until_settled()
    assert device.get_rows("usages") == [{"id": 1, "depot_id": 1}]
    if has_trigger:
        device.send_request("set_token", token=new_token)

    restore_with_other_writer(cluster, backup_directory, device, "")
    depot_id = cluster.run_sql("SELECT depot_id FROM usages")
    require_promise(depot_id == "1", f"the confirmed row has depot {depot_id or None} after the replay; expected 1; "
                    f"rejections: {list_rejection_codes(device)}")


run_reproducer(check)
