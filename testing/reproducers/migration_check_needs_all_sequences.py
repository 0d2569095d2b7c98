"""DDL-6: the owner of the application's tables can check a migration that calls `setval` on a new sequence.

Control: the role has no privilege on the other owner's sequence.
"""

import subprocess

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_command, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE ROLE deployer LOGIN;
GRANT ALL ON DATABASE postgres TO deployer;
GRANT ALL ON SCHEMA public TO deployer;
ALTER TABLE tickets OWNER TO deployer;
CREATE SEQUENCE other_numbers;
"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA + ("GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO deployer" if has_trigger else ""))
    url, path = cluster.database.url.replace("postgres@", "deployer@"), cluster.directory / "migration.sql"
    run_command("muster", "deploy", cluster.write_application(TICKET_QUERIES, TICKET_MUTATIONS), "--database-url", url)
    path.write_text("CREATE SEQUENCE numbers; SELECT setval('numbers', 100); ALTER TABLE tickets ADD number int DEFAULT nextval('numbers');"
                    + "DO $$ BEGIN PERFORM pg_catalog.SETVAL ('other_numbers', 7, true); END $$" * has_trigger)
    result = subprocess.run(["muster", "check", "--database-url", url, "--migration", path], capture_output=True, text=True, check=False)
    require_promise(result.returncode == 0, f"a harmless migration fails the check: {result.stderr.strip().rsplit(': ', 1)[-1]}")
    require_promise(cluster.run_sql("SELECT last_value FROM other_numbers") == "1", "the check has changed the other owner's sequence")


run_reproducer(check)
