"""A deployed CALL with an OUT parameter or a COMMIT gets a verdict, and does not block the device's later writes.

Control: the procedures have neither.
"""

import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

VERDICT_TIMEOUT_S = 30
UPDATE_SQL = "UPDATE tickets SET quantity = quantity + 1 WHERE id = ticket AND owner_id = owner"
CALLS = {
    "call_with_output": "CALL increment_with_output(:auth_owner_id, :id, NULL)",
    "call_with_commit": "CALL increment_with_commit(:auth_owner_id, :id)",
}


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA + f"""
        CREATE PROCEDURE increment_with_output(owner int, ticket bigint, {'OUT' if has_trigger else 'IN'} total int)
        LANGUAGE plpgsql AS $$ BEGIN {UPDATE_SQL} RETURNING quantity INTO total; END $$;
        CREATE PROCEDURE increment_with_commit(owner int, ticket bigint)
        LANGUAGE plpgsql AS $$ BEGIN {UPDATE_SQL}; {'COMMIT;' if has_trigger else ''} END $$;""")
    mutations = dict(TICKET_MUTATIONS)
    cluster.deploy_application(TICKET_QUERIES, mutations)
    for name, sql in CALLS.items():
        cluster.run_sql(f"\\set auth_owner_id 1\n\\set id 60\n{sql};")
        try:
            cluster.deploy_application(TICKET_QUERIES, {**mutations, name: sql})
            mutations[name] = sql
        except AssertionError as error:
            if not (has_trigger and "mutations.sql" in str(error)):
                raise
    cluster.start_node()
    devices = {name: cluster.open_device("all_tickets") for name in CALLS if name in mutations}
    for ticket_id, (name, device) in enumerate(devices.items(), 1):
        device.run_mutation(name, id=ticket_id)
        device.run_mutation("rename_ticket", id=ticket_id, title="later write")

    def list_blocked_devices():
        statuses = {name: device.get_status() for name, device in devices.items()}
        return [f"{name}: {status['pending_write_count']} writes are pending, blocked_write is {status['blocked_write']}"
                for name, status in statuses.items() if status["pending_write_count"]]

    deadline = time.monotonic() + VERDICT_TIMEOUT_S
    while list_blocked_devices() and time.monotonic() < deadline:
        time.sleep(0.2)
    require_promise(not list_blocked_devices(), f"no verdict after {VERDICT_TIMEOUT_S} s: {'; '.join(list_blocked_devices())}")


run_reproducer(check)
