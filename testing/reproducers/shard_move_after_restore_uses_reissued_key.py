"""A pending write does not change the row that got its generated key after a restore, also if its shard key has moved since.

The move makes every row newer, so the write to the backup's row is reported too. Control: the key does not move.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer
from operator_support import ShardSet, create_base_backup, list_rejection_codes, restore_base_backup

SCHEMA = "CREATE TABLE invoices (id bigserial PRIMARY KEY, owner_id int NOT NULL, customer text NOT NULL, paid int NOT NULL DEFAULT 0)"
QUERIES = {"my_invoices": "SELECT id, customer, paid FROM invoices WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_payment": "UPDATE invoices SET paid = paid + :amount WHERE id = :id AND owner_id = :auth_owner_id"}
INSERT_SQL = "INSERT INTO invoices (owner_id, customer) VALUES (1, '{}')"


def check(cluster, has_trigger):
    shards = ShardSet(cluster, SCHEMA, QUERIES, MUTATIONS)
    source, target = shards.add_shard(), shards.add_shard()
    target.run_sql("ALTER SEQUENCE invoices_id_seq RESTART 1000000")
    shards.run_command("assign", 1, 0)
    shards.restart_nodes()
    source.run_sql(INSERT_SQL.format("kept"))
    device = source.open_device("my_invoices", token=shards.create_token(1, 1))
    backup_directory = create_base_backup(source)
    source.run_sql(INSERT_SQL.format("first"))
    device.wait_until_settled()
    device.set_online(False)
    for invoice_id in (1, 2):
        device.run_mutation("add_payment", id=invoice_id, amount=50)
    restore_base_backup(source, backup_directory, reissues_keys=True)
    source.run_sql(INSERT_SQL.format("other"))
    if has_trigger:
        shards.run_command("fence", 1)
        target.run_sql(f"COPY invoices FROM STDIN;\n{source.run_sql('COPY invoices TO STDOUT')}\n")
        shards.run_command("assign", 1, 1)
    device.set_online(True)
    wait_for_verdicts(device)
    paid = (target if has_trigger else source).run_sql("SELECT paid FROM invoices WHERE id <= 2 ORDER BY id").split()
    require_promise(paid == ["0" if has_trigger else "50", "0"], f"the backup's invoice and another customer's have the payments {paid}")
    assert list_rejection_codes(device) == [("add_payment", "superseded")] * (1 + has_trigger), device.get_rejections()


run_reproducer(check)
