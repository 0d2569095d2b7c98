"""P1, DW3: valid writes whose trigger only adds to a shared total are applied, whoever else adds to it.

No fault, version, condition or skip. A device uploads ten stock movements, and a trigger adds each to `on_hand` and `used` of one part. The first
waits for the office's booking. During the second, the office books the opposite quantity. The trigger's sleep widens that race.
Control: the office books another quantity.
"""

from access_support import wait_for_verdicts
from database_support import push_backlog
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, on_hand int NOT NULL, used int NOT NULL DEFAULT 0);
INSERT INTO stock VALUES (1, 1000);
CREATE TABLE movements (id int PRIMARY KEY, owner_id int NOT NULL, quantity int NOT NULL);
CREATE FUNCTION add_movement() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE stock SET on_hand = on_hand - NEW.quantity, used = used + NEW.quantity WHERE id = 1;
    PERFORM pg_sleep(0.1) WHERE NEW.id % 100 = 2;
    RETURN NULL;
END $$;
CREATE TRIGGER add_movement AFTER INSERT ON movements FOR EACH ROW EXECUTE FUNCTION add_movement();
CREATE FUNCTION wait_for_event(event text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    FOR attempt IN 1 .. 1000 LOOP
        PERFORM pg_stat_clear_snapshot();
        EXIT WHEN EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = event AND pid <> pg_backend_pid() AND query LIKE '%push%');
        PERFORM pg_sleep(0.002);
    END LOOP;
END $$;
"""
QUERIES = {"movements": "SELECT id, quantity FROM movements WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"move": "INSERT INTO movements VALUES (:id, :auth_owner_id, :quantity)"})
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("movements")
    device.wait_for_commits()
    session = cluster.database.open_session()
    # The office must also win the lock against the write's next statement.
    for base in range(0, 500, 100):
        session.run_sql(f"BEGIN; INSERT INTO movements VALUES ({base + 50}, 9, 5)")
        session.send_sql("SELECT wait_for_event('transactionid'); COMMIT; SELECT wait_for_event('PgSleep');"
                         f"INSERT INTO movements VALUES ({base + 51}, 9, {-1 if has_trigger else 3})")
        push_backlog(device, *[("move", {"id": base + number, "quantity": 1}) for number in range(1, 11)])
        codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
        session.read_output()
        require_promise(not codes, f"{len(codes)} of 10 valid writes are rejected: {set(codes)}")


run_reproducer(check)
