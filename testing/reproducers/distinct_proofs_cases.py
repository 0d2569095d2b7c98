"""P1, P4: proofs of attachments that differ from each other do not take a frame past the node's limit.

The device has not downloaded the files, and another query with 60 kB of arguments shows each. Control: 40 queries.
"""

from harness import require_promise, run_cases, wait_until
from limits_finds_support import (
    PHOTO_MUTATIONS,
    PHOTO_QUERIES,
    get_photo_hash,
    get_photo_id,
    require_writes_are_decided,
    start_photo_cluster,
)

PHOTO_COUNT = 150
PADDING = "x" * 60_000
QUERIES = PHOTO_QUERIES | {"photo": "SELECT id, hash FROM photos WHERE owner_id = :auth_owner_id AND id = :id AND hash <> :padding"}
LIST_PHOTOS = "UPDATE notes SET body = array_to_string(CAST(:hashes AS text[]), ' ') WHERE id = :id AND owner_id = :auth_owner_id"


def open_queries(cluster, has_trigger):
    """Returns an offline device, and the indexes of the photos that its queries show."""
    start_photo_cluster(cluster, 1, PHOTO_COUNT, QUERIES)
    device, indexes = cluster.open_device("notes"), range(PHOTO_COUNT if has_trigger else 40)
    for index in indexes:
        device.subscribe("photo", id=get_photo_id(index), padding=PADDING)
        wait_until(lambda index=index: device.get_ids("photo") == [get_photo_id(index)], f"query {index} has its photo")
    device.set_online(False)
    return device, indexes


def reconnect_device(cluster, device, indexes):
    for index in indexes:
        device.send_request("unsubscribe", query="photo", args={"id": get_photo_id(index), "padding": PADDING})
    device.set_online(True)
    require_writes_are_decided(device)
    device.assert_no_rejection()


def check_backlog(cluster, has_trigger):
    device, indexes = open_queries(cluster, has_trigger)
    for index in indexes:
        device.run_mutation("add_to_report", id=index, hash=get_photo_hash(index))
    reconnect_device(cluster, device, indexes)
    cluster.wait_for_value("SELECT count(*) FROM report_photos", len(indexes))


def check_single_write(cluster, has_trigger):
    PHOTO_MUTATIONS["list_photos"] = LIST_PHOTOS
    device, indexes = open_queries(cluster, has_trigger)
    reply = device.try_request("mutate", mutation="list_photos", args={"id": 1, "hashes": list(map(get_photo_hash, indexes))})
    reconnect_device(cluster, device, indexes)
    is_applied = cluster.run_sql("SELECT body FROM notes") != "first"
    require_promise(is_applied or (has_trigger and reply["error"]["code"] == "limit_exceeded"), f"the write is not applied: {reply}")


run_cases(check_backlog, check_single_write)
