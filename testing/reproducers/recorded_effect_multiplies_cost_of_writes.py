"""Recording the effect of an insert, an upsert or a call reads a bounded number of rows, in a database with 500 other tables.

The count covers the catalogs of relations and the table of effects. Control: the writes are updates by key.
"""

from harness import require_promise, run_reproducer

WRITE_COUNT = 200
COST_MAX = 12
SCHEMA = """
CREATE TABLE events (id bigserial PRIMARY KEY, number int);
INSERT INTO events VALUES (0, 0);
CREATE FUNCTION insert_event(int) RETURNS void LANGUAGE sql AS 'INSERT INTO events (number) VALUES ($1)';
CREATE TABLE readings (process_id int, row_count bigint, id serial);
""" + "".join(f"CREATE TABLE other_{number} (id int);" for number in range(500))
# A session's counters only grow between two of its reports, so each positive difference is the cost of one write.
TRIGGER_SQL = """
CREATE FUNCTION record_reading() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO readings SELECT pg_backend_pid(), sum(pg_stat_get_xact_tuples_returned(id) + pg_stat_get_xact_numscans(id))
    FROM unnest('{}'::oid[]) AS id;
    RETURN NULL;
END $$;
CREATE TRIGGER record_reading AFTER INSERT OR UPDATE ON events FOR EACH ROW EXECUTE FUNCTION record_reading()"""
RELATIONS_SQL = """
SELECT array_agg(DISTINCT id) FROM pg_index, unnest(ARRAY[indrelid, indexrelid]) AS id
WHERE indrelid = ANY ('{pg_class, pg_attribute, pg_attrdef, pg_depend, pg_index, pg_inherits, muster.write_effects}'::regclass[])"""
MEDIAN_SQL = """
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY difference)
FROM (SELECT row_count - lag(row_count) OVER (PARTITION BY process_id ORDER BY id) FROM readings) AS own (difference) WHERE difference >= 0"""
MUTATIONS = {
    "insert_row": "INSERT INTO events (number) VALUES (:number)",
    "upsert_row": "INSERT INTO events (id, number) VALUES (0, :number) ON CONFLICT (id) DO UPDATE SET number = excluded.number",
    "call_function": "SELECT insert_event(:number::int)",
    "update_row": "UPDATE events SET number = :number WHERE id = 0",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {}, {name: f"-- access: public\n{sql}" for name, sql in MUTATIONS.items()})
    cluster.run_sql(TRIGGER_SQL.format(cluster.run_sql(RELATIONS_SQL)))
    device = cluster.open_device()

    def measure_cost(name):
        cluster.run_sql("DELETE FROM readings")
        for number in range(WRITE_COUNT):
            device.run_mutation(name, number=number)
        device.wait_until_settled(timeout_s=120)
        device.assert_no_rejection()
        return int(cluster.run_sql(MEDIAN_SQL))

    base_cost = measure_cost("update_row")
    costs = {name: measure_cost(name if has_trigger else "update_row") - base_cost for name in list(MUTATIONS)[:3]}
    require_promise(max(costs.values()) <= COST_MAX, f"the scans and rows that a write reads beyond those of an update by key are {costs}")
    return f"({costs})"


run_reproducer(check)
