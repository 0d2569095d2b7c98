"""Regression test: `muster uninstall` by the role that deployed, with no slot left, fails and tells the operator to wait for a server that is up.

Control: the role has REPLICATION.
"""

import subprocess

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_command, run_reproducer


def check(cluster, has_trigger):
    cluster.start_database(f"""CREATE ROLE app LOGIN {'' if has_trigger else 'REPLICATION'};
        GRANT CREATE ON DATABASE postgres TO app; GRANT ALL ON SCHEMA public TO app; SET ROLE app; {TICKET_SCHEMA}""")
    url = cluster.database.url.replace("postgres@", "app@")
    run_command("muster", "deploy", cluster.write_application(TICKET_QUERIES, TICKET_MUTATIONS), "--database-url", url)
    assert cluster.run_sql("SELECT count(*) FROM pg_replication_slots") == "0"
    result = subprocess.run(["muster", "uninstall", "--discard-write-streams", "--database-url", url],
                            capture_output=True, text=True, check=False)
    require_promise(result.returncode == 0, f"the command fails: {result.stderr.strip()[-300:]}")


run_reproducer(check)
