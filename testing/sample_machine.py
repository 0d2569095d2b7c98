"""Prints this machine's resource counters as JSON lines with Unix times, until it is stopped.

Start it on each machine beside `muster-sim machine`. docs/contributing/machines.md describes the records.
"""

import argparse
import collections
import contextlib
import json
import os
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

PROC = Path("/proc")
SESSIONS_SQL = """
SELECT json_build_object('time', extract(epoch FROM clock_timestamp()), 'sessions', json_object_agg(name, count))
FROM (SELECT concat_ws('/', backend_type, state, coalesce(wait_event_type || ':' || wait_event, 'running')) AS name, count(*)
      FROM pg_stat_activity
      WHERE pid <> pg_backend_pid() AND state IS DISTINCT FROM 'idle' AND wait_event_type IS DISTINCT FROM 'Activity'
      GROUP BY 1) AS counts
\\watch 0.1
"""


def read_fields(name: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in (PROC / name).read_text().splitlines()]


def read_program_ticks() -> dict[str, int]:
    """Returns the CPU ticks of the running processes and of the children that they have reaped, by program name."""
    ticks: collections.Counter[str] = collections.Counter()
    for path in PROC.glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            head, _, tail = path.read_text().rpartition(")")
            ticks[head.partition("(")[2].partition("/")[0]] += sum(map(int, tail.split()[11:15]))
    return {name: count for name, count in ticks.items() if count}


def read_counters() -> dict[str, Any]:
    """Returns cumulative counters, in the column order and units of proc(5)."""
    return {
        "time": time.time(),
        "cpu": {row[0]: list(map(int, row[1:9])) for row in read_fields("stat") if row[0].startswith("cpu")},
        "pressure_us": {
            path.name: int(path.read_text().splitlines()[0].rpartition("=")[2]) for path in PROC.glob("pressure/*")
        },
        "network": {row[0]: list(map(int, row[1:13])) for row in read_fields("net/dev")[2:]},
        "disk": {row[2]: list(map(int, row[3:14])) for row in read_fields("diskstats") if row[3] != "0"},
        "programs": read_program_ticks(),
    }


def print_line(text: str) -> None:
    os.write(1, text.encode() + b"\n")


def sample_sessions(data_directory: Path) -> None:
    """Prints the wait events of the run's PostgreSQL server, whenever this machine has one. Never returns."""
    while True:
        for path in data_directory.glob("*/server/data/postmaster.pid"):
            with contextlib.suppress(OSError, IndexError):
                lines = path.read_text().splitlines()
                command = ["psql", "-XAt", "--host", lines[5].replace("*", "localhost"), "--port", lines[3]]
                environment = os.environ | {"PGPASSWORD": path.with_name("muster_password").read_text()}
                command += ["--username=postgres", "--dbname=postgres"]
                subprocess.run(command, input=SESSIONS_SQL, text=True, env=environment, check=False)
        time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, required=True, help="the same as that of muster-sim")
    parser.add_argument("--interval-s", type=float, default=1.0, help="between two readings of the counters")
    arguments = parser.parse_args()
    threading.Thread(target=sample_sessions, args=[arguments.data_directory], daemon=True).start()
    while True:
        print_line(json.dumps(read_counters(), separators=(",", ":")))
        time.sleep(arguments.interval_s)


if __name__ == "__main__":
    main()
