"""A cast to a column's own type still applies after the column is widened.

Control: the columns are wide from the start.
"""

import time

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, price numeric(8, 2) NOT NULL, title varchar(5) NOT NULL);
CREATE INDEX ON parts (owner_id);
INSERT INTO parts VALUES (1, 1, 1.25, 'valve'), (2, 1, 1.25, 'pump');
"""
WIDEN_COLUMNS = "ALTER TABLE parts ALTER price TYPE numeric(12, 4), ALTER title TYPE varchar(30);"
QUERIES = {
    "short_titles": "SELECT id, title::varchar(5) AS title FROM parts WHERE owner_id = :auth_owner_id ORDER BY id",
    "parts_at_price": "SELECT id FROM parts WHERE owner_id = :auth_owner_id AND price::numeric(8, 2) = 1.25 ORDER BY id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA + ("" if has_trigger else WIDEN_COLUMNS), QUERIES, {})
    device = cluster.open_device(*QUERIES)
    cluster.run_sql(WIDEN_COLUMNS + "UPDATE parts SET price = 1.2501, title = 'valve, brass' WHERE id = 1")
    time.sleep(5)
    deadline = time.monotonic() + 25
    while True:
        problems = [device.find_difference(name) for name in QUERIES if device.last_results[name]["status"] != "error"]
        if not any(problems) or time.monotonic() > deadline:
            break
        time.sleep(1)
    require_promise(not any(problems), " | ".join(filter(None, problems)))


run_reproducer(check)
