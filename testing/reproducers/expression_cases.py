"""Expressions have the values that PostgreSQL gives them."""

from harness import run_cases
from sql_support import check_queries


def operators_have_postgres_precedence(cluster, has_trigger):
    """Operators without parentheses have PostgreSQL's precedence.

    Control: parentheses state PostgreSQL's grouping.
    """
    schema = """
    CREATE TABLE readings (id int PRIMARY KEY, owner_id int NOT NULL, actual int NOT NULL, target int NOT NULL);
    CREATE INDEX ON readings (owner_id);
    INSERT INTO readings VALUES (1, 1, 9, 16), (2, 1, 16, 9), (3, 1, 8, 8);
    """
    # By query: the select list and the condition, without and with PostgreSQL's grouping.
    forms = {
        "absolute_difference": [("id", "@ actual - target > 5"), ("id", "(@ (actual - target)) > 5")],
        "negated_square": [("id, (-actual ^ 2)::int AS value", "true"), ("id, ((-actual) ^ 2)::int AS value", "true")],
        "square_root": [("id, (|/ actual + target)::int AS value", "true"), ("id, (|/ (actual + target))::int AS value", "true")],
        "bitwise_not": [("id, ~ actual + 1 AS value", "true"), ("id, ~ (actual + 1) AS value", "true")],
    }
    queries = {name: "SELECT {} FROM readings WHERE owner_id = :auth_owner_id AND {} ORDER BY id".format(*forms[not has_trigger])
               for name, forms in forms.items()}
    return check_queries(cluster, schema, queries, has_trigger)


def char_and_varchar_compare_without_trailing_spaces(cluster, has_trigger):
    """A comparison of `char(n)` with `varchar` ignores the trailing spaces of both, as PostgreSQL does.

    Control: the `varchar` has no trailing space.
    """
    schema = """CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, code char(4), imported_code varchar(10), note text);
    CREATE FUNCTION copy_code(code varchar) RETURNS varchar IMMUTABLE RETURN code"""
    operands = ["imported_code", "coalesce(imported_code, note)", "coalesce(note, imported_code)", "CASE WHEN id > 0 THEN imported_code END",
                "CASE WHEN id > 0 THEN imported_code ELSE note END", "copy_code(imported_code)", "upper(imported_code)::varchar"]
    queries = {f"parts_{index}": f"SELECT id FROM parts WHERE owner_id = :auth_owner_id AND code = {operand}"
               for index, operand in enumerate(operands)}
    imported_code = "AB  " if has_trigger else "AB"
    check_queries(cluster, f"{schema}; INSERT INTO parts VALUES (1, 1, 'AB', '{imported_code}')", queries, False, is_error_allowed=False)


def varchar_keeps_its_type_in_arrays_and_calls(cluster, has_trigger):
    """A `varchar` keeps its type in an array, beside a `citext` and as an argument, so it compares with `char(n)` as in PostgreSQL.

    Control: the `varchar` has no trailing space.
    """
    schema = """
    CREATE EXTENSION citext;
    CREATE FUNCTION is_varchar(text) RETURNS boolean IMMUTABLE RETURN $1 NOT LIKE '% ';
    CREATE FUNCTION is_varchar(varchar) RETURNS boolean IMMUTABLE RETURN true;
    CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, code char(4), imported_code varchar(10), alias citext,
                        copied_code varchar GENERATED ALWAYS AS (imported_code) STORED)"""
    conditions = ["code = ANY (ARRAY[imported_code])", "code = coalesce(imported_code, alias)", "code = greatest(imported_code, alias)",
                  "code = copied_code", "is_varchar(imported_code)"]
    queries = {f"parts{index}": f"SELECT id FROM parts WHERE owner_id = :auth_owner_id AND {own}" for index, own in enumerate(conditions)}
    imported_code = "AB  " if has_trigger else "AB"
    check_queries(cluster, f"{schema}; INSERT INTO parts VALUES (1, 1, 'AB', '{imported_code}')", queries, False)


def citext_ignores_case_in_null_safe_comparisons(cluster, has_trigger):
    """IS [NOT] DISTINCT FROM, nullif and jsonb_agg(DISTINCT) never compare citext values with their letter case.

    Control: all stored addresses are in lower case.
    """
    schema = """
    CREATE EXTENSION citext;
    CREATE TABLE contacts (id int PRIMARY KEY, owner_id int NOT NULL, email citext);
    CREATE INDEX ON contacts (owner_id);
    INSERT INTO contacts VALUES (1, 1, '{email}'), (2, 1, 'ann@example.com'), (3, 1, 'bob@example.com');
    """
    own_rows = "FROM contacts WHERE owner_id = :auth_owner_id"
    queries = {
        "same_address": f"SELECT id {own_rows} AND email IS NOT DISTINCT FROM 'ann@example.com' ORDER BY id",
        "other_address": f"SELECT id {own_rows} AND email IS DISTINCT FROM 'ann@example.com' ORDER BY id",
        "hidden_address": f"SELECT id, nullif(email, 'ann@example.com') AS email {own_rows} ORDER BY id",
        "third_address": f"-- inputs: all\nSELECT jsonb_agg(DISTINCT email) ->> 2 AS email {own_rows}",
    }
    # The control has the same SQL, so a refusal is allowed in both cases.
    return check_queries(cluster, schema.format(email="Ann@Example.com" if has_trigger else "ann@example.com"), queries, True)


def generated_column_has_its_type_modifier(cluster, has_trigger):
    """A generated column of type timestamp(0), interval(0) or char(n) is shown with its rounding or padding.

    Control: ordinary columns with the same types and values.
    """
    columns = {"duration": ("interval(0)", "ended_at - started_at"), "last_at": ("timestamptz(0)", "coalesce(ended_at, started_at)"),
               "padded_code": ("char(4)", "upper(code)")}
    schema = """
        CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, code text, started_at timestamptz, ended_at timestamptz);
        CREATE INDEX ON visits (owner_id);
        INSERT INTO visits VALUES (1, 1, 'ab', '2030-01-01 10:00:00Z', '2030-01-01 10:59:59.7Z');"""
    for name, (type_name, expression) in columns.items():
        schema += f"ALTER TABLE visits ADD {name} {type_name}"
        schema += f" GENERATED ALWAYS AS ({expression}) STORED;" if has_trigger else f"; UPDATE visits SET {name} = {expression};"
    queries = {name: f"SELECT id, {name} FROM visits WHERE owner_id = :auth_owner_id" for name in columns}
    queries["long_visits"] = "SELECT id FROM visits WHERE owner_id = :auth_owner_id AND duration >= interval '1 hour'"
    return check_queries(cluster, schema, queries, has_trigger)


def row_json_has_postgres_text(cluster, has_trigger):
    """The text of a whole row's `json`, as in `row_to_json(t)::text`, is PostgreSQL's.

    Control: the row is converted to `jsonb`.
    """
    schema = "CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL); INSERT INTO jobs VALUES (1, 1);"
    value = "row_to_json(s)::text" if has_trigger else "to_jsonb(s)::text"
    queries = {"job_texts": f"SELECT {value} AS document FROM (SELECT id, owner_id FROM jobs WHERE owner_id = :auth_owner_id) AS s"}
    return check_queries(cluster, schema, queries, has_trigger=False, is_error_allowed=False)


def function_of_the_application_can_be_the_better_match(cluster, has_trigger):
    """A call resolves to the application's function if PostgreSQL's own one needs a conversion of the arguments.

    Control: the application has no such functions.
    """
    schema = "CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, code varchar(9)); INSERT INTO parts VALUES (1, 1, 'Ab');"
    functions = """CREATE FUNCTION lower(varchar) RETURNS text IMMUTABLE RETURN 'none';
                   CREATE FUNCTION round(int, int) RETURNS int IMMUTABLE RETURN 7"""
    queries = {"parts": "SELECT id, lower(code) AS code, round(id, 0)::int AS number FROM parts WHERE owner_id = :auth_owner_id"}
    check_queries(cluster, schema + (functions if has_trigger else ""), queries, False, is_error_allowed=False)


def application_operator_and_cast_of_an_enum_are_used(cluster, has_trigger):
    """A query uses the application's own operator and cast of an enum.

    Control: the application defines none.
    """
    schema = """
    CREATE TYPE urgency AS ENUM ('low', 'high');
    CREATE TYPE shift AS ENUM ('day', 'night', 'any');
    CREATE TABLE contacts (id int PRIMARY KEY, owner_id int NOT NULL, urgency urgency, shift shift);
    INSERT INTO contacts VALUES (1, 1, 'high', 'any'), (2, 1, 'low', 'day');"""
    definitions = """
    CREATE FUNCTION format_urgency(urgency) RETURNS text IMMUTABLE RETURN CASE $1 WHEN 'high' THEN 'Urgent' ELSE 'Routine' END;
    CREATE CAST (urgency AS text) WITH FUNCTION format_urgency;
    CREATE FUNCTION covers_shift(shift, shift) RETURNS boolean IMMUTABLE RETURN $1 = $2 OR $1 = 'any';
    CREATE OPERATOR = (LEFTARG = shift, RIGHTARG = shift, FUNCTION = covers_shift);"""
    forms = [("id", "shift = 'night'"), ("id, urgency::text AS label", "true"), ("id, urgency, shift", "true")]
    queries = {f"contacts_{index}": f"SELECT {columns} FROM contacts WHERE owner_id = :auth_owner_id AND {condition} ORDER BY id"
               for index, (columns, condition) in enumerate(forms)}
    check_queries(cluster, schema + (definitions if has_trigger else ""), queries, False, is_error_allowed=False)


run_cases(
    application_operator_and_cast_of_an_enum_are_used,
    operators_have_postgres_precedence,
    char_and_varchar_compare_without_trailing_spaces,
    varchar_keeps_its_type_in_arrays_and_calls,
    citext_ignores_case_in_null_safe_comparisons,
    generated_column_has_its_type_modifier,
    row_json_has_postgres_text,
    function_of_the_application_can_be_the_better_match,
)
