"""P2, P3: after each of many offline writes, every value is the one that PostgreSQL gives after those writes.

The queries have totals of expressions, nested lists, JSON edits and type modifiers, and each is the only open one. Only a value that the
query lists may be unknown, and an aggregate's result then awaits confirmation.

Control: the writes only rename orders.
"""

from harness import require_promise, run_reproducer
from offline_values_support import MUTATIONS, QUERIES, QUERY_SQL, SCHEMA, create_writes, list_violations


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERY_SQL, MUTATIONS, timezone="UTC")
    writes = create_writes(list(MUTATIONS) if has_trigger else ["rename_order"], round_count=3)
    violations = list_violations(cluster, writes)
    print(*violations, sep="\n")
    require_promise(not violations, f"{len(violations)} of {len(QUERIES)} queries differ from PostgreSQL: {[text.split()[0] for text in violations]}")
    return f"for {len(QUERIES)} queries and {len(writes)} writes"


run_reproducer(check)
