"""In a composed query, CASE protects its branches, so a row with quantity = 0 does not fail the list.

Control: no row has quantity = 0.
"""

from harness import run_reproducer
from sql_support import check_queries

SCHEMA = """
CREATE TABLE packs (id int PRIMARY KEY, owner_id int NOT NULL, price int NOT NULL, quantity int NOT NULL, expires_at timestamptz NOT NULL);
CREATE TABLE usages (id int PRIMARY KEY, pack_id int NOT NULL REFERENCES packs, amount int NOT NULL);
CREATE INDEX ON packs (owner_id);
CREATE INDEX ON usages (pack_id);
INSERT INTO packs VALUES (1, 1, 100, 10, '2100-01-01Z'), (2, 1, 100, {quantity}, '2100-01-01Z');
INSERT INTO usages VALUES (1, 1, 3), (2, 1, 4);
"""
QUERIES = {
    "with_aggregate": """-- inputs: all
        SELECT p.id, CASE WHEN p.quantity = 0 THEN 0 ELSE p.price / p.quantity * sum(u.amount) END AS cost
        FROM packs p LEFT JOIN usages u ON u.pack_id = p.id WHERE p.owner_id = :auth_owner_id GROUP BY p.id ORDER BY p.id""",
    "with_clock": """-- inputs: all
        SELECT id, CASE WHEN expires_at < now() OR quantity = 0 THEN 0 ELSE price / quantity END AS unit_price
        FROM packs WHERE owner_id = :auth_owner_id ORDER BY id""",
}


def check(cluster, has_trigger):
    # The control has the same SQL, so a refusal is allowed in both cases.
    return check_queries(cluster, SCHEMA.format(quantity=0 if has_trigger else 5), QUERIES, True, is_error_allowed=False)


run_reproducer(check)
