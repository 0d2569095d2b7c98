"""After a restore, replayed writes change no other row than the one that the user changed.

The server generates the keys of `invoices`. A device creates an invoice, receives its key and adds a line to it. The
restore resets the sequence, so the next invoice of another writer gets that key. The replayed line and amount must not
go to the other writer's invoice.

Control: the other writer creates its invoice after the replay.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_verdicts

SCHEMA = """
CREATE TABLE invoices (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, owner_id int NOT NULL, customer text NOT NULL,
                       total int NOT NULL DEFAULT 0);
CREATE TABLE invoice_lines (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, invoice_id bigint NOT NULL REFERENCES invoices,
                            amount int NOT NULL)"""
QUERIES = {"invoices": "SELECT id, customer, total FROM invoices WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "create_invoice": "INSERT INTO invoices (owner_id, customer) VALUES (:auth_owner_id, :customer)",
    "add_line": """UPDATE invoices SET total = total + :amount WHERE id = :invoice_id AND owner_id = :auth_owner_id;
                   INSERT INTO invoice_lines (invoice_id, amount) VALUES (:invoice_id, :amount)""",
}
OTHER_INVOICE_SQL = "INSERT INTO invoices (owner_id, customer) VALUES (1, 'other_customer')"
STATE_SQL = "SELECT customer, total, (SELECT count(*) FROM invoice_lines WHERE invoice_id = invoices.id) FROM invoices ORDER BY customer"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("invoices")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("create_invoice", customer="device_customer")
    device.wait_until_settled()
    device.run_mutation("add_line", invoice_id=device.get_ids("invoices")[0], amount=500)
    device.wait_until_settled()
    device.set_online(False)

    restore_base_backup(cluster, backup_directory, reissues_keys=True)
    if has_trigger:
        cluster.run_sql(OTHER_INVOICE_SQL)
    device.set_online(True)
    wait_for_verdicts(device)
    if not has_trigger:
        cluster.run_sql(OTHER_INVOICE_SQL)
    rows = cluster.run_sql(STATE_SQL).split()
    require_promise("other_customer|0|0" in rows, f"the replay charged another customer's invoice: customer|total|line count is {rows}; "
                                                  f"rejections: {list_rejection_codes(device)}")
    return f"({rows})"


run_reproducer(check)
