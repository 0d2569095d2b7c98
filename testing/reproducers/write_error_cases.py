"""WR7: each kind of constraint and type error gets its verdict, in a statement, through a trigger and in a transaction."""

from database_support import require_verdicts
from harness import require_promise, run_cases

# The SQLSTATE, the column's declaration, a table constraint, a valid value and an invalid one. The table has a row with the valid value.
KINDS = [
    ("23502", "text NOT NULL", "", "a", None),
    ("23505", "text UNIQUE", "", "a", "a"),
    ("23505", "text", "UNIQUE (value) INCLUDE (serial_number)", "a", "a"),
    ("23505", "text UNIQUE DEFERRABLE INITIALLY DEFERRED", "", "a", "a"),
    ("23503", "int REFERENCES kinds", "", "7", "8"),
    ("23503", "int REFERENCES kinds DEFERRABLE INITIALLY DEFERRED", "", "7", "8"),
    ("23514", "int CHECK (value > 0)", "", "1", "0"),
    ("23514", "int", "CHECK (value > kind_id)", "9", "0"),
    ("23514", "positive", "", "1", "0"),
    ("23P01", "int4range", "EXCLUDE USING gist (value WITH &&)", "[1,5)", "[4,9)"),
    ("22001", "varchar(2)", "", "a", "abc"),
    ("22003", "smallint", "", "1", "40000"),
    ("22003", "numeric(2, 1)", "", "1", "40"),
    ("22007", "date", "", "2030-01-01", "soon"),
    ("22008", "date", "", "2030-01-01", "2030-02-30"),
    ("22P02", "int", "", "1", "one"),
    ("22P02", "uuid", "", "00000000-0000-4000-8000-000000000000", ""),
    ("22P02", "jsonb", "", "{}", "{"),
    ("22P02", "outcome", "", "passed", ""),
    ("22P02", "outcome", "", "passed", "?"),
    ("22P02", "outcome[]", "", "{passed}", "{passed,7}"),
    ("22000", "int4range", "", "[1,5)", "[9,4)"),
    ("42601", "tsquery", "", "a", "two words"),
    ("54000", "text UNIQUE", "", "a", "".join(f"{number * number * 7919 % 1000003:x}" for number in range(4000))),
]
SCHEMA = """
CREATE TABLE kinds (id int PRIMARY KEY);
INSERT INTO kinds VALUES (7);
CREATE TYPE outcome AS ENUM ('passed', 'failed');
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE requests (id int PRIMARY KEY, owner_id int NOT NULL, kind_id int NOT NULL REFERENCES kinds, target text, value text);
CREATE FUNCTION copy_value() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {} RETURN NULL; END $$;
CREATE TRIGGER copy_value AFTER INSERT ON requests FOR EACH ROW EXECUTE FUNCTION copy_value();
"""
QUERIES = {"all_requests": "SELECT id FROM requests WHERE owner_id = :auth_owner_id ORDER BY id"}
REQUEST_SQL = "-- access: public\nINSERT INTO requests (id, owner_id, kind_id, target, value) VALUES (:id, 1, :kind_id, '{}', :value)"


def format_insert(index, id_sql, kind_sql, value_sql):
    type_name = KINDS[index][1].replace("(2, 1)", "").replace("(2)", "").split()[0]
    return f"INSERT INTO table_{index} (id, kind_id, value) VALUES ({id_sql}, {kind_sql}, {value_sql}::{type_name})"


def check_kinds(cluster, create_calls):
    branches = [f"IF NEW.target = '{index}' THEN {format_insert(index, 'NEW.id', 'NEW.kind_id', 'NEW.value')}; END IF;" for index in range(len(KINDS))]
    schema, mutations = SCHEMA.format("\n".join(branches)), {"add_request": REQUEST_SQL.format("")}
    for index, (_, declaration, constraint, valid_value, _) in enumerate(KINDS):
        schema += (f"CREATE TABLE table_{index} (id int PRIMARY KEY, serial_number serial, kind_id int NOT NULL REFERENCES kinds, value {declaration}"
                   f"{', ' * bool(constraint)}{constraint}); {format_insert(index, -1, 7, repr(valid_value))};")
        mutations[f"insert_{index}"] = f"-- access: public\n{format_insert(index, ':id', ':kind_id', ':value::text')}"
        mutations[f"request_{index}"] = REQUEST_SQL.format(index)
    cluster.start(schema, QUERIES, mutations)
    device = cluster.open_device(*QUERIES)
    for index, (sqlstate, declaration, constraint, _, value) in enumerate(KINDS):
        calls = [{"mutation": name, "args": {"id": 10 * index + number, "kind_id": 7, "value": value}} for number, name in enumerate(create_calls(index))]
        device.send_request("run_transaction", calls=calls) if len(calls) > 1 else device.send_request("mutate", **calls[0])
        require_verdicts(device)
        codes = [rejection["code"] for rejection in device.get_rejections()][index:]
        require_promise(codes == [sqlstate], f"an invalid value for {declaration} {constraint} has the rejections {codes}; expected {sqlstate}")


def in_statement(cluster, _has_trigger):
    check_kinds(cluster, lambda index: [f"insert_{index}"])


def in_trigger(cluster, _has_trigger):
    check_kinds(cluster, lambda index: [f"request_{index}"])


def in_transaction(cluster, _has_trigger):
    check_kinds(cluster, lambda index: ["add_request", f"insert_{index}" if index % 2 else f"request_{index}"])


run_cases(in_statement, in_trigger, in_transaction)
