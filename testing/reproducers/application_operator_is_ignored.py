"""A query uses an operator that the application has defined for a domain or for two built-in types, as PostgreSQL does.

Control: the application does not define them.
"""

from harness import run_reproducer
from sql_support import check_queries

SCHEMA = """
CREATE DOMAIN code AS text;
CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, quantity int, weight numeric, code code, old_code code);
INSERT INTO parts VALUES (1, 1, 2, 2.4, 'a', 'A');
"""
OPERATOR_SQL = """
CREATE FUNCTION is_close(int, numeric) RETURNS boolean IMMUTABLE RETURN abs($1 - $2) < 0.5;
CREATE OPERATOR = (LEFTARG = int, RIGHTARG = numeric, FUNCTION = is_close);
CREATE FUNCTION is_same_code(code, code) RETURNS boolean IMMUTABLE RETURN lower($1) = lower($2);
CREATE OPERATOR = (LEFTARG = code, RIGHTARG = code, FUNCTION = is_same_code);
"""
QUERIES = {"close_parts": "SELECT id FROM parts WHERE owner_id = :auth_owner_id AND quantity = weight",
           "unchanged_parts": "SELECT id FROM parts WHERE owner_id = :auth_owner_id AND code = old_code"}


def check(cluster, has_trigger):
    return check_queries(cluster, SCHEMA + (OPERATOR_SQL if has_trigger else ""), QUERIES, has_trigger)


run_reproducer(check, known_failure="close_parts is current")
