"""A write waits for a missing table also if one of its arguments equals that table's name.

A migration renames `tickets` and then undoes that. The write's `entity` argument is 'tickets'.
Control: the argument is 'ticket'.
"""

import time

from database_support import require_verdicts, wait_for_verdict_or_wait
from harness import OWN_ROW, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + "CREATE TABLE comments (id bigint PRIMARY KEY, owner_id int NOT NULL, entity text NOT NULL, body text NOT NULL);"
MUTATIONS = {"add_comment": f"""UPDATE tickets SET quantity = quantity + 1 {OWN_ROW};
INSERT INTO comments (id, owner_id, entity, body) VALUES (:comment_id, :auth_owner_id, :entity, :body)"""}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, TICKET_QUERIES, MUTATIONS)
    device = cluster.open_device("all_tickets")
    cluster.run_sql("ALTER TABLE tickets RENAME TO work_orders")
    device.run_mutation("add_comment", id=1, comment_id=1, entity="tickets" if has_trigger else "ticket", body="valve replaced")
    wait_for_verdict_or_wait(device)
    time.sleep(1)
    cluster.run_sql("ALTER TABLE work_orders RENAME TO tickets")
    require_verdicts(device)
    rejections = [(rejection["code"], rejection["reason"]) for rejection in device.get_rejections()]
    require_promise(cluster.run_sql("SELECT count(*) FROM comments") == "1", f"the write was rejected: {rejections}")


run_reproducer(check)
