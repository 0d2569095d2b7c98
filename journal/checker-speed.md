# The checker's speed

## Problem

The checker did 250 to 500 writes a second on the full-size storm, and once took over 30 minutes on a two-minute run with
17,000-row transactions. The goal was ten times the speed with no check removed. **It was missed.**

## Method

Two recorded runs of 4f7e059, checked again with `muster-sim check-shard`. Both are `small.toml` with 100 devices, 400,000 rows and a
17,000-row transaction every 4 s. CPU is that of the checker and its replay server. The builds are of the `dev` profile, on a 32-core AMD EPYC that
other work kept at a load of 54 to 81, so the wall times say little. Old and new alternated three times. The new checker also has the stricter
rules, and finds 397 and 860 violations in these logs, each of which costs a second comparison.

| Run | Old CPU, s | New CPU, s | Old wall, s | New wall, s |
|---|---|---|---|---|
| 21,435 writes, 2 sampled devices | 42.7, 42.2, 41.9 | 35.9, 33.7, 37.6 | 30.2, 21.8, 22.8 | 15.4, 14.3, 14.6 |
| 4,010 writes, 100 sampled devices | 249, 264, 261 | 110, 106, 98 | 54, 69, 81 | 44, 29, 37 |

## Where the time went, and each change

The figures are sums of the workers' elapsed times in single runs, under varying load.

| Cost | Change | Before, s | After, s |
|---|---|---:|---:|
| Each of 12 copies moved through the whole history (second run) | Split the results by position, not by device. A seek updates only the changed columns | 147 | 26 |
| A 4,000-row list was selected again after each change of one row (second run) | Run the SQL on the changed root rows, and keep the order if their sort values are the same | 53 | under 7 |
| Three round trips and a savepoint for each write (first run) | Pipeline a push, with savepoints only around rejected writes | 14.7 | 5.1 |
| Seeks (first run) | | 25 | 22 |

## Wrong guesses

- **More copies.** With 12 copies in place of 3, the first run's wall time halved, but its CPU rose from 46 to 63 s despite the other changes, because each copy pays one seek over the bulk
  transactions in each of three phases. A phase now uses only as many copies as its work is worth in seeks.
- **Retries of verdicts cause the 30 minutes.** A verdict that differs is tried at earlier positions, which can cross a bulk transaction twice. That
  happened 3 times in 1,276 pushes here. The 30 minutes were not reproduced, so their cause is unknown.

## What is left

A seek costs about 60 us a row, mostly in PostgreSQL's index insertions, and is two thirds of the first run. Not applying the rows that no
checked statement reads would remove it, but triggers can read anything, so that needs a proof that it weakens no check. A list with a subquery is selected again
after any change to a table that has no filter by parameter, such as any technician's tasks.

## The second attempt

**Ten times was missed again.** A full-size check has one replay database, because a copy does not fit, and its machine was 86% idle. So these changes aim at its serial path.
They were measured only together.

- A seek for a result moves only the tables that the view and the pending writes name.
- A seek's statements have 1,000 rows each in key order, and are spread over the connections that the cores allow.
- Results are checked from the last state to the first. The three phases then pass over the history three times and not five.
- A large set's digest is rewound only over the transactions that touch its filter.

| Check | Before | After |
|---|---|---|
| One shard, 297,000 writes, in five parts on 8-core machines: wall time with the unpacking of the seed, s | 276, 258 | 160, 154, 190, 240, 184 |
| The same without the unpacking, in the first run of each column, s | 203 | 112 |
| `faults/bulk_transactions.toml` (3,400 writes, 31,000 results) on an idle 8-core machine, alternately: CPU, s | 86, 91, 77 | 82, 83, 86 |
| Its wall time, s | 26.1, 25.6, 21.6 | 26.8, 26.9, 25.9 |

The full-size figures are from different storms, and about 20 s of their gain is the faster unpacking. A small check gains nothing: it already had a copy for each core,
and its bulk transaction changes the tables that most views read. Not tried: applying only the rows that a sampled view's filter admits.

## The third attempt

A run of 3,100 devices with 17,000-row transactions had taken 14 minutes to check on 12 cores. Its options were not kept, so `storm_bulk.toml` stands for it.
That takes 55 s on 12 cores of an idle machine. **The old checker was not run on it**, and with 400 devices it took only 20 s, so the cause of the 14 minutes is not proven.

| Change | Reason |
|---|---|
| The copies may take half of the free space or memory, and not 4 GiB, with one worker per core | A larger database got one copy. The verdicts of `storm_bulk.toml` take 176 s of workers' time |
| The later versions of claims are selected once each, in the order of the history | Each could cross the bulk transactions again. The measured runs had almost none |
| A phase starts each copy near the state at which the last one left it | The results' first worker had the earliest copy and the latest part |
| Generic plans | A seek's statement on a few rows took 0.65 ms |

None was measured apart. A storm of 4,000 devices took 39 s to check in 0.3.0, 24 s with the copies on disk and without generic plans, and 29 s with all
changes, in one run each. So generic plans or the additional copies may cost more than they save.
