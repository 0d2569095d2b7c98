# Baseline

The tag `baseline` is commit f779877cb79b: the first on which `smoke.toml` and the three `peer_*.toml`
workloads passed the checker. Large sets were still held in memory and sent in checkpoints.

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
