"""Cached attachments give way to lists and large sets on a full disk, and an erasure spares none for good."""

import os
import signal
import time

from clients_finds_support import (
    QUERIES,
    SCHEMA,
    add_file,
    add_photo,
    download_file,
    get_file_state,
    read_file,
    start_application,
    wait_for_uploads,
)
from harness import poll_until, require_promise, run_cases, wait_until
from offline_support import SmallDisk

FILE_COUNT, FILE_SIZE, SET_ROW_COUNT = 18, 3_000_000, 20_000
TABLES = """
CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, name text NOT NULL);
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL);
"""
OWN_ROWS = "WHERE owner_id = :auth_owner_id ORDER BY id"
TABLE_QUERIES = {"parts": f"SELECT id, name FROM parts {OWN_ROWS}", "notes": f"SELECT id, body FROM notes {OWN_ROWS}"}


def insert_rows(cluster, table, row_count, digest_count):
    """Each row has `digest_count` random digests of 32 digits."""
    text = f"(SELECT string_agg(md5(n || '.' || m), '') FROM generate_series(1, {digest_count}) m)"
    cluster.run_sql(f"INSERT INTO {table} SELECT n, 1, {text} FROM generate_series(1, {row_count}) n")


def fill_cache(device, disk, has_trigger):
    """With `has_trigger`, another program takes the rest of the disk."""
    for photo_id in range(FILE_COUNT if has_trigger else 2):
        add_photo(device, photo_id, FILE_SIZE)
    wait_for_uploads(device, 90)
    # A file that was used within 5 s is not evicted.
    time.sleep(6)
    if has_trigger:
        disk.fill_disk()


def is_current(device, query, row_count):
    result = device.last_results.get(query, {})
    return (result.get("status"), result.get("row_count")) == ("current", row_count)


def new_large_set_evicts_cached_files(cluster, has_trigger):
    start_application(cluster, SCHEMA + TABLES, QUERIES | TABLE_QUERIES)
    insert_rows(cluster, "parts", SET_ROW_COUNT, 25)
    disk = SmallDisk(cluster, size_mb=72)
    device = disk.open_device("my_photos")
    fill_cache(device, disk, has_trigger)
    device.subscribe("parts")
    require_promise(poll_until(lambda: is_current(device, "parts", SET_ROW_COUNT), 90),
                    f"the set is {device.last_results['parts']['status']}, and last_error is {device.get_status()['last_error']!r}")


def growing_list_evicts_cached_files_before_a_shown_set(cluster, has_trigger):
    start_application(cluster, SCHEMA + TABLES, QUERIES | TABLE_QUERIES)
    insert_rows(cluster, "parts", SET_ROW_COUNT, 1)
    disk = SmallDisk(cluster, size_mb=72)
    device = disk.open_device("my_photos")
    for query in TABLE_QUERIES:
        device.subscribe(query)
        device.wait_for_status(query, "current")
    device.wait_until_idle()
    fill_cache(device, disk, has_trigger)
    insert_rows(cluster, "notes", 500, 700)
    row_counts = set()

    def is_settled():
        row_counts.add(device.last_results["parts"]["row_count"])
        return is_current(device, "notes", 500)

    require_promise(poll_until(is_settled, 90), f"the list is {device.last_results['notes']['status']}")
    require_promise(row_counts == {SET_ROW_COUNT}, f"the shown set has had {sorted(row_counts)} rows")


def pinned_file_is_erased_after_its_write(cluster, has_trigger):
    """A pending write names a downloaded file when the claims change."""
    start_application(cluster)
    author = cluster.open_device()
    file_hash, content = add_photo(author, 1, 100_000)
    wait_for_uploads(author)
    device = cluster.open_device("my_photos", token=cluster.create_token(1, extra_claims=["--claim", "role=lead"]))
    assert download_file(device, file_hash) == "stored"
    device.set_online(False)
    if has_trigger:
        device.run_mutation("save_photo", id=1, hash=file_hash, caption="edited")
    device.send_request("set_token", token=cluster.create_token(1, extra_claims=["--claim", "role=technician"]))
    device.set_online(True)
    wait_for_uploads(device)
    require_erasure(device, file_hash, content)


def unconfirmed_file_is_erased_after_its_confirmation(cluster, has_trigger):
    """An accepted write names a downloaded file, and no node has confirmed that file when the claims change."""
    start_application(cluster)
    author = cluster.open_device()
    file_hash, content = add_photo(author, 1, 100_000)
    wait_for_uploads(author)
    device = cluster.open_device("my_photos", token=cluster.create_token(1, extra_claims=["--claim", "role=lead"]))
    assert download_file(device, file_hash) == "stored"
    session = cluster.database.open_session()
    session.run_sql("BEGIN; LOCK muster.attachments")
    if has_trigger:
        device.run_mutation("save_photo", id=1, hash=file_hash, caption="edited")
        device.wait_until_settled()
        assert get_file_state(device, file_hash) == "uploading"
    device.send_request("set_token", token=cluster.create_token(1, extra_claims=["--claim", "role=technician"]))
    device.wait_for_commits()
    session.run_sql("COMMIT")
    wait_for_uploads(device)
    require_erasure(device, file_hash, content)


def require_erasure(device, file_hash, content):
    path = device.store_path.with_name(f"{device.store_path.name}-attachments")
    is_erased = poll_until(lambda: get_file_state(device, file_hash) == "absent" and content[:64] not in path.read_bytes(), 30)
    require_promise(is_erased, f"the file is {get_file_state(device, file_hash)} after its write's verdict")


def repair_lost_file(cluster, has_trigger):
    """Returns a device that has reported the loss of a file, and the hash and the content that another one has uploaded since."""
    start_application(cluster)
    device = cluster.open_device("my_photos")
    file_hash, content = add_photo(device, 1, 300_000)
    wait_for_uploads(device)
    device.send_request("remove_attachment", hash=file_hash)
    if has_trigger:
        cluster.run_sql("DELETE FROM muster.attachment_chunks; DELETE FROM muster.attachments")
        device.restart()
        wait_until(lambda: get_file_state(device, file_hash) == "damaged", "the loss is reported")
        device.wait_until_settled()
    other = cluster.open_device()
    other.run_mutation("add_photo", id=2, hash=add_file(other, content))
    wait_for_uploads(other)
    return device, file_hash, content


def repaired_file_is_downloaded(cluster, has_trigger):
    device, file_hash, content = repair_lost_file(cluster, has_trigger)
    state = download_file(device, file_hash)
    require_promise(state == "stored" and read_file(device, file_hash) == content, f"the file is {state}, although the server has it")


def repaired_file_is_not_reported_after_opening(cluster, has_trigger):
    device, file_hash, _ = repair_lost_file(cluster, has_trigger)
    device.restart()
    require_promise(poll_until(lambda: get_file_state(device, file_hash) == "absent", 30), "the file is damaged, although the server has it")


def damaged_cache_is_usable_after_its_erasure(cluster, has_trigger):
    # The root of `files` follows the schema and the pointer map.
    check_damaged_cache(cluster, has_trigger, 2)


def damaged_chunks_of_cache_are_erased(cluster, has_trigger):
    """The opening does not read the chunks of cached files, so only the erasure finds this damage."""
    check_damaged_cache(cluster, has_trigger, 5)


def check_damaged_cache(cluster, has_trigger, page_index):
    start_application(cluster)
    device = cluster.open_device("my_photos", token=cluster.create_token(1, extra_claims=["--claim", "sid=1"]))
    file_hash, content = add_photo(device, 1, 100_000)
    wait_for_uploads(device)
    device.stop(signal.SIGTERM)
    path = device.store_path.with_name(f"{device.store_path.name}-attachments")
    if has_trigger:
        with open(path, "r+b") as file:
            file.seek(page_index * 16384)
            file.write(bytes(4096))
    device.token = cluster.create_token(1, extra_claims=["--claim", "sid=2"])
    device.start()
    require_promise(poll_until(lambda: content[:64] not in path.read_bytes(), 30), "the cached file is still on the disk")
    device.wait_until_settled()
    large_hash, _ = add_photo(device, 2, 3_000_000)
    wait_for_uploads(device)
    device.send_request("remove_attachment", hash=large_hash)
    require_promise(poll_until(lambda: os.path.getsize(path) < 1_000_000, 30), "a removed file keeps its space")
    require_promise(download_file(device, file_hash) == "stored", "the erased file cannot be downloaded")


run_cases(new_large_set_evicts_cached_files, growing_list_evicts_cached_files_before_a_shown_set, pinned_file_is_erased_after_its_write,
          unconfirmed_file_is_erased_after_its_confirmation, repaired_file_is_downloaded, repaired_file_is_not_reported_after_opening,
          damaged_chunks_of_cache_are_erased,
          damaged_cache_is_usable_after_its_erasure)
