"""A slow evaluation that is retried after a shared statement leaves room for another user's evaluations.

One transaction fills ten lists of one user, so their evaluations share a statement. The node cancels that statement and
retries each list alone, and each then takes minutes.

Control: the user opens no list.
"""

from harness import run_reproducer, wait_until
from stress_support import SLOW_QUERIES, SLOW_SCHEMA, count_current_results, require_moderate_statements_settle, wait_for_slow_statement


def check(cluster, has_trigger):
    cluster.start_database(SLOW_SCHEMA)
    cluster.deploy_application(SLOW_QUERIES, {})
    cluster.start_node(partition_count=1)
    other = cluster.open_device(owner_id=2)
    empty_weeks = range(10, 20) if has_trigger else []
    for week in empty_weeks:
        other.send_request("subscribe", query="costs", args={"week": week})
    wait_until(lambda: count_current_results(other, "costs") == len(empty_weeks), "the empty lists are current")
    cluster.run_sql("INSERT INTO documents SELECT n, 2, 10 + n % 10 FROM generate_series(20001, 35000) n")
    if has_trigger:
        wait_for_slow_statement(cluster)
    require_moderate_statements_settle(cluster)


run_reproducer(check)
