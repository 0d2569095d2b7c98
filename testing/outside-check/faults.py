"""Shards with a synchronous standby and two nodes each, and the faults that they get."""

import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress

import harness

MAX_CONNECTIONS = 60
DURATIONS_S = (0.3, 1, 2, 4, 7)
NODE_FAULTS = ("kill", "kill", "kill_all", "empty_disk", "drain", "pause", "overload", "device_cut", "device_silence", "device_short_connections",
               "database_cut", "database_silence")
DATABASE_FAULTS = ("crash", "pause", "standby_pause", "terminate", "cancel", "lock", "outage", "exhaustion", "failover", "failover_unreplicated")
OVERLOAD_LIMITS = {"connection_count_max": 2, "view_memory_mb": 1, "push_memory_mb": 16, "subject_mutations_per_s": 1, "reexecution_ms_per_s": 1}


def iter_shuffled(kinds: Sequence[str], seed: object) -> Iterator[str]:
    """Yields every kind once before it repeats any, so that a short run has most of them."""
    generator = random.Random(seed)
    while True:
        yield from generator.sample(kinds, len(kinds))


def format_url(ports: list[int]) -> str:
    return f"postgres://postgres@{','.join(f'127.0.0.1:{port}' for port in ports)}/postgres?sslmode=disable"


def signal_postgres(server: harness.Postgres, signal_number: int) -> None:
    process_id = int((server.directory / "postmaster.pid").read_text().split()[0])
    os.kill(process_id, signal.SIGSTOP)
    for child_id in harness.run_command("ps", "-o", "pid=", "--ppid", process_id).split():
        with suppress(ProcessLookupError):
            os.kill(int(child_id), signal_number)
    os.kill(process_id, signal_number)


class Shard(harness.Cluster):
    def start_servers(self, schema: str, queries: dict[str, str], mutations: dict[str, str], locked_tables: list[str]) -> None:
        self.locked_tables = locked_tables
        self.start_database(schema, max_connections=MAX_CONNECTIONS)
        self.deploy_application(queries, mutations)
        self.standby = harness.Postgres(self.stack, self.directory / "postgres2")
        self.ports = [self.database.port, self.standby.port]
        self.url = format_url(self.ports)
        self.run_sql("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (standby)'; SELECT pg_reload_conf()")
        self.rebuild_standby()

    def rebuild_standby(self) -> None:
        primary, standby = self.database, self.standby
        shutil.rmtree(standby.directory, ignore_errors=True)
        harness.create_data_directory(standby.directory)
        primary.run_sql("SELECT pg_create_physical_replication_slot('standby', true) "
                        "WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 'standby')")
        standby.run_tool("pg_basebackup", "-d", primary.url, "-D", standby.directory, "-c", "fast", "--no-sync", "--no-manifest")
        (standby.directory / "standby.signal").touch()
        standby.start(primary_conninfo=f"host=127.0.0.1 port={primary.port} user=postgres application_name=standby",
                      primary_slot_name="standby", hot_standby_feedback="on", wal_retrieve_retry_interval="300ms")

    def add_node(self, shard_urls: list[str], limits: dict) -> None:
        proxies = [harness.Proxy(self.stack, port) for port in self.ports]
        node = harness.Node(self, format_url([proxy.port for proxy in proxies]), limits)
        path = node.directory / "muster.toml"
        routing = f'[routing]\nshard_claim = "region_id"\nshard_database_urls = {json.dumps(shard_urls)}\n' if shard_urls else ""
        path.write_text(path.read_text().replace("single_server", "synchronous_standby") + routing)
        node.database_proxies = proxies
        node.start()
        self.nodes.append(node)

    def restart_nodes(self, nodes: list[harness.Node], kind: str, downtime_s: float, log_fault: Callable[[str], None]) -> None:
        for item in nodes:
            if item.process.poll() is not None:
                log_fault(f"unexpected_exit {item.directory.name} {item.process.returncode}")
            item.stop(signal.SIGTERM if kind == "drain" else signal.SIGKILL)
            if kind == "empty_disk":
                shutil.rmtree(item.directory / "cache", ignore_errors=True)
        time.sleep(downtime_s)
        limits = {f"MUSTER_LIMITS__{name.upper()}": str(value) for name, value in OVERLOAD_LIMITS.items() if kind == "overload"}
        for item in nodes:
            with open(item.log_path, "a") as log_file:
                item.process = harness.start_process(self.stack, "muster", "serve", "--config", item.directory / "muster.toml",
                                                    stdout=log_file, stderr=log_file, env=os.environ | limits)

    def inject_node_fault(self, kind: str, generator: random.Random, log_fault: Callable[[str], None]) -> None:
        node, duration_s = generator.choice(self.nodes), generator.choice(DURATIONS_S)
        log_fault(f"node_{kind} {node.directory.name} {duration_s}")
        if kind == "pause":
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(duration_s)
            node.process.send_signal(signal.SIGCONT)
        elif kind == "overload":
            self.restart_nodes(self.nodes, kind, 0, log_fault)
            time.sleep(3 + duration_s)
            self.restart_nodes(self.nodes, "drain", 0, log_fault)
            log_fault("overload_ended")
        elif kind == "device_short_connections":
            for item in self.nodes:
                item.proxy.downstream_byte_limit = generator.choice([3000, 9000, 25000])
            time.sleep(duration_s)
            for item in self.nodes:
                item.proxy.downstream_byte_limit = None
        elif kind.startswith(("device", "database")):
            proxies = [node.proxy] if kind.startswith("device") else node.database_proxies
            for proxy in proxies:
                proxy.is_downstream_paused = True
            time.sleep(duration_s)
            for proxy in proxies:
                if kind.endswith("cut"):
                    proxy.cut_connections()
                proxy.is_downstream_paused = False
        else:
            self.restart_nodes(self.nodes if kind == "kill_all" else [node], kind, min(duration_s, 2), log_fault)

    def inject_database_fault(self, kind: str, generator: random.Random, log_fault: Callable[[str], None]) -> None:
        duration_s = generator.choice(DURATIONS_S)
        log_fault(f"database_{kind} {self.directory.name} {duration_s}")
        if kind == "crash":
            self.database.stop("immediate")
            self.database.start()
        elif kind.endswith("pause"):
            server = self.database if kind == "pause" else self.standby
            signal_postgres(server, signal.SIGSTOP)
            time.sleep(duration_s)
            signal_postgres(server, signal.SIGCONT)
        elif kind in ("terminate", "cancel"):
            self.run_sql(f"SELECT pg_{kind}_backend(pid) FROM pg_stat_activity WHERE datname = 'postgres' AND pid <> pg_backend_pid() AND random() < 0.6")
        elif kind == "lock":
            self.run_sql(f"BEGIN; LOCK {generator.choice(self.locked_tables)}; SELECT pg_sleep({duration_s}); COMMIT")
        elif kind == "outage":
            self.run_sql(f"INSERT INTO outages VALUES (1); SELECT pg_sleep({duration_s}); DELETE FROM outages")
        elif kind == "exhaustion":
            with ExitStack() as stack:
                for _ in range(MAX_CONNECTIONS):
                    harness.start_process(stack, *self.database.get_psql_command(), stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
                time.sleep(1 + duration_s)
        else:
            if kind == "failover_unreplicated":
                # The primary keeps commits that no standby has flushed.
                self.standby.stop("immediate")
                time.sleep(min(duration_s, 2))
            self.database.stop("immediate")
            if kind == "failover_unreplicated":
                self.standby.start()
            self.standby.run_tool("pg_ctl", "-D", self.standby.directory, "promote")
            self.database, self.standby = self.standby, self.database
            self.rebuild_standby()


def get_shards_command(shards: list[Shard], *arguments: object) -> list[str]:
    return ["muster", "shards", *(word for shard in shards for word in ("--database-url", shard.url)), *map(str, arguments)]


def move_key(shards: list[Shard], region_id: int, shard_index: int, generator: random.Random, log_fault: Callable[[str], None],
             stop_event: threading.Event) -> None:
    """Moves and purges the key. Each command is killed at random times, and repeated until it succeeds."""
    for arguments in (("move", region_id, shard_index), ("purge", region_id)):
        for _ in range(40):
            timeout_s = generator.uniform(0.1, 2.5) if generator.random() < 0.7 and not stop_event.is_set() else 120
            try:
                result = subprocess.run(get_shards_command(shards, *arguments), capture_output=True, text=True, timeout=timeout_s, check=False)
            except subprocess.TimeoutExpired:
                log_fault(f"{arguments[0]}_killed {arguments}")
                continue
            log_fault(f"{arguments[0]}_{'failed' if result.returncode else 'finished'} {arguments} {result.stderr[-300:]!r}")
            if result.returncode == 0:
                break
            time.sleep(1)
        else:
            log_fault(f"unexpected_failure {arguments}")
