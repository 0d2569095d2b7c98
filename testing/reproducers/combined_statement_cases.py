"""MU1 and SEC-10 for a statement whose WITH query has an AFTER trigger, so that its parts run combined.

Control: the tables have no triggers.
"""

import re

from access_support import apply_mutation
from database_support import list_rejection_codes, require_verdicts
from harness import require_promise, run_cases
from writes_finds_support import format_argument

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL DEFAULT 'open');
CREATE TABLE lines (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, amount int NOT NULL DEFAULT 1, UNIQUE (order_id, amount));
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text);
CREATE TABLE audit (entry text, number bigint GENERATED ALWAYS AS IDENTITY);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO audit SELECT concat_ws(' ', TG_TABLE_NAME, TG_OP, sum(amount), (SELECT count(*) FROM notes)) FROM lines; RETURN NULL; END $$;
CREATE ROLE member;
GRANT ALL ON ALL TABLES IN SCHEMA public TO member;
"""
TRIGGER_SQL = "".join(f"CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON {table} FOR EACH ROW EXECUTE FUNCTION audit();"
                      for table in ("orders", "lines", "notes"))
RESET_SQL = """BEGIN; SET LOCAL session_replication_role = replica; DELETE FROM lines; DELETE FROM orders; DELETE FROM notes; DELETE FROM audit;
INSERT INTO orders VALUES (1, 1), (2, 2); INSERT INTO lines VALUES (1, 1, 1), (2, 1, 2), (3, 2, 7); COMMIT"""
STATE_SQL = "SELECT ARRAY(SELECT entry FROM audit ORDER BY number), " + ", ".join(
    f"ARRAY(SELECT own FROM {table} AS own ORDER BY id)" for table in ("orders", "lines", "notes"))
QUERIES = {"own_orders": "SELECT id, status FROM orders WHERE owner_id = :auth_owner_id ORDER BY id"}
OWN = "owner_id = :auth_owner_id"
CREATED = "WITH own AS (INSERT INTO orders (id, owner_id) VALUES (:new_id, :auth_owner_id) RETURNING id, owner_id, status)"
CLOSED = f"WITH own AS (UPDATE orders SET status = 'closed' WHERE id = :id AND {OWN} RETURNING id, owner_id, status)"
ADD_LINE = f"INSERT INTO lines (id, order_id, amount) SELECT :line_id, id, :amount FROM own WHERE {OWN}"
MUTATIONS = {
    "create_order": f"{CREATED} {ADD_LINE}",
    "create_under_role": f"-- policies of: member\n{CREATED} {ADD_LINE}",
    "add_optional_line": f"{CLOSED} {ADD_LINE} ON CONFLICT DO NOTHING",
    "add_lines": f"""{CREATED} INSERT INTO lines (id, order_id, amount)
                     SELECT item.id, own.id, item.id FROM own, unnest(:line_ids::int[]) AS item (id) WHERE {OWN}""",
    "raise_lines": f"{CLOSED} UPDATE lines SET amount = amount + 10 FROM own WHERE order_id = own.id AND {OWN}",
    "add_note": f"""{CLOSED}, note AS (INSERT INTO notes SELECT :new_id, :auth_owner_id, status FROM own WHERE {OWN}) {ADD_LINE}""",
    "guard_status": f"{CLOSED} SELECT 1 FROM own WHERE status = 'closed' AND {OWN}",
    "add_after_guard": f"""-- else reject: not_yours
                           {CLOSED} INSERT INTO lines (id, order_id, amount) VALUES (:line_id, :id, :amount)""",
}
ARGUMENTS = {"id": 1, "new_id": 9, "line_id": 9, "amount": 5, "line_ids": [20, 21]}


def start_application(cluster, has_trigger):
    cluster.access = "link: orders.id -> lines.order_id"
    cluster.start(SCHEMA + TRIGGER_SQL * has_trigger, QUERIES, MUTATIONS)
    return cluster.open_device(*QUERIES)


def select_arguments(name, **values):
    return {key: value for key, value in (ARGUMENTS | values).items() if re.search(rf":{key}\b", MUTATIONS[name])}


def run_in_psql(cluster, calls):
    """Resets the tables, and returns their state after `calls`, which it rolls back."""
    cluster.run_sql(RESET_SQL)
    statements = [re.sub(r"(?<![:\w]):([a-z_]+)", lambda match, values=values: format_argument({"auth_owner_id": 1, **values}[match[1]]), MUTATIONS[name])
                  for name, values in calls]
    return cluster.run_sql("BEGIN;\n\\o /dev/null\n" + ";\n".join(statements) + f";\n\\o\n{STATE_SQL}; ROLLBACK")


def require_state(cluster, device, expected, description):
    require_verdicts(device)
    actual = cluster.run_sql(STATE_SQL)
    require_promise(actual == expected, f"{description} gives {actual}, and psql {expected}; the rejections are {list_rejection_codes(device)}")


def writes_equal_psql(cluster, has_trigger):
    device = start_application(cluster, has_trigger)
    # PostgreSQL leaves open when a WITH query runs that the rest does not read.
    for name in MUTATIONS.keys() - {"add_note", "add_after_guard"}:
        expected = run_in_psql(cluster, [(name, select_arguments(name))])
        device.run_mutation(name, **select_arguments(name))
        require_state(cluster, device, expected, name)
    calls = [("raise_lines", {"id": 1}), ("create_order", select_arguments("create_order")),
             ("add_optional_line", select_arguments("add_optional_line", line_id=1))]
    expected = run_in_psql(cluster, calls)
    device.send_request("run_transaction", calls=[{"mutation": name, "args": values} for name, values in calls])
    require_state(cluster, device, expected, "a transaction")
    cluster.run_sql(RESET_SQL)
    require_promise(apply_mutation(device, "add_note", **select_arguments("add_note")) is None, "three parts are rejected")
    totals = cluster.run_sql("SELECT DISTINCT right(entry, 4) FROM audit")
    require_promise(totals == "15 1" * has_trigger, f"the triggers of three parts have seen {totals!r}")


def failed_guard_stops_later_parts(cluster, has_trigger):
    """The other owner's order has a line with the amount 7, which a duplicate would reveal."""
    device = start_application(cluster, has_trigger)
    expected = run_in_psql(cluster, [])
    for amount in (7, 8):
        device.run_mutation("add_after_guard", id=2, line_id=9, amount=amount)
    device.run_mutation("add_after_guard", id=1, line_id=9, amount=2)
    require_state(cluster, device, expected, "rejected writes")
    codes = list_rejection_codes(device)
    require_promise(codes == ["not_yours", "not_yours", "23505"], f"the rejections are {codes}")


run_cases(writes_equal_psql, failed_guard_stops_later_parts)
