"""AT2, P1: a device may name and download a hash from each of its nine large sets.

Control: the device has eight sets.
"""

from harness import require_promise, run_reproducer, wait_until
from limits_finds_support import get_photo_hash, start_photo_cluster
from stress_support import count_current_results

# Above `limits.set_row_count`.
SITE_PHOTO_COUNT = 10_100


def check(cluster, has_trigger):
    site_count = 9 if has_trigger else 8
    start_photo_cluster(cluster, site_count, SITE_PHOTO_COUNT)
    device = cluster.open_device("notes", options=("--result-row-count-max", "100"))
    for site_id in range(site_count):
        device.send_request("subscribe", query="site_photos", args={"site_id": site_id})
    wait_until(lambda: count_current_results(device, "site_photos") == site_count, "the sets are current", 90)
    for site_id in range(site_count):
        device.run_mutation("add_to_report", id=site_id, hash=get_photo_hash(site_id * SITE_PHOTO_COUNT))
    device.wait_until_settled("notes")
    hashes = [get_photo_hash(site_id * SITE_PHOTO_COUNT + 1) for site_id in range(site_count)]
    for photo_hash in hashes:
        device.send_request("download_attachment", hash=photo_hash)

    def list_states():
        return [device.send_request("get_attachment_status", hash=photo_hash)["attachment"]["state"] for photo_hash in hashes]
    wait_until(lambda: "downloading" not in list_states(), "the node answers the downloads")
    rejections = [(rejection["args"]["id"], rejection["code"]) for rejection in device.get_rejections()]
    require_promise(not rejections and "denied" not in list_states(),
                    f"each of {site_count} current sets returns its photo, but the writes of these sites are rejected: {rejections}, "
                    f"and {list_states().count('denied')} downloads are denied")


run_reproducer(check)
