"""`muster check --migration` does not run the reverse section of a goose file.

Control: the file has no reverse section.
"""

import subprocess

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

UP_SQL = "-- +goose Up\nALTER TABLE tickets RENAME title TO subject;\n"
DOWN_SQL = "\n-- +goose Down\nALTER TABLE tickets RENAME subject TO title;\n"


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    path = cluster.directory / "rename_title.sql"
    path.write_text(UP_SQL + DOWN_SQL * has_trigger)
    result = subprocess.run(["muster", "check", "--migration", path, "--database-url", cluster.database.url], capture_output=True, text=True, check=False)
    require_promise(result.returncode == 1, f"the check exited with {result.returncode}: {result.stdout.rpartition('/')[2]}")


run_reproducer(check)
