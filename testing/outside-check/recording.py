"""What the two loads share: the record, the threads that run their steps, and a device whose events are recorded."""

import argparse
import itertools
import json
import os
import random
import shutil
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import TextIO

import harness
from faults import Shard

Step = tuple[Callable[[random.Random], None], float]
stop_event, record_lock, operations = threading.Event(), threading.Lock(), itertools.count(10**6)


class Recorder:
    def __init__(self, options: argparse.Namespace, record_file: TextIO) -> None:
        self.options, self.record_file = options, record_file
        harness.create_templates(options.output_directory / "templates")

    def write_record(self, kind: str, **fields: object) -> None:
        with record_lock:
            print(json.dumps({"time": time.time(), "kind": kind, **fields}, default=str), file=self.record_file, flush=True)

    def log_fault(self, text: str) -> None:
        self.write_record("fault", text=text)

    def repeat_step(self, run_step: Callable[[random.Random], None], interval_s: float, name: str) -> None:
        generator = random.Random(f"{self.options.seed} {name}")
        while interval_s and not stop_event.wait(generator.uniform(0.2, 1.8) * interval_s):
            try:
                run_step(generator)
            except Exception:  # noqa: BLE001
                self.log_fault(f"recorder_error {name} {traceback.format_exc()[-600:]}")

    def run_steps(self, steps: list[Step]) -> None:
        """Repeats each step at its mean interval, in a thread of its own, for the duration of the load."""
        threads = [threading.Thread(target=self.repeat_step, args=(*step, str(index)), daemon=True) for index, step in enumerate(steps)]
        for thread in threads:
            thread.start()
        time.sleep(self.options.duration_s)
        stop_event.set()
        for thread in threads:
            thread.join()

    def wait_until_settled(self, shards: list[Shard], devices: list["EventRecordingDevice"]) -> None:
        for shard in shards:
            shard.run_sql("DELETE FROM outages")
            for node in shard.nodes:
                harness.wait_until(node.is_ready, f"{node.directory.name} is ready")
        quiet_time = time.time()
        # The wait outlasts P4's deadline, so that a delay does not also look like a lost write.
        is_settled = harness.poll_until(lambda: all(device.is_settled(quiet_time) for device in devices), 3 * harness.SETTLE_TIMEOUT_S)
        self.write_record("settling", is_settled=is_settled, duration_s=time.time() - quiet_time)
        print(f"is_settled={is_settled} after {time.time() - quiet_time:.1f} s", flush=True)


class EventRecorder:
    def __init__(self, recorder: Recorder, kind: str, fields: dict) -> None:
        self.recorder, self.kind, self.fields = recorder, kind, fields

    def append(self, event: dict) -> None:
        self.recorder.write_record(self.kind, **self.fields, message=event)


class EventRecordingDevice(harness.Device):
    def record_events(self, recorder: Recorder, is_last_release: bool, kind: str = "event", **fields: object) -> None:
        """Each event becomes a record of `kind` with `fields`."""
        self.run, self.is_last_release, self.fields = recorder, is_last_release, {"owner_id": self.owner_id, **fields}
        self.events = EventRecorder(recorder, kind, self.fields)

    def get_command(self) -> list:
        command = super().get_command()
        return [os.environ["MUSTER_LAST_RELEASE"], *command[1:]] if self.is_last_release else command

    def is_settled(self, quiet_time: float) -> bool:
        """A device of 0.3.0 has no `confirmed_at_ms`, but a current result is at most 5 s behind."""
        status = self.get_status()
        confirmed_time = time.time() - 5 if self.is_last_release else (status["confirmed_at_ms"] or 0) / 1000
        return not status["pending_write_count"] and confirmed_time > quiet_time and all(item["status"] == "current" for item in self.last_results.values())

    def send_write_request(self, request: dict, kill_delay_s: float | None) -> dict:
        """Returns the reply. With `kill_delay_s`, kills and restarts the process, and returns whether the write was saved in a reply's form."""
        if kill_delay_s is None:
            return self.try_request(**request)
        previous_id = self.get_status()["last_mutation_id"]
        print(json.dumps({"id": 1, **request}), file=self.process.stdin, flush=True)
        time.sleep(kill_delay_s)
        self.run.log_fault(f"device_kill {self.fields}")
        self.stop()
        was_answered = "mutation_id" in self.replies.get()
        self.start()
        last_id = self.get_status()["last_mutation_id"]
        return {"mutation_id": last_id} if was_answered or last_id > previous_id else {"error": {"code": "killed"}}

    def restart_if_exited(self) -> None:
        if self.process.poll() is not None:
            self.run.log_fault(f"unexpected_exit {self.fields} {self.process.returncode}")
            self.restart()

    def reopen_query(self, generator: random.Random) -> None:
        query = generator.choice(list(self.subscriptions))
        self.events.append({"event": "reopening", "closed_query": query})
        self.unsubscribe(query)
        stop_event.wait(generator.choice([0, 0.5, 2]))
        self.subscribe(query)
        self.events.append({"event": "reopening", "closed_query": None})


def run_recorder(recorder_class: type, description: str, defaults: dict[str, float]) -> None:
    parser = argparse.ArgumentParser(description=description, epilog="An interval of 0 turns that activity off.")
    parser.add_argument("output_directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--limits", type=json.loads, default={"view_memory_mb": 256, "set_row_count": 1000}, help="the nodes' [limits], as a JSON object")
    for name, default in {"seed": 1, "duration-s": 90.0, "node-fault-interval-s": 4.0, "database-fault-interval-s": 7.0, **defaults}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    directory = options.output_directory
    directory.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with open(directory / "record.jsonl", "w") as record_file, ExitStack() as stack:
            recorder_class(stack, options, record_file).run_load()
    finally:
        for path in [directory / "templates", *directory.glob("shard*/postgres*")]:
            with suppress(FileNotFoundError):
                shutil.copy(path / "server.log", path.parent / f"log-of-{path.name}")
            shutil.rmtree(path)
