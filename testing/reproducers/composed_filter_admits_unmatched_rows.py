#!/usr/bin/env python3
"""An edit that cannot change a total brings no row into a composed query that filters on that total.

Offline, the device renames all its jobs in one statement. None has more than 2 rows of `part_usage`.
Control: it renames them one by one.
"""

from harness import require_promise, run_reproducer
from offline_support import MUTATIONS, SCHEMA, format_result

QUERIES = {
    "jobs_with_many_parts": """-- inputs: jobs, part_usage
        SELECT j.id, j.title FROM jobs j
        WHERE j.owner_id = :auth_owner_id AND (SELECT count(*) FROM part_usage p WHERE p.job_id = j.id) > 10 ORDER BY j.id""",
    "jobs_over_budget": """-- inputs: jobs, part_usage
        SELECT j.id, j.title FROM jobs j LEFT JOIN part_usage p ON p.job_id = j.id
        WHERE j.owner_id = :auth_owner_id GROUP BY j.id HAVING sum(p.quantity) > 100 ORDER BY j.id""",
}
RENAME_JOBS = "UPDATE jobs SET title = :title WHERE owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {**MUTATIONS, "rename_jobs": RENAME_JOBS})
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    if has_trigger:
        device.run_mutation("rename_jobs", title="edited")
    else:
        for job_id in range(1, 6):
            device.run_mutation("rename_job", id=job_id, title="edited")
    device.set_online(True)
    device.wait_until_settled()
    for query in QUERIES:
        for result in device.list_results(query):
            require_promise(not result["rows"], f"no job ever matches {query}, which showed {format_result(result)}")


run_reproducer(check)
