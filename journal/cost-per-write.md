# The primary's CPU per write

## Problem

After [the rule for dependent writes](dependent-write-rule.md), S1 took 66 to 72 s of database CPU against 45 to 48 s on 0.4.0, and its p99 was 3.4 to 4.7 s.

## Method

`push_benchmark` sends no bases, so it did not show this. I logged the calls of a real storm (750 backlogs, 5% rejections), recovered its database to the
first one, and replayed them in one session of PostgreSQL 15. Each version had its own server, the versions took turns per backlog, and all had equal
rejections. The machine's load average was 100 to 190 on 32 cores, so **only figures of one row compare**. Two copies of one version differed by 0.1 to 6%.
The limit, "bare", is a loop over the mutations' functions with a savepoint each. A plugin of PL/pgSQL gave the time per line.

## Where the time went

In us per write, with `track_functions`: the mutations 222, observed writes without their mutations 195, the versions of the schema 50, `apply_push` itself 63.
Observed were the 11% of the writes that run a declared trigger before an unshown guard. Nearly all do, because a device counts `id = :job_id` in an `INSERT ... SELECT` as one.
Each read all relations' statistics twice (440 us each), and planned a query for its target in a subtransaction (400 us), whose lock made a MultiXact of the update.

## Changes

| Change | Workload | Before | After | Bare |
|---|---|---|---|---|
| Cached plans for targets; only tables' changes are counted; one basis per run of writes; no query for a transaction's own rejections | Wicklow | 488 | 315 | 194 |
| Up to 16 plain writes in one savepoint, outside the loop's tests | Wicklow | 368 | 346 | 193 |
| That with a cached list of tables, and no slice of the arguments | Wicklow | 281; 240; 228 | 263; 231; 230 | 164; -; 141 |
| No check of targets if the transaction has all pending guards | Wicklow | 197; 378 | 181; 343 | |
| That, and a key for a comparison of two columns, which removes 29 traces in 300 backlogs | Wicklow without `-- after restore:` | 444 | 349 | 218 |
| Effects counted without queries | Deliveries | 329 | 294 | 125 |
| All, with others' work per transaction | Wicklow | 465 | 256 | 164 |
| | Deliveries | 355 | 294 | 125 |
| | Peer | 49.8 | 40.3 | 38.3 |

In the run with 349 us, Wicklow with its annotations took 325. On separate machines, the first change and others' work took T14 from 0.62 to 0.42 ms per write, where 0.4.0 has 0.39.

Whole storms with 3/8 of S1's devices and cores had no violation, but shared their cores with builds and tests, and decide nothing about time. S1 took 23, 23 and 51 s
of database CPU (p99 3.0, 5.4 and 11.9 s). Without `-- after restore:` it took 34, 40, 28 and 38 s (10.0, 7.7, 12.8 and 10.6 s). The second of those counted calls: no trace, and
one `apply_push` more than its 867 pushes. One run of S1 on an idle machine, with others' changes, took 48 s and 1.11 s.

## The omitted checks were removed

They serve only later transactions, so a transaction with all pending guards left them out, and was repeated with them if it ended early. But a device can make a write *afterwards*, before it has seen that
commit, and [that write was rejected](bugs/omitted-checks-reject-later-write.md). So the two rows above that have this change no longer apply, and the totals for Wicklow, here and below, are 8 to 9% too low.
It is in commit 54269c59.

## What failed

- Loops instead of the two queries for the counts of an observed write: 367 against 364 us. With the one or two tables of an effect, they do gain.
- I expected `plan_cache_mode = auto` for triggers to cost much. It was 224.2 against 224.5 us.
- I expected savepoints to be the main cost of the loop. Without any, the bare loop gains 5% on Wicklow and 8% on peer.
- Rejected by reading: counts once per transaction, which a rolled-back write falsifies; and omitting the checks for a whole deployment, which rejects valid writes after an early commit.

## What remains

Wicklow is at 1.4 to 1.55 times its bare statements. Of 184 us, about 128 are those, 26 are `apply_push`, 7 the versions of names, 5 the commit, and 4 the remaining observed writes.
No line of `apply_push` takes more than 2.4 us. PL/pgSQL prepares each of its expressions once per transaction, and the writes are too varied to stay in the CPU's caches.
Deliveries is at 2.3 times: a quarter of its writes record an effect, and its guards over other rows need trials.
In a storm, the push sessions had 70% of the database's CPU, other sessions 22%, and the standby and decoding 8%.
