"""After a restore, a pending write that finds its row through a view does not change the row that has since got its generated key.

Control: the subquery reads the table.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_with_other_writer

SCHEMA = """
CREATE TABLE invoices (id bigserial PRIMARY KEY, owner_id int NOT NULL, customer text NOT NULL, paid int NOT NULL DEFAULT 0);
CREATE VIEW open_invoices AS SELECT * FROM invoices WHERE paid < 100"""
QUERIES = {"my_invoices": "SELECT id, customer, paid FROM invoices WHERE owner_id = :auth_owner_id ORDER BY id"}
PAYMENT_SQL = """-- rows: one
UPDATE invoices SET paid = paid + :amount
WHERE owner_id = :auth_owner_id AND id IN (SELECT o.id FROM {} AS o WHERE o.id = :id AND o.owner_id = :auth_owner_id)"""
INSERT_SQL = "INSERT INTO invoices (owner_id, customer) VALUES (1, '{}')"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"add_payment": PAYMENT_SQL.format("open_invoices" if has_trigger else "invoices")})
    device = cluster.open_device("my_invoices")
    backup_directory = create_base_backup(cluster)
    cluster.run_sql(INSERT_SQL.format("first"))
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("add_payment", id=1, amount=50)
    restore_with_other_writer(cluster, backup_directory, device, INSERT_SQL.format("other"))
    require_promise(cluster.run_sql("SELECT paid FROM invoices") == "0", "the payment went to another customer's invoice")


run_reproducer(check)
