"""Invoices whose keys a restore issues again."""

from harness import require_promise, wait_until
from operator_support import create_base_backup, list_rejection_codes, run_muster, wait_for_database, wait_for_saved_history

SCHEMA = """
CREATE TABLE invoices (id serial PRIMARY KEY, owner_id int NOT NULL DEFAULT 1, customer text NOT NULL, total int NOT NULL DEFAULT 0);
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL)"""
QUERIES = {"invoices": "SELECT id, customer FROM invoices WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "add_note": "INSERT INTO notes (id, owner_id) VALUES (:id, :auth_owner_id)",
    "charge_invoice": "UPDATE invoices SET total = total + :amount WHERE id = :id AND owner_id = :auth_owner_id",
}
OTHER_INVOICE_SQL = "INSERT INTO invoices (customer) VALUES ('other')"


def show_lost_invoice(cluster, device_class, has_later_marks=True):
    """Returns an offline device that shows invoice 1, and a backup without that invoice."""
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = device_class(cluster, 1, cluster.create_token(1))
    device.start()
    device.subscribe("invoices")
    if not has_later_marks:
        wait_for_saved_history(cluster)
        cluster.database.open_session().run_sql("BEGIN; SELECT FROM muster.clock_marks FOR UPDATE")
    backup_directory = create_base_backup(cluster)
    cluster.run_sql("INSERT INTO invoices (customer) VALUES ('lost')")
    device.wait_until_settled()
    device.set_online(False)
    return device, backup_directory


def declare_awaited_restore(cluster, device):
    """`device` has seen the lost invoice, so it keeps its list and its write until the restore is declared."""
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "the write waits or is decided")
    total, code = cluster.run_sql("SELECT sum(total) FROM invoices"), (device.get_status()["blocked_write"] or {}).get("code")
    require_promise(code == "restore_not_declared", f"the write did not wait: the total is {total}; rejections: {list_rejection_codes(device)}")
    customers = [row["customer"] for row in device.get_rows("invoices")]
    require_promise(customers == ["lost"], f"the list has moved back to {customers}")
    run_muster(cluster, "restore", "--no-revocations")


def require_other_total(cluster, device, expected):
    wait_for_database(cluster, device)
    total, codes = int(cluster.run_sql("SELECT total FROM invoices WHERE customer = 'other'")), list_rejection_codes(device)
    require_promise(total == expected, f"the other customer's invoice has a total of {total}, expected {expected}; rejections: {codes}")
    assert codes == [("charge_invoice", "superseded")], codes
