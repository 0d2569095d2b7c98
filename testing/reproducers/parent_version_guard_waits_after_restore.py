"""Regression test: after a restore, a pending write under a policy role waits if its guard reads a parent's version. The node has what `muster grants` prints.

Control: there is no restore.
"""

from harness import require_promise, run_reproducer, wait_until
from operator_support import create_base_backup, restore_base_backup, run_muster

SCHEMA = """CREATE ROLE member; CREATE ROLE node LOGIN NOINHERIT BYPASSRLS;
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, version int NOT NULL); INSERT INTO orders VALUES (1, 1, 1);
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, order_id int NOT NULL REFERENCES orders, body text);
INSERT INTO lines VALUES (1, 1, 1);""" + "".join(f"""ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; GRANT ALL ON {table} TO member;
    CREATE POLICY own ON {table} TO member USING (owner_id = (current_setting('request.jwt.claims', true)::jsonb ->> 'owner_id')::int);
    """ for table in ("orders", "lines"))
QUERIES = {"lines": "-- policies of: member\nSELECT id, body FROM lines WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"edit_line": """-- policies of: member
    UPDATE lines SET body = 'device' WHERE id = :id AND EXISTS (SELECT 1 FROM orders WHERE orders.id = lines.order_id AND orders.version = :seen)"""}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, MUTATIONS)
    cluster.run_sql(run_muster(cluster, "grants", "--role", "node"))
    cluster.start_node(cluster.database.url.replace("postgres@", "node@"))
    device = cluster.open_device("lines")
    backup_directory = create_base_backup(cluster)
    device.set_online(False)
    device.run_mutation("edit_line", id=1, seen=1)
    if has_trigger:
        restore_base_backup(cluster, backup_directory)
    device.set_online(True)
    wait_until(lambda: cluster.run_sql("SELECT body FROM lines UNION ALL SELECT detail FROM muster.waits"), "the write is applied or waits")
    require_promise(cluster.run_sql("SELECT body FROM lines"), f"a valid write waits: {cluster.run_sql('SELECT detail FROM muster.waits')}")


run_reproducer(check)
