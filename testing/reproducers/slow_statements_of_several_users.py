"""Several users' slow searches and slow expressions take turns with another user's moderately slow ones.

Three users stay connected, each with a search and a list that take minutes. That is as many as a node runs at a time.

Control: those users open nothing.
"""

import time

from harness import run_reproducer
from stress_support import SLOW_QUERIES, SLOW_SCHEMA, require_moderate_statements_settle


def check(cluster, has_trigger):
    cluster.start_database(SLOW_SCHEMA)
    cluster.deploy_application(SLOW_QUERIES, {})
    cluster.start_node(partition_count=1)
    for week in range(3):
        other = cluster.open_device(owner_id=2, token=cluster.create_token(2, f"slow{week}"))
        for query in SLOW_QUERIES if has_trigger else []:
            other.subscribe(query, week=week)
    time.sleep(5)
    require_moderate_statements_settle(cluster)


run_reproducer(check)
