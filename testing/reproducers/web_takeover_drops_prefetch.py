"""SD1, SD2: a prefetch outlasts its worker, and `waitForSync` waits for it.

Trigger: the only tab prefetches 5 photos on a slow link, and the browser freezes and resumes it.
Control: the tab is not frozen.
"""

from clients_finds_support import add_photo, start_application, wait_for_uploads
from clients_support import Browser
from harness import require_promise, run_reproducer


def check(cluster, has_trigger):
    node = start_application(cluster)
    uploader = cluster.open_device("my_photos")
    hashes = [add_photo(uploader, photo_id, 500_000)[0] for photo_id in range(5)]
    wait_for_uploads(uploader)
    uploader.stop()

    tab = Browser(cluster).open_client("my_photos")
    node.proxy.downstream_bytes_per_s = 100_000
    tab.call_function("client.prefetchAttachments", hashes)
    tab.evaluate_expression("sleep(1000)")
    assert not tab.get_status()["isSynced"], "the downloads have already ended"
    if has_trigger:
        tab.set_frozen(True)
        tab.set_frozen(False)
    node.proxy.downstream_bytes_per_s = None
    tab.evaluate_expression("client.waitForSync()")
    tab.evaluate_expression("sleep(5000)")
    states = [tab.call_function("client.getAttachmentStatus", file_hash)["state"] for file_hash in hashes]
    require_promise(set(states) == {"stored"}, f"5 s after waitForSync has resolved, the prefetched files are {states}")


run_reproducer(check)
