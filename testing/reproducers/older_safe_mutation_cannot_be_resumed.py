"""After the upgrade, the exemption that `muster check` prints must resume a safe mutation in every installed application.

An earlier version of the mutation can only be retired, which rejects its offline writes. Control: 5416902 deployed one version.
"""

import os

from access_support import start_device, try_deployment, wait_for_verdicts
from harness import require_promise, run_command, run_reproducer

SCHEMA = "CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL, is_edited boolean)"
MUTATION = """INSERT INTO notes (id, owner_id, body) VALUES (:id, :auth_owner_id, :body)
ON CONFLICT (id) DO UPDATE SET body = excluded.body{assignment} WHERE notes.owner_id = :auth_owner_id OR :auth_role = 'dispatcher'"""


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA)
    newest_sql = MUTATION.format(assignment=", is_edited = true")
    catalog_paths = []
    for sql in [MUTATION.format(assignment=""), newest_sql] if has_trigger else [newest_sql]:
        directory = cluster.write_application({}, {"save_note": sql})
        run_command(os.environ["MUSTER_RELEASE"], "deploy", directory, "--keep-old", "--database-url", cluster.database.url)
        catalog_paths.append(cluster.export_catalog())
    mutations = {"save_note": f"-- unrestricted: notes\n{newest_sql}"}
    if refusal := try_deployment(cluster, {}, mutations, "--keep-old"):
        print(refusal)
        assert not try_deployment(cluster, {}, mutations, "--retire-old")
    node = cluster.start_node()
    device = start_device(cluster, "user1", owner_id=1, role="technician")
    node.stop()
    device.restart("--catalog", catalog_paths[0])
    device.run_mutation("save_note", id=1, body="written offline")
    node.start()
    codes = [own["code"] for own in wait_for_verdicts(device)]
    require_promise(not codes, f"muster deploy accepts only --retire-old, and a valid offline write is rejected: {codes}")


run_reproducer(check)
