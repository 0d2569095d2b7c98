"""The privileges that `muster grants` prints start a node also if new functions are not executable by PUBLIC.

They also cover the functions of a later deployment.
Control: the database has PostgreSQL's default privileges.
"""

from database_support import require_verdicts
from harness import OWN_ROW, TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, BrokenPromise, run_command, run_reproducer


def check(cluster, has_trigger):
    cluster.start_database("CREATE ROLE node LOGIN;" + TICKET_SCHEMA)
    if has_trigger:
        cluster.run_sql("ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC")
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    cluster.run_sql(run_command("muster", "grants", "--role", "node", "--database-url", cluster.database.url))
    cluster.deploy_application(TICKET_QUERIES, {**TICKET_MUTATIONS, "clear_note": f"UPDATE tickets SET note = NULL {OWN_ROW}"})
    try:
        cluster.start_node(cluster.database.url.replace("postgres@", "node@"))
    except AssertionError as error:
        if "42501" not in str(error):
            raise
        raise BrokenPromise(str(error).strip())
    device = cluster.open_device("all_tickets")
    device.run_mutation("set_note", id=1, note="done")
    device.run_mutation("clear_note", id=2)
    require_verdicts(device)


run_reproducer(check)
