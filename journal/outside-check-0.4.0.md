# An outside check of 0.4.0

A model that wrote none of the code made this check. It listed the promises of the manual, recorded what `muster device`
processes sent and received under faults, and compared the records with PostgreSQL. It used debug builds from the release's last hour,
on one busy machine, with PostgreSQL 15 and one run on 18. Each random test but the comparison of backlogs, the closing of queries
and the counts ran again on a build from just before the release. The scripts are not kept.

## Promises

| Page | Promise | Checked against |
|---|---|---|
| Guarantees | A saved write is applied once and in order, or is rejected and reported | The commits, from logical decoding |
| | A result is one state of the database plus the pending writes, and never moves back | A model of each query at each commit |
| | A write's effect never disappears and reappears, and no list is emptied | Successive results |
| | Every query settles within 30 s, and `current` and `stale` tell the truth | A fresh run, and the commits' times |
| | A count agrees with its list | Each set of results that changed together |
| Display rules | A list of one table with keyed writes is never held, and no query is after the verdicts | Statuses while a trigger makes writes wait |
| | A result without flags is exact, an incomplete list is an exact prefix, and a known value is right | The pending writes in a transaction that is rolled back |
| | Closing a query or restarting changes no other result | The results before and after |
| Writes | A write that depends on a rejected one overwrites nothing, also through functions and triggers | The text that each edit replaced |
| | `-- rows: all` and changed claims decide as documented | Expected verdicts |
| | One damaged sector loses no write without a report | The applied writes |
| Restores | A replay is applied only on older versions, and one with `-- after restore: apply` always | A column to which each write appends its id |
| | A device that has seen a lost commit waits for the declaration, and no other does | Statuses and verdicts |
| Access | A device shows no row of another owner | The model of each query |

## Runs

| Test | Size | Faults |
|---|---|---|
| Load on 2 or 3 nodes and a synchronous standby | 4 runs with 6 devices, one of 0.3.0: 5,519 writes, 54,016 results, 16,350 commits | 109 on nodes, links and the database: kills, pauses, cuts, old and empty disks, crashes, failovers. Devices were killed and paused too. |
| Restores between writes | 67 restores with 5 devices, one of 0.3.0: 4,679 applied writes checked against the rule | Physical backups and dumps, repeated and late declarations, running and emptied nodes, and faults during the replay |
| Offline days with 35 queries | 22 days: 3,932 writes, 82,454 exact comparisons | Kills and cuts during a push |
| Changes by others while writes wait | 616 histories with 553 held results, and 136 more for counts | Restarts |
| Closing queries offline | 329 histories | Restarts |
| Chains of versioned edits in five forms | 569 applied and 688 rejected edits of 3 devices | Open transactions and killed nodes |
| Backlogs against the same SQL | 4,024 writes of 4 devices | Killed nodes and devices |
| Damaged stores | 613 sectors or bits | |
| Directed cases | 75 for dependencies, key lists and claims; 12 for commit times | Freezing, prepared transactions, replication origins |

The checkers can fail. The load's checker reported planted duplicate, missing and false verdicts, and emptied, reordered and
outdated results. The restores' checker reported a planted duplicate and a planted overwrite. The test of versioned edits found 16 overwrites
on a build without the rule for functions and triggers.

## Findings

| Finding | State in the last build |
|---|---|
| An edit in doubt overwrote another writer whose transaction had been open for 2 s when the device last synchronized. The xid made its version look older. | Fixed and checked again |
| A replay overwrote a version that was committed after the restore, by a transaction that the backup had as prepared, or with a replication origin's old time | Fixed and checked again |
| One flipped bit makes the empty index `withdrawable_mutations` an interior page. The store opens and saves writes, but they stay pending with "database disk image is malformed". | Fixed after the last build, and not checked again here. `store_with_a_damaged_partial_index_is_repaired.py` tests it. |
| A count by status has one job more than the list of that status: a rejection restores the status of a reassigned job that has another pending write. It has one fewer if the office changes the status of an edited job. | Documented. One of the two results awaits confirmation. |
| After a rejected statement over a list of keys, guarded edits of other rows of its table are `dependency_rejected` | Documented |
| A replay over two keys is `superseded` when only a third row is newer | Documented |
| Freezing every database hides an undeclared restore from a node with an empty directory | Documented |
| In 4 of 22 days, a composed query's known totals became unknown when another query was opened or closed, or after a restart. They awaited confirmation, and none was wrong. | One cause is [fixed](pending-values.md#totals-that-became-unknown-at-a-restart), and was not checked again here |
| Once, after the third restore of one backup, a replay was applied on top of a later replay of a 0.3.0 device with `-- after restore: apply` | **Not traced.** Six runs of that seed and six directed histories did not repeat it. [Three causes with that outcome](bugs/replay-was-applied-on-a-later-write.md) were later found by reading, and fixed. |

No run lost, repeated or reordered a write, or emptied a list. Each load settled within 3 s.

## What the checkers flagged wrongly

- The load's checker still flags 25 results, which it compares with one state. Each awaits confirmation or is `stale` behind a
  rejection. The dozen that were read follow the display rules, or come from a reopened query whose earlier rows the checker expected to stay.
- A list with a `LIMIT` showed its next row in place of a claimed job that the device did not have. It awaited confirmation.
- A report whose stored arguments were damaged kept its code and had null arguments. The checker expected the code `damaged`.
- After a repeated restore, the first checker took the order of the previous replay for the order of the first decisions.

## Not covered

The web and Kotlin SDKs, shards, revocations, row-level security, the access check's refusals, overload, full disks, wrong clocks,
schema changes, and more than 6 devices. Only 54 results tested the prefix of an incomplete list. Restores ran without standbys.
