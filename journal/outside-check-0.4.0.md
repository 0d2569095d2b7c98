# Four outside checks of 0.4.0

Each check was made by a model that wrote none of the code. It listed the promises of the manual, recorded what `muster device`
processes sent and received under faults, and compared the records with PostgreSQL. All used debug builds on one busy machine, with
PostgreSQL 15 and some runs on 18. The second came after the new write path, shard moves, attachments and re-executed queries. The third
came after transactions, the new forms of mutations and the streaming of bulk transactions. The fourth ran on the release's last product code.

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
| Mutations | A backlog has the outcome of each write alone, and only declared triggers share a transaction | The same SQL, one write per transaction, in a new database |
| | A write is rejected for its own error, and waits for a lock, a full server or a trigger's `55006` | That SQL's SQLSTATE, at a state at which the write could have run |
| Shards | A move loses and repeats no row, write or verdict, and empties no list | The tables and results of that database |
| Attachments | The file of an accepted write is kept, and no other tenant can read or name it | The digests that a new device downloads |
| Re-executed queries | A result is one snapshot, follows every change, shows each write once, and has no row of another owner | PostgreSQL's own result |
| Transactions | The calls are saved, shown, applied and rejected together and in order, with deferred constraints after the last | A journal row per call, and entries whose sum is 0 in every result |
| | A guard has its own code, an awaited verdict is final and already shown, and an undone write never runs | The same SQL, the final reports and the last result |
| | Rows from an argument and `WITH` have PostgreSQL's outcome, and reach no other tenant's row or file | The same SQL, rolled back |
| Bulk transactions | A list has all of one or nothing, and nothing of a rolled-back one | The model of each query |
| Offline | A preloaded query stays up to date without a subscriber | Its derived queries against PostgreSQL |
| Guarantees | An overloaded node may refuse or delay, and sends no wrong membership | The same checks, while every node of a shard has limits far below the load |
| Large sets | A set is shown only when it is complete, also after an interrupted download | The model of its query, on new devices of both releases |
| Dependent writes | An edit overwrites nothing if a constraint or a view is its guard, or a row count shows a skipped row | The text that each edit replaced |
| Row-level security | A query with `policies of:` has only the rows that the policy allows | The owner of each shown text |
| Security, signing out | A revoked device gets no current result. Signing out hides every result, erases the rows and keeps the pending writes | Statuses, the store's bytes and the verdicts |
| Encryption | An encrypted store's files contain no text of a row | Its bytes, and those of the plain stores as a control |

The first check covered the rows up to Access. The second covered those up to Re-executed queries, Guarantees, Writes without damage, and part of the display rules.
The third covered those from Transactions to Offline, and repeated the second's sharded load. The fourth repeated that load, and added the last six rows and restores under load.

## The fourth check

### Runs

It extended [the outside check](../docs/contributing/outside-check.md) with overload, interrupted downloads, reopened queries, a preload, encrypted stores and a second device of 0.3.0. It also added the
contention load, whose writers no lock orders. Load averages were 30 to 320, and most runs had three cores for both loads. ea1082bc is the code before the last fixes, and **59dde063 is the
last commit that changes the product**. Faults are those of nodes, links and databases.

| Build | Seed | Load | Devices' writes | SQL commits | Results | Faults | Device kills | Moves or restores | Violations |
|---|---|---|---|---|---|---|---|---|---|
| ea1082bc | 42 | Contention | 870 | 116 | 4,592 | 17 | 27 | 1 | 17 overwrites |
| ea1082bc | 43 | Sharded | 1,016 | 225 | 6,906 | 20 | 13 | 4 | 0 |
| ea1082bc | 44 | Sharded | 480 | 76 | 4,202 | 12 | 8 | 1 | 0 |
| ea1082bc | 45 | Sharded | 865 | 253 | 7,482 | 25 | 23 | 3 | 0 |
| ea1082bc | 45 | Contention | 1,341 | 123 | 6,835 | 26 | 35 | 2 | 9 overwrites, 8 missing inserts, P4's deadline |
| ea1082bc, PostgreSQL 18 | 46 | Sharded | 978 | 314 | 7,460 | 22 | 17 | 4 | 0 |
| ea1082bc, PostgreSQL 18 | 46 | Contention | 1,160 | 136 | 4,867 | 24 | 44 | 2 | 31 overwrites, 15 missing inserts |
| ca4f69cb | 47 | Sharded | 1,352 | 251 | 8,242 | 28 | 16 | 3 | 0 |
| ca4f69cb | 47 | Contention | 1,266 | 145 | 6,487 | 21 | 46 | 2 | 0 |
| 59dde063, PostgreSQL 18 | 48 | Sharded | 1,385 | 397 | 11,024 | 27 | 18 | 6 | 11, probably by the checker's mistake |
| 59dde063, PostgreSQL 18 | 48 | Contention | 1,280 | 148 | 5,974 | 26 | 44 | 2 | 0 |
| 59dde063 | 48 | Sharded | 1,168 | 298 | 7,240 | 23 | 17 | 3 | 0 |
| 59dde063 | 48 | Contention | 1,035 | 86 | 4,438 | 25 | 31 | 2 | 0 |

An overwrite counts again in each later history of the database that has it, and a missing insert in each result that lacks it. No run lost, repeated, reordered or split a write. The runs
of seeds 47 and 48 settled within 20 s, and their checkers reported each of the 45 planted faults. A few checks, such as `old_shard_is_purged`, have no planted fault.

The table omits a run of the third check's scripts with seed 41, which had the needless rejection below, and the contention load of seed 44, whose recorder omitted a documented step of a restore.
With seeds 42 and 43, the overloaded nodes exited on an invalid limit, and seed 43 opened no new device. The violations are counted after the corrections below.

### Findings

| Finding | Test | State |
|---|---|---|
| An accepted insert whose key the server generates left a list and returned. The list was held, or reopened beside another list of its table, and the device had any rejection. The load found it after restores, but it needs no fault. | `accepted_insert_leaves_lagging_list.py` | Fixed in e27cd6a5. 12 of 18 histories with 7 forms of query failed before, and none after |
| The edit after a rejected or skipped one overwrote another writer, in 24 of 29 forms of guard. They included foreign keys, exclusion constraints, generated columns, index expressions and divisions. | `constraint_guard_overwrite_cases.py`, `skipped_row_overwrite_cases.py` | 22 are fixed on 59dde063. On ca4f69cb, 27 forms also ran in 8 histories, such as a restart, a discard and a sign-out, and no rejected or skipped edit led to an overwrite |
| It still does if a `CASE` is the guard. | `unobserved_skip_overwrites.py` | **Open** |
| A log that only gets inserts accepts the entry after a rejected one. A device of 0.3.0 overwrites in 26 of the 29 forms. | None | Documented |
| Once, three devices with 30 to 45 contested writes missed P4's 30 s after a restore. Their replays failed each other's serialization checks, and each advanced by about one write in 2 s. The load average was 300. | None | **Not traced**. It did not recur in the four later runs |
| A valid write was `dependency_rejected` 12 s after the last rejection had been reported. It takes an open re-executed query, and a restart with a pending write. | A directed case with both controls, which is not kept | Documented. A key's move is a second cause (`key_move_rejects_write_after_reported_rejection.py`), which is **open** |
| One `lost` report covers a range of erased writes. | The load | Now documented |

### What the checkers flagged wrongly

- In the first sharded run on 59dde063, `debits` advanced for 1.5 s without `credits`, which then was `stale` once and `current` 0.2 s later. That is how a reopened query looks, and the load closes one for up to 2 s.
  But the record had no closings, so **this cause is inferred**. The last run recorded them, and compared only open lists.
- A row with a pending write may outlast its reassignment, also if the write changes no column of the query.
- A query that is behind a rejection may omit that write's row, or have unknown totals, if it says so.
- The writes in the range of a `lost` report looked as if they had no verdict.

### Not covered

Every SDK but `muster device`, TLS and QUIC, dumps, restores of shards, changed claims, schema changes, full disks, wrong clocks, S3, and more than 10 devices. No device wrote to a large set.
The erasure after a revocation was not examined. With a pending write, a count or a re-executed result was only checked not to be empty. Neither the load nor 20 directed histories with cut connections made a
device of 0.3.0 omit a subscription on ea1082bc, so they say nothing about that fix.

## The third check

### Runs

These are runs of [the outside check](../docs/contributing/outside-check.md). The last two had three cores, and the product's code of the freeze, 06b17a34.

| Build | Seed | Devices' writes | Transactions | Undone | SQL commits (bulk) | Results | Faults (failovers) | Device kills | Moves | Flagged |
|---|---|---|---|---|---|---|---|---|---|---|
| A draft of b0efbd97 | 31 | 647 | 73 | 71 | 185 (5) | 5,409 | 13 (0) | 8 | 2 | 0 |
| A draft of bd40ac73 | 32 | 792 | 0 | 0 | 172 (10) | 4,395 | 14 (2) | 16 | 1 | 1 needless rejection |
| b0efbd97 | 33 | 1,113 | 117 | 102 | 318 (13) | 9,423 | 16 (1) | 23 | 3 | 1, by the checker's mistake |
| bef79f15 | 34 | 1,929 | 139 | 188 | 424 (15) | 13,731 | 29 (2) | 21 | 7 | 1 needless rejection |
| bef79f15, PostgreSQL 18 | 35 | 1,780 | 168 | 182 | 421 (17) | 12,958 | 26 (3) | 25 | 5 | 0 |

No run lost, repeated, reordered or split a write, or showed a wrong list. Each settled within 6 s. The checker reported each of 20 planted faults, in the
first and the fourth record. Ten bulk transactions changed about 70 MB, but nothing recorded whether a node summarized them.

The directed cases are not kept, except as reproducers. They ran on drafts, and the first five again on bef79f15.

| Cases | Size |
|---|---|
| An edit after a rejected one | 26 forms of guard in 6 histories, with and without transactions |
| A version that reaches its guard indirectly | 16 forms |
| Rows from an argument and `WITH`, against the same SQL and another tenant's rows | 53 mutations, of which 35 are refused |
| Inserts whose key a device computes or cannot compute | 17 forms, with a right and a wrong prediction |
| A physical restore | 9 writes, of which 6 are transactions |
| Guards in triggers | 10 ways to refuse |
| Undo, attachments in the new forms, and preloads | About 25 steps |
| Transactions of 70 MB beside 22 lists on two nodes | 6, of which one is rolled back and one rolls back to a savepoint |

### Findings

Every wrong answer came from a directed case without any injected fault.

| Finding | Test | State |
|---|---|---|
| An inserted row left a `current` list at its confirmation, and stayed missing until a restart, if the device had rightly predicted its key, as from a parent's column or `current_date`. 0.3.0 does that too. | The 17 forms | Fixed in 6c54b976 and checked again |
| The edit after a rejected one overwrote another writer, if an upsert compared the version of an argument's element. | The 26 forms | Fixed before it landed, and checked again |
| It also did if a trigger's ordering guard failed as a constraint of the target. | `constraint_hides_ordering_guard_cases.py` | Fixed in 0cd0f1b3 and checked again |
| It also did if the guard read the version from a row that a write had inserted. | The 16 forms | Fixed in 003942d8 and bef79f15, and checked again |
| It also did if only a unique key, a `CHECK` or a join inside a view compares the version. | `constraint_guard_overwrite_cases.py` | Fixed |
| It also did if `-- rows: any` skipped the first edit, which is then not rejected. | `skipped_row_overwrite_cases.py` | Fixed if the row count shows it |
| The rest of a `WITH` statement saw its change through a view, a function or a cascade, unlike in PostgreSQL. | The 53 mutations | Refused, and checked again |
| With `-- rows: any`, a device predicts an element that is given twice as two updates. The result awaits confirmation. | None | Documented |
| Twice, a valid write was `dependency_rejected` although every earlier rejection had been reported, 30 s and 12 s before. Both devices had restarted with pending writes. | The load | The first had a list from before that rejection, which is now documented. The second followed a key move and a failover. The fourth check has two possible causes |

The checker once compared a list of a killed process with one of its successor. It was corrected, and that record then passed.

### Not covered

Every SDK but `muster device`, encrypted stores, restores under load, row-level security, revocations, overload, and more than 6 devices. The load has no
preloaded query. The load's own writes give every key, which is why it could not show the first finding.

## The second check

### Runs

The first line is [the outside check](../docs/contributing/outside-check.md). The other scripts are not kept, except as the reproducers below.

| Test | Size | Faults |
|---|---|---|
| Two shards with standbys, 4 nodes, and 6 devices, one of 0.3.0 | 10 runs on 8 builds: 20,205 writes of devices, 4,832 SQL commits, 94,400 results, 477 files read | 241 on nodes, links and databases, also full servers and unreplicated commits; 297 kills of devices; 81 moves, whose command was killed at random |
| One shard with a standby and 3 nodes, against a model of 14 queries with pending writes | 6 runs with 6 to 12 devices, one of 0.3.0: 7,381 writes, 78,021 results | Kills, pauses, cuts, crashes and failovers |
| Re-executed queries | 29 forms after each of 40 changes, 20 kinds of source, 52 attempts to read another owner's rows, and 260 increments on a lagging result | Restarts |
| Edits after a rejected one | 4 forms in 7 histories around a move, 10 kinds of lagging result, and 4 triggers that refuse without an error | |
| Another tenant's hash | 5 forms of column and cast with 4 spellings, from a device of each release | |

The last sharded run was on ddad45c4, and the last of the other load on 9d436fb4. The new checker reported each of 14 faults that were planted in a record.

### Findings

No run lost, repeated or reordered a write, lost a file or emptied a list. Each load settled within 18 s. The loads found one
of these faults and the sign of another. The rest came from directed cases.

| Finding | Test | State |
|---|---|---|
| The edit after a rejected one overwrote another writer, if a trigger kept another table's old values for a stale version. | `trigger_keeps_other_table_overwrites.py` | Fixed |
| The first fix missed a column of the statement's own row, a history with two trials, and a conflict marker. | `trigger_hides_comparison_from_trials.py` | Fixed and checked again |
| It also overwrote a version that a lagging re-executed result had not shown, because the result's position advanced without it. | `lagging_reexecuted_result_hides_newer_version.py` | Fixed and checked again |
| It also overwrote one that a cached list lacked, if no argument was a shown value. | `edit_without_key_is_dated_by_newer_list.py` | Fixed and checked again |
| A re-executed query stayed `current` and outdated, and could read other owners' rows, through the functions of an aggregate. A cast to `json` left it outdated too. | `aggregate_reads_table.py` | Fixed and checked again |
| A grouped query behind a rejection showed a reassigned job, and jobs that the device had deleted. 0.3.0 showed the right rows. One load also kept a deleted job without any rejection, in a reopened query whose totals were all unknown. That was not reduced. | `incomplete_total_keeps_deleted_row.py` | Deleted jobs now leave, in 8 directed cases and one load. The reassigned one is **open** |
| After one rejection, 500 edits of 5 columns with an audit trigger took 58 s of the database's CPU, against 0.2 s without it and 0.8 s on 0.3.0. | `rejection_multiplies_cost_of_trigger_backlog.py` | Now 7 s. **Open:** 30 s if the office has changed 100 of the rows (`rejection_multiplies_cost_of_contested_backlog.py`). Each is one run. |
| A pause of 0.7 s in the backend rejected a valid write as `claims_changed`, in 2 of 3 attempts. A held lock made it wait. | None | Fixed and checked again. The search now ends after 128 MB, so in a larger table such a write can always be rejected. |
| A node does not notice every table that a function's declaration omits. | None | Documented |
| During a move, the target accepts a plain SQL write of the key. The comparison then failed, as it should. A write after the comparison was not tried. | None | A writer must follow `muster.shard_keys` |

### What the checkers flagged wrongly

- The first run's SQL writer tried both shards, and so wrote to the target of a move. That run is not counted.
- The older checker flagged 41 other results. All were `stale`. One was an open query's at a rejection, and each other one the first of a reopened query. The four whose rows were traced follow the display rules, and the rest were not traced.
- The lagging re-executed result and the cached list were first reported as one fault. A control with the row's key told them apart.

### Not covered

The web, Node.js and Kotlin SDKs, encrypted stores, S3 and orphans, restores (but for two histories with a lagging re-executed result, whose edits were rightly `superseded`),
cancelled moves, revocations, row-level security, overload, full disks, wrong clocks, and more than 12 devices. No key had over 3,000 rows.
In the sharded load the writes of a region take turns, and a write in doubt is nearly always rejected, so it cannot show a wrong basis.

## The first check

Each random test but the comparison of backlogs, the closing of queries and the counts ran again on its last build. Its scripts are not kept.

### Runs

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

### Findings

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

### What the checkers flagged wrongly

- The load's checker still flags 25 results, which it compares with one state. Each awaits confirmation or is `stale` behind a
  rejection. The dozen that were read follow the display rules, or come from a reopened query whose earlier rows the checker expected to stay.
- A list with a `LIMIT` showed its next row in place of a claimed job that the device did not have. It awaited confirmation.
- A report whose stored arguments were damaged kept its code and had null arguments. The checker expected the code `damaged`.
- After a repeated restore, the first checker took the order of the previous replay for the order of the first decisions.

### Not covered

The web and Kotlin SDKs, shards, revocations, row-level security, the access check's refusals, overload, full disks, wrong clocks,
schema changes, and more than 6 devices. Only 54 results tested the prefix of an incomplete list. Restores ran without standbys.

## The last record

Seed 48 ran again on PostgreSQL 18, with the corrected checker and the product's final code (1dcbde40). It had no violation in 1,925 writes and 12,457 results, with 47 faults, 53 kills of devices,
4 moves and one restore, and all 45 planted faults were caught. The scripts are the independent ones, but an author of the product started this run.
