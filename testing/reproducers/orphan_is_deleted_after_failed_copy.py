"""A file that no row names stays readable for `orphan_retention_days`, also if S3's CopyObject fails with the status 200.

Control: the copy succeeds.
"""

from attachment_bucket_support import AREA_COUNT, FINISHED_AREAS_SQL, Bucket, get_state, start_node, start_sweep, upload_photo
from harness import poll_until, require_promise, run_reproducer, wait_until


def check(cluster, has_trigger):
    bucket = Bucket(cluster)
    start_node(cluster)
    author = cluster.open_device("photos")
    file_hash = upload_photo(author, 1, b"photo" * 100)
    author.stop()
    cluster.run_sql("DELETE FROM photos")
    bucket.copy_error_code = "ServiceUnavailable" if has_trigger else None
    start_sweep(cluster)
    poll_until(lambda: cluster.run_sql(FINISHED_AREAS_SQL) == str(AREA_COUNT), 10)
    cluster.run_sql(f"INSERT INTO photos VALUES (1, 1, '{file_hash}')")
    reader = cluster.open_device("photos")
    reader.send_request("download_attachment", hash=file_hash)
    wait_until(lambda: get_state(reader, file_hash) in ("stored", "not_uploaded"), "the download ends")
    state = get_state(reader, file_hash)
    require_promise(state == "stored", f"a row names the file again within the retention period, but it is {state}; the bucket has {list(bucket.objects)}")


run_reproducer(check)
