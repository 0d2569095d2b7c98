# An independent check of the promises

The simulator's checker shares types with the engine, and the same models wrote both, so a misreading of a promise could be in both. Another model
wrote this check from the promises, the docs and the output of `muster device`, without reading the engine.

## The oracle

| Option | Outcome |
|---|---|
| Accept any value that a row ever had | Too weak: it passes a ghost row, a mix of two commits, and a step backwards. |
| Order commits with a lock in a deferred trigger | It would serialize the pushes under test, and the docs say that deferred constraints run after each mutation. |
| Order commits by `pg_xact_commit_timestamp` | The timestamp is taken before the commit record is inserted, so concurrent commits can swap. |
| A history trigger, the order of commit records from `pg_walinspect`, and a replay that runs the real SQL | Chosen. It is exact, and takes no lock. The replay must end equal to the live primary, or the run fails. |

The first three were rejected by reasoning, not measured. The check does not model the display rules in full. It requires the rows that
no pending write affects to equal one commit exactly, and replays only assignments on the others.

### Set-based statements

A trigger on a table makes its mutations run singly, so the first oracle hid set-based statements completely.

| Option | Outcome |
|---|---|
| Logical decoding instead of triggers | Not tried: on PostgreSQL 15 the slot does not survive a failover. |
| A column default with the xid, instead of the insert trigger | Not tried: it loses the order within a transaction. |
| A CHECK constraint whose function is declared immutable, and writes the history | Chosen, for new notes only: an update evaluates it before it locks the row, and so perhaps twice. The first quick run had 44 set-based writes among 890. |
| The same through `query_to_xml`, declared immutable | Needed since only functions in C count as shareable. Until then, `create_note` was exclusive, and the check failed because no write was set-based. |

## Mistakes in the check

The first quick run reported 76 membership violations in the two lists of notes, and seed 1 reported 749 violations.
Both cases that were examined had a pending `create_note`. The device showed `revision = 1`, the
column's default, and the check accepted only committed values. When a note is created and edited in one push, revision 1 is never
committed. The device was right. The check now requires `revision = 1` for a new note, and the same two records pass.

The check was later extended to large sets, overload and restores. Its first three full runs after that, on 331c08d at a load average
of 100 to 130, each reported violations. All four causes were in the check.

| Run | Reported | Cause | Change |
|---|---|---|---|
| 11 | 7 `Durable` | The restore killed the primary first, and took 8 s for all three members. A standby was promoted and acknowledged 7 commits after the history had been read. | The standbys are killed first. |
| 12 | 39 `Agreement` | A checkpoint of a restarted node had the counts and not the jobs. SIGKILL came after it was stored and before it was shown, so the check missed that they had separated. Both were stale, and the docs promise agreement only for current lists. | Stale lists with different `confirmed_at_ms` count as separated. The same record passes, with 46,707 comparisons instead of 46,783. |
| 13 | 2 `Visible` | A large set with the status `error` rolled back rejected writes before its watermark passed them. Display rule 2 says so, and the check lacked it. | A failed query may drop a prefix of the rejected writes, and may never show them again. |
| 13 | 1 `Visible` | After the confirmed file was deleted, the first result of a large set was compared with rows from before the deletion. | A row can only vanish from a confirmed result. |

Run 12 shows a real cost of the rule that lists advance separately: for 6 s a stale count said 92 beside a stale list of 94 jobs.

## Results

Development builds, PostgreSQL 15, 24 devices, on a shared machine. Seed 1 ran on a slightly earlier engine, seeds 2 to 4 on 2b6b596,
and seeds 5 to 7 on 9cc8b29. Each has four database faults, two of them failovers. No run has a violation, and each settled within
0.9 s of the last write; the load continues until the cluster is healthy, so that is not a recovery time.

| Seed | Node and link faults | Device kills | Writes applied | Writes rejected | Results checked |
|---|---:|---:|---:|---:|---:|
| 1 | 26 | 175 | 6,552 | 781 | 46,262 |
| 2 | 24 | 199 | 6,855 | 807 | 47,402 |
| 3 | 23 | 185 | 6,075 | 882 | 42,723 |
| 4 | 26 | 190 | 6,890 | 856 | 47,098 |
| 5 | 24 | 200 | 7,048 | 872 | 50,123 |
| 6 | 26 | 180 | 7,590 | 886 | 51,410 |
| 7 | 25 | 182 | 6,936 | 790 | 47,645 |

The extended check, with release builds on a shared machine at a load average of up to 130. Runs 11 and 12 have five database faults,
and the others eight. No run has a violation of the engine; 11 to 13 are those above, and 12 and 13 pass with the corrected check.

| Seed | Engine | PostgreSQL | Relay | Node and link faults | Device kills | Writes applied | Rejected | Lost in the restore | Results checked |
|---|---|---|---|---:|---:|---:|---:|---:|---:|
| 11 | 331c08d | 15 | No | 25 | 316 | 11,088 | 2,578 | 531 | 76,675 |
| 12 | 331c08d | 18 | No | 41 | 290 | 12,200 | 2,041 | 981 | 75,182 |
| 13 | 331c08d | 15 | Yes | 40 | 333 | 13,259 | 2,038 | 981 | 88,934 |
| 14 | acc9369 | 18 | Yes | 34 | 322 | 12,231 | 1,717 | 292 | 86,362 |
| 15 | acc9369 | 15 | No | 38 | 344 | 15,554 | 2,269 | 476 | 106,699 |
| 16 | af0e9a3 | 15 | Yes | 42 | 341 | 13,994 | 2,596 | 586 | 96,595 |
| 17 | 438992e | 18 | Yes | 39 | 304 | 12,840 | 1,750 | 989 | 88,180 |
| 18 | 792f838 | 18 | No | 29 | 251 | 10,555 | 1,406 | 462 | 82,595 |
| 19 | 792f838 | 15 | Yes | 29 | 299 | 10,761 | 1,341 | 565 | 84,191 |
| 20 | e3831f4 | 15 | Yes | 32 | 274 | 12,628 | 1,676 | 1,133 | 87,491 |
| 21 | e3831f4 | 18 | No | 35 | 288 | 13,659 | 1,628 | 1,091 | 98,610 |
| 22 | e3831f4 | 18 | Yes | 37 | 293 | 14,946 | 2,057 | 1,064 | 109,347 |
| 23 | e3831f4 | 15 | No | 35 | 307 | 12,416 | 1,651 | 689 | 86,305 |

Eight quick runs passed too. In run 13, a subscribed large set had the status `error` for 12 s after the overload, with the message "the
large set had no subscriber". Its rows were right.

### On separate machines

One run on e3831f4, on 11 virtual machines of 2 cores: etcd and the dispatchers, three with Patroni, three nodes, and four with devices.
Two deployments of 16 devices shared the machines and the faults that `docs/contributing/promise-check.md` lists, for ten minutes. Three switchovers
put the primary back on the machine that the next fault hit. A power loss drops the unsynced writes and resets the connections.

| PostgreSQL | Relay | Device kills | Writes applied | Rejected | Results checked | Violations |
|---|---|---:|---:|---:|---:|---:|
| 15 | No | 644 | 22,143 | 2,021 | 178,199 | 0 |
| 18 | Yes | 704 | 22,400 | 1,863 | 186,604 | 0 |

No node exited by itself. Patroni elected a new primary 19 to 22 s after each of the four faults of the primary. On PostgreSQL 15 one
write then waited 38 s through the 30 s pause. One later run of `database_primary_pause.toml` with a pause of 30 s, on one machine
and PostgreSQL 15, did not repeat that: its slowest backlog settled in 23 s.

## Whether it can fail

With the first version, 200 random result lines of a real record were altered: a row dropped, repeated or swapped, a value changed, or the list emptied. 188 were
reported at their own line. Five of the other 12 repeated a row, so a check for repeated keys was added, and all seven records were
checked again. Five of the remaining seven are gaps that the docs list. Two, a dropped job and an emptied task list, were not examined; they may equal another
committed state. The check has not been run against an engine with a deliberate bug.

It missed a real one: the ghost note that 71498d7 fixed, which the simulator's checker found. A pending write had admitted that row, and
this check does not decide whether such a row belongs in a list. That is its largest gap.

## Why the quick check was flaky

It had passed once on 33caec6, and then failed in CI. Repeated with the same binary, it failed 23 of 49 runs, at load averages of 17 to 120.
Each run has a restore, a table lock and an overload at once, so lists are often behind each other while writes wait. A model traced 20 of the failed runs, to these causes.

| Cause | Fault of | Example |
|---|---|---|
| An image mixed two copies of a row that contradicted each other. This was the most frequent | The overlay | The office unassigns a job. A list behind the table lock still has `technician_id`, and a newer one has `status = 'unassigned'`. Starting the job brings it back into lists that had confirmed its departure |
| The same mixing behind a rejection | The overlay | My schedule shows a job whose status is `unassigned` |
| A reopened query computed its last result with newer evidence | The overlay | A pending note vanishes when its list is reopened after its job was reassigned |
| A rollback erased a column in every retained row of the table | The overlay | One rejected insert leaves the retained notes of another job blank |
| A derived query opened while its set's confirmation waited | The device | Five rows, then `loading` without rows, then five rows |
| The check took the 40 rows after a LIMIT for members, but a device has 25 | The check | A written job is demoted to the 80th position, and rightly stays with its stored values |
| The check required equal counts and lists even if one was incomplete | The check | A count that is opened behind a rejection rightly omits the row, which the open list must keep |
| The check took every pending row that entered a stale list for an admitted one | The check | A written spare row moves up into the LIMIT. It is a member at the list's position, as an unwritten one would be |
| The check required a committed value once a write was confirmed | The check | A note stays for its job's pending write, and keeps the flagged prediction of its own accepted `now()` |
| The check allowed a row either unknown values or newer ones | The check | A job that was claimed offline has unknown site columns, and takes its newer status from another list |
| The check looked only at the last write to a row | The check | A note is created, deleted and then edited, and rightly stays absent |
| A node exited if the database stopped while it was connecting at its start | The node | The replication library's I/O error did not count as transient |

Each correction of the check has a test on both sides of its boundary. The second came with a new rule, that a result is incomplete only behind a rejection or under a LIMIT with writes.

The lesson is that one passing run of a randomised check says little. Nearly half of the runs failed.

## The promises listed again

A model that wrote none of the engine listed the promises from P1 to P5 and the manual, and compared them with the check. Missing were slow links, writes that wait, discards,
isolation from a locked table, exact values, collations, composed queries, schema changes under queued writes, undeclared restores, unselected values and the loss of access.
The check also had no application of its own, only additions to Wicklow. Slow links and row locks became faults of the full run, and the rest became scenarios on a new application.

## Runs after those changes

All used the `dev` profile and PostgreSQL 15.

| Run | Commit | Results | Outcome |
|---|---|---:|---|
| Full, 12 devices, seed 1 | 3bec5bf | 56,254 | No violation under load. The scenarios `used_up_window` and `briefly_delayed_claim` fail |
| Full, 12 devices, seed 2 | 5a4df2a | 63,803 | No violation under load. `briefly_delayed_claim` fails |
| Seven virtual machines, 16 devices, 15,916 applied writes | 1ed5474 | 134,314 | No violation |

The run on separate machines had three nodes and one database server, so no failover. In five minutes it had six power losses (of nodes, devices and the database), a paused node, one partition and
three one-way partitions, two table locks, row locks, a link of 1 Mbit/s with 2% loss, and one with 10% loss and reordering. The machines' network is tunnelled.

| Quick check on | Runs | Failed |
|---|---:|---|
| 33caec6 | 49 | 23 |
| 1ed5474 | 143 | 3: the node's exit twice, and the deleted note |
| 5a4df2a | 64 | 4. In three, a task or note with a pending write vanished when the replay of its job's start or hold was rejected. In one, the check refused to let a rollback restore a row that left only later |
| b34a537 | 15 | 2, both faults of the check. It could not date a rejection that no accepted write followed. And it did not know that a closed query advances while a query derived from it is open |
| The fix for the replay, with those two corrections | 27 | 0 |

The last row does not exclude a failure rate of a few percent: every larger sample so far has found another rare case.
