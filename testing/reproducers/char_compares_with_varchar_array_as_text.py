"""A `varchar` keeps its type in an array, beside a `citext` and as an argument, so it compares with `char(n)` as in PostgreSQL.

Control: the `varchar` has no trailing space.
"""

from harness import run_reproducer
from sql_support import check_queries

SCHEMA = """
CREATE EXTENSION citext;
CREATE FUNCTION is_varchar(text) RETURNS boolean IMMUTABLE RETURN $1 NOT LIKE '% ';
CREATE FUNCTION is_varchar(varchar) RETURNS boolean IMMUTABLE RETURN true;
CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, code char(4), imported_code varchar(10), alias citext,
                    copied_code varchar GENERATED ALWAYS AS (imported_code) STORED)"""
CONDITIONS = ["code = ANY (ARRAY[imported_code])", "code = coalesce(imported_code, alias)", "code = greatest(imported_code, alias)",
              "code = copied_code", "is_varchar(imported_code)"]
QUERIES = {f"parts{index}": f"SELECT id FROM parts WHERE owner_id = :auth_owner_id AND {own}" for index, own in enumerate(CONDITIONS)}


def check(cluster, has_trigger):
    imported_code = "AB  " if has_trigger else "AB"
    check_queries(cluster, f"{SCHEMA}; INSERT INTO parts VALUES (1, 1, 'AB', '{imported_code}')", QUERIES, False)


run_reproducer(check)
