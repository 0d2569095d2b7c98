"""WR9, LIM-7: a valid write that follows a rejection gets its verdict while another owner inserts rows that it does not read.

The trigger reads the newest price of owner 2 through an index on (owner_id, id). Owner 1 inserts about 1,000 prices a second.
Control: the inserting owner is not adjacent in the index.
"""

from database_support import push_backlog, require_verdicts
from harness import run_reproducer

SCHEMA = """
CREATE TABLE prices (owner_id int, id bigserial, price int NOT NULL DEFAULT 3, PRIMARY KEY (owner_id, id));
INSERT INTO prices (owner_id) SELECT owner_id FROM generate_series(1, 9) owner_id, generate_series(1, 1000) ORDER BY 1;
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, quantity int NOT NULL CHECK (quantity > 0), total int);
CREATE FUNCTION set_total() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN NEW.total := NEW.quantity * (SELECT price FROM prices WHERE owner_id = NEW.owner_id ORDER BY id DESC LIMIT 1); RETURN NEW; END $$;
CREATE TRIGGER set_total BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION set_total();
ANALYZE;
"""
QUERIES = {"orders": "SELECT id, quantity, total FROM orders WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_order": "INSERT INTO orders (id, owner_id, quantity) VALUES (:id, :auth_owner_id, :quantity)"}
FEED_SQL = "SET synchronous_commit = off; DO $$ BEGIN LOOP INSERT INTO prices (owner_id) VALUES ({}); COMMIT; PERFORM pg_sleep(0.001); END LOOP; END $$"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("orders", owner_id=2)
    device.wait_for_commits()
    cluster.database.open_session().send_sql(FEED_SQL.format(1 if has_trigger else 9))
    push_backlog(device, *(("add_order", {"id": index, "quantity": index}) for index in range(20)))
    require_verdicts(device)
    assert len(device.get_rejections()) == 1, device.get_rejections()[:3]


run_reproducer(check)
