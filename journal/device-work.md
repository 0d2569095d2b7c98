# Making a device's work follow the changed rows

## Problem

An offline write beside a count without `-- keys:` cost 6.7 ms with 500 pending writes and 50 ms with 6,000. Since [the holds](holds.md), a checkpoint
computed each result twice. The simulator's devices took so much CPU that a storm's times were invalid.

The figures of the next three sections are single runs on a shared 32-core machine at load averages of 30 to 120. Counts of decisions do not depend on the load.

## A write

`cargo bench -p muster-overlay --bench write_forms` pairs 12 forms of queries with three series of writes, and `tests/display/costs.rs` counts the rows that
each write decides. 13 of the 36 pairs decided every pending row again. Times are from the development profile.

| Cause | Change | Gain by itself |
|---|---|---|
| Any write to a table with hashed keys decided every admitted row again | Only a write that can affect a root which its links do not lead to | A hashed count: 160 decisions at the 160th write became as many as at the 120th. 16 ms at 1,500 pending writes became 45 us at 4,000 |
| Each note stores the same image of its job, which counted as a change of that job | A repeated image is no change | A window over a subquery: 32 ms at 900 became 161 us at 4,000 |
| A row that was decided again got a new `Arc`, and the result kept the old one. Each later result compared all such pairs | The entry keeps the old `Arc` | Edits in a plain list: 1.2 ms at 2,500 became 47 us at 4,000 |
| Each result scanned every entry for the rows that its proof had read | An index by row | Not measured apart |
| A count computed every group again | Only the changed groups | It had taken 0.4 ms with 250 groups and 4.4 ms with 2,000 |

**Wrong guess.** That the growth of edits came from storing retained rows. The count of decisions was flat there, so only the benchmark showed it.

**Still growing.** An update or a deletion in a joined table whose keys are hashed decides every admitted row. A write to a hashed witness stores the
images of its parent's other *edited* witnesses, so thousands of edits under one parent take quadratic time. A result that retains rows stores all of them at each change.

## A checkpoint under pending writes

100 devices with 500 writes each and `row_zipf = 2`, as samples at 1,999 Hz of the process with the 90 light ones. The second run also has the newer write path of the node.

| | Before | After | Change |
|---|---|---|---|
| All | 31,075 | 23,343 | 173 ms per device became 130 ms |
| The trial of the holds | 9,400 | 8,800 | |
| The results after it | 10,900 | 2,400 | A checkpoint takes the trial's result if a hash of its log and its memberships is unchanged |
| Loading the log again for a large set | 1,500 | 20 | A light device's overlay has no set, so it had pruned the log. Each load also invalidated every result |

A membership now counts its changes per table. A changed stock quantity therefore no longer counts as new evidence about `parts`, from which each pending usage copies
its price: such a checkpoint had 43 decisions under 40 pending writes and 163 under 160, and now has no more under the second. An unchanged query gets a trial only if its evidence has changed.

**Roofline.** A decision takes about 10 us in the development profile. A checkpoint that changes one row needs a few decisions. One with a rejection needs those of the
rejected rows and their children, so under 1 ms by estimate. It still decides every pending row: with 1,000 pending writes it took 178 ms, against 1 ms for one stock row and 152 ms for opening. That is the largest gap, and it has two causes: `record_rollbacks`
invalidates each result, and the hash of the evidence has the watermark. Both need entries that record every row which they have read, so that `Watchers` can find them.
A window with a refill also loses and regains it at each checkpoint, which is new evidence for every list of its table.

## A storm's devices

250 devices of the storm with 5 million rows, as samples of the process with the 240 light ones. They fell from 13,617 and 13,984 to 9,392. The profile is flat, and most of it is cache misses.

| Change | Before | After |
|---|---|---|
| A checkpoint appends its rows to a log, and does not replace them in the table. With the commit | 1,850 | 620 |
| A membership finds a root in a hash table, and skips an index whose encoded fields are unchanged | 780 | 310 |
| A patch looks its entry up once, and without decoding the key | 1,020 | 620 |
| A changed row is told from its predecessor without decoding either | 490 | 235 |
| Chunks of 128 rows and not 256 | 500 | 420 |

The log also saves a real device a page of its WAL for each changed row. Its merge writes each page once for up to 128 kB of changes.

**Memory.** By heaptrack, each of 40 light devices with a backlog had 2.2 MB: 0.3 MB in shared rows, 0.3 MB in pending writes, 0.5 MB in SQLite, and 0.24 MB in the map of its 30 queries.
A query's rare parts are now boxed, and a light device's queue has a cache of 8 pages. Not tried: one runtime per thread, so that a device stays on one core and frees its own memory,
and sharing compiled queries and the memberships' indexes between devices.

## On an idle machine

A 32-core AMD EPYC, three alternating runs of release builds, without and with all these changes. The figures are medians, in memory and without the store.

| | Before | After |
|---|---|---|
| A checkpoint of one stock row under 1,000 pending writes | 11.9, 11.3, 12.9 ms | 0.41, 0.40, 0.40 ms |
| One with a rejection | 143, 143, 169 ms | 83, 75, 80 ms |
| An insert beside a hashed count, with 500 pending writes | 2.3, 2.3, 2.4 ms | 47, 28, 60 us |
| The same with 700 before, and 50,000 after | 3.3, 3.4, 3.4 ms | 34, 34, 34 us |

With 50,000 pending writes, the nine pairs of three forms took 27 to 103 us. The other nine forms were not run at that size.

One storm of 2,000 of 4,000 devices had no violation. The devices took 79 s of CPU, which is 58% of their cores, and the slowest 1% spent 27 ms on frames. Most of the fall from 139 s is the node's:
with its new write path and without these changes, other runs took 81 to 142 s. The largest process had 2.6 MB per light device, so **2 MB is missed**.

## One fsync for a write

A write had four before it was shown: the WAL's header, the commit, the WAL again, and the file. The last two move the write out of the WAL, where a damaged frame
would drop it without an error, and `damaged_log_drops_saved_writes.py` requires that when `mutate` returns.

| Change | Fsyncs before the screen |
|---|---|
| `start_request` returns after the commit, and `finish_request` copies the WAL and responds | 4 became 2 |
| After each copy, a transaction that changes nothing makes SQLite sync the header then | 2 became 1 |

`mutate` still returns after four, so writes that wait for each other are no faster. `write_waits_for_four_fsyncs.py` stalls the second fsync, and expects the result.

With the store in tmpfs, `muster device` took 2.1, 1.6, 2.0 and 1.8 ms of CPU per write at 500, 5,000, 20,000 and 50,000 pending writes. That is one run in the dev
profile, of edits to a list of 200 rows beside a count, each with the whole list as JSON.

**Built and removed for WebAssembly.** The hub posted the result before the copy. A page's code after `await mutate` then no longer ran in the task that drew the write.
In one run at a load of 170, the Wicklow app's test opened the next job in between, and the app's late navigation left it. A form that is cleared after a write has the
same race, in every application that was written for 0.3.0. Responding early too would leave a saved write only in the WAL. So a browser and Node.js still show a write after four.

Rejected by reading: committing with `synchronous = OFF` and syncing the WAL once. The truncation is not synced, so a power loss could leave the old header
over partly new frames, and the recovery would put old pages over the file. Making the copy background work would let a verdict precede the write's response.

## The raw file

`store/raw_file.rs` keeps its unsafe calls, and its header says why no safe one will do. Its pointers are valid while it borrows the connection, and it cannot leave its thread.
The sizes of its buffers were converted unchecked, and are now checked at compile time.
