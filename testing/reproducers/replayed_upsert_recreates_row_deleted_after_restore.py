"""A replayed upsert does not create a row again that another writer deleted after the restore.

Control: the other writer updates the row instead of deleting it, and the replay is rejected as `superseded`.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_verdicts

SCHEMA = """CREATE TABLE preferences (owner_id int, name text, value text NOT NULL, PRIMARY KEY (owner_id, name));
INSERT INTO preferences VALUES (1, 'forward_to', 'backup')"""
QUERIES = {"preferences": "SELECT owner_id, name, value FROM preferences WHERE owner_id = :auth_owner_id ORDER BY name"}
MUTATIONS = {"set_preference": """INSERT INTO preferences (owner_id, name, value) VALUES (:auth_owner_id, :name, :value)
                                  ON CONFLICT (owner_id, name) DO UPDATE SET value = excluded.value"""}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("preferences")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("set_preference", name="forward_to", value="before_restore")
    device.wait_until_settled()
    device.set_online(False)

    restore_base_backup(cluster, backup_directory)
    cluster.run_sql("DELETE FROM preferences" if has_trigger else "UPDATE preferences SET value = 'after_restore'")
    expected = cluster.run_sql("SELECT value FROM preferences").split()
    device.set_online(True)
    wait_for_verdicts(device)
    values, rejections = cluster.run_sql("SELECT value FROM preferences").split(), list_rejection_codes(device)
    require_promise(values == expected, f"the replay undid a later write: expected the values {expected}, got {values}; rejections: {rejections}")
    return f"(rejections {rejections})"


run_reproducer(check)
