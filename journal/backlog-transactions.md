# A transaction per backlog

## Problem

The storm offers 20,000 writes a second to one shard. Version 0.3.0 decided 8,000 to 10,000, mostly because Wicklow's updates of jobs fire triggers
and so committed nearly alone. [The boundaries](transaction-boundaries.md) now follow the catalogs and `-- shared transaction:`.

## Method

`push_benchmark wicklow --nodes 3 --cpus 0-7`: PostgreSQL 15, fsync, the primary and its synchronous standby together on 8 cores of an otherwise idle
32-core EPYC guest, 4 million rows, just after a checkpoint. **Each figure is one run**, unless several are listed. Version 0.3.0 was not run again.

## What each change gains

| Configuration | Writes/s | Push backends, us per write |
|---|---|---|
| 2,000 devices, lognormal backlogs of 60, 30 cold connections, no declarations | 11,200 | 516 |
| The same with `pipelined_commits` | 14,800 | 450 |
| With declarations | 19,600, 23,600, 22,800 | 312, 260, 273 |
| With declarations and `pipelined_commits` | 23,300 | 267 |
| With declarations, and the standby 20 ms away | 21,800 | 260 |
| 1,000 devices, lognormal backlogs of 100, 30 cold connections | 24,500 | 241 |
| The same with warm connections | 19,400 | not measured |
| The same with 12 warm connections | 30,700 | 183 |
| 30 warm connections, and the standby 20 ms away | 19,500 | not measured |

- **Declarations double the throughput.** With them, `pipelined_commits` gains nothing, so it stays off. Without them it gains a third.
- **Fewer connections are faster** while commits are quick. With 30 backends on 8 cores, pushes spent 9 to 27% of their time on `WALInsert`.
- **Warming has shown no gain in throughput.** It does move `muster.read_state`, at 15 ms per mutation and connection, out of the pushes: in a storm of
  300 devices that was 44% of their time. But the one warm run with 30 connections was slower than the cold one. It was the first after seeding, and waited
  more for `WALWrite`. Repeat that comparison.
- Resetting a session only after the application's code was not measured by itself.

At 333 devices a second, p99 from arrival to commit was 0.52 to 0.84 s.

## The storm

S1 is `workloads/storm.toml` with 5 million rows, 2,000 reconnecting devices and the database on 8 cores. Times are the lists' p99.

| Case | p99 | Required |
|---|---|---|
| S1 on 0.3.0 | 11.0, 8.4, 8.6 s | |
| S1 with declarations, before warming | 3.0 s | 1 s |
| S1 with warming, on a host that withheld 62 CPU seconds | 7.4 s | 1 s |
| S2, without declarations, on that host, which withheld 72 | 15.9 s | 4 s |
| S3, with the standby 20 ms away | 3.5 s | 1.2 s |

No run had a violation, and all miss their target. S2 may be slower than 0.3.0, whose leading writes shared commits between devices.

## Roofline

In a storm the database took 450 to 490 us per write, and 8 cores allow 400 at 20,000 a second. With two connections on a busy machine, by `pg_stat_statements`:

| Work | us per write |
|---|---|
| Wicklow's statements, triggers and foreign keys | 130 |
| Muster's own statements, of which the versions of the schema are 16 | 25 |
| PL/pgSQL, savepoints and first plans, which is the rest of 212 | about 55 |
| Decoding | 15 to 20 |

So the pushes alone allow about 35,000 writes a second, and reach 30,700. Contention adds 60 to 100 us with 30 connections, and a storm's fetches, barriers and standby the rest.

## Skew

With 500 writes on each of 1,000 devices, even traffic gave 29,000 writes a second. With a third of the devices in one depot and Zipf 2 on its stock rows
(`--setup-sql "SET benchmark.is_skewed = on"`), it gave 10,700, or 37%. That depot's backlogs all lock one row from their start, so they run one
after another, at 3,600 writes a second. Even an otherwise idle core would give them only about 5,500.

## Next

1. Limit the long transactions that *execute*, and not the connections. The database can return its execution time, and the node knows the whole time.
   The limit must come from the primary's cores, which no setting says. Until then, `push_connection_count` is the control.
2. For a hot row, end a transaction just after the write that needs it, and lock the row only then. Merging devices is ruled out.
3. Without declarations, a transaction's fixed cost of about 1 ms decides. One version of the schema per transaction could replace
   `muster.read_name_version` per mutation, and the reset could be one prepared statement.
4. Store each mutation's state for all sessions. That would replace warming, and also help after a failover.
