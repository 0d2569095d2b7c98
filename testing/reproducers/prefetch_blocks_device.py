"""AT1, WR1: prefetching the 20,000 attachments of a result delays a write by less than the age at which a list is stale.

Control: the list has 1,000 photos.
"""

import json
import time

from harness import require_promise, run_reproducer
from limits_finds_support import PHOTO_QUERIES, start_photo_cluster

QUERIES = PHOTO_QUERIES | {
    "gallery": """SELECT photos.id, photos.hash, notes.body FROM photos JOIN notes ON notes.id = photos.site_id
                  WHERE photos.owner_id = :auth_owner_id AND notes.owner_id = :auth_owner_id ORDER BY photos.id""",
}
# The age at which a list is stale.
DELAY_MAX_S = 5


def check(cluster, has_trigger):
    start_photo_cluster(cluster, 1, 20_000 if has_trigger else 1000, QUERIES)
    cluster.run_sql("UPDATE photos SET site_id = 1; INSERT INTO notes VALUES (2, 1, 'second')")
    device = cluster.open_device("notes", "gallery")
    hashes = [row["hash"] for row in device.get_rows("gallery")]
    start_time = time.monotonic()
    for request in ({"op": "prefetch_attachments", "hashes": hashes}, {"op": "mutate", "mutation": "edit_note", "args": {"id": 2, "body": "edited"}}):
        print(json.dumps({"id": 1, **request}), file=device.process.stdin, flush=True)
    replies = [device.replies.get(timeout=110) for _ in range(2)]
    duration_s = time.monotonic() - start_time
    assert replies[1].get("ok"), replies
    require_promise(duration_s < DELAY_MAX_S, f"a write after the prefetch of {len(hashes)} hashes was saved after {duration_s:.0f} s")
    return f"in {duration_s:.1f} s"


run_reproducer(check)
