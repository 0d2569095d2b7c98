"""A script of `muster deploy --print-sql` that runs after a change of collation fails, or gives no list in the wrong order.

Control: the script runs before the migration.
"""

from harness import Device, poll_until, require_promise, run_reproducer
from operator_support import run_muster

SCHEMA = """
CREATE TABLE sites (id int PRIMARY KEY, owner_id int NOT NULL, name text COLLATE "C" NOT NULL);
INSERT INTO sites VALUES (1, 1, 'apple'), (2, 1, 'Banana'), (3, 1, 'cherry'), (4, 1, 'Date');
"""
MIGRATION_SQL = 'ALTER TABLE sites ALTER name TYPE text COLLATE "en-x-icu";\n'
QUERIES = {"first_sites": "SELECT id, name FROM sites WHERE owner_id = :auth_owner_id ORDER BY name, id LIMIT 2"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.queries = QUERIES
    script = run_muster(cluster, "deploy", cluster.write_application(QUERIES, {}), "--print-sql") + "\n"
    try:
        cluster.run_sql(MIGRATION_SQL + script if has_trigger else script + MIGRATION_SQL)
    except AssertionError as error:
        assert has_trigger and "print it again" in str(error), error
        return "(the outdated script is refused)"
    cluster.start_node()
    device = Device(cluster, 1, cluster.create_token(1))
    device.start()
    device.subscribe("first_sites")
    assert poll_until(lambda: device.last_results["first_sites"]["status"] in ("current", "error"), 30)
    difference = device.last_results["first_sites"]["status"] == "current" and device.find_difference("first_sites")
    require_promise(not difference, difference)


run_reproducer(check)
