"""DDL-3, WR8, AT2: a pending write may name a hash from a query that `ALTER TYPE ... ADD VALUE` has made the nodes adapt.

Control: no label is added.
"""

from database_support import require_verdicts
from harness import require_promise, run_reproducer
from operator_finds_support import PHOTO_ACCESS, PHOTO_MUTATIONS, PHOTO_QUERIES, PHOTO_SCHEMA, REPORT_ID, list_reports, upload_photo

QUERIES = {**PHOTO_QUERIES, "my_photos": PHOTO_QUERIES["my_photos"].replace("ORDER BY", "ORDER BY kind,")}


def check(cluster, has_trigger):
    cluster.access = PHOTO_ACCESS
    cluster.start(PHOTO_SCHEMA, QUERIES, PHOTO_MUTATIONS)
    photo_hash = upload_photo(cluster)
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    device.run_mutation("add_report", id=REPORT_ID, hash=photo_hash, body="the valve leaks")
    if has_trigger:
        cluster.run_sql("ALTER TYPE photo_kind ADD VALUE 'nameplate'")
    cluster.wait_for_nodes()
    device.set_online(True)
    require_verdicts(device)
    device.wait_until_settled()
    row_count = cluster.run_sql("SELECT count(*) FROM reports")
    require_promise(row_count == "1", f"my_photos returns the hash, but reports has {row_count} rows: {list_reports(device)}")


run_reproducer(check)
