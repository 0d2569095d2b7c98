"""Records what devices and SQL writers send and get back while nodes, databases and links fail and shard keys move."""

import argparse
import hashlib
import itertools
import json
import random
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import TextIO

import harness
from application import (
    ACCESS,
    BULK_STATEMENTS,
    DERIVED_QUERIES,
    LARGE_QUERIES,
    LAYOUT,
    MUTATIONS,
    OFFICE_STATEMENTS,
    PARENT_QUERIES,
    QUERIES,
    REEXECUTED_QUERIES,
    REGION_IDS,
    SCHEMA,
    SEED_SQL,
    TABLES,
    TEXT_TABLES,
    format_json_query,
    format_table_query,
    format_write,
)
from faults import DATABASE_FAULTS, NODE_FAULTS, Shard, get_shards_command, iter_shuffled, move_key
from recording import EventRecordingDevice, Recorder, operations, run_recorder, stop_event

OWNER_IDS = [region_id * 10 + index for region_id in REGION_IDS for index in (0, 1)]
LAST_RELEASE_OWNER_IDS, ENCRYPTED_OWNER_IDS = (11, 31), (20, 30)
JOB_WEIGHTS = {"create_job": 3, "set_status": 6, "set_priority": 5, "set_slot": 2, "add_quantity": 4, "divide_quantity": 1, "delete_job": 1,
               "create_task": 2, "create_visit": 2}
# A device of the last release makes none of these writes.
NEW_WRITE_WEIGHTS = {"add_quantities": 2, "create_job_with_task": 1, "create_entries": 1, "transaction": 7}


def create_entry_calls(generator: random.Random) -> list[dict]:
    amount = generator.randint(1, 99)
    return [{"mutation": "create_entry", "args": {"id": next(operations), "amount": item}} for item in (amount, -amount)]


def add_operation(calls: list[dict], operation: int) -> list[dict]:
    return [{**call, "args": {**call["args"], "operation": operation}} for call in calls]


class Run(Recorder):
    def __init__(self, stack: ExitStack, options: argparse.Namespace, record_file: TextIO) -> None:
        super().__init__(options, record_file)
        self.files, self.reader_indexes = {}, itertools.count()
        self.shards = [Shard(stack, options.output_directory / f"shard{index}") for index in range(2)]
        self.shard_indexes = {1: 0, 2: 0, 3: 1}
        self.writer_shards = {region_id: self.shards[index] for region_id, index in self.shard_indexes.items()}
        for index, shard in enumerate(self.shards):
            shard.access = ACCESS
            (shard.write_application({}, {}) / "shards.toml").write_text(LAYOUT)
            seed_sql = "".join(SEED_SQL.format(region_id=region_id) for region_id, item in self.shard_indexes.items() if item == index)
            shard.start_servers(f"{SCHEMA}{seed_sql}ANALYZE", PARENT_QUERIES | QUERIES, MUTATIONS, ["jobs", "totals", "memos", "photos"])
        for region_id, index in self.shard_indexes.items():
            harness.run_command(*get_shards_command(self.shards, "assign", region_id, index))
        for shard in self.shards * 2:
            shard.add_node([item.url for item in self.shards], options.limits)

    def write_in_sql(self, generator: random.Random, is_bulk: bool = False) -> None:
        """Writes to the shard that last had the key, and looks for the present one only after an error."""
        operation = next(operations)
        arguments = {"id": operation, "rank": generator.randrange(12), "priority": generator.randrange(100),
                     "status": generator.choice(["open", "open", "closed"]), "body": f"office {operation}"}
        if is_bulk:
            credit, debit = create_entry_calls(generator)
            names = generator.choices(list(BULK_STATEMENTS), k=generator.randint(1, 3)) + ["pad_readings"] * generator.choice([0, 0, 2, 7])
            calls = [credit, *({"mutation": name, "args": arguments} for name in names), debit]
        else:
            calls = [{"mutation": generator.choices(list(OFFICE_STATEMENTS), [5, 6, 1, 1, 1, 1, 1, 1])[0], "args": arguments}]
        write = {"owner_id": generator.choice(OWNER_IDS), "operation": operation, "calls": add_operation(calls, operation)}
        self.write_record("office_write", **write)
        region_id = write["owner_id"] // 10
        sql = f"BEGIN; SELECT run_write({format_write(write)}, true); SELECT pg_sleep({generator.choice([0] * 9 + [0.3])}); COMMIT"
        result = subprocess.run(self.writer_shards[region_id].database.get_psql_command(), input=sql, capture_output=True, text=True, check=False)
        # A cancelled wait for the standby is only a warning, and its outcome is unknown.
        if not (result.returncode or result.stderr or result.stdout.strip()):
            self.write_record("office_commit", operation=operation)
            return
        for shard in self.shards:
            with suppress(AssertionError):
                if shard.run_sql(f"SELECT 1 FROM muster.shard_keys WHERE shard_key = '{region_id}' AND NOT is_fenced"):
                    self.writer_shards[region_id] = shard

    def move_random_key(self, generator: random.Random) -> None:
        region_id = generator.choice(REGION_IDS)
        self.shard_indexes[region_id] ^= 1
        move_key(self.shards, region_id, self.shard_indexes[region_id], generator, self.log_fault, stop_event)

    def run_reader(self, generator: random.Random, is_last_release: bool) -> None:
        """Opens a new store, whose download a fault may interrupt, and keeps it until each of its queries is current."""
        reader = ReadingDevice(self, generator.choice(OWNER_IDS), is_last_release, generator)
        stop_event.wait(generator.choice([2, 5]))
        harness.poll_until(lambda: reader.is_current() or stop_event.is_set(), self.options.duration_s)
        if stop_event.is_set():
            self.readers.append(reader)
        else:
            reader.stop()

    def run_load(self) -> None:
        options, self.readers = self.options, []
        devices = [WritingDevice(self, owner_id) for owner_id in OWNER_IDS]
        node_faults, database_faults = iter_shuffled(NODE_FAULTS, options.seed), iter_shuffled(DATABASE_FAULTS, options.seed)
        self.run_steps([(device.run_step, options.write_interval_s) for device in devices] + [(self.write_in_sql, 0.4)] * 3 + [
            (lambda generator: generator.choice(self.shards).inject_node_fault(next(node_faults), generator, self.log_fault), options.node_fault_interval_s),
            (lambda generator: generator.choice(self.shards).inject_database_fault(next(database_faults), generator, self.log_fault),
             options.database_fault_interval_s),
            (lambda generator: self.write_in_sql(generator, is_bulk=True), options.bulk_interval_s),
            (self.move_random_key, options.move_interval_s),
            (lambda generator: self.run_reader(generator, True), options.reader_interval_s),
            (lambda generator: self.run_reader(generator, False), options.reader_interval_s)])
        self.wait_until_settled(self.shards, devices + self.readers)
        for reader in self.readers:
            self.write_record("final_reader", **reader.fields)
            reader.stop()
        for device in devices:
            self.write_record("final", owner_id=device.owner_id, status=device.get_status(), rejections=device.get_rejections())
        harness.poll_until(lambda: not any(device.get_status().get("pending_upload_count") for device in devices), 60)
        for device in devices:
            device.stop()
        for shard in self.shards:
            sql = format_json_query("SELECT bool_and(is_declared) AS is_declared, count(*) FROM calls GROUP BY transaction_id HAVING count(*) > 1")
            self.write_record("shared_transactions", transactions=json.loads(shard.run_sql(sql)))
        for region_id in REGION_IDS:
            copies = [{table: json.loads(shard.run_sql(format_table_query(table, region_id))) for table in TABLES} for shard in self.shards]
            tables = copies.pop(self.shard_indexes[region_id])
            self.write_record("tables", region_id=region_id, tables=tables, leftover_count=sum(map(len, copies[0].values())))
            self.download_files(region_id, [row["hash"] for row in tables["photos"]])

    def download_files(self, region_id: int, hashes: list[str]) -> None:
        """Reads the files with a new device of the region."""
        device = WritingDevice(self, region_id * 10 + 2, ["photos"])
        for item in hashes:
            device.send_request("download_attachment", hash=item)
        harness.poll_until(lambda: all(device.get_attachment_state(item) not in ("absent", "downloading") for item in hashes), 60)
        for item in hashes:
            device.read_file(item, is_required=True)
        device.stop()


class ShardedDevice(EventRecordingDevice):
    def __init__(self, run: Run, owner_id: int, options: tuple = ()) -> None:
        shard = run.shards[0]
        token = shard.create_token(owner_id, extra_claims=("--claim", f"region_id={owner_id // 10}"))
        super().__init__(shard, owner_id, token, ("--url", *(node.url for node in run.shards[1].nodes), *options))


class ReadingDevice(ShardedDevice):
    def __init__(self, run: Run, owner_id: int, is_last_release: bool, generator: random.Random) -> None:
        super().__init__(run, owner_id)
        self.record_events(run, is_last_release, "reader_event", reader_index=next(run.reader_indexes), release="0.3.0" if is_last_release else "new")
        names = [name for name in QUERIES if not (is_last_release and name in REEXECUTED_QUERIES)]
        names = list({*LARGE_QUERIES, *generator.sample(names, 4)})
        self.subscriptions = {name: {} for name in generator.sample(sorted(names), len(names))}
        self.start()

    def is_current(self) -> bool:
        return all(item["status"] == "current" for item in self.last_results.values())


class WritingDevice(ShardedDevice):
    def __init__(self, run: Run, owner_id: int, queries: list[str] | None = None) -> None:
        super().__init__(run, owner_id, ("--encryption-key", f"{owner_id:064x}") if owner_id in ENCRYPTED_OWNER_IDS else ())
        self.record_events(run, owner_id in LAST_RELEASE_OWNER_IDS)
        self.subscriptions = {name: {} for name in queries or QUERIES
                              if name not in LARGE_QUERIES and not (self.is_last_release and name in REEXECUTED_QUERIES)}
        self.start()
        for name in self.subscriptions:
            self.wait_for_status(name, "current")

    def start(self, *options: object) -> None:
        super().start(*options)
        if DERIVED_QUERIES.keys() & self.subscriptions and not self.is_last_release:
            self.send_request("subscribe", query="owned_jobs", args={}, is_preload=True)

    def send_write(self, mutation: str, arguments: dict, seen_body: str | None = None, kill_delay_s: float | None = None) -> None:
        self.send_calls([{"mutation": mutation, "args": arguments}], seen_body, kill_delay_s)

    def send_calls(self, calls: list[dict], seen_body: str | None = None, kill_delay_s: float | None = None) -> int | None:
        """Makes one write, which is a transaction if it has several calls. Returns its id if it is saved."""
        operation = next(operations)
        calls = add_operation(calls, operation)
        request = {"op": "run_transaction", "calls": calls} if len(calls) > 1 else {"op": "mutate", **calls[0]}
        self.run.write_record("write", owner_id=self.owner_id, operation=operation, calls=calls, seen_body=seen_body)
        reply = self.send_write_request(request, kill_delay_s)
        self.run.write_record("reply", owner_id=self.owner_id, operation=operation, message=reply)
        if "mutation_id" in reply and not self.is_last_release:
            answer = self.send_request("get_verdict", mutation_id=reply["mutation_id"])
            if answer["verdict"] != "pending":
                self.events.append({**answer, "event": "verdict", "mutation_id": reply["mutation_id"]})
        return reply.get("mutation_id")

    def create_calls(self, generator: random.Random, name: str | None, weights: dict[str, int]) -> list[dict]:
        name = name or generator.choices(list(weights), weights.values())[0]
        if name == "transaction":
            credit, debit = create_entry_calls(generator)
            # Two visits in one transaction would count as an undeclared trigger that shares one.
            weights = {**weights, "transaction": 0, "create_visit": 0}
            return [credit, *(call for _ in range(generator.choice([0, 1, 2, 5])) for call in self.create_calls(generator, None, weights)), debit]
        if name == "create_entries":
            return [{"mutation": name, "args": {"ids": [next(operations) for _ in range(3)], "amounts": [5, -2, -3]}}]
        rows = self.get_rows(generator.choice(["jobs", "jobs", "top_jobs"])) or self.get_rows("jobs")
        job, new_id = generator.choice(rows[-4:] if generator.random() < 0.3 else rows), next(operations)
        arguments = {
            "create_job": {"id": new_id, "priority": generator.randrange(100)},
            "set_status": {"status": generator.choice(["open", "open", "closed"])},
            "set_priority": {"priority": generator.randrange(100)},
            "set_slot": {"slot": generator.randrange(60)},
            "add_quantity": {"amount": generator.choice([-6, -2, 1, 2, 3, 4, 2**31 - 1])},
            "divide_quantity": {"amount": generator.randrange(4)},
            "delete_job": {},
            "create_task": {"id": new_id, "job_id": job["id"], "minutes": generator.randrange(50)},
            "create_visit": {"id": new_id, "minutes": generator.randrange(10, 20)},
            "create_job_with_task": {"id": new_id, "priority": generator.randrange(100)},
            "add_quantities": {"items": [{"id": item["id"], "amount": generator.randint(-3, 4)} for item in generator.sample(rows, min(len(rows), 3))]},
        }[name]
        return [{"mutation": name, "args": arguments if "items" in arguments else {"id": job["id"], **arguments}}]

    def write_job(self, generator: random.Random, name: str | None = None, kill_delay_s: float | None = None) -> None:
        weights = JOB_WEIGHTS if self.is_last_release else JOB_WEIGHTS | NEW_WRITE_WEIGHTS
        mutation_id = self.send_calls(self.create_calls(generator, name, weights), kill_delay_s=kill_delay_s)
        if mutation_id and not self.is_last_release and generator.random() < 0.15:
            reply = self.try_request("undo_write", mutation_id=mutation_id)
            self.run.write_record("undo", owner_id=self.owner_id, mutation_id=mutation_id, message=reply)

    def edit_text(self, generator: random.Random, table: str) -> None:
        """Makes successive edits of one row, each of which expects the revision that the previous one produces."""
        row = generator.choice(self.get_rows(table))
        if any(item["mutation"] == f"edit_{table}" for item in self.send_request("get_pending_writes")["writes"]) or self.last_results[table]["pending_rows"]:
            return
        seen_body = row["body"]
        for index in range(generator.randint(1, 4)):
            body = f"device {next(operations)}" if generator.random() < 0.85 else ""
            self.send_write(f"edit_{table}", {"id": row["id"], "seen": row["revision"] + index, "body": body}, seen_body)
            seen_body = body

    def write_backlog(self, generator: random.Random) -> None:
        self.set_online(False)
        name = generator.choice([None, None, "set_status", "add_quantity"])
        # A device of 0.3.0 is not protected where a function or a trigger has the guard.
        tables = ["notes"] if self.is_last_release else generator.sample(TEXT_TABLES, generator.randint(0, 3))
        steps = [lambda: self.write_job(generator, name)] * generator.choice([0, 5, 20, 60])
        steps += [lambda table=table: self.edit_text(generator, table) for table in tables]
        for run_step in generator.sample(steps, len(steps)):
            run_step()
        stop_event.wait(generator.choice([0.5, 2, 5]))
        self.set_online(True)

    def add_photo(self, generator: random.Random) -> None:
        content, path = generator.randbytes(generator.choice([20, 262144, 700000])), Path(f"{self.store_path}.file")
        path.write_bytes(content)
        item = self.send_request("add_attachment", path=str(path))["attachment"]["hash"]
        self.run.files[item] = self.owner_id // 10
        self.run.write_record("file", hash=item, region_id=self.owner_id // 10, digest=hashlib.sha256(content).hexdigest())
        self.send_write("create_photo", {"id": next(operations), "hash": item}, kill_delay_s=generator.choice([None, None, None, 0.1]))

    def get_attachment_state(self, attachment_hash: str) -> str:
        return self.send_request("get_attachment_status", hash=attachment_hash)["attachment"]["state"]

    def read_file(self, attachment_hash: str, is_required: bool = False) -> None:
        path = Path(f"{self.store_path}.file")
        reply = self.try_request("read_attachment", hash=attachment_hash, path=str(path))
        self.run.write_record("download", owner_id=self.owner_id, hash=attachment_hash, is_required=is_required,
                              state=self.get_attachment_state(attachment_hash),
                              digest=hashlib.sha256(path.read_bytes()).hexdigest() if reply.get("ok") else None)

    def request_file(self, generator: random.Random) -> None:
        """Asks for a file of any region, and tries to name it in a write."""
        item = generator.choice(list(self.run.files))
        self.send_request("download_attachment", hash=item)
        harness.poll_until(lambda: self.get_attachment_state(item) not in ("absent", "downloading"), 1)
        self.read_file(item)
        if generator.random() < 0.4:
            self.send_write("create_photo", {"id": next(operations), "hash": item})

    def run_step(self, generator: random.Random) -> None:
        self.restart_if_exited()
        sample = generator.random()
        if sample < 0.09:
            self.write_backlog(generator)
        elif sample < 0.12:
            self.write_job(generator, kill_delay_s=generator.uniform(0, 0.02))
        elif sample < 0.18 and not self.is_last_release:
            self.add_photo(generator)
        elif sample < 0.24 and self.run.files and not self.is_last_release:
            self.request_file(generator)
        elif 0.24 < sample < 0.3:
            self.reopen_query(generator)
        elif sample < 0.75:
            self.write_job(generator)


if __name__ == "__main__":
    run_recorder(Run, __doc__, {"write-interval-s": 0.6, "move-interval-s": 8.0, "bulk-interval-s": 6.0, "reader-interval-s": 2.0})
