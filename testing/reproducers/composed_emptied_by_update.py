"""After an application update that changes a composed query, or that changes an ordinary query to
a composed one or back, an offline device still shows the list with its pending edit.

Control: the update adds a column to an ordinary query.
"""

from harness import require_promise, run_reproducer
from offline_support import MUTATIONS, SCHEMA, format_result, open_bundled_device, update_application

ORDINARY = "SELECT id, title{} FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"
COMPOSED = """-- inputs: part_usage
SELECT j.id, j.title{}, sum(p.quantity) AS part_count FROM jobs j LEFT JOIN part_usage p ON p.job_id = j.id
WHERE j.owner_id = :auth_owner_id GROUP BY j.id ORDER BY j.id"""
TRIGGER_VERSIONS = {
    "composed_gains_column": (COMPOSED.format(""), COMPOSED.format(", j.priority")),
    "ordinary_to_composed": (ORDINARY.format(""), COMPOSED.format("")),
    "composed_to_ordinary": (COMPOSED.format(""), ORDINARY.format("")),
}
CONTROL_VERSIONS = {"ordinary_gains_column": (ORDINARY.format(""), ORDINARY.format(", priority"))}


def check(cluster, has_trigger):
    versions = TRIGGER_VERSIONS if has_trigger else CONTROL_VERSIONS
    cluster.start(SCHEMA, {name: old_sql for name, (old_sql, _) in versions.items()}, MUTATIONS)
    device = open_bundled_device(cluster, *versions)
    device.set_online(False)
    device.run_mutation("rename_job", id=1, title="edited")
    expected_titles = ["edited", "job 2", "job 3", "job 4", "job 5"]

    def list_failures():
        return [f"{name}: {format_result(device.last_results[name])}" for name in versions
                if [row["title"] for row in device.get_rows(name)] != expected_titles]

    assert not list_failures(), list_failures()
    update_application(cluster, device, {name: new_sql for name, (_, new_sql) in versions.items()})
    require_promise(not list_failures(), f"expected the titles {expected_titles}, got {list_failures()}")


run_reproducer(check)
