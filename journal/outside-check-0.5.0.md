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
