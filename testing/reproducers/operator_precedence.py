"""Operators without parentheses have PostgreSQL's precedence.

Control: parentheses state PostgreSQL's grouping.
"""

from harness import run_reproducer
from sql_support import check_queries

SCHEMA = """
CREATE TABLE readings (id int PRIMARY KEY, owner_id int NOT NULL, actual int NOT NULL, target int NOT NULL);
CREATE INDEX ON readings (owner_id);
INSERT INTO readings VALUES (1, 1, 9, 16), (2, 1, 16, 9), (3, 1, 8, 8);
"""
# By query: the select list and the condition, without and with PostgreSQL's grouping.
FORMS = {
    "absolute_difference": [("id", "@ actual - target > 5"), ("id", "(@ (actual - target)) > 5")],
    "negated_square": [("id, (-actual ^ 2)::int AS value", "true"), ("id, ((-actual) ^ 2)::int AS value", "true")],
    "square_root": [("id, (|/ actual + target)::int AS value", "true"), ("id, (|/ (actual + target))::int AS value", "true")],
    "bitwise_not": [("id, ~ actual + 1 AS value", "true"), ("id, ~ (actual + 1) AS value", "true")],
}


def check(cluster, has_trigger):
    queries = {name: "SELECT {} FROM readings WHERE owner_id = :auth_owner_id AND {} ORDER BY id".format(*forms[not has_trigger])
               for name, forms in FORMS.items()}
    return check_queries(cluster, SCHEMA, queries, has_trigger)


run_reproducer(check)
