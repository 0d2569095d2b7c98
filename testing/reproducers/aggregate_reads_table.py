"""A query is refused or stays right if it reads a table through the function of an aggregate, a cast or an operator.

PostgreSQL marks every aggregate IMMUTABLE, whatever its functions read.

Control: `access.conf` declares the aggregates, so their queries are accepted.
"""

from access_support import try_deployment
from database_support import require_settled
from harness import run_reproducer

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, amount int);
CREATE TABLE rates (id int PRIMARY KEY, rate int);
INSERT INTO orders VALUES (1, 1, 10); INSERT INTO rates VALUES (1, 2);
CREATE VIEW all_orders AS TABLE orders;
CREATE FUNCTION add_converted(total int, amount int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN total + amount * (SELECT rate FROM rates); END';
CREATE FUNCTION convert_total(total int) RETURNS int LANGUAGE sql STABLE RETURN total * (SELECT rate FROM rates);
CREATE AGGREGATE sum_converted(int) (SFUNC = add_converted, STYPE = int, INITCOND = 0);
CREATE AGGREGATE convert_sum(int) (SFUNC = int4pl, STYPE = int, FINALFUNC = convert_total);
CREATE TYPE euros AS (value int);
CREATE FUNCTION to_euros(amount int) RETURNS euros LANGUAGE plpgsql STABLE AS 'BEGIN RETURN ROW(convert_total(amount))::euros; END';
CREATE CAST (int AS euros) WITH FUNCTION to_euros;
CREATE TYPE currency AS ENUM ('usd');
CREATE FUNCTION to_rate(currency) RETURNS json LANGUAGE plpgsql STABLE AS 'BEGIN RETURN to_json(convert_total(1)); END';
CREATE CAST (currency AS json) WITH FUNCTION to_rate;
ALTER TABLE orders ADD currency currency DEFAULT 'usd';
CREATE OPERATOR ### (LEFTARG = int, RIGHTARG = int, FUNCTION = add_converted);
"""
OWN = "WHERE owner_id = :auth_owner_id"
QUERIES = {
    "transition": f"SELECT sum_converted(amount) AS total FROM orders {OWN}",
    "final": f"SELECT convert_sum(amount) AS total FROM orders {OWN}",
    "windowed": f"SELECT id, sum_converted(amount) OVER (ORDER BY id) AS total FROM orders {OWN}",
    "converted": f"SELECT id, (amount::euros).value AS total FROM all_orders {OWN}",
    "operator": f"SELECT id, 0 ### amount AS total FROM all_orders {OWN}",
    "json_cast": f"SELECT to_json(currency)::text AS total FROM orders {OWN} AND id IN (SELECT id FROM all_orders {OWN})",
}


def check(cluster, has_trigger):
    if not has_trigger:
        cluster.access += "\nfunction: sum_converted reads rates\nfunction: convert_sum reads rates"
    cluster.start_database(SCHEMA)
    queries = {name: sql for name, sql in QUERIES.items() if not try_deployment(cluster, {name: sql}, {}, "--keep-old")}
    assert has_trigger or {"transition", "final", "windowed"} <= queries.keys(), queries
    if not queries:
        return "(all are refused)"
    assert not try_deployment(cluster, queries, {}, "--keep-old")
    cluster.start_node()
    device = cluster.open_device()
    for name in queries:
        device.subscribe(name)
    device.wait_for_commits()
    cluster.run_sql("UPDATE rates SET rate = 3")
    require_settled(device, is_error_allowed=has_trigger)


run_reproducer(check)
