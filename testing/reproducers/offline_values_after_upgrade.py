"""P2, P4: the plans that 0.3.0 has deployed give PostgreSQL's values offline, or unknown ones in a result that awaits confirmation.

The same SQL then deploys without a decision, and a device of 0.3.0 reads the new catalog, pushes its writes and gets PostgreSQL's results.

Control: this release makes the first deployment.
"""

import os

from harness import SETTLE_TIMEOUT_S, Device, poll_until, require_promise, run_command, run_reproducer, wait_until
from offline_values_support import MUTATIONS, QUERIES, QUERY_SQL, SCHEMA, compute_results, create_writes, find_violation, list_violations


class LastReleaseDevice(Device):
    def get_command(self):
        return [os.environ["MUSTER_LAST_RELEASE"], *super().get_command()[1:]]


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA, timezone="UTC")
    # The plans of 0.3.0 have no type modifiers, and hash the keys that only a document shows.
    writes = create_writes([name for name in MUTATIONS if not name.endswith(("_reading", "_address", "_end"))], round_count=2)
    cluster.queries = {name: sql for name, sql in QUERY_SQL.items() if name not in ("readings", "unordered_rows")}
    application = cluster.write_application(QUERY_SQL, MUTATIONS)
    run_command(os.environ["MUSTER_LAST_RELEASE"] if has_trigger else "muster", "deploy", application, "--database-url", cluster.database.url)
    cluster.start_node()
    violations = list_violations(cluster, writes, may_lack_operands=True)
    require_promise(not violations, "\n".join(violations))

    cluster.deploy_application(QUERY_SQL, MUTATIONS)
    cluster.wait_for_nodes()
    writes = create_writes(list(MUTATIONS), round_count=1)
    expected = compute_results(cluster, writes)[-1]
    device = LastReleaseDevice(cluster, 1, cluster.create_token(1))
    device.start()
    for name in QUERIES:
        device.subscribe(name)
    for name in QUERIES:
        device.wait_for_status(name, "current")
    for name, arguments in writes:
        device.run_mutation(name, **arguments)
    wait_until(lambda: device.get_status()["pending_write_count"] == 0, "the writes have their verdicts")
    device.assert_no_rejection()

    def list_differences():
        # The rolled back insert of the oracle has used a number of the sequence.
        return [find_violation(QUERIES[name], device.last_results[name], expected[name]) for name in QUERIES if name != "photos"]
    require_promise(poll_until(lambda: not any(list_differences()), SETTLE_TIMEOUT_S), f"the device of 0.3.0 differs: {list_differences()}")


run_reproducer(check)
