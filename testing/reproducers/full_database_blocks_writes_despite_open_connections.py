"""P4: at max_connections, a node's pushes wait for the push connection that it has open.

The node has used a push connection when an application takes all remaining connections. More devices than the node
has connections then reconnect with backlogs, whose trigger is slow enough for their pushes to overlap.

Control: the application takes no connection.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import (
    SETTLE_TIMEOUT_S,
    TICKET_MUTATIONS,
    TICKET_QUERIES,
    TICKET_SCHEMA,
    poll_until,
    require_promise,
    run_reproducer,
    start_process,
)

DEVICE_COUNT = 12
WRITE_COUNT = 10
CONNECTION_COUNT_MAX = 24
SCHEMA = TICKET_SCHEMA + f"""
INSERT INTO tickets SELECT n, n, now(), 'ticket' FROM generate_series(100, 99 + {DEVICE_COUNT}) n;
CREATE FUNCTION set_due_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.002); NEW.due_at := now(); RETURN NEW; END $$;
CREATE TRIGGER set_due_time BEFORE UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION set_due_time();
"""


def create_backlog(device):
    device.set_online(False)
    for _ in range(WRITE_COUNT):
        device.run_mutation("add_quantity", id=device.owner_id, amount=1)


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA, max_connections=CONNECTION_COUNT_MAX, superuser_reserved_connections=0)
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    cluster.start_node(has_proxy=False, partition_count=2)
    devices = [cluster.open_device("all_tickets", owner_id=100 + index) for index in range(DEVICE_COUNT)]
    devices[0].run_mutation("rename_ticket", id=100, title="renamed")
    devices[0].wait_until_settled()
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(create_backlog, devices))
    session = cluster.database.open_session()
    session.run_sql("SELECT 1")
    # Those beyond the limit are refused, and exit.
    for _ in range(CONNECTION_COUNT_MAX if has_trigger else 0):
        process = start_process(cluster.stack, *cluster.database.get_psql_command(), "-c", "SELECT 1", "-f", "-",
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        process.stdout.readline()

    for device in devices:
        device.set_online(True)
    is_settled = poll_until(lambda: not any(device.get_status()["pending_write_count"] for device in devices), SETTLE_TIMEOUT_S)
    applied_count = int(session.run_sql("SELECT sum(quantity) FROM tickets"))
    blocked_count = sum(any(event["event"] == "blocked" for event in device.events) for device in devices)
    require_promise(is_settled and applied_count == DEVICE_COUNT * WRITE_COUNT and blocked_count == 0,
                    f"{applied_count} of {DEVICE_COUNT * WRITE_COUNT} writes were applied, and {blocked_count} devices reported a blocked write")


run_reproducer(check)
