"""An insert whose generated column is not the first of its primary key reads no row of its table.

Control: the device supplies the whole key.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE events (owner_id int, id bigserial, label text, PRIMARY KEY (owner_id, id));
INSERT INTO events (owner_id) SELECT generate_series(1, 20000);
ANALYZE events;
CREATE FUNCTION insert_event(int, bigint) RETURNS void LANGUAGE sql AS 'INSERT INTO events (owner_id, label) VALUES ($1, $2)'"""
MUTATIONS = {
    "generate_key": "INSERT INTO events (owner_id, label) VALUES (:auth_owner_id, :number::bigint::text)",
    "call_function": "-- access: public\nSELECT insert_event(1, :number::bigint)",
    "supply_key": "INSERT INTO events (owner_id, id) VALUES (:auth_owner_id, :number)",
}
STATISTICS_SQL = "SELECT {} FROM pg_stat_user_tables WHERE relname = 'events'"


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, {}, MUTATIONS)
    device = cluster.open_device()
    for number in range(20):
        device.run_mutation(list(MUTATIONS)[number % 2 if has_trigger else 2], number=100000 + number)
    device.wait_until_settled()
    # A session reports its statistics when it ends.
    node.stop()
    cluster.wait_for_value(STATISTICS_SQL.format("n_tup_ins"), 20020)
    row_count = int(cluster.run_sql(STATISTICS_SQL.format("seq_tup_read + idx_tup_fetch")))
    require_promise(row_count == 0, f"20 inserts have read {row_count} rows of their table")


run_reproducer(check)
