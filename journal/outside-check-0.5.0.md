# The independent tests before 0.5.0

Models that wrote none of the code tested the real programs. Each find has its page in [`bugs`](bugs).

| Code | Part | Finds |
|---|---|---|
| 0.4.0 | The core | 13. Its 11 records had 24,402 writes, 194,094 results and 253 faults, with no write lost or repeated. One find came from them. They had no policies or changed claims. |
| 0.4.0 | The clients | 12. QUIC, the React hooks, Swift and power loss were not tried. |
| 0.4.0 | The operator's tools | 14. Patroni, S3 snapshots and `pg_upgrade` were not tried. |
| The first fixes (4751786d) | Writes | 13, all of them regressions, and two of them overwrites |
| The same | Access, re-executed queries, moves and the display | 11, all of them regressions |

Most regressions were the price of failing closed: a harmless write was rejected, or an ordinary query refused. The tests of each fix had only its
harmful inputs. Nobody has tried the fixes of those regressions, nor those of attachments, the store, the SDKs, bounded holds and delayed rollbacks.

## After the work on speed

| Code | Part | Finds |
|---|---|---|
| 3142f458 | A record under faults | 9, most of them in what a device shows. About 40 records, checked against PostgreSQL's decoded history, had no write that was lost without a report, repeated or reordered. They had failovers, restores, moves, nodes and devices of 0.4.0, and backlogs of 600. They had no revocations, dumps, full disks or encryption. |
| The same | The changes for speed | 10 scripts: four kinds of overwrite, ten forms of a leak through an error, and three stalls from the check of concurrent inserts. Ten loads with 84,000 writes had no loss, duplicate or overwrite. |
| The same | The clients | 10, of which seven were regressions since 0.4.0 |
| The same | The operator's tools | 11, among them a silent loss beside a copied shard. Patroni, PgBouncer and moves under kills were not tried. |
| The first fixes (0c3beb5c) | The clients, with several tabs, QUIC, React Native's bridge and key rotation | 7, of which three were regressions of those fixes |
| The first fixes (f913653b) | The server | 9. Five were regressions of the probes for silent skips, which rejected ordinary valid writes |

The sharded load of `testing/outside-check` passed on 3142f458 with seed 1: 1,727 writes, 13,574 results and 24 faults.
Nobody has tried the fixes of the last two rows, the merging of pushes, the later basis of a write, the salvage in browsers, or the new deadlines under faults.
