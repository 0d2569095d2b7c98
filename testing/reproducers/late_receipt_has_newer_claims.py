"""Regression test: a replayed write runs with the claims that it had when it was first applied.

Trigger: a write commits in depot 1, the device loses its connection before the verdict, and it reconnects with a token for
depot 2. The receipt is signed with that token, so the replay after a restore is rejected, although nobody contested it.
Control: the verdict arrives before the token changes.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

SCHEMA = "CREATE TABLE usages (id int PRIMARY KEY, owner_id int NOT NULL, depot_id int NOT NULL)"
QUERIES = {"usages": "SELECT id, depot_id FROM usages WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"log_usage": "INSERT INTO usages (id, owner_id, depot_id) VALUES (:id, :auth_owner_id, :auth_depot_id)"}
DEPOT_SQL = "SELECT depot_id FROM usages"


def check(cluster, has_trigger):
    old_token, new_token = (cluster.create_token(1, extra_claims=("--claim", f"depot_id={depot_id}")) for depot_id in (1, 2))
    node = cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("usages", token=old_token)
    backup_directory = create_base_backup(cluster)
    node.proxy.is_downstream_paused = has_trigger
    device.run_mutation("log_usage", id=1)
    cluster.wait_for_value(DEPOT_SQL, 1)
    if not has_trigger:
        device.wait_until_settled()
    device.set_online(False)
    node.proxy.cut_connections()
    node.proxy.is_downstream_paused = False
    device.send_request("set_token", token=new_token)
    device.set_online(True)
    device.wait_until_settled()
    device.assert_no_rejection()

    restore_with_other_writer(cluster, backup_directory, device, "")
    depot_id = cluster.run_sql(DEPOT_SQL)
    require_promise(depot_id == "1", f"the confirmed row has depot {depot_id or None} after the replay; expected 1; "
                    f"rejections: {list_rejection_codes(device)}")


run_reproducer(check)
