"""While a dump is loaded with `pg_restore --schema-only` and then `--data-only`, lists keep their rows and writes wait.

No restore has been declared yet. A check that takes 20 s stands for the load of a large table.
Such a load leaves the age of its rows unknown, so the mutation relies on its guard. Control: one `pg_restore` loads both.
"""

import subprocess
import time

from harness import Postgres, require_promise, run_command, run_reproducer
from operator_support import list_rejection_codes, run_muster, wait_for_verdicts

SCHEMA = """
CREATE FUNCTION delay_load() RETURNS boolean IMMUTABLE LANGUAGE plpgsql
AS $$BEGIN PERFORM pg_sleep(20) WHERE current_setting('application_name') = 'pg_restore'; RETURN true; END$$;
CREATE TABLE archive (id int CHECK (id > 0 AND delay_load()));
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL);
INSERT INTO archive VALUES (1);
INSERT INTO jobs VALUES (1, 1, 'old'), (2, 1, 'old');
"""
QUERIES = {"my_jobs": "SELECT id, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"rename_job": "-- after restore: apply\nUPDATE jobs SET title = :title WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_jobs")
    dump_path = cluster.directory / "backup.dump"
    run_command(cluster.database.binary_directory / "pg_dump", "-Fc", "-f", dump_path, cluster.database.url)
    start_index = len(device.events)
    cluster.database.stop("immediate")
    device.run_mutation("rename_job", id=1, title="edited")
    cluster.database = Postgres(cluster.stack, cluster.directory / "restored", port=cluster.database.port)
    cluster.database.initialize()
    cluster.database.start()
    for options in (["--schema-only"], ["--data-only", "--disable-triggers"]) if has_trigger else ([],):
        # The node's own rows can make the load of muster.censuses fail, which is harmless.
        subprocess.run([cluster.database.binary_directory / "pg_restore", *options, "-d", cluster.database.url, dump_path], stderr=subprocess.DEVNULL,
                       timeout=120, check=False)
        time.sleep(3)
    run_muster(cluster, "restore", "--no-revocations")
    wait_for_verdicts(device)
    statuses = [result["status"] for result in device.list_results("my_jobs", start_index) if not result["rows"]]
    codes = list_rejection_codes(device)
    require_promise(not statuses and not codes, f"the list was empty with the statuses {statuses}; rejections: {codes}")


run_reproducer(check)
