"""One user's many slow searches and slow expressions leave room for another user's moderately slow ones.

The user stays connected, with ten searches and ten lists that each take minutes. Another user of the same partition
opens a search and a list that take about 0.4 s, and therefore count as slow too.

Control: the first user opens nothing.
"""


from harness import run_reproducer
from stress_support import SLOW_QUERIES, SLOW_SCHEMA, require_moderate_statements_settle, wait_for_slow_statement


def check(cluster, has_trigger):
    cluster.start_database(SLOW_SCHEMA)
    cluster.deploy_application(SLOW_QUERIES, {})
    cluster.start_node(partition_count=1)
    other = cluster.open_device(owner_id=2)
    for query in SLOW_QUERIES if has_trigger else []:
        for week in range(10):
            other.send_request("subscribe", query=query, args={"week": week})
    if has_trigger:
        wait_for_slow_statement(cluster)
    require_moderate_statements_settle(cluster)


run_reproducer(check)
