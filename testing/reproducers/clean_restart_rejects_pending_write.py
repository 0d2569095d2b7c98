"""A clean restart of PostgreSQL, without any restore, rejects a pending write to a row that was inserted just before it.

Control: the server makes no checkpoint before the node starts.
"""

from harness import require_promise, run_reproducer
from invoice_support import MUTATIONS, OTHER_INVOICE_SQL, QUERIES, SCHEMA
from operator_support import list_rejection_codes, wait_for_saved_history


def check(cluster, has_trigger, stop_modes=("fast",), prepare_node=lambda cluster: None):
    node = cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("invoices")
    wait_for_saved_history(cluster)
    # No mark may follow the insert, as none does in a node's last half second.
    cluster.database.open_session().run_sql("BEGIN; LOCK muster.clock_marks IN EXCLUSIVE MODE")
    invoice_id = int(cluster.run_sql("INSERT INTO invoices (customer) VALUES ('kept') RETURNING id"))
    device.wait_until_settled()
    node.stop()
    prepare_node(cluster)
    device.set_online(False)
    device.run_mutation("charge_invoice", id=invoice_id, amount=500)
    for mode in stop_modes:
        cluster.database.stop(mode)
        cluster.database.start()
    cluster.run_sql(OTHER_INVOICE_SQL)
    if has_trigger:
        cluster.run_sql("CHECKPOINT")
    node.start()
    device.set_online(True)
    device.wait_until_settled()
    codes = list_rejection_codes(device)
    require_promise(not codes, f"a valid write is rejected without a restore: {codes}")


if __name__ == "__main__":
    run_reproducer(check)
