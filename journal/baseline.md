# Baseline

The tag `baseline` is commit f779877cb79b: the first on which `smoke.toml` and the three `peer_*.toml`
workloads passed the checker. Large sets were still held in memory and sent in checkpoints.

## Against 85ff885

Three runs each, alternating with 85ff885, in release builds on an otherwise idle 32-core AMD EPYC
virtual machine with PostgreSQL 15. The peer workloads ran with `--node-cpus 0-3 --database-cpus 4-7
--device-cpus 8-31`. Every run had 0 violations and 0 unsettled devices. The baseline's first run waited
for the host's CPUs (93 s in all, against 2 to 4 s in the others).

| Workload | Figure | `baseline` | 85ff885 |
|---|---|---|---|
| smoke | Lists p50, ms | 1,282, 510, 510 | 454, 457, 458 |
| smoke | Lists p99, ms | 1,457, 735, 709 | 624, 617, 627 |
| smoke | Freshness p99, ms | 190, 178, 179 | 153, 157, 158 |
| smoke | Node CPU per device, ms | 25.8, 22.2, 21.6 | 18.7, 19.8, 21.1 |
| smoke | Node memory per device, MB | 13.2, 12.5, 13.5 | 5.6, 6.5, 6.2 |
| peer_cold | p99, ms | 3,971, 2,225, 2,243 | 1,411, 1,503, 1,514 |
| peer_cold | Node CPU per device, ms | 7.21, 5.40, 5.46 | 3.81, 3.97, 3.91 |
| peer_cold | Node memory per device, kB | 257, 255, 254 | 265, 261, 262 |
| peer_reconnect | p99, ms | 577, 577, 581 | 480, 535, 600 |
| peer_reconnect | Node CPU per device, ms | 2.03, 1.94, 1.99 | 1.55, 1.66, 1.74 |
| peer_reconnect | Bytes per reconnect | 2,429, 2,428, 2,427 | 2,438, 2,437, 2,437 |
| peer_push | p99, ms | 1,400, 1,389, 1,196 | 1,059, 1,271, 1,106 |
| peer_push | Mutations/s | 35,683, 35,982, 41,737 | 47,209, 39,257, 45,201 |

The ranges of `peer_push` and of `peer_reconnect`'s p99 overlap, so those gains are not established.

## Against e3831f4

The same method, in run order. All 24 workload runs exited with 0 and had 0 violations, 0 unsettled devices and
`is_timing_valid`. Over a run's four workloads, the baseline waited 60, 6 and 286 s for the host's CPUs, and e3831f4
2, 63 and 2 s. The settle times of e3831f4 include the SDK's backoff, a mean of 89 to 106 ms, and so does the time
behind its mutations/s. The baseline's do not.

| Workload | Figure | `baseline` | e3831f4 |
|---|---|---|---|
| smoke | Lists p50, ms | 522, 522, 559 | 541, 534, 551 |
| smoke | Lists p99, ms | 738, 741, 1,231 | 760, 737, 781 |
| smoke | Freshness p99, ms | 182, 167, 288 | 41, 19, 27 |
| smoke | Node CPU per device, ms | 25.4, 27.4, 31.9 | 20.8, 19.7, 23.8 |
| smoke | Node memory per device, MB | 10.8, 10.8, 16.3 | 6.6, 7.3, 6.7 |
| smoke | Bytes per reconnect | 28,027, 27,985, 28,025 | 27,034, 27,024, 27,008 |
| peer_cold | p50, ms | 1,571, 1,570, 1,870 | 839, 846, 800 |
| peer_cold | p99, ms | 2,339, 2,397, 2,733 | 1,221, 1,199, 1,140 |
| peer_cold | Node CPU per device, ms | 5.68, 5.83, 6.26 | 3.03, 2.86, 2.82 |
| peer_cold | Node memory per device, kB | 250, 253, 251 | 273, 291, 292 |
| peer_cold | Bytes per device | 36,075, 36,025, 36,006 | 35,982, 36,040, 35,996 |
| peer_reconnect | p50, ms | 589, 466, 419 | 209, 315, 219 |
| peer_reconnect | p99, ms | 659, 574, 601 | 289, 367, 282 |
| peer_reconnect | Node CPU per device, ms | 1.99, 2.01, 2.01 | 0.849, 0.775, 0.761 |
| peer_reconnect | Node memory per device, kB | 251, 249, 250 | 261, 256, 256 |
| peer_reconnect | Bytes per reconnect | 2,428, 2,428, 2,428 | 2,472, 2,472, 2,472 |
| peer_push | p50, ms | 1,090, 1,180, 1,064 | 762, 615, 590 |
| peer_push | p99, ms | 1,206, 1,257, 1,165 | 1,243, 935, 984 |
| peer_push | Mutations/s | 41,279, 39,718, 42,893 | 40,213, 53,096, 50,678 |
| peer_push | Node CPU per device, ms | 13.8, 14.1, 12.2 | 10.3, 9.4, 11.0 |
| peer_push | Node memory per device, kB | 859, 891, 860 | 924, 933, 889 |
| peer_push | Bytes per reconnect | 40,541, 40,375, 41,036 | 32,589, 33,077, 32,493 |

Node memory got worse in the peer workloads, by 16% in `peer_cold`, and the cause was not investigated. That leaves 22x
against Zero's 6 MiB, where 20x is required. The figure is the node's whole peak RSS over its devices, so it is higher
for the 100 devices of `peer_push`. A `peer_reconnect` costs 44 bytes more.

The ranges of `peer_push`'s p99 and mutations/s overlap again, so those gains are not established. Those of `smoke`'s
settle times overlap too, and its medians are about 20 ms worse with the backoff included.
