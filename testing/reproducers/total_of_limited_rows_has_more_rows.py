"""ST7: a query without a LIMIT, whose one row totals the first 5 rows of a subquery, does not report `has_more_rows`.

Control: without `-- inputs:`, so that the query is re-executed.
"""

from harness import require_promise, run_reproducer
from results_finds_support import OWN

SQL = f"SELECT sum(quantity) AS quantity FROM (SELECT id, quantity FROM tickets WHERE {OWN} ORDER BY id LIMIT 5) AS first_tickets"


def check_flag(cluster, has_trigger):
    cluster.start(queries={"first_total": "-- inputs: tickets\n" * has_trigger + SQL})
    result = cluster.open_device("first_total").last_results["first_total"]
    require_promise(not result["has_more_rows"], f"first_total has {result['rows']} and has_more_rows, and PostgreSQL returns one row")


run_reproducer(check_flag)
