"""After a restore, a pending edit is `superseded` although its version comes from its device's previous write, and nobody else wrote the row.

That write also took stock of a part that another writer had changed. Control: nobody changes the part.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, version int NOT NULL);
CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, stock int NOT NULL);
INSERT INTO jobs VALUES (1, 1, 1); INSERT INTO parts VALUES (1, 1, 10)"""
QUERIES = {"jobs": "SELECT id, version FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "log_part": """UPDATE jobs SET version = version + 1 WHERE id = :id AND owner_id = :auth_owner_id AND version = :seen;
        UPDATE parts SET stock = stock - 1 WHERE id = :part_id AND owner_id = :auth_owner_id""",
    "correct_stock": "UPDATE parts SET stock = :counted WHERE id = :id AND owner_id = :auth_owner_id AND stock = :seen",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("jobs")
    backup_directory = create_base_backup(cluster)
    device.set_online(False)
    for version in (1, 2, 3):
        device.run_mutation("log_part", id=1, part_id=1, seen=version)
    restore_with_other_writer(cluster, backup_directory, device, f"UPDATE parts SET stock = stock - 1 WHERE {has_trigger}")
    codes = list_rejection_codes(device)
    require_promise(not codes, f"edits of an uncontested job are rejected: {codes}")


run_reproducer(check)
