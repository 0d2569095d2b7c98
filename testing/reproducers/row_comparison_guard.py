"""An UPDATE that equates its primary key in a row comparison, `(id, revision) = (:id, :revision)`, must be rejected
if it matches no row, and so must the edit that rests on it.

Control: the same guard is written as `id = :id AND revision = :revision`.
"""

from harness import require_promise, run_reproducer
from offline_support import SCHEMA

QUERIES = {"my_jobs": "SELECT id, title, revision FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
EDIT = "UPDATE jobs SET title = :title, revision = revision + 1 WHERE {} AND owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    guard = "(id, revision) = (:id, :revision)" if has_trigger else "id = :id AND revision = :revision"
    cluster.start_database(SCHEMA)
    try:
        cluster.deploy_application(QUERIES, {"edit_job": EDIT.format(guard)})
    except AssertionError as error:
        assert has_trigger and "error: edit_job" in str(error), error
        return "muster deploy refuses the mutation"
    cluster.start_node()
    device = cluster.open_device("my_jobs")
    device.set_online(False)
    device.run_mutation("edit_job", id=1, title="only edit", revision=1)
    device.run_mutation("edit_job", id=2, title="first edit", revision=1)
    device.run_mutation("edit_job", id=2, title="second edit", revision=2)
    cluster.run_sql("UPDATE jobs SET title = 'office', revision = 2 WHERE id IN (1, 2)")
    device.set_online(True)
    device.wait_until_settled()
    titles = cluster.run_sql("SELECT title FROM jobs WHERE id IN (1, 2) ORDER BY id").splitlines()
    codes = [rejection["code"] for rejection in device.get_rejections()]
    require_promise(titles == ["office", "office"] and len(codes) == 3,
                    f"expected the titles ['office', 'office'] and 3 rejections, got {titles} and the rejections {codes}")


run_reproducer(check)
