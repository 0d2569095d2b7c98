"""After a restore, an `INSERT ... SELECT ... ON CONFLICT DO NOTHING` must not attach its row to the parent that has since got its key.

Control: the statement has no conflict clause.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

SCHEMA = """
CREATE TABLE invoices (id bigserial PRIMARY KEY, owner_id int NOT NULL, customer text NOT NULL);
CREATE TABLE payments (id int PRIMARY KEY, invoice_id bigint NOT NULL REFERENCES invoices)"""
QUERIES = {"my_invoices": "SELECT id, customer FROM invoices WHERE owner_id = :auth_owner_id ORDER BY id"}
INSERT_SQL = "INSERT INTO payments (id, invoice_id) SELECT :id, id FROM invoices WHERE id = :invoice_id AND owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"add_payment": INSERT_SQL + (" ON CONFLICT DO NOTHING" if has_trigger else "")})
    device = cluster.open_device("my_invoices")
    backup_directory = create_base_backup(cluster)
    cluster.run_sql("INSERT INTO invoices (owner_id, customer) VALUES (1, 'first')")
    device.wait_until_settled()
    device.run_mutation("add_payment", id=1, invoice_id=1)
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("add_payment", id=2, invoice_id=1)
    restore_with_other_writer(cluster, backup_directory, device, "INSERT INTO invoices (owner_id, customer) VALUES (1, 'second')")
    payment_ids = cluster.run_sql("SELECT p.id FROM payments p JOIN invoices i ON i.id = invoice_id WHERE customer = 'second'").split()
    require_promise(not payment_ids, f"payments {payment_ids} are on another customer's invoice: {list_rejection_codes(device)}")


run_reproducer(check)
