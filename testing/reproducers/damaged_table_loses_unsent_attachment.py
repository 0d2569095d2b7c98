"""AT3: one damaged sector of `STORE-attachments` costs no unsent file whose bytes are intact.

The first and the last sector of the schema, the pointer map and each root page are damaged in turn, in a plain and in an encrypted store.
Control: nothing is damaged.
"""

import itertools
import signal

from clients_finds_support import add_photo, start_application
from harness import poll_until, require_promise, run_reproducer
from store_fault_support import iterate_copies, list_files

PAGE_SIZE, SECTOR_SIZE, PAGE_COUNT = 16384, 4096, 11
# Only the first copy's writes need their proofs, so the root of the table that has those is damaged first.
USES_PAGE_INDEX = 7
# The table of chunks then has several leaves, so its root has no file's bytes.
FILE_SIZES = [600_000, 10_000, 10_000, 500]


def check_store(cluster, has_trigger, owner_id, options):
    original = cluster.open_device(owner_id=owner_id, options=options)
    original.subscribe("my_photos")
    original.wait_until_settled()
    original.set_online(False)
    contents = dict(add_photo(original, 10 * owner_id + index, size) for index, size in enumerate(FILE_SIZES))
    original.stop(signal.SIGTERM)
    offsets = itertools.product([PAGE_SIZE * ((USES_PAGE_INDEX + index) % PAGE_COUNT) for index in range(PAGE_COUNT)], [0, PAGE_SIZE - SECTOR_SIZE])
    for offset, device in zip(map(sum, offsets) if has_trigger else [None], iterate_copies(original)):
        cluster.run_sql("DELETE FROM muster.attachment_chunks; DELETE FROM muster.attachments")
        if has_trigger:
            with open(f"{device.store_path}-attachments", "r+b") as file:
                file.seek(offset)
                file.write(bytes(SECTOR_SIZE))
        device.start(*options)
        sql = f"SELECT sum(length(muster.read_attachment(hash))) FROM photos WHERE owner_id = {owner_id}"
        is_stored = poll_until(lambda sql=sql: cluster.run_sql(sql) == str(sum(FILE_SIZES)), 30)
        require_promise(is_stored, f"with damage at {offset} and {options}, a file is not uploaded: {device.get_status()}")
        device.stop()
        stored = b"".join(path.read_bytes() for path in list_files(device))
        require_promise(not options or all(content[:64] not in stored for content in contents.values()), f"damage at {offset} leaves plaintext")


def check(cluster, has_trigger):
    start_application(cluster)
    check_store(cluster, has_trigger, 1, ())
    check_store(cluster, has_trigger, 2, ("--encryption-key", "11" * 32))


run_reproducer(check)
