# The cost of a transaction and of a session

## Problem

Without `-- shared transaction:`, the storm of 2,000 devices (S2) had 34,000 transactions instead of 2,000, and a p99 of 10.2 s on 0.4.0
and 13.8 s on f96e94d4. Each new session read the system catalogs for 15 ms per mutation. On hot rows (S7), a depot's backlogs ran one after another.

## Method

- **Replay:** the logged calls of a small storm, divided as a node would, against a copy of its database without fsync or standby. It reports the
  backends' CPU time. The machine had a load of 100 to 150 on 32 cores, and equal runs differed by 35%, so compared variants ran at the same time on one core.
  All variants gave the same rejections. Its absolute times are two to three times those of a quiet machine.
- **Storm:** `muster-sim` on a quiet 32-core AMD EPYC guest with the database on 8 cores. **Each figure is one run,** and each had no violation.

## Where a transaction's time goes

The replay of S2 after the changes, by a line profiler of PL/pgSQL, for a mean transaction of 6.1 writes:

| Work | us | Share |
|---|---|---|
| The application's statements and triggers | 716 | 29% |
| Expressions of `apply_push` and its dispatch, which PostgreSQL initializes again in each transaction | 543 | 22% |
| The checks of the catalogs: names 102, tables 56, code 41, row security 26, states 76 | 301 | 12% |
| Versions and dependencies | about 280 | 11% |
| Outside PL/pgSQL: the protocol, `CALL` and the reset's statement | 188 | 8% |
| The reset of the session, and the claims | 187 | 8% |
| The stream's row and the push's mark | 137 | 6% |
| The procedure and its commit, without fsync | 119 | 5% |

The profile is flat. No line of Muster's has more than 4%, and the next ones have 2% each.

## Changes

| Change | Gain by itself |
|---|---|
| Writes without an observing function follow one that commits alone | 1,451 transactions instead of 2,524. On one core, 756 us per write with function timing on, instead of 843 without it |
| The reset is one prepared statement, and is skipped after a transaction that has made it | About 80 us instead of 147 for the statement alone |
| The version of the code visits the application's functions by name, and not Muster's 313 | 41 to 74 us instead of 310 to 350, once or twice per transaction. These are from different runs |
| The tables' versions are read once per transaction, and hot calls are assignments instead of `PERFORM` | Not timed alone |
| The test that skips a second reset has its own function | It was planned twice per push, under two values of `search_path`, for 42 us. Not timed afterwards |
| Sessions share states through `muster.mutation_states` | A new session's 12 states take 38 ms instead of 213. 22 ms of that is the hash of the catalogs, which is read per mutation and grows with the schema. An independent test, by a model, measured 640 to 1,260 ms instead of 140 to 280 with 3,000 tables, so states are not shared once `pg_attribute` exceeds 2 MB. That size is interpolated |

On one core, f96e94d4 took 1,217 us per write of S2. With these changes and the cheaper checks of versions of 227c1908 it took 756, and S1 took 360.

| Storm | p50, p99 of the lists, s | Database CPU, s |
|---|---|---|
| S2, 0.4.0 | 4.3, 10.2 | 101 |
| S2, f96e94d4 | 5.1, 13.8 | 139 |
| S2, 1e8ff232 with stored states and the deferred updates below | 3.4, 7.9 | 96 |
| S1, 1e8ff232 | 1.25, 3.2 | 55 |
| S1, the same with stored states and deferred updates | 0.82, 2.2 | 55 |

One pair of smaller storms on the busy machine showed no gain from the first four changes: 65 s of database CPU against 57, on other cores at another time.

### Why a later write may follow

A write that commits alone cannot see what runs after it, if its deferred triggers have fired. A later write without an observing function could see only its settings and
temporary tables, so the database resets the session between them. A list of the settings that matter would fail open, so it uses `RESET ALL`, and takes the node's settings from `muster.session_settings`.
A deferred trigger can defer others beyond `SET CONSTRAINTS`, so nothing follows in a database with a deferrable trigger. Declared functions do not follow, because the first write's trigger would share its `now()` with them.

### What did not work

| Idea | Outcome |
|---|---|
| Scan `pg_proc` only between the runs of consecutive OIDs of Muster's functions | 52 us instead of 75. TOAST values break the runs |
| Look the names up one by one, or without a bitmap scan | 29 and 23 us instead of 21 |
| Keep a check of the catalogs for the later transactions of a push | Not built. A change of the schema would be seen later than it is now |
| Commit all but a push's last transaction without waiting | Not built. Other users of the database would read what a failover can lose, so `slow_commits_delay_trigger_backlog.py` still fails |
| A hash of the catalogs' row versions in their order | `ANALYZE` changed it, probably through another plan. It is a sum |

## Hot rows

Even traffic gave 21,848 writes a second in a run whose device hosts were 73% busy, and `storm_skewed.toml` gave 10,482 on 1e8ff232, or 48%. The largest depot's 100,000 writes take the whole 28.6 s.
In a smaller run's log, one backlog of about 230 ms followed another within 0 to 45 ms, so most of the time is that of their execution under the lock, and not that of commits or of the queue.
Beside 420 calls, 40 ended in a lock timeout. One core for a third of the writes allows about 60%.

**Deferring the hot statement was built, and undone.** If a long transaction needed a contended row only for a write's last statement, that statement and its lock moved to the end of the transaction.
The catalogs and PostgreSQL's block counters proved that no write in between used the table. Otherwise the push ran in its own order. Its tests passed, and the storms had no violation, and in S7 the same number of rejections.
But S7 fell to **5,243 writes a second.** In a smaller run, most deferring transactions ended within their first 100 writes, and the rest of each backlog took its locks as before. The others then waited for those
at their end, and 27 calls ended in a lock timeout beside 276 others.

The cause was `stop_timer`. Its update also reads its row, so it was deferred too, and the next `start_timer` named its table and ended the deferral.
With that mutation excluded by hand, 6,479 writes of the smaller run were deferred instead of 478, and it gave 3,499 writes a second instead of 2,453. But only 1.3 backends
ran and 1.4 still waited for advisory locks, and the depot kept about 3,000 writes a second. The likely rest is `claim_job`, whose hot rows cannot be deferred. That was not confirmed.

**Wrong guesses:** that fallbacks would be rare, and then that repetitions with `checks_targets` caused them, of which the function counts showed none. A second attempt should defer only the tables of
contended keys, keep one order of locking per row, and first count which keys the backlogs have in common.

## What stands in the way

- **S2 misses 3 s.** It needs at most about 70 s of database CPU and has 96, of which S1's own 55 already exceed the window's 48. The other 41 s are 2.4 ms for each of about 17,000 further transactions, with their decoding and a longer run.
  The nodes' 66 s exceed their 54 too. Each write with an undeclared trigger needs its own transaction, so that number cannot fall further.
- **S7 misses 60%,** as long as a backlog holds its hot rows while it executes.
