"""Records devices and SQL writers that edit the same rows at once, while nodes, databases and links fail, backups are restored and users are revoked."""

import argparse
import json
import random
import shutil
import subprocess
import threading
import time
from contextlib import ExitStack
from typing import TextIO

import harness
from application import format_json_query
from contention_application import EDIT_STATEMENTS, LAST_RELEASE_TABLES, MUTATIONS, OWNER_IDS, QUERIES, SCHEMA, format_office_edit
from faults import DATABASE_FAULTS, NODE_FAULTS, Shard, iter_shuffled
from recording import EventRecordingDevice, Recorder, operations, run_recorder, stop_event

DEVICE_COUNT, LAST_RELEASE_INDEXES, ENCRYPTED_INDEXES = 10, (0, 1), (2, 5, 8)
# A node that cannot read the revocations serves nobody after 10 s.
REVOCATION_DURATION_S = 15


def dump_tables(database: harness.Postgres) -> dict[str, list[dict]]:
    return {table: json.loads(database.run_sql(format_json_query(f"SELECT * FROM {table} ORDER BY id"))) for table in QUERIES}


class ContentionRun(Recorder):
    def __init__(self, stack: ExitStack, options: argparse.Namespace, record_file: TextIO) -> None:
        super().__init__(options, record_file)
        # No program writes between a restore and its declaration.
        self.office_lock = threading.Lock()
        self.shard = Shard(stack, options.output_directory / "shard0")
        self.shard.start_servers(SCHEMA, QUERIES, MUTATIONS, list(QUERIES))
        for _ in range(3):
            self.shard.add_node([], options.limits)
        self.devices = [ContendingDevice(self, index) for index in range(DEVICE_COUNT)]
        self.database_faults, self.last_restore_time = iter_shuffled(DATABASE_FAULTS, options.seed), time.time()

    def write_in_sql(self, generator: random.Random) -> None:
        table, owner_id, body = generator.choice(list(QUERIES)), generator.choice(OWNER_IDS), f"office{next(operations)}"
        sql = (f"INSERT INTO comments (owner_id, body) VALUES ({owner_id}, '{body}')" if table == "comments"
               else format_office_edit(table, owner_id * 10 + generator.randrange(2), body))
        with self.office_lock:
            self.write_record("office_write", owner_id=owner_id, table=table, body=body)
            result = subprocess.run(self.shard.database.get_psql_command(), capture_output=True, text=True, check=False,
                                    input=f"BEGIN; {sql}; SELECT pg_sleep({generator.choice([0] * 19 + [1.5])}); COMMIT")
            if not (result.returncode or result.stderr):
                self.write_record("office_commit", owner_id=owner_id, table=table, body=body)

    def run_operator_command(self, *arguments: object) -> str:
        """Repeats the command until the database accepts it."""
        for _ in range(30):
            with self.office_lock:
                result = subprocess.run(["muster", *map(str, arguments), "--database-url", self.shard.url], capture_output=True, text=True, check=False)
            if result.returncode == 0:
                return result.stdout
            time.sleep(1)
        raise AssertionError(f"muster {arguments} failed 30 times: {result.stderr}")

    def revoke_subject(self, generator: random.Random) -> None:
        device = generator.choice(self.devices)
        self.run_operator_command("revoke", "--subject", device.subject)
        self.log_fault(f"revocation {device.subject}")
        start_time = time.time()
        stop_event.wait(REVOCATION_DURATION_S)
        self.write_record("revocation", **device.fields, start_time=start_time)
        self.run_operator_command("revoke", "--subject", device.subject, "--undo")

    def restore_backup(self, generator: random.Random) -> None:
        shard, revocations_path = self.shard, self.shard.directory / "revocations.json"
        primary, backup_directory = shard.database, shard.directory / "postgres-backup"
        harness.create_data_directory(backup_directory)
        self.write_record("backup")
        primary.run_tool("pg_basebackup", "-d", primary.url, "-D", backup_directory, "-c", "fast", "--no-sync", "--no-manifest")
        time.sleep(generator.choice([2, 5, 8]))
        with self.office_lock:
            revocations_path.write_text(harness.run_command("muster", "revocations", "--database-url", shard.url))
            self.log_fault("database_restore")
            primary.stop("immediate")
            shard.standby.stop("immediate")
            # No node knows the port of this server.
            lost_primary = harness.Postgres(shard.stack, primary.directory)
            lost_primary.start()
            self.write_record("tables", tables=dump_tables(lost_primary))
            lost_primary.stop("immediate")
            shutil.rmtree(primary.directory)
            backup_directory.rename(primary.directory)
            primary.start()
            shard.rebuild_standby()
            time.sleep(generator.choice([0, 2]))
            restored_revocations = harness.run_command("muster", "revocations", "--database-url", shard.url)
            for subject in (device.subject for device in self.devices):
                if f'"{subject}"' in restored_revocations and f'"{subject}"' not in revocations_path.read_text():
                    harness.run_command("muster", "revoke", "--subject", subject, "--undo", "--database-url", shard.url)
            harness.run_command("muster", "restore", "--revocations", revocations_path, "--database-url", shard.url)
            self.write_record("restore_declared")
        self.last_restore_time = time.time()

    def inject_database_fault(self, generator: random.Random) -> None:
        if self.options.restore_interval_s and time.time() > self.last_restore_time + self.options.restore_interval_s:
            self.restore_backup(generator)
        else:
            self.shard.inject_database_fault(next(self.database_faults), generator, self.log_fault)

    def run_load(self) -> None:
        options, node_faults = self.options, iter_shuffled(NODE_FAULTS, self.options.seed)
        self.run_steps([(device.run_step, options.write_interval_s) for device in self.devices] + [
            (self.write_in_sql, 0.3), (self.inject_database_fault, options.database_fault_interval_s),
            (lambda generator: self.shard.inject_node_fault(next(node_faults), generator, self.log_fault), options.node_fault_interval_s),
            (self.revoke_subject, options.revocation_interval_s)])
        # A node can refuse a token until it has read that the revocation is undone.
        harness.poll_until(lambda: all([device.renew_token() for device in self.devices]), harness.SETTLE_TIMEOUT_S)  # noqa: C419
        self.wait_until_settled([self.shard], self.devices)
        for device in self.devices:
            self.write_record("final", **device.fields, status=device.get_status(), rejections=device.get_rejections())
            device.stop()
            self.write_record("store", **device.fields, is_readable=device.has_readable_row(), is_expected=device.index not in ENCRYPTED_INDEXES)
        self.write_record("tables", tables=dump_tables(self.shard.database))


class ContendingDevice(EventRecordingDevice):
    def __init__(self, run: ContentionRun, index: int) -> None:
        self.index, self.subject, owner_id = index, f"user{index}", OWNER_IDS[index % 2]
        options = ("--encryption-key", f"{index:064x}") if index in ENCRYPTED_INDEXES else ()
        super().__init__(run.shard, owner_id, run.shard.create_token(owner_id, self.subject), options)
        self.record_events(run, index in LAST_RELEASE_INDEXES, device_index=index)
        self.subscriptions = {name: {} for name in QUERIES}
        self.start()
        for name in QUERIES:
            self.wait_for_status(name, "current")

    def renew_token(self) -> bool:
        """Returns whether the device is connected."""
        connection = self.get_status()["connection"]
        if connection in ("token_required", "signed_out"):
            self.send_request("set_token", token=self.token)
        return connection == "connected"

    def has_readable_row(self) -> bool:
        paths = self.store_path.parent.glob(f"{self.store_path.name}*")
        return any(b"office1" in path.read_bytes() for path in paths if path.is_file())

    def send_write(self, table: str, arguments: dict, seen_bodies: list[str] | None = None, kill_delay_s: float | None = None) -> bool:
        """Returns whether the write is saved."""
        start_time, mutation = time.time(), "create_comment" if table == "comments" else f"edit_{table}"
        reply = self.send_write_request({"op": "mutate", "mutation": mutation, "args": arguments}, kill_delay_s)
        self.run.write_record("write", **self.fields, start_time=start_time, table=table, args=arguments, seen_bodies=seen_bodies, message=reply)
        return "mutation_id" in reply

    def write_unguarded(self, generator: random.Random, kill_delay_s: float | None = None) -> None:
        table, arguments = generator.choice([("comments", {}), ("logs", {"id": self.owner_id * 10 + generator.randrange(2)})])
        self.send_write(table, {**arguments, "body": f"device{next(operations)}"}, kill_delay_s=kill_delay_s)

    def edit_text(self, generator: random.Random) -> None:
        """Makes successive edits of one row, each of which expects the revision that the previous one produces."""
        table = generator.choice(LAST_RELEASE_TABLES if self.is_last_release else list(EDIT_STATEMENTS))
        has_pending_edit = any(item["mutation"] == f"edit_{table}" for item in self.send_request("get_pending_writes")["writes"])
        result = self.last_results[table]
        if has_pending_edit or result["pending_rows"] or not result["rows"]:
            return
        row = generator.choice(result["rows"])
        seen_bodies = [*row["history"].split(), row["body"]]
        for index in range(generator.randint(1, 4)):
            body = f"device{next(operations)}" if generator.random() < 0.93 else ""
            if not self.send_write(table, {"id": row["id"], "seen": row["revision"] + index, "body": body}, seen_bodies):
                return
            seen_bodies = [*seen_bodies, body]

    def write_backlog(self, generator: random.Random) -> None:
        self.set_online(False)
        for _ in range(generator.randint(2, 10)):
            generator.choice([self.edit_text, self.edit_text, self.write_unguarded])(generator)
        stop_event.wait(generator.choice([0.5, 3, 8]))
        if generator.random() < 0.2:
            self.run.log_fault(f"device_kill {self.fields}")
            self.restart()
        self.set_online(True)

    def sign_out(self, generator: random.Random) -> None:
        self.run.log_fault(f"device_sign_out {self.fields}")
        self.send_request("sign_out")
        status = self.get_status()
        self.run.write_record("sign_out", **self.fields, statuses=[item["status"] for item in self.last_results.values()],
                              is_readable=not status["pending_write_count"] and self.has_readable_row())
        stop_event.wait(generator.choice([0, 1]))

    def run_step(self, generator: random.Random) -> None:
        self.restart_if_exited()
        self.renew_token()
        steps = {self.write_backlog: 12, self.edit_text: 50, self.write_unguarded: 25, self.reopen_query: 8, self.sign_out: 1.5,
                 lambda generator: self.write_unguarded(generator, generator.uniform(0, 0.02)): 3}
        generator.choices(list(steps), steps.values())[0](generator)


if __name__ == "__main__":
    run_recorder(ContentionRun, __doc__, {"write-interval-s": 0.8, "restore-interval-s": 25.0, "revocation-interval-s": 8.0})
