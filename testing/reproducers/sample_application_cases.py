"""P4: the definitions in applications/, which ORMs could have written, compile, and equal PostgreSQL's results under random changes.

Control: no row changes after the first results.
"""

import json
import os
import random
import re
from decimal import Decimal, InvalidOperation
from pathlib import Path

from database_support import require_within, try_deploy
from harness import format_literal, parse_json, require_promise, run_cases

DIRECTORY = Path(__file__).resolve().parent / "applications"
ROW_COUNT = 12
TENANT_TABLES = ("accounts", '"Workspace"', "core_company", "clinics")
SUBJECTS = [f"00000000-0000-0000-0000-00000000000{number}" for number in (1, 2)]
CLAIMS = {"account_id": 1, "user_id": 1, "workspace_id": 1, "company_id": 1, "clinic_id": 1}
ARGUMENTS = {"id": 1, "other_id": 2, "count": 4, "offset": 1, "pattern": "%a%", "words": "pump", "start_date": "2031-01-01"}
COLUMNS_SQL = """
SELECT json_agg(json_build_array(c.oid::regclass::text, quote_ident(attname), atttypid::regtype::text, attnotnull, (
    SELECT confrelid::regclass::text FROM pg_constraint WHERE conrelid = c.oid AND contype = 'f' AND conkey = ARRAY[attnum])) ORDER BY c.oid, attnum)
FROM pg_class AS c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace"""


def read_definitions(path):
    return dict(re.findall(r"-- name: (\w+)\n(.*?);\s*(?=-- name: |\Z)", path.read_text(), re.DOTALL))


class Workload:
    """Creates random statements for any schema whose keys are small integers."""

    def __init__(self, cluster, seed):
        self.generator, self.tables = random.Random(seed), {}
        for table, *column in json.loads(cluster.run_sql(COLUMNS_SQL)):
            self.tables.setdefault(table, []).append(column)

    def create_value(self, name, type_name, is_required, parent):
        choose, draw = self.generator.choice, self.generator.randint
        if not is_required and draw(0, 3) == 0:
            return "NULL"
        if parent:
            return str(choose([1, 1, 2]) if parent in TENANT_TABLES else choose([1, draw(1, 4), draw(1, ROW_COUNT)]))
        return format_literal({
            "integer": draw(1, 2 * ROW_COUNT) if name == "id" else choose([draw(0, 3), draw(1, 60)]), "numeric": draw(1, 9999) / 100,
            "double precision": draw(1, 40) / 4, "boolean": choose("tf"), "uuid": choose(SUBJECTS), '"Status"': choose(["TODO", "DOING", "DONE"]),
            "text[]": choose(["{}", "{a}", "{a,b}"]), "jsonb": choose(["{}", '{"a": 1, "b": "c"}']),
            "text": choose(["a pump", "valve", f"b{draw(0, 99)}", SUBJECTS[0]]), "character varying": choose([f"a{draw(0, 99)}", "b", "pump"])[:3],
        }.get(type_name, f"2031-01-0{draw(1, 9)} 10:{draw(10, 59)}:{draw(10, 59)}Z"))

    def create_insert(self, table, row_id):
        values = [str(row_id) if column[0] == "id" else self.create_value(*column) for column in self.tables[table]]
        return f"INSERT INTO {table} VALUES ({', '.join(values)})"

    def list_initial_statements(self):
        return [self.create_insert(table, row_id) for table in self.tables for _ in range(8) for row_id in range(1, ROW_COUNT + 1)]

    def create_change(self):
        table = self.generator.choice(list(self.tables))
        columns, row_id = self.tables[table], self.generator.randint(1, ROW_COUNT + 4)
        column, condition = self.generator.choice(columns), f"WHERE {columns[0][0]} = {row_id}"
        update = f"UPDATE {table} SET {column[0]} = {self.create_value(*column)} {condition}"
        return self.generator.choice([self.create_insert(table, row_id), f"DELETE FROM {table} {condition}", update, update, update])


def run_statements(cluster, statements):
    """Skips those that violate a constraint."""
    cluster.run_sql("".join(f"DO $$ BEGIN {sql}; EXCEPTION WHEN integrity_constraint_violation THEN END $$;\n" for sql in statements))


def normalize_value(value):
    """A device has bigint, numeric and json values as strings."""
    if isinstance(value, str) and value.startswith(("[", "{")):
        value = parse_json(value)
    if isinstance(value, dict):
        return {key: normalize_value(item) for key, item in value.items()}
    if isinstance(value, list):
        return [normalize_value(item) for item in value]
    try:
        return Decimal(value) if isinstance(value, str) else value
    except InvalidOperation:
        return value.removesuffix("+00:00").removesuffix("Z")


def list_differences(cluster, device, setup_sql):
    parameters = {f"auth_{name}": value for name, value in CLAIMS.items()} | ARGUMENTS | {"auth_sub": SUBJECTS[0]}
    statements = [re.sub(r"(?<![:\w]):([a-z_]+)", lambda match: format_literal(parameters[match[1]]), sql) for sql in cluster.queries.values()]
    selects = "".join(f"SELECT replace(coalesce(json_agg(result), '[]')::text, E'\\n', '') FROM ({sql}) AS result;" for sql in statements)
    differences = []
    for name, line in zip(cluster.queries, cluster.run_sql(f"SET TimeZone = UTC; {setup_sql}; {selects}").splitlines(), strict=True):
        result, expected = device.last_results[name], normalize_value(parse_json(line))
        if result["status"] != "current" or normalize_value(result["rows"]) != expected:
            differences.append(f"{name} is {result['status']} {result.get('message', '')} {str(result['rows'])[:300]}; expected {line[:300]}")
    return differences


def check_application(cluster, has_trigger, name, refused_names, setup_sql=""):
    queries, mutations = (read_definitions(DIRECTORY / name / file_name) for file_name in ("queries.sql", "mutations.sql"))
    cluster.access = (DIRECTORY / name / "access.conf").read_text()
    cluster.start_database((DIRECTORY / name / "schema.sql").read_text(), timezone="UTC")
    seed = int(os.environ.get("REPRODUCER_SEED", "1"))
    workload = Workload(cluster, seed)
    run_statements(cluster, workload.list_initial_statements())
    for refused in refused_names:
        definitions = [{refused: own.pop(refused)} if refused in own else {} for own in (queries, mutations)]
        require_promise(try_deploy(cluster, *definitions), f"{refused} is accepted")
    cluster.deploy_application(queries, mutations)
    cluster.start_node(reexecution_ms_per_s=1000)
    claims = [argument for claim, value in CLAIMS.items() for argument in ("--claim", f"{claim}={value}")]
    device = cluster.open_device(token=cluster.create_token(1, SUBJECTS[0], extra_claims=claims))
    for query, sql in queries.items():
        device.subscribe(query, **{argument: value for argument, value in ARGUMENTS.items() if re.search(rf"(?<!:):{argument}\b", sql)})
    for _ in range(25 if has_trigger else 1):
        run_statements(cluster, [workload.create_change() for _ in range(workload.generator.choice([1, 3, 30]) * has_trigger)])
        require_within(lambda: not list_differences(cluster, device, setup_sql), lambda: f"seed {seed}: {list_differences(cluster, device, setup_sql)}")
    return f"(always empty: {[query for query in queries if not any(result['rows'] for result in device.list_results(query))]})"


def helpdesk(cluster, has_trigger):
    return check_application(cluster, has_trigger, "helpdesk", ["show_ticket", "add_comment"])


def projects(cluster, has_trigger):
    return check_application(cluster, has_trigger, "projects", ["tasks_of_projects", "archive_project"])


def warehouse(cluster, has_trigger):
    return check_application(cluster, has_trigger, "warehouse", ["market_prices", "orders_with_customer"])


def clinic(cluster, has_trigger):
    setup_sql = f"SET request.jwt.claims = '{json.dumps(CLAIMS | {'sub': SUBJECTS[0]})}'; SET ROLE authenticated"
    return check_application(cluster, has_trigger, "clinic", ["all_clinics", "patient_visit_counts"], setup_sql)


run_cases(helpdesk, projects, warehouse, clinic)
