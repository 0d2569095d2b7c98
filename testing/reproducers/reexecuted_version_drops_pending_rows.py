"""P3, LS11: a deployment makes a query re-executed while an insert that was made offline waits for a lock. The row stays in the list.

Control: the new version selects its sort column, so a node maintains it.
"""

import time

from harness import require_promise, run_command, run_reproducer
from results_finds_support import OWN

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL, priority int NOT NULL DEFAULT 0);
INSERT INTO jobs VALUES (1, 1, 'pump');
"""
MUTATIONS = {"create_job": "INSERT INTO jobs (id, owner_id, title) VALUES (:id, :auth_owner_id, :title)"}


def check_new_version(cluster, has_trigger):
    cluster.start(SCHEMA, {"my_jobs": f"SELECT id, title FROM jobs WHERE {OWN} ORDER BY id"}, MUTATIONS)
    device = cluster.open_device("my_jobs")
    device.set_online(False)
    device.run_mutation("create_job", id=2, title="valve")
    start_index = len(device.events)
    assert device.get_ids("my_jobs") == [1, 2]
    cluster.queries = {"my_jobs": f"SELECT id, title{'' if has_trigger else ', priority'} FROM jobs WHERE {OWN} ORDER BY priority, id"}
    run_command("muster", "deploy", cluster.write_application(cluster.queries, MUTATIONS), "--database-url", cluster.database.url, "--keep-old")
    cluster.wait_for_nodes()
    session = cluster.database.open_session()
    session.run_sql("BEGIN; LOCK jobs IN SHARE MODE")  # As CREATE INDEX does.
    device.set_online(True)
    device.wait_until_blocked()
    time.sleep(3)
    session.run_sql("COMMIT")
    device.wait_until_settled()
    device.assert_no_rejection()
    shown_ids = device.list_shown_ids("my_jobs", start_index)
    require_promise(all(2 in ids for ids in shown_ids), f"job 2 disappeared and reappeared: my_jobs had {shown_ids}")


run_reproducer(check_new_version)
