"""Inserts that shared their sequence with another writer get their first keys in a replay, under the role of `muster grants`.

Neither the tables' owner nor the node is a superuser. Control: nobody else uses the sequence.
"""

from harness import require_promise, run_command, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer, run_muster

# The trigger runs before the default, so another writer can take values while the insert waits in it.
SCHEMA = """
CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, total int NOT NULL);
CREATE TABLE notes (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), order_id int NOT NULL REFERENCES orders);
CREATE FUNCTION take_lock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
CREATE TRIGGER take_lock BEFORE INSERT ON orders EXECUTE FUNCTION take_lock();
CREATE FUNCTION insert_order(int) RETURNS void LANGUAGE sql AS 'INSERT INTO orders (total) VALUES ($1)';
CREATE FUNCTION charge_order(int) RETURNS void LANGUAGE sql AS 'UPDATE orders SET total = total + 100 WHERE id = $1';
CREATE ROLE node LOGIN;
GRANT UPDATE ON orders TO node;
CREATE ROLE owner LOGIN;
GRANT CREATE ON DATABASE postgres TO owner;
ALTER TABLE orders OWNER TO owner;
ALTER TABLE notes OWNER TO owner"""
MUTATIONS = {
    "create_order": "INSERT INTO orders (total) VALUES (:total)",
    "call_insert": "SELECT insert_order(:total::int)",
    "call_charge": "SELECT charge_order(:id::int)",
    "add_note": "INSERT INTO notes (order_id) SELECT id FROM orders WHERE id = :id",
}
STATE_SQL = "SELECT * FROM orders LEFT JOIN notes ON order_id = orders.id ORDER BY total"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    directory = cluster.write_application({}, {name: f"-- access: public\n{sql}" for name, sql in MUTATIONS.items()})
    run_command("muster", "deploy", directory, "--database-url", cluster.database.url.replace("postgres@", "owner@"))
    cluster.run_sql(run_muster(cluster, "grants", "--role", "node"))
    cluster.start_node(cluster.database.url.replace("postgres@", "node@"))
    device, session = cluster.open_device(), cluster.database.open_session()
    backup_directory = create_base_backup(cluster)
    for total, name in enumerate(("create_order", "call_insert")):
        session.run_sql("SELECT pg_advisory_lock(1)")
        device.run_mutation(name, total=total)
        session.run_sql(f"""
            DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE objid = 1 AND NOT granted) LOOP PERFORM pg_sleep(0.002); END LOOP; END $$;
            SELECT nextval('orders_id_seq') FROM generate_series(1, 3) WHERE {has_trigger}; SELECT pg_advisory_unlock(1)""")
        device.wait_until_settled()
    for key in cluster.run_sql("SELECT id FROM orders").split():
        for name in ("call_charge", "add_note"):
            device.run_mutation(name, id=int(key))
    device.wait_until_settled()
    expected = cluster.run_sql(STATE_SQL)
    restore_with_other_writer(cluster, backup_directory, device, "")
    rows = cluster.run_sql(STATE_SQL)
    require_promise(rows == expected, f"the rows are {rows.split()}, expected {expected.split()}; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
