"""Writes are applied if the tables are in the deploying role's own schema and the nodes have another role.

Control: the tables are in `public`.
"""

from database_support import require_verdicts
from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_command, run_reproducer


def check(cluster, has_trigger):
    cluster.start_database(f"""
        CREATE ROLE app LOGIN; CREATE ROLE node LOGIN;
        GRANT CREATE ON DATABASE postgres TO app; GRANT CREATE ON SCHEMA public TO app;
        {"CREATE SCHEMA app AUTHORIZATION app;" if has_trigger else ""}
        SET ROLE app; {TICKET_SCHEMA}""")
    owner_url, node_url = (cluster.database.url.replace("postgres@", f"{role}@") for role in ("app", "node"))
    cluster.queries = TICKET_QUERIES
    try:
        run_command("muster", "deploy", cluster.write_application(TICKET_QUERIES, TICKET_MUTATIONS), "--database-url", owner_url)
    except AssertionError as error:
        if "search_path" not in str(error):
            raise
        return f"(refused: {error})"
    cluster.run_sql(run_command("muster", "grants", "--role", "node", "--database-url", owner_url))
    cluster.run_sql("ALTER ROLE postgres SET search_path = app, public")
    cluster.start_node(node_url)
    device = cluster.open_device("all_tickets")
    device.run_mutation("set_note", id=1, note="done")
    require_verdicts(device)
    require_promise(cluster.run_sql("SELECT note FROM tickets WHERE id = 1") == "done", f"rejections: {device.get_rejections()}")


run_reproducer(check)
