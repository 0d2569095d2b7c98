"""Wicklow's region 1 moves while devices and dispatchers write it and region 3 of the same shard. Each write must be present once.

It prints the longest wait of each kind of writer. WICKLOW_DEVICE_COUNT sets the size of the fleet, of which WICKLOW_ROW_COUNT
rows and WICKLOW_WRITER_COUNT devices per region exist. WICKLOW_STANDBY_COUNT=2 also kills a node and each primary during the move.
Control: no move.
"""

import itertools
import json
import os
import signal
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from harness import Device, Session, require_promise, run_command, run_reproducer, start_process, stop_process, wait_until
from wicklow_support import DIRECTORY, NOW

DEVICE_COUNT = int(os.environ.get("WICKLOW_DEVICE_COUNT", "30"))
ROW_COUNT = int(os.environ.get("WICKLOW_ROW_COUNT", "60000"))
WRITER_COUNT = int(os.environ.get("WICKLOW_WRITER_COUNT", "2"))
STANDBY_COUNT = int(os.environ.get("WICKLOW_STANDBY_COUNT", "0"))
WRITERS_SQL = f"""SELECT json_agg(writer) FROM (
    SELECT technician_id, depot_id, region_id, (SELECT id FROM jobs WHERE depot_id = own.depot_id AND status = 'unassigned' LIMIT 1) AS job_id,
           (SELECT min(part_id) FROM depot_stock WHERE depot_id = own.depot_id) AS part_id
    FROM simulation.devices AS own WHERE region_id = {{}} ORDER BY 1 LIMIT {WRITER_COUNT}) AS writer"""
# The other devices have connected and written before.
FLEET_SQL = """
INSERT INTO muster.shard_devices SELECT 'earlier' || technician_id, gen_random_uuid(), 1, true, region_id, region_id, now() FROM simulation.devices;
INSERT INTO muster.write_streams SELECT subject, device_id, device_id, 60, now(), array_fill(1, '{32}') FROM muster.shard_devices;
INSERT INTO muster.claim_sets SELECT subject, device_id, '', '{}' FROM muster.shard_devices;
INSERT INTO muster.rejections SELECT subject, device_id, device_id, 1, 'no_row', '' FROM muster.shard_devices"""
DISPATCH_SQL = """BEGIN; UPDATE jobs SET priority = priority % 5 + 1 WHERE id = '{job_id}';
INSERT INTO notes (id, job_id, created_at, body) VALUES ('{id}', '{job_id}', now(), 'dispatched') ON CONFLICT DO NOTHING; COMMIT"""


def get_psql_command(url):
    return ["psql", url + ("&" if "?" in url else "?") + "target_session_attrs=primary", "-XAtq", "-v", "ON_ERROR_STOP=1"]


def run_sql(url, sql):
    return run_command(*get_psql_command(url), input=sql)


class Load:
    def __init__(self, cluster, description):
        self.cluster, self.description, self.is_stopped = cluster, description, False
        self.urls = description["database_urls"]

    def iter_ids(self):
        return itertools.takewhile(lambda _: not self.is_stopped, iter(lambda: str(uuid.uuid4()), None))

    def open_device(self, writer):
        claims = (f"{name}={writer[name]}" for name in ("technician_id", "depot_id", "region_id"))
        token = run_command("muster", "token", "--data-directory", self.cluster.directory / "dev", "--subject", writer["technician_id"], "--claim", *claims)
        device = Device(self.cluster, 0, token, [node["url"] for node in self.description["nodes"]])
        device.get_command = lambda: ["muster", "device", "--store", device.store_path, "--token", token, "--url", *device.options]
        device.start()
        for query in ("my_open_jobs_by_priority", "my_recent_part_usage"):
            device.subscribe(query)
        device.wait_for_commits()
        return device

    def write_on_device(self, writer, device):
        """Returns the id and the duration of each write."""
        writes = []
        for key in self.iter_ids():
            start_time = time.monotonic()
            device.run_mutation("log_part", usage_id=key, job_id=writer["job_id"], part_id=writer["part_id"], quantity=1, occurred_at=NOW)
            wait_until(lambda: not device.get_status()["pending_write_count"], lambda: f"the write is confirmed: {device.get_status()}", 120)
            writes.append((key, time.monotonic() - start_time))
            time.sleep(0.2)
        shown_counts = list(itertools.dropwhile(lambda count: not count, map(len, device.list_shown_ids("my_open_jobs_by_priority"))))
        require_promise(len(set(shown_counts)) <= 1 and not device.get_rejections(), f"the list had {shown_counts} rows; {device.get_rejections()[:3]}")
        return writes

    def write_in_sql(self, writer):
        """After an error, it repeats the transaction on the shard that serves the key."""
        writes, session, urls = [], None, itertools.cycle(self.urls)
        for key in self.iter_ids():
            start_time = time.monotonic()
            while True:
                with suppress(AssertionError, BrokenPipeError):
                    if not session:
                        session = Session(start_process(self.cluster.stack, *get_psql_command(next(urls)), stdin=subprocess.PIPE,
                                                        stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
                        assert session.run_sql(f"SELECT is_fenced FROM muster.shard_keys WHERE shard_key = '{writer['region_id']}'") == "f"
                    assert session.run_sql(DISPATCH_SQL.format(id=key, **writer) + "; SELECT 'committed'") == "committed"
                    break
                stop_process(session.process)
                session = None
                require_promise(time.monotonic() < start_time + 120, "no shard accepts the dispatcher's write")
            writes.append((key, time.monotonic() - start_time))
            time.sleep(0.01)
        return writes


def move_region(cluster, description):
    """Returns the last line of progress. With failovers, each of the first steps gets a fault."""
    urls = description["database_urls"]
    command = ["muster", "shards", *(word for url in urls for word in ("--database-url", url)), "move", 1, 1]
    faults = {"copying": 1, "comparing": 0} if STANDBY_COUNT > 1 else {}
    start_time, step_times = time.monotonic(), {}
    process = start_process(cluster.stack, *command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    for line in process.stderr:
        step = line.split()[0]
        step_times[step] = f"{line.strip()} at {time.monotonic() - start_time:.1f} s"
        if step in faults:
            shard_index = faults.pop(step)
            pid_path = Path(run_sql(urls[shard_index], "SHOW data_directory")) / "postmaster.pid"
            os.kill(int(pid_path.read_text().split()[0]), signal.SIGQUIT)
            os.kill(description["nodes"][2 * shard_index]["process_id"], signal.SIGKILL)
    require_promise(process.wait() == 0, f"the move has failed: {step_times}")
    return "; ".join(step_times.values())


def check(cluster, has_trigger):
    variables = {"devices": DEVICE_COUNT, "rows": ROW_COUNT, "regions": 3}
    process = start_process(cluster.stack, "muster", "dev", DIRECTORY, "--data-directory", cluster.directory / "dev", "--port", 0, "--shards", 2,
                            "--nodes", 2, "--standbys", STANDBY_COUNT, *(f"--set={name}={value}" for name, value in variables.items()),
                            stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    cluster.stack.callback(stop_process, process, signal.SIGTERM)
    assert any(line.strip() == "ready" for line in process.stdout), "muster dev has failed"
    load = Load(cluster, json.loads((cluster.directory / "dev" / "cluster.json").read_text()))
    run_sql(load.urls[0], FLEET_SQL)
    writers = [writer for region_id in (1, 3) for writer in json.loads(run_sql(load.urls[0], WRITERS_SQL.format(region_id)))]
    with ThreadPoolExecutor(len(writers) + 2) as executor:
        devices = list(executor.map(load.open_device, writers))
        runs = [("part_usage", writer, executor.submit(load.write_on_device, writer, device)) for writer, device in zip(writers, devices)]
        runs += [("notes", writer, executor.submit(load.write_in_sql, writer)) for writer in (writers[0], writers[-1])]
        try:
            progress = move_region(cluster, load.description) if has_trigger else ""
            sql = "SELECT count(*) FROM notes WHERE job_id = '{job_id}' AND body = 'dispatched'".format(**writers[0])
            count = run_sql(load.urls[has_trigger], sql)
            wait_until(lambda: run_sql(load.urls[has_trigger], sql) != count, "the dispatcher writes again")
        finally:
            load.is_stopped = True
    durations = {}
    for table, writer, run in runs:
        writes = dict(run.result())
        url = load.urls[has_trigger and writer["region_id"] == 1]
        count = int(run_sql(url, f"SELECT count(*) FROM {table} WHERE id = ANY ('{{{','.join(writes)}}}')"))
        require_promise(count == len(writes), f"{table} has {count} of {len(writes)} writes of region {writer['region_id']}")
        durations.setdefault(f"{'devices' if table == 'part_usage' else 'SQL'} of region {writer['region_id']}", []).extend(writes.values())
    return f"({progress}; longest waits: " + ", ".join(
        f"{name} {max(values):.2f} s, median {sorted(values)[len(values) // 2]:.3f} s" for name, values in durations.items()) + ")"


run_reproducer(check)
