"""MU1: `IN (SELECT ... EXCEPT SELECT ... WHERE ...)` matches the rows that it does in psql, although its WHERE can fail.

Control: the same condition as NOT IN.
"""

from harness import run_reproducer
from writes_finds_support import check_same_effect

SCHEMA = """
CREATE TABLE parts (id bigint PRIMARY KEY);
CREATE TABLE stock (id bigint PRIMARY KEY, owner_id int NOT NULL, part_id bigint NOT NULL);
CREATE TABLE usages (id bigint PRIMARY KEY, owner_id int NOT NULL, part_id bigint NOT NULL, used_on date NOT NULL);
INSERT INTO parts VALUES (1), (2), (3);
INSERT INTO stock SELECT id, 1, id FROM parts;
INSERT INTO usages VALUES (1, 1, 1, '2030-06-20'), (2, 1, 2, '2029-06-20');
"""
QUERIES = {"all_stock": "SELECT id, part_id FROM stock WHERE owner_id = :auth_owner_id ORDER BY id"}
USED_SQL = "SELECT part_id FROM usages WHERE owner_id = :auth_owner_id AND used_on + 30 > :today::date"


def check(cluster, has_trigger):
    condition = f"IN (SELECT id FROM parts EXCEPT {USED_SQL})" if has_trigger else f"NOT IN ({USED_SQL})"
    sql = f"-- access: public\nDELETE FROM stock WHERE owner_id = :auth_owner_id AND part_id {condition}"
    return check_same_effect(cluster, SCHEMA, QUERIES, sql, {"today": "2030-07-01"}, "SELECT array_agg(part_id ORDER BY id) FROM stock")


run_reproducer(check)
