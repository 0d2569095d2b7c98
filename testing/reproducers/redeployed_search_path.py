"""After a deployment with another `search_path`, the old application's pending writes go to their own table.

Version 2 of the application has its tables in schema `v2`.
Control: version 2 qualifies its table names, and is deployed with the same `search_path`.
"""

from database_support import require_verdicts
from harness import OWN_ROW, TICKET_SCHEMA, require_promise, run_command, run_reproducer


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA + "CREATE SCHEMA v2; SET search_path = v2;" + TICKET_SCHEMA)
    device = cluster.open_device("all_tickets", options=("--catalog", cluster.export_catalog()))
    device.set_online(False)
    device.run_mutation("set_note", id=1, note="offline note")
    table = "tickets" if has_trigger else "v2.tickets"
    directory = cluster.write_application({"new_tickets": f"SELECT id, title FROM {table} WHERE owner_id = :auth_owner_id ORDER BY id"},
                                          {"rename_new_ticket": f"UPDATE {table} SET title = :title {OWN_ROW}"})
    url = cluster.database.url + ("&options=-csearch_path%3Dv2,public" if has_trigger else "")
    try:
        run_command("muster", "deploy", directory, "--keep-old", "--database-url", url)
    except AssertionError as error:
        if "search_path" not in str(error):
            raise
    device.set_online(True)
    require_verdicts(device)
    notes = cluster.run_sql("SELECT (SELECT note FROM public.tickets WHERE id = 1), (SELECT note FROM v2.tickets WHERE id = 1)")
    require_promise(notes == "offline note|", f"public.tickets and v2.tickets have the notes {notes.split('|')}; rejections: {device.get_rejections()}")


run_reproducer(check)
