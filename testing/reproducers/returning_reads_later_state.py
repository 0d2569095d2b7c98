"""MU1: a subquery in the RETURNING of a WITH query does not see that query's change, or the statement is refused.

A stock count from 10 to 3 must record the difference -7. Control: the statement that inserts the movement precedes the update.
"""

from harness import run_reproducer
from writes_finds_support import check_same_effect

SCHEMA = """
CREATE TABLE stock (id bigint, owner_id int, quantity int NOT NULL, PRIMARY KEY (owner_id, id));
CREATE TABLE movements (id bigint PRIMARY KEY, owner_id int NOT NULL, difference int NOT NULL);
INSERT INTO stock VALUES (1, 1, 10);
"""
QUERIES = {"all_movements": "SELECT id, difference FROM movements WHERE owner_id = :auth_owner_id ORDER BY id"}
OWN_ROW = "WHERE id = :id AND owner_id = :auth_owner_id"
WITH_SQL = f"""WITH counted AS (
    UPDATE stock SET quantity = :quantity {OWN_ROW}
    RETURNING quantity, (SELECT quantity FROM stock {OWN_ROW}) AS old_quantity)
INSERT INTO movements (id, owner_id, difference)
SELECT :movement_id, :auth_owner_id, quantity - old_quantity FROM counted"""
SPLIT_SQL = f"""INSERT INTO movements (id, owner_id, difference) SELECT :movement_id, owner_id, :quantity - quantity FROM stock {OWN_ROW};
UPDATE stock SET quantity = :quantity {OWN_ROW}"""


def check(cluster, has_trigger):
    return check_same_effect(cluster, SCHEMA, QUERIES, WITH_SQL if has_trigger else SPLIT_SQL,
                             {"id": 1, "quantity": 3, "movement_id": 1}, "SELECT 'difference ' || difference FROM movements")


run_reproducer(check)
