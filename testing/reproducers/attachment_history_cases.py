"""AT3, AT4, P1: each file that a confirmed write names is readable on another device, or its author reports its loss.

Each case is a seeded history. A device on a small disk adds, names, evicts and downloads files, between kills of the device, the node
and the database, sign-outs, full disks and restores. Control: the history has no fault.
"""

import random
import shutil

from clients_finds_support import (
    add_file,
    download_file,
    get_file_state,
    read_file,
    restore_database,
    start_application,
    try_add_file,
    wait_for_uploads,
)
from harness import poll_until, require_promise, run_reproducer, select_case, wait_until
from offline_support import SmallDisk
from operator_support import create_base_backup

SEEDS = {f"seed_{seed}": seed for seed in (1, 2, 3)}
STEP_COUNT = 40
FILE_SIZES = [0, 1000, 300_000, 1_500_000]


class History:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        self.node = start_application(cluster)
        self.disk = SmallDisk(cluster, size_mb=24)
        self.device = self.disk.open_device("my_photos")
        self.contents, self.rows, self.lost_count = {}, {}, 0
        self.backup_directory = create_base_backup(cluster)

    def name_file(self, file_hash):
        row_id = len(self.rows)
        reply = self.device.try_request("mutate", mutation="add_photo", args={"id": row_id, "hash": file_hash})
        if reply.get("ok"):
            self.rows[row_id] = file_hash
        else:
            assert reply["error"]["code"] in ("store_full", "attachment_denied"), reply

    def add_photo(self):
        content = self.random.randbytes(self.random.choice(FILE_SIZES))
        reply = try_add_file(self.device, content)
        if reply.get("ok"):
            self.contents[reply["attachment"]["hash"]] = content
            self.name_file(reply["attachment"]["hash"])
        else:
            assert reply["error"]["code"] == "store_full", reply

    def choose_hash(self):
        return self.rows[int(self.random.random() * len(self.rows))]

    def copy_photo(self):
        self.name_file(self.choose_hash())

    def add_file_again(self):
        try_add_file(self.device, self.contents[self.choose_hash()])

    def evict_file(self):
        self.device.try_request("remove_attachment", hash=self.choose_hash())

    def start_download(self):
        self.device.send_request("download_attachment", hash=self.choose_hash())

    def synchronize(self):
        """The disk may be full."""
        try:
            wait_for_uploads(self.device, 60)
        except AssertionError as error:
            require_promise(False, str(error))

    def kill_device(self):
        self.device.restart()

    def kill_node(self):
        self.node.stop()
        self.node.start()

    def kill_database(self):
        self.cluster.database.stop("immediate")
        self.cluster.database.start()

    def sign_out(self):
        self.device.try_request("sign_out")
        self.device.send_request("set_token", token=self.device.token)
        # The device has erased its decided writes, so it could not replay them.
        self.synchronize()
        shutil.rmtree(self.backup_directory)
        self.backup_directory = create_base_backup(self.cluster)

    def fill_disk(self):
        self.disk.fill_disk()
        for _ in range(3):
            self.add_photo()
        self.synchronize()
        self.disk.run_shell("rm filler")

    def restore(self):
        self.synchronize()
        restore_database(self.cluster, self.backup_directory, [self.device])
        self.check_files()

    def check_files(self):
        self.synchronize()
        rows_sql = "SELECT string_agg(hash, ' ' ORDER BY id) FROM photos"
        require_promise(poll_until(lambda: self.cluster.run_sql(rows_sql).split() == list(self.rows.values()), 60),
                        f"rows are missing; the rejections are {self.device.get_rejections()}")
        reader = self.cluster.open_device("my_photos")
        for file_hash in dict.fromkeys(self.rows.values()):
            def is_stored(file_hash=file_hash):
                return self.cluster.run_sql(f"SELECT muster.read_attachment('{file_hash}') IS NOT NULL") == "t"

            is_known = poll_until(lambda file_hash=file_hash: is_stored() or get_file_state(self.device, file_hash) == "damaged", 30)
            require_promise(is_known, f"the server lacks {file_hash}, which is {get_file_state(self.device, file_hash)} on its author")
            if not is_stored():
                self.lost_count += 1
                add_file(self.device, self.contents[file_hash])
                wait_until(is_stored, "adding the lost file again has uploaded it")
            require_promise(download_file(reader, file_hash) == "stored" and read_file(reader, file_hash) == self.contents[file_hash],
                            f"another device cannot read {file_hash}")
        reader.stop()


def check(cluster, has_trigger):
    history = History(cluster, seed)
    operations = [history.add_photo, history.add_photo, history.copy_photo, history.add_file_again, history.evict_file, history.evict_file,
                  history.start_download, history.synchronize]
    faults = [history.kill_device, history.kill_node, history.kill_database, history.sign_out, history.fill_disk, history.restore]
    steps = history.random.choices(operations, k=STEP_COUNT) + (faults if has_trigger else [])
    history.random.shuffle(steps)
    for step in [history.add_photo, *steps]:
        step()
    history.check_files()
    return f"with {len(history.rows)} rows and {history.lost_count} reported losses"


seed = SEEDS[select_case(SEEDS)]
run_reproducer(check)
