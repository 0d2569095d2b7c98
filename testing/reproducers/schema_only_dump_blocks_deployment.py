"""Muster can be deployed to a database that was created from a schema-only dump, such as a `structure.sql` of Rails.

The dump has the `muster` schema without its rows. `muster deploy` names the remedy, and `muster uninstall` removes that schema.

Control: the dump is taken before the first deployment.
"""

from database_support import require_settled, try_deploy
from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_command, run_reproducer
from operator_support import run_muster


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    database = cluster.database
    if has_trigger:
        cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    dump = run_command(database.binary_directory / "pg_dump", "--schema-only", "--no-privileges", "--no-owner", database.url)
    cluster.run_sql("CREATE DATABASE test")
    database.url = database.url.replace("/postgres?", "/test?")
    cluster.run_sql(dump)
    if first_refusal := try_deploy(cluster, TICKET_QUERIES, TICKET_MUTATIONS):
        output = run_muster(cluster, "uninstall", "--discard-write-streams")
        second_refusal = try_deploy(cluster, TICKET_QUERIES, TICKET_MUTATIONS)
        require_promise(not second_refusal, f"deploy: {first_refusal}; uninstall: {output}; deploy: {second_refusal}")
        require_promise("muster uninstall" in first_refusal, f"the error of deploy names no remedy: {first_refusal}")
    cluster.start_node()
    device = cluster.open_device("all_tickets")
    device.run_mutation("create_ticket", id=1, due_at="2030-01-01T00:00:00Z")
    device.wait_until_settled()
    require_settled(device)


run_reproducer(check)
