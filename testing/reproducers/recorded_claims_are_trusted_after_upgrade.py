"""After an upgrade from 5416902, recorded claims still need proof, so no verdict tells whether another tenant has a value.

Control: the database has had no earlier release.
"""

import os

from harness import run_command, run_reproducer
from recorded_claims_support import MUTATIONS, QUERIES, SCHEMA, compare_verdicts


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    if has_trigger:
        run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, MUTATIONS), "--database-url", cluster.database.url)
    cluster.deploy_application(QUERIES, MUTATIONS)
    cluster.start_node()
    compare_verdicts(cluster, has_unsigned_token=True)


run_reproducer(check)
