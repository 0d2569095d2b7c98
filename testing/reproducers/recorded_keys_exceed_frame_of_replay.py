"""A device replays 500 small writes, each of which has inserted 16 rows with long keys.

Control: the keys are short.
"""

from access_support import is_true_within
from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_base_backup

WRITE_COUNT = 500
SCHEMA = """
CREATE TABLE templates (id int PRIMARY KEY, owner_id int NOT NULL, url text NOT NULL);
CREATE TABLE links (job_id int, url text, owner_id int NOT NULL, PRIMARY KEY (job_id, url));
INSERT INTO templates SELECT n, 1, repeat('u', {}) || n FROM generate_series(1, 16) n"""
QUERIES = {"templates": "SELECT id FROM templates WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"copy_links": "INSERT INTO links (job_id, url, owner_id) "
                           "SELECT :job_id, url, :auth_owner_id FROM templates WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(1200 if has_trigger else 10), QUERIES, MUTATIONS)
    device = cluster.open_device("templates")
    backup_directory = create_base_backup(cluster)
    device.set_online(False)
    for job_id in range(WRITE_COUNT):
        device.run_mutation("copy_links", job_id=job_id)
    device.set_online(True)
    device.wait_until_settled()
    restore_base_backup(cluster, backup_directory)
    is_replayed = is_true_within(lambda: cluster.run_sql("SELECT count(DISTINCT job_id) FROM links") == str(WRITE_COUNT), 60)
    require_promise(is_replayed, f"the writes are not replayed: {device.get_status()['last_error']}")


run_reproducer(check)
