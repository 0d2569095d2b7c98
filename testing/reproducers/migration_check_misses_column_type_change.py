"""`muster check --migration` lists a query whose column gets another type.

Control: the migration renames that column.
"""

import subprocess

from harness import require_promise, run_reproducer


def check(cluster, has_trigger):
    cluster.start(jit="off")
    device = cluster.open_device("all_tickets")
    migration_sql = "ALTER TABLE tickets " + ("ALTER quantity TYPE numeric(10, 2)" if has_trigger else "RENAME quantity TO amount")
    migration_path = cluster.directory / "migration.sql"
    migration_path.write_text(migration_sql)
    result = subprocess.run(["muster", "check", "--database-url", cluster.database.url, "--migration", migration_path],
                            capture_output=True, text=True, check=False)
    cluster.run_sql(migration_sql)
    device.wait_for_status("all_tickets", "error")
    require_promise("would break all_tickets" in result.stdout,
                    f"the check exited with {result.returncode} and did not list all_tickets, but after `{migration_sql}` "
                    f"that query fails: {device.last_results['all_tickets']['message']}")


run_reproducer(check)
