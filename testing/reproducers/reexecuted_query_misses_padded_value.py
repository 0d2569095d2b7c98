"""P2 and P4: a re-executed query follows a `varchar` column that it compares with the padded value of a `char(n)` column.

Control: the argument has the same bytes as the column.
"""

from harness import poll_until, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE parts (code char(6) PRIMARY KEY, name text);
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, part_code varchar(6), quantity int);
INSERT INTO parts VALUES ('V12', 'valve');
INSERT INTO orders VALUES (1, 1, 'V12', 5);
CREATE VIEW part_names AS SELECT code, name FROM parts;
"""
# The argument is the value that PostgreSQL returns for `parts.code`.
QUERY = """-- unrestricted: parts
SELECT (SELECT name FROM part_names WHERE code = :code) AS name, id, quantity
FROM orders WHERE owner_id = :auth_owner_id AND part_code = CAST(:code AS bpchar) ORDER BY id"""
TRIGGER_ARGUMENT, CONTROL_ARGUMENT = "V12   ", "V12"
UPDATE_SQL = "UPDATE orders SET quantity = 6"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"list": QUERY}, {})
    device = cluster.open_device()
    device.subscribe("list", code=TRIGGER_ARGUMENT if has_trigger else CONTROL_ARGUMENT)
    device.wait_until_settled()
    assert device.get_rows("list"), "the first result is empty"
    cluster.run_sql(UPDATE_SQL)
    require_promise(poll_until(lambda: not device.find_difference("list"), 10), f"10 s after the commit, {device.find_difference('list')}")


run_reproducer(check)
