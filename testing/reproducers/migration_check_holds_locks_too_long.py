"""`muster check --migration` holds the migration's locks for at most 10 s, also with many mutations and the JIT compiler.

Control: the database has `jit = off`.
"""

import subprocess
import time

from harness import require_promise, run_reproducer, start_process

COLUMN_NAMES = [f"field_{number}" for number in range(60)]
SCHEMA = f"CREATE TABLE forms (id int PRIMARY KEY, owner_id int NOT NULL, {', '.join(name + ' text' for name in COLUMN_NAMES)})"
MUTATIONS = {f"set_{name}": f"UPDATE forms SET {name} = :value WHERE id = :id AND owner_id = :auth_owner_id" for name in COLUMN_NAMES}
MIGRATION_SQL = "ALTER TABLE forms ADD note text"
APPLICATION_SQL = "SELECT count(*) FROM forms"
LOCK_TIMEOUT_S = 12


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA, jit="on" if has_trigger else "off")
    cluster.deploy_application({}, MUTATIONS)
    path = cluster.directory / "migration.sql"
    path.write_text(MIGRATION_SQL)
    process = start_process(cluster.stack, "muster", "check", "--database-url", cluster.database.url, "--migration", path, stdout=subprocess.DEVNULL)
    while process.poll() is None:
        try:
            cluster.run_sql(f"SET lock_timeout = '{LOCK_TIMEOUT_S}s'; {APPLICATION_SQL}")
        except AssertionError as error:
            require_promise("lock timeout" not in str(error), f"the check of {len(MUTATIONS)} mutations blocked the application for over {LOCK_TIMEOUT_S} s")
            raise
        time.sleep(0.1)
    assert has_trigger or process.returncode == 0, f"muster check exited with {process.returncode}"


run_reproducer(check)
