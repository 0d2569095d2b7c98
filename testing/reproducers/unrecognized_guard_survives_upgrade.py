"""After an upgrade, a pending edit is rejected if it matches no row, although the last release did not recognize its guard.

The node migrates, so the first such edit waits for a deployment, which contains none of the mutations. A valid edit and a
statement with `-- rows: any` are still applied.
Control: nobody else edits the rows, and nothing is rejected.
"""

import os

from access_support import try_deployment
from harness import require_promise, run_command, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, code text NOT NULL UNIQUE DEFERRABLE, slug text NOT NULL UNIQUE,
                    revision int NOT NULL DEFAULT 1, body text NOT NULL DEFAULT 'original');
INSERT INTO notes SELECT n, 1, n, n FROM generate_series(1, 8) n;
"""
QUERIES = {"my_notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
UPDATE = "UPDATE notes SET body = :body, revision = revision + 1 WHERE owner_id = :auth_owner_id AND "
MUTATIONS = {
    "by_row": UPDATE + "(code, revision) = (:key::text, :revision::int)",
    "by_deferrable": UPDATE + "code = :key AND revision = :revision",
    "by_unclear_key": UPDATE + "upper(slug) = :key AND revision = :revision",
    "optional": "-- rows: any\n" + UPDATE + "slug = :key AND revision = :revision",
}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.queries = QUERIES
    directory = cluster.write_application(QUERIES, MUTATIONS)
    run_command(os.environ["MUSTER_RELEASE"], "deploy", directory, "--database-url", cluster.database.url)
    cluster.start_node()
    device = cluster.open_device("my_notes", options=("--catalog", cluster.export_catalog()))
    for index, name in enumerate(MUTATIONS):
        device.set_online(False)
        cluster.run_sql(f"UPDATE notes SET body = 'other writer', revision = 2 WHERE id = {2 * index + 1} AND {has_trigger}")
        for key, revision in ((1, 1), (2, 1), (1, 2)) if name != "optional" else ((1, 1), (2, 1)):
            device.run_mutation(name, key=str(2 * index + key), body="edited", revision=revision)
        device.set_online(True)
        if has_trigger and index == 0:
            wait_until(lambda: "run muster deploy" in str(device.get_status()["blocked_write"]), device.get_status)
            assert not try_deployment(cluster, QUERIES, {}, "--keep-old")
        device.wait_until_settled()
    bodies = cluster.run_sql("SELECT body FROM notes ORDER BY id").splitlines()
    first_body = "other writer" if has_trigger else "edited"
    require_promise(bodies == [first_body, "edited"] * 4, f"the bodies are {bodies}")
    names = [own["mutation"] for own in device.get_rejections()]
    expected = [name for name in list(MUTATIONS)[:3] for _ in range(2) if has_trigger]
    require_promise(names == expected, f"the rejected writes are {names}, expected {expected}")


run_reproducer(check)
