"""A pending insert follows the value that it copies, also if its mutation first updates another column of that row.

Control: the update follows the insert.
"""

from copied_values_support import COPY_JOB, MY_JOBS, SCHEMA
from harness import require_promise, run_reproducer, wait_until
from offline_support import OWN_JOB


def check(cluster, has_trigger):
    statements = [f"UPDATE jobs SET status = 'closed' {OWN_JOB}", COPY_JOB]
    cluster.start(SCHEMA, {"my_jobs": MY_JOBS.format("")}, {"repeat_job": ";\n".join(statements if has_trigger else statements[::-1])})
    device = cluster.open_device("my_jobs")
    device.run_mutation("repeat_job", id=1, new_id=9)
    cluster.run_sql("UPDATE jobs SET minutes = 99 WHERE id = 1")
    wait_until(lambda: device.get_rows("my_jobs")[0]["minutes"] == 99, "the origin has changed")
    result = device.last_results["my_jobs"]
    is_marked = result["is_awaiting_confirmation"] or result["pending_rows"][-1]["predicted_columns"]
    require_promise(is_marked or result["rows"][-1]["minutes"] == 99, f"the copy is {result['rows'][-1]}, unmarked; expected 99 minutes")


run_reproducer(check)
