"""The search for orphans ends, also if the bucket has a directory marker or another program's key with a `~`.

Control: the keys of the other program's objects have only letters.
"""

from attachment_bucket_support import AREA_COUNT, FINISHED_AREAS_SQL, Bucket, start_node, start_sweep
from harness import poll_until, require_promise, run_reproducer

TIMEOUT_S = 10


def check(cluster, has_trigger):
    bucket, problems = Bucket(cluster), []
    start_node(cluster)
    for key in ("orphans/", "files/readme~") if has_trigger else ("orphans/readme", "files/readme"):
        bucket.objects, bucket.list_count = {f"muster/{key}": b""}, 0
        start_sweep(cluster)
        if not poll_until(lambda: cluster.run_sql(FINISHED_AREAS_SQL) == str(AREA_COUNT), TIMEOUT_S):
            problems.append(f"{bucket.list_count} LIST requests with the object {key!r}")
    require_promise(not problems, f"the sweep of a bucket with one object has not ended after {TIMEOUT_S} s: {', and '.join(problems)}")


run_reproducer(check)
