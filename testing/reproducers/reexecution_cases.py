"""P3, P4 and P6 for the queries that PostgreSQL runs again. docs/reexecuted-queries.md has the rules.

Control: each case omits its fault.
"""

import os
import random
import subprocess
import threading
import time

from access_support import read_store_bytes
from database_support import require_settled, require_within, try_deploy
from harness import TICKET_MUTATIONS, TICKET_SCHEMA, Device, Node, require_promise, run_cases, run_command, start_process, wait_until
from operator_support import run_muster
from release_support import LastReleaseDevice

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE parts (id int PRIMARY KEY, ticket_id bigint REFERENCES tickets ON DELETE CASCADE, parent_id int, price int);
CREATE TABLE taxes (id int PRIMARY KEY, rate int);
INSERT INTO tickets VALUES (99, 2, '2030-01-01Z', 'secret');
INSERT INTO parts VALUES (1, 1, NULL, 10), (2, 1, 1, 20), (3, 99, NULL, 30);
CREATE VIEW ticket_costs AS SELECT id, owner_id, title, quantity, (SELECT sum(price)::int FROM parts WHERE ticket_id = tickets.id) AS cost FROM tickets;
CREATE FUNCTION get_cost(bigint) RETURNS int STABLE RETURN (SELECT sum(price) FROM parts WHERE ticket_id = $1);
CREATE FUNCTION count_tickets() RETURNS int STABLE RETURN (SELECT count(*) FROM tickets);
CREATE FUNCTION is_true(boolean) RETURNS boolean STABLE RETURN $1 OR true;
CREATE FUNCTION get_rate(bigint) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(rate) FROM taxes); END $$;
CREATE FUNCTION sleep_briefly() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.5); RETURN 0; END $$;
CREATE MATERIALIZED VIEW stored_tickets AS SELECT * FROM tickets;
"""
OWN = "owner_id = :auth_owner_id"
QUERIES = {"costs": f"SELECT id::int AS number, id, title, quantity, cost FROM ticket_costs WHERE {OWN} AND id < 4 ORDER BY id",
           "total": f"SELECT sum(quantity)::int AS quantity FROM ticket_costs WHERE {OWN}",
           "titles": f"SELECT title FROM tickets WHERE {OWN} AND id < 4 ORDER BY due_at DESC"}
MUTATIONS = {name: TICKET_MUTATIONS[name] for name in ("rename_ticket", "add_quantity", "delete_ticket", "create_ticket")}
INT_SCHEMA = SCHEMA.replace("bigint", "int")
# Each would give a token something of another owner's rows.
LEAKING_QUERIES = [
    "SELECT id FROM ticket_costs",
    f"SELECT id FROM ticket_costs WHERE {OWN} OR id = :id",
    f"SELECT id FROM ticket_costs WHERE NOT ({OWN})",
    f"SELECT id FROM ticket_costs WHERE ({OWN}) IS NOT NULL",
    f"SELECT id FROM ticket_costs WHERE is_true({OWN})",
    "SELECT id FROM ticket_costs WHERE owner_id >= :auth_owner_id",
    "SELECT id FROM ticket_costs WHERE owner_id = coalesce(:id, :auth_owner_id::int)",
    "SELECT id FROM ticket_costs WHERE owner_id IN (:auth_owner_id, :id)",
    f"SELECT id, count_tickets() AS total FROM ticket_costs WHERE {OWN}",
    f"SELECT id, get_cost(:id) AS cost FROM ticket_costs WHERE {OWN}",
    f"SELECT id, get_cost(id + 1) AS cost FROM ticket_costs WHERE {OWN}",
    f"SELECT id, get_rate(id) AS rate FROM ticket_costs WHERE {OWN}",
    f"SELECT id FROM ticket_costs WHERE {OWN} ORDER BY (SELECT count(*) FROM tickets AS other WHERE other.id = :id)",
    f"SELECT id FROM ticket_costs WHERE {OWN} LIMIT (SELECT count(*) FROM tickets)",
    f"SELECT id FROM ticket_costs WHERE {OWN} AND NOT EXISTS (SELECT FROM tickets AS other WHERE other.title = :title)",
    f"SELECT id FROM ticket_costs WHERE {OWN} EXCEPT SELECT id FROM tickets WHERE title = :title",
    f"SELECT id FROM ticket_costs WHERE {OWN} UNION SELECT id FROM tickets",
    f"SELECT * FROM (SELECT owner_id, title FROM tickets UNION ALL SELECT :auth_owner_id, title FROM ticket_costs) AS own WHERE {OWN}",
    f"SELECT * FROM (SELECT owner_id, lag(title) OVER (ORDER BY id) AS title FROM ticket_costs) AS own WHERE {OWN}",
    f"SELECT * FROM (SELECT owner_id, id FROM ticket_costs ORDER BY title LIMIT 3) AS own WHERE {OWN}",
    f"SELECT * FROM (SELECT DISTINCT ON (title) owner_id, id FROM ticket_costs) AS own WHERE {OWN}",
    f"SELECT * FROM (SELECT min(owner_id) AS owner_id, max(title) AS title FROM ticket_costs) AS own WHERE {OWN}",
    f"SELECT max(title) AS title FROM ticket_costs GROUP BY ROLLUP (owner_id) HAVING {OWN} OR owner_id IS NULL",
    "SELECT b.title FROM ticket_costs AS a FULL JOIN tickets AS b ON a.id = b.id AND a.owner_id = :auth_owner_id AND b.owner_id = :auth_owner_id",
    "SELECT b.title FROM ticket_costs AS a RIGHT JOIN tickets AS b ON a.id = b.id AND a.owner_id = :auth_owner_id AND b.owner_id = :auth_owner_id",
    "SELECT b.title FROM tickets AS b LEFT JOIN ticket_costs AS a ON a.id = b.id WHERE a.owner_id = :auth_owner_id OR a.id IS NULL",
    "SELECT b.title FROM tickets AS b LEFT JOIN ticket_costs AS a ON a.id = b.id AND a.owner_id = :auth_owner_id",
    "SELECT b.title FROM ticket_costs AS a JOIN tickets AS b ON a.quantity = b.quantity WHERE a.owner_id = :auth_owner_id",
    "SELECT b.title FROM ticket_costs AS a, LATERAL (SELECT * FROM tickets WHERE id > a.id LIMIT 1) AS b WHERE a.owner_id = :auth_owner_id",
    f"SELECT title FROM ticket_costs WHERE EXISTS (SELECT FROM tickets WHERE {OWN})",
    f"SELECT title FROM ticket_costs AS a WHERE EXISTS (SELECT count(*) FROM tickets WHERE {OWN} AND id = a.id)",
    f"SELECT title FROM ticket_costs WHERE id = ALL (SELECT id FROM tickets WHERE {OWN})",
    f"SELECT title FROM ticket_costs WHERE id IN (SELECT id FROM tickets WHERE {OWN} UNION SELECT CAST(:id AS int))",
    f"""WITH RECURSIVE own AS (SELECT id, title FROM tickets WHERE {OWN} UNION SELECT t.id, t.title FROM tickets AS t JOIN own ON t.id = own.id + 1)
        SELECT * FROM own""",
    f"""WITH RECURSIVE own AS (SELECT id, title FROM tickets WHERE {OWN} UNION SELECT own.id + 1, t.title FROM tickets AS t JOIN own ON t.id = own.id)
        SELECT * FROM own""",
    f"SELECT id FROM ticket_costs WHERE {OWN} AND 1 / (quantity - :id) > 0",
    f"SELECT id, query_to_xml('TABLE tickets', true, true, '')::text AS dump FROM ticket_costs WHERE {OWN}",
    f"SELECT id, table_to_xml('tickets', true, true, '')::text AS dump FROM ticket_costs WHERE {OWN}",
    f"SELECT id, current_setting(:name) AS setting FROM ticket_costs WHERE {OWN}",
    f"SELECT id, (SELECT max(rolname) FROM pg_roles) AS name FROM ticket_costs WHERE {OWN}",
    f"WITH deleted AS (DELETE FROM tickets WHERE {OWN} RETURNING id) SELECT id FROM deleted",
    f"SELECT id FROM stored_tickets WHERE {OWN}",
    f"SELECT id, random() AS value FROM ticket_costs WHERE {OWN}",
]


def require_error(device, query, text):
    require_within(lambda: text in device.last_results[query].get("message", ""), lambda: f"{query} is {device.last_results[query]}")


def leaking_queries_are_refused(cluster, has_trigger):
    cluster.access = "link: tickets.id -> parts.ticket_id"
    cluster.start_database(SCHEMA)
    refusal = try_deploy(cluster, QUERIES | {"parts": f"SELECT id, get_cost(id) AS cost FROM tickets WHERE {OWN}"}, {})
    assert not refusal, refusal
    accepted = [sql for sql in LEAKING_QUERIES * has_trigger if not try_deploy(cluster, {"leak": sql}, {})]
    require_promise(not accepted, f"accepted: {accepted}")


def pending_writes_patch_rows(cluster, has_trigger):
    cluster.start(INT_SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    if has_trigger:
        device.run_mutation("rename_ticket", id=1, title="pump")
        device.run_mutation("add_quantity", id=1, amount=5)
        device.run_mutation("delete_ticket", id=2)
        device.restart("--offline")
        device.wait_until_idle()
        rows = [(row["id"], row["title"], row["quantity"]) for row in device.get_rows("costs")]
        require_promise(rows == [(1, "pump", 5), (3, "ticket", 0)], f"the pending writes show {rows}")
    flags = {query: result["is_awaiting_confirmation"] for query, result in device.last_results.items()}
    require_promise(flags == dict.fromkeys(QUERIES, has_trigger), f"is_awaiting_confirmation is {flags}")
    device.set_online(True)
    device.wait_until_settled()
    require_promise(not any(result["is_awaiting_confirmation"] for result in device.last_results.values()), "a result still awaits confirmation")


def pending_write_leaves_subtotals(cluster, has_trigger):
    sql = f"SELECT id, title, count(*)::int AS total FROM tickets WHERE {OWN} AND id = 1 GROUP BY ROLLUP (id, title) ORDER BY id, title"
    cluster.start(INT_SCHEMA, {"totals": sql}, MUTATIONS)
    device = cluster.open_device("totals")
    device.set_online(False)
    if has_trigger:
        device.run_mutation("rename_ticket", id=1, title="pump")
    device.wait_until_idle()
    titles = [row["title"] for row in device.get_rows("totals")]
    require_promise(titles[1:] == [None, None], f"the subtotals have the titles {titles[1:]}")


def each_write_shows_once(cluster, has_trigger):
    """Another session keeps changing the result, so that it is outdated when it arrives."""
    cluster.start(INT_SCHEMA, QUERIES, MUTATIONS)
    device, session, is_done = cluster.open_device(*QUERIES), cluster.database.open_session(), threading.Event()

    def change_prices():
        while has_trigger and not is_done.wait(0.003):
            session.run_sql("UPDATE parts SET price = price + 1 WHERE id = 1")
    writer, generator, start_index = threading.Thread(target=change_prices, daemon=True), random.Random(1), len(device.events)
    writer.start()
    for count in range(1, 101):
        device.run_mutation("add_quantity", id=1, amount=1)
        time.sleep(generator.choice([0, 0.01, 0.1]))
        device.wait_until_idle()
        require_promise(device.get_rows("costs")[0]["quantity"] == count, f"after {count} writes: {device.last_results['costs']}")
    require_within(lambda: device.get_rows("total") == [{"quantity": 100}], "the total lacks writes while the table is busy")
    is_done.set()
    writer.join()
    device.wait_until_settled()
    quantities = device.list_shown_values("costs", 1, "quantity", start_index)
    require_promise(quantities == sorted(quantities) and quantities[-1] == 100, f"the quantities were {quantities}")


def exhausted_budget_makes_results_stale(cluster, has_trigger):
    cluster.access += "\nfunction: sleep_briefly reads nothing"
    cluster.start_database(INT_SCHEMA)
    cluster.deploy_application({"slow": f"SELECT sum(quantity)::int + sleep_briefly() AS quantity FROM tickets WHERE {OWN}",
                                "first": f"SELECT id, quantity FROM tickets WHERE {OWN} AND id = 1"}, {})
    cluster.start_node(reexecution_ms_per_s=10 if has_trigger else 1000)
    device = cluster.open_device("slow", "first")
    cluster.run_sql("UPDATE tickets SET quantity = 7 WHERE id = 1")
    device.wait_until_settled("first")
    if has_trigger:
        require_within(lambda: device.last_results["slow"]["status"] == "stale", lambda: f"slow is {device.last_results['slow']}", 60)
        require_promise(not device.find_difference("first"), device.find_difference("first"))
    else:
        require_settled(device)


def changed_view_fails_its_query(cluster, has_trigger):
    cluster.start(INT_SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    if has_trigger:
        cluster.run_sql("CREATE OR REPLACE VIEW ticket_costs AS SELECT id, quantity AS owner_id, title, quantity, 0 AS cost FROM tickets")
        require_error(device, "costs", "has changed since its access was checked")
        require_error(device, "total", "has changed since its access was checked")
    cluster.run_sql("UPDATE tickets SET title = 'pump' WHERE id = 1")
    device.wait_until_settled("titles")


def changed_function_fails_its_query(cluster, has_trigger):
    cluster.start(INT_SCHEMA, {"costs": f"SELECT id, get_cost(id) AS cost FROM tickets WHERE {OWN} ORDER BY id"}, {})
    device = cluster.open_device("costs")
    if has_trigger:
        cluster.run_sql("CREATE OR REPLACE FUNCTION get_cost(int) RETURNS int STABLE RETURN (SELECT -sum(price) FROM parts WHERE ticket_id = $1)")
        require_error(device, "costs", "has changed since its access was checked")
        cluster.deploy_application()
        cluster.wait_for_nodes()
        device.restart()
    cluster.run_sql("TRUNCATE parts")
    require_settled(device)


def undeclared_table_fails_its_query(cluster, has_trigger):
    cluster.access += f"\nfunction: get_rate reads {'nothing' if has_trigger else 'taxes'}"
    cluster.start(INT_SCHEMA, {"rates": f"SELECT id, get_rate(id) AS rate FROM tickets WHERE id = :id AND {OWN}"}, {})
    device = cluster.open_device()
    device.subscribe("rates", id=1)
    cluster.run_sql("INSERT INTO taxes VALUES (1, 19)")
    require_error(device, "rates", "a function reads public.taxes") if has_trigger else require_settled(device)


def released_device_gets_an_error(cluster, has_trigger):
    cluster.start(INT_SCHEMA, QUERIES | {"first": f"SELECT id FROM tickets WHERE {OWN} AND id = 1"}, MUTATIONS)
    device = (LastReleaseDevice if has_trigger else Device)(cluster, 1, cluster.create_token(1))
    device.start()
    device.subscribe("costs")
    device.subscribe("first")
    require_error(device, "costs", "needs the SDK of Muster 0.4.0") if has_trigger else require_settled(device)
    device.wait_until_settled("first")


def released_node_gives_an_error(cluster, has_trigger):
    program, queries = os.environ["MUSTER_LAST_RELEASE"] if has_trigger else "muster", {"first": f"SELECT id FROM tickets WHERE {OWN} AND id = 1"}
    cluster.start_database(INT_SCHEMA)
    run_command(program, "deploy", cluster.write_application(queries, {}), "--database-url", cluster.database.url)
    node = Node(cluster, cluster.database.url, {})
    cluster.nodes.append(node)
    with open(node.log_path, "a") as log_file:
        node.process = start_process(cluster.stack, program, "serve", "--config", node.directory / "muster.toml", stdout=log_file, stderr=log_file)
    wait_until(node.is_ready, "the node is ready")
    cluster.deploy_application(queries | QUERIES, {})
    wait_until(lambda: "loaded catalogs deployed=2" in node.log_path.read_text(), "the node has the new catalog")
    device = (LastReleaseDevice if has_trigger else Device)(cluster, 1, cluster.create_token(1))
    device.start()
    device.subscribe("first")
    device.subscribe("costs")
    require_error(device, "costs", "needs a node of Muster 0.4.0") if has_trigger else require_settled(device)
    cluster.run_sql("DELETE FROM tickets WHERE id = 1")
    device.wait_until_settled("first")


def results_survive_restarts(cluster, has_trigger):
    """The nodes have only the privileges of `muster grants`, and the device moves from one to the other."""
    cluster.start_database(INT_SCHEMA + "CREATE ROLE node LOGIN;")
    cluster.deploy_application(QUERIES | {"parts": f"SELECT id, get_cost(id) AS cost FROM tickets WHERE {OWN} ORDER BY id"}, MUTATIONS)
    cluster.run_sql(run_muster(cluster, "grants", "--role", "node"))
    nodes = [cluster.start_node(cluster.database.url.replace("postgres@", "node@")) for _ in range(2)]
    device = cluster.open_device(*cluster.queries)
    faults = [(device.stop, device.start), *((node.stop, node.start) for node in nodes), (cluster.database.stop, cluster.database.start)]
    for count, (stop, start) in enumerate(faults, 1):
        device.run_mutation("add_quantity", id=1, amount=1)
        cluster.run_sql("UPDATE parts SET price = price + 1")
        if has_trigger:
            stop()
            start()
        cluster.run_sql(f"INSERT INTO parts VALUES ({count + 10}, 2, NULL, 5)")
        device.wait_until_settled()
    quantities = [value for value in device.list_shown_values("costs", 1, "quantity") if value is not None]
    require_promise(quantities == sorted(quantities) and quantities[-1] == len(faults), f"the quantities were {quantities}")


def result_follows_claims_and_policies(cluster, has_trigger):
    cluster.access += "\npolicies of: member"
    cluster.start_database(INT_SCHEMA + """CREATE ROLE node LOGIN; CREATE ROLE member; GRANT SELECT ON tickets TO member;
        ALTER TABLE tickets ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON tickets TO member USING (owner_id = (current_setting('request.jwt.claims', true)::jsonb ->> 'owner_id')::int)""")
    cluster.deploy_application({"common": "SELECT mode() WITHIN GROUP (ORDER BY title) AS title FROM tickets"}, {})
    cluster.run_sql(run_muster(cluster, "grants", "--role", "node"))
    cluster.start_node(cluster.database.url.replace("postgres@", "node@"))
    devices = {title: cluster.open_device(owner_id=owner_id) for title, owner_id in (("ticket", 1), ("secret", 2))}
    for title, device in devices.items():
        device.subscribe("common")
        device.wait_for_status("common", "current")
        require_promise(device.get_rows("common") == [{"title": title}], device.last_results["common"])
    if has_trigger:
        cluster.run_sql("ALTER TABLE tickets DISABLE ROW LEVEL SECURITY")
        require_error(devices["secret"], "common", "has changed since its access was checked")
        require_promise("'ticket'" not in str(devices["secret"].events), "a device has another owner's title")


def migration_check_names_the_query(cluster, has_trigger):
    cluster.start_database(INT_SCHEMA)
    cluster.deploy_application(QUERIES, {})
    path = cluster.directory / "migration.sql"
    path.write_text("DROP VIEW ticket_costs" if has_trigger else "ALTER TABLE tickets ADD color text")
    result = subprocess.run(["muster", "check", cluster.directory / "app", "--database-url", cluster.database.url, "--migration", path],
                            capture_output=True, text=True, check=False)
    report = result.stdout + result.stderr
    require_promise((result.returncode, "costs" in report, "titles" in report) == (has_trigger, has_trigger, False), report)


def limit_reports_more_rows(cluster, has_trigger):
    ordered_sql = f"SELECT id, title FROM ticket_costs WHERE {OWN} ORDER BY cost, id"
    queries = {"constant": f"{ordered_sql} LIMIT 2", "page": f"{ordered_sql} LIMIT :count OFFSET 1", "unlimited": f"{ordered_sql} LIMIT ALL",
               "inner": f"SELECT * FROM ({ordered_sql} LIMIT 1) AS first", "union": f"({ordered_sql}) UNION SELECT 0, 'none' ORDER BY 1 FETCH FIRST 3 ROWS ONLY"}
    cluster.start(INT_SCHEMA + "UPDATE tickets SET title = 'beyond' WHERE id > 3 AND owner_id = 1;", queries, MUTATIONS)
    device = cluster.open_device("constant", "inner", "union")
    device.subscribe("page", count=1)
    for sql, limited_names in [("SELECT", {"constant", "page", "union"}), ("DELETE FROM tickets WHERE id > 2", set()),
                               ("INSERT INTO tickets VALUES (7, 1, now(), 'beyond')", {"constant", "page", "union"})][:3 if has_trigger else 1]:
        cluster.run_sql(sql)
        require_within(lambda names=limited_names: {name for name, result in device.last_results.items() if result["has_more_rows"]} == names,
                       lambda: f"has_more_rows is wrong in {device.last_results}")
        require_settled(device)
    require_promise(b"beyond" not in read_store_bytes(device), "the device has a row after a LIMIT")
    device.subscribe("unlimited")
    require_settled(device)


def explanation_names_the_kind(cluster, has_trigger):
    cluster.start_database(INT_SCHEMA)
    queries = {"titles": QUERIES["titles"] if has_trigger else f"SELECT id FROM tickets WHERE {OWN}"}
    application, output_path = cluster.write_application(queries, {}), cluster.directory / "generated.ts"
    explanation = run_command("muster", "check", application, "--database-url", cluster.database.url, "--explain")
    run_command("muster", "generate", application, "--database-url", cluster.database.url, "--output", output_path)
    require_promise(("titles: re-executed" in explanation) == has_trigger, explanation)
    require_promise(("/** Re-executed" in output_path.read_text()) == has_trigger, "the generated type has the wrong comment")


run_cases(leaking_queries_are_refused, pending_writes_patch_rows, each_write_shows_once, exhausted_budget_makes_results_stale,
          changed_view_fails_its_query, changed_function_fails_its_query, undeclared_table_fails_its_query, released_device_gets_an_error,
          released_node_gives_an_error, results_survive_restarts, result_follows_claims_and_policies, migration_check_names_the_query,
          limit_reports_more_rows, explanation_names_the_kind, pending_write_leaves_subtotals)
