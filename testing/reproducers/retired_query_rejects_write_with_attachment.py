"""OPS-4, AT2: a pending write may name a hash from a retired query whose new version returns it too.

Control: the deployment has `--keep-old`.
"""

from database_support import require_verdicts
from harness import require_promise, run_reproducer
from operator_finds_support import PHOTO_ACCESS, PHOTO_MUTATIONS, PHOTO_QUERIES, PHOTO_SCHEMA, REPORT_ID, list_reports, upload_photo
from operator_support import run_muster


def check(cluster, has_trigger):
    cluster.access = PHOTO_ACCESS
    cluster.start(PHOTO_SCHEMA, PHOTO_QUERIES, PHOTO_MUTATIONS)
    photo_hash = upload_photo(cluster)
    device = cluster.open_device(*PHOTO_QUERIES)
    device.set_online(False)
    device.run_mutation("add_report", id=REPORT_ID, hash=photo_hash, body="the valve leaks")
    cluster.queries = {**PHOTO_QUERIES, "my_photos": PHOTO_QUERIES["my_photos"].replace("ORDER BY", "AND NOT is_hidden ORDER BY")}
    run_muster(cluster, "deploy", cluster.write_application(cluster.queries, PHOTO_MUTATIONS), "--retire-old" if has_trigger else "--keep-old")
    cluster.wait_for_nodes()
    device.set_online(True)
    require_verdicts(device)
    device.wait_until_settled()
    assert device.get_rows("my_photos")[0]["hash"] == photo_hash
    row_count = cluster.run_sql("SELECT count(*) FROM reports")
    require_promise(row_count == "1", f"my_photos returns the hash, but reports has {row_count} rows: {list_reports(device)}")


run_reproducer(check)
