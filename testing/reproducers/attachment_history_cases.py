"""AT3, AT4, P1: each file that a confirmed write names is readable on another device, or its author reports its loss.

Each case is a seeded history. A device on a small disk adds, names, evicts and downloads files, between kills of the device, the node
and the database, sign-outs, full disks and restores. The cases `standby_*` add a synchronous standby, failovers, a disk full of photos and the restore
of an evicted file. The cases `s3_*` also keep the files on a real S3 server. Control: the history has no fault.
"""

import random
import shutil
from functools import partial

from attachment_bucket_support import BUCKET_CONFIG, S3Server
from clients_finds_support import (
    MUTATIONS,
    QUERIES,
    SCHEMA,
    add_file,
    download_file,
    get_file_state,
    read_file,
    restore_database,
    start_application,
    try_add_file,
    wait_for_uploads,
)
from harness import Node, poll_until, require_promise, run_command, run_reproducer, select_case, wait_until
from offline_support import SmallDisk
from operator_support import create_base_backup, run_muster
from promotion_support import start_synchronous_standby

STEP_COUNT = 40
FILE_SIZES = [0, 1000, 300_000, 1_500_000]


class History:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        self.node = self.start_node()
        self.disk = SmallDisk(cluster, size_mb=24)
        self.device = self.disk.open_device("my_photos")
        self.contents, self.rows, self.lost_count = {}, {}, 0
        self.backup_directory = create_base_backup(cluster)

    def start_node(self):
        return start_application(self.cluster)

    def list_faults(self):
        return [self.kill_device, self.kill_node, self.kill_database, self.sign_out, self.fill_disk, self.restore]

    def is_stored(self, file_hash):
        return self.cluster.run_sql(f"SELECT muster.read_attachment('{file_hash}') IS NOT NULL") == "t"

    def restore_backup(self):
        restore_database(self.cluster, self.backup_directory, [self.device])

    def name_file(self, file_hash):
        row_id = len(self.rows)
        reply = self.device.try_request("mutate", mutation="add_photo", args={"id": row_id, "hash": file_hash})
        if reply.get("ok"):
            self.rows[row_id] = file_hash
        else:
            assert reply["error"]["code"] in ("store_full", "attachment_denied"), reply

    def add_photo(self, size=None):
        """Returns whether the file has fit."""
        content = self.random.randbytes(size or self.random.choice(FILE_SIZES))
        reply = try_add_file(self.device, content)
        if reply.get("ok"):
            self.contents[reply["attachment"]["hash"]] = content
            self.name_file(reply["attachment"]["hash"])
        else:
            assert reply["error"]["code"] == "store_full", reply
        return "ok" in reply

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
        self.restore_backup()
        self.check_files()

    def check_files(self):
        self.synchronize()
        rows_sql = "SELECT string_agg(hash, ' ' ORDER BY id) FROM photos"
        require_promise(poll_until(lambda: self.cluster.run_sql(rows_sql).split() == list(self.rows.values()), 60),
                        f"rows are missing; the rejections are {self.device.get_rejections()}")
        reader = self.cluster.open_device("my_photos")
        for file_hash in dict.fromkeys(self.rows.values()):
            is_stored = partial(self.is_stored, file_hash)
            is_known = poll_until(lambda file_hash=file_hash: self.is_stored(file_hash) or get_file_state(self.device, file_hash) == "damaged", 30)
            require_promise(is_known, f"the server lacks {file_hash}, which is {get_file_state(self.device, file_hash)} on its author")
            if not is_stored():
                self.lost_count += 1
                add_file(self.device, self.contents[file_hash])
                wait_until(is_stored, "adding the lost file again has uploaded it")
            require_promise(download_file(reader, file_hash) == "stored" and read_file(reader, file_hash) == self.contents[file_hash],
                            f"another device cannot read {file_hash}")
        reader.stop()


class StandbyHistory(History):
    node_config = ""

    def start_node(self):
        cluster = self.cluster
        cluster.access += "\nattachments: photos.hash\n"
        cluster.start_database(SCHEMA, wal_keep_size="128MB")
        cluster.deploy_application(QUERIES, MUTATIONS)
        self.standby = start_synchronous_standby(cluster, cluster.database, "db2")
        node = Node(cluster, f"postgres://postgres@127.0.0.1:{cluster.database.port},127.0.0.1:{self.standby.port}/postgres?sslmode=disable", {})
        config_path = node.directory / "muster.toml"
        config_path.write_text(config_path.read_text().replace("single_server", "synchronous_standby") + self.node_config)
        cluster.nodes.append(node)
        node.start()
        return node

    def list_faults(self):
        return [*super().list_faults(), self.fail_over, self.fail_over, self.fill_disk_with_photos, self.name_evicted_file]

    def fill_disk_with_photos(self):
        self.device.set_online(False)
        for _ in range(3):
            while self.add_photo(3_000_000):
                pass
        self.device.set_online(True)
        self.synchronize()

    def name_evicted_file(self):
        """The backup lacks the row that gives the device its right to the file."""
        self.add_photo(1000)
        self.synchronize()
        file_hash = self.rows[len(self.rows) - 1]
        self.device.send_request("remove_attachment", hash=file_hash)
        self.name_file(file_hash)
        self.restore()

    def replace_standby(self, server):
        """A new standby takes the port of `server`, which is stopped."""
        shutil.rmtree(server.directory)
        name = "db3" if self.cluster.database.directory.name == "db2" else "db2"
        self.standby = start_synchronous_standby(self.cluster, self.cluster.database, name, server.port)

    def fail_over(self):
        """An upload is under way."""
        self.add_photo()
        old_primary, self.cluster.database = self.cluster.database, self.standby
        old_primary.stop("immediate")
        self.standby.run_tool("pg_ctl", "-D", self.standby.directory, "promote")
        self.replace_standby(old_primary)

    def restore_backup(self):
        self.node.stop()
        wait_until(lambda: self.device.get_status()["connection"] != "connected", "the device is disconnected")
        primary = self.cluster.database
        for server in (primary, self.standby):
            server.stop("immediate")
        shutil.rmtree(primary.directory)
        run_command("cp", "-a", self.backup_directory, primary.directory)
        primary.start()
        self.replace_standby(self.standby)
        run_muster(self.cluster, "restore", "--no-revocations")
        self.node.start()


class BucketHistory(StandbyHistory):
    node_config = BUCKET_CONFIG

    def start_node(self):
        self.server = S3Server(self.cluster)
        return super().start_node()

    def is_stored(self, file_hash):
        return self.server.has_attachment(file_hash)


CASES = {f"{prefix}seed_{seed}": partial(history_class, seed=seed) for prefix, history_class, seeds in [
    ("", History, (1, 2, 3)), ("standby_", StandbyHistory, (4, 5)), ("s3_", BucketHistory, (6, 7))] for seed in seeds}


def check(cluster, has_trigger):
    history = create_history(cluster)
    operations = [history.add_photo, history.add_photo, history.copy_photo, history.add_file_again, history.evict_file, history.evict_file,
                  history.start_download, history.synchronize]
    steps = history.random.choices(operations, k=STEP_COUNT) + (history.list_faults() if has_trigger else [])
    history.random.shuffle(steps)
    for step in [history.add_photo, *steps]:
        step()
    history.check_files()
    return f"with {len(history.rows)} rows and {history.lost_count} reported losses"


create_history = CASES[select_case(CASES)]
run_reproducer(check)
