"""A comparison of `char(n)` with `varchar` ignores the trailing spaces of both, as PostgreSQL does.

Control: the `varchar` has no trailing space.
"""

from harness import run_reproducer
from sql_support import check_queries

SCHEMA = """CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, code char(4), imported_code varchar(10), note text);
CREATE FUNCTION copy_code(code varchar) RETURNS varchar IMMUTABLE RETURN code"""
OPERANDS = ["imported_code", "coalesce(imported_code, note)", "coalesce(note, imported_code)", "CASE WHEN id > 0 THEN imported_code END",
            "CASE WHEN id > 0 THEN imported_code ELSE note END", "copy_code(imported_code)", "upper(imported_code)::varchar"]
QUERIES = {f"parts_{index}": f"SELECT id FROM parts WHERE owner_id = :auth_owner_id AND code = {operand}"
           for index, operand in enumerate(OPERANDS)}


def check(cluster, has_trigger):
    imported_code = "AB  " if has_trigger else "AB"
    check_queries(cluster, f"{SCHEMA}; INSERT INTO parts VALUES (1, 1, 'AB', '{imported_code}')", QUERIES, False, is_error_allowed=False)


run_reproducer(check)
