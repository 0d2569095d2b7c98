"""The administrator of a Supabase or Neon database can apply the output of `muster grants` on PostgreSQL 16 or later.

Both services give it pg_monitor WITH ADMIN OPTION, and no such option on pg_read_all_stats. Supabase also gives it
no privilege on pg_log_standby_snapshot. Needs MUSTER_NEWEST_POSTGRES_BIN.
Control: the administrator has both grant options.
"""

import os
import subprocess

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, Postgres, require_promise, run_command, run_reproducer

ADMINISTRATOR_SQL = """
CREATE ROLE administrator NOSUPERUSER CREATEDB CREATEROLE LOGIN REPLICATION BYPASSRLS;
GRANT pg_monitor, pg_read_all_data, pg_signal_backend TO administrator WITH ADMIN OPTION;
ALTER DATABASE postgres OWNER TO administrator;
"""
GRANT_OPTIONS_SQL = """
GRANT pg_read_all_stats TO administrator WITH ADMIN OPTION;
GRANT EXECUTE ON FUNCTION pg_log_standby_snapshot TO administrator WITH GRANT OPTION;
"""


def check(cluster, has_trigger):
    cluster.database = Postgres(cluster.stack, cluster.directory / "newest", os.environ["MUSTER_NEWEST_POSTGRES_BIN"])
    cluster.database.initialize()
    cluster.database.start()
    cluster.run_sql(ADMINISTRATOR_SQL + ("" if has_trigger else GRANT_OPTIONS_SQL))
    superuser_url = cluster.database.url
    administrator_url, node_url = (superuser_url.replace("postgres@", f"{role}@") for role in ("administrator", "node"))
    cluster.database.url = administrator_url
    cluster.run_sql(f"{TICKET_SCHEMA} CREATE ROLE node LOGIN;")
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    grant_sql = run_command("muster", "grants", "--role", "node", "--database-url", administrator_url)
    result = subprocess.run(["psql", administrator_url, "-Xq"], input=grant_sql, capture_output=True, text=True, check=False)
    errors = [line for line in result.stderr.splitlines() if "ERROR" in line]
    require_promise(not errors, f"the output of muster grants fails: {errors}")
    cluster.start_node(node_url)
    device = cluster.open_device("all_tickets")
    device.run_mutation("set_note", id=1, note="note")
    device.wait_until_settled()
    device.assert_no_rejection()


run_reproducer(check)
