"""A lost catalog of 5416902 that this release deploys again lacks a mutation with `-- rows: any` on a newly recognized key.

Control: the mutation names its row by the primary key.
"""

from harness import run_reproducer
from redeployed_catalog_lacks_released_mutation import MUTATION, check_replay


def check(cluster, has_trigger):
    check_replay(cluster, "-- rows: any\n" + MUTATION.format("code" if has_trigger else "id"))


run_reproducer(check, known_failure="the confirmed write is not replayed")
