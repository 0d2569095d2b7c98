"""A mutation refuses a label that was added after its deployment, saves nothing then, and accepts it after the next one.

Control: the label is added before the first deployment.
"""

from harness import require_promise, run_reproducer, wait_until
from offline_support import OWN_JOB, SCHEMA

ADD_LABEL = "ALTER TYPE job_status ADD VALUE 'paused'"
QUERIES = {"my_jobs": "SELECT id, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA + ("" if has_trigger else ADD_LABEL), QUERIES, {"set_status": f"UPDATE jobs SET status = :status {OWN_JOB}"})
    device = cluster.open_device("my_jobs")

    def pause_job():
        """A device takes a new catalog when it connects."""
        device.restart()
        device.wait_until_settled()
        return device.try_request("mutate", mutation="set_status", args={"id": 1, "status": "paused"})

    if has_trigger:
        cluster.run_sql(ADD_LABEL)
        reply = pause_job()
        require_promise("one of assigned, started, closed" in str(reply) and device.get_status()["last_mutation_id"] == 0,
                        f"expected a refusal that lists the labels, got {reply}")
        cluster.deploy_application()
    wait_until(lambda: pause_job().get("ok"), lambda: f"the device accepts the label: {pause_job()}")
    device.wait_until_settled()
    require_promise(device.get_rows("my_jobs")[0]["status"] == "paused", f"the write was not applied: {device.get_rejections()}")


run_reproducer(check)
