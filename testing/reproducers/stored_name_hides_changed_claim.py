"""A write is `claims_changed` if a function stores a changed claim whose name it takes from a table.

Control: a claim changes that nothing reads.
"""

from harness import run_reproducer
from indirect_claim_support import CLAIMS, check_readers

CASE = ("CREATE TABLE settings AS SELECT text 'depot_id' AS name", f"INSERT INTO charges SELECT owner, ({CLAIMS} ->> name)::int FROM settings")


def check(cluster, has_trigger):
    check_readers(cluster, {"stored_name": CASE}, has_trigger)


run_reproducer(check)
