"""Predicts the lists' settle times of a Wicklow storm, with a queueing model of each shard.

Without arguments it prints the cases of journal/release-benchmarks-0.4.0.md. The costs are measured ones, from one
run of workloads/storm_full.toml; journal/scale-0.4.0.md says how, and which predictions were wrong.
"""

import argparse
import dataclasses
import heapq
import math
import random
from dataclasses import dataclass

BACKLOG_MEAN, BACKLOG_MAX = 60, 500
WRITE_CPU_S = 0.40e-3
# The mean wait of a backlog for its flushes and the standby.
COMMIT_S = 0.038
# The primary's work outside client sessions, such as decoding and the network.
PRIMARY_BACKGROUND_CORE_COUNT = 1.4
# Each node polls each other shard twice a second.
POLL_CORE_COUNT_PER_NODE = 2 * 1.07e-3
PUSH_CONNECTION_COUNT = 32
# How much longer than the mean the primaries of that run took for a write.
PRIMARY_SLOWDOWNS = (0.87, 0.87, 1.59, 0.67)
DEVICE_S = 0.009
UPLOAD_BYTES, UPLOAD_BYTES_PER_WRITE = 2_000, 65
DOWNLOAD_BYTES, DOWNLOAD_BYTES_PER_WRITE, DOWNLOAD_SIGMA = 14_500, 27, 0.35
# A device whose lists the node no longer knows sends their summaries.
SUMMARY_FRACTION, SUMMARY_BYTES = 0.14, 21_000
SEGMENT_BYTES = 1_460
SYN_TIMEOUT_S = 1.0


@dataclass(frozen=True)
class Storm:
    reconnect_count: int = 20_000
    window_s: float = 60.0
    shard_count: int = 4
    primary_core_count: int = 8
    nodes_per_shard: int = 2
    cores_per_node: int = 3
    # Of all nodes per reconnect, with the work for the devices that stayed connected.
    node_cpu_s: float = 0.025
    round_trip_s: float = 0.08
    link_bytes_per_s: float = 250_000.0
    loss_fraction: float = 0.0
    # The longest time until a device dials after a silent outage.
    detection_s_max: float = 0.0


CASES = {
    "T1": Storm(),
    "T12": Storm(reconnect_count=5_000, shard_count=1, round_trip_s=0.15, link_bytes_per_s=125_000, loss_fraction=0.02, detection_s_max=0.78),
    "T14": Storm(shard_count=1, nodes_per_shard=3, cores_per_node=8),
    "T11, 1 shard": Storm(reconnect_count=2_000, window_s=15, shard_count=1, nodes_per_shard=1, cores_per_node=1, node_cpu_s=0.0095),
    "T11, 8 shards": Storm(reconnect_count=16_000, window_s=15, shard_count=8, nodes_per_shard=1, cores_per_node=1, node_cpu_s=0.0095),
    **{f"T16, {count} shards": Storm(reconnect_count=200_000, shard_count=count) for count in (4, 16, 20, 24, 40)},
}


class Servers:
    """Equal servers with one queue."""

    def __init__(self, count: int) -> None:
        self.free_times_s = [0.0] * count

    def acquire_server(self, time_s: float) -> float:
        """Returns when a request that arrives at `time_s` gets its server."""
        return max(time_s, heapq.heappop(self.free_times_s))

    def release_server(self, time_s: float) -> float:
        heapq.heappush(self.free_times_s, time_s)
        return time_s


def sample_transfer_s(storm: Storm, generator: random.Random, byte_count: float) -> float:
    """One direction. A lost segment costs two round trips."""
    has_loss = generator.random() > (1 - storm.loss_fraction) ** math.ceil(byte_count / SEGMENT_BYTES)
    return storm.round_trip_s * (0.5 + 2 * has_loss) + byte_count / storm.link_bytes_per_s


def simulate_shard(storm: Storm, generator: random.Random, slowdown: float) -> list[tuple[float, float, int]]:
    """Returns each device's arrival time, the time at which it has settled, and its write count."""
    pushes = []
    for _ in range(storm.reconnect_count // storm.shard_count):
        arrival_s = generator.uniform(0, storm.window_s)
        write_count = min(BACKLOG_MAX, round(BACKLOG_MEAN * generator.lognormvariate(-0.5, 1)))
        is_syn_lost = generator.random() > (1 - storm.loss_fraction) ** 2
        connected_s = arrival_s + generator.uniform(0, storm.detection_s_max) + storm.round_trip_s + is_syn_lost * SYN_TIMEOUT_S
        upload_s = sample_transfer_s(storm, generator, UPLOAD_BYTES + UPLOAD_BYTES_PER_WRITE * write_count)
        pushes.append((connected_s + upload_s, arrival_s, write_count))

    poll_core_count = (storm.shard_count - 1) * storm.nodes_per_shard * POLL_CORE_COUNT_PER_NODE
    write_s = WRITE_CPU_S * slowdown
    free_fraction = 1 - (PRIMARY_BACKGROUND_CORE_COUNT + poll_core_count) / storm.primary_core_count
    connections, cores, commits = Servers(PUSH_CONNECTION_COUNT), Servers(storm.primary_core_count), []
    for time_s, arrival_s, write_count in sorted(pushes):
        start_s = cores.acquire_server(connections.acquire_server(time_s))
        # The background work takes its share of each core between two pushes.
        cores.release_server(start_s + write_count * write_s / free_fraction)
        commit_s = connections.release_server(start_s + write_count * write_s + generator.expovariate(1 / COMMIT_S))
        commits.append((commit_s, arrival_s, write_count))

    cores, devices = Servers(storm.nodes_per_shard * storm.cores_per_node), []
    for time_s, arrival_s, write_count in sorted(commits):
        end_s = cores.release_server(cores.acquire_server(time_s) + storm.node_cpu_s)
        if generator.random() < SUMMARY_FRACTION:
            end_s += sample_transfer_s(storm, generator, 1) + sample_transfer_s(storm, generator, SUMMARY_BYTES)
        byte_count = DOWNLOAD_BYTES * generator.lognormvariate(0, DOWNLOAD_SIGMA) + DOWNLOAD_BYTES_PER_WRITE * write_count
        devices.append((arrival_s, end_s + sample_transfer_s(storm, generator, byte_count) + DEVICE_S, write_count))
    return devices


def describe_storm(storm: Storm) -> str:
    generator = random.Random(0)
    # A single shard has the mean speed.
    slowdowns = PRIMARY_SLOWDOWNS if storm.shard_count > 1 else (1.0,)
    devices = [device for index in range(storm.shard_count) for device in simulate_shard(storm, generator, slowdowns[index % len(slowdowns)])]
    times_s = sorted(end_s - arrival_s for arrival_s, end_s, _ in devices)
    writes_per_s = sum(device[2] for device in devices) / max(device[1] for device in devices)
    return f"p50 {times_s[len(times_s) // 2]:.2f} s, p99 {times_s[len(times_s) * 99 // 100]:.2f} s, {writes_per_s:,.0f} writes/s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for field in dataclasses.fields(Storm):
        parser.add_argument("--" + field.name.replace("_", "-"), type=type(field.default), help=f"default: {field.default}")
    overrides = {name: value for name, value in vars(parser.parse_args()).items() if value is not None}
    for name, storm in ({"Prediction": Storm(**overrides)} if overrides else CASES).items():
        print(f"{name}: {describe_storm(storm)}")


if __name__ == "__main__":
    main()
