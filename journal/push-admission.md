# Pushes on a shared primary: many nodes, a distant standby and overload

## Problem

S5, with 12 nodes, was 3.6 to 6.8 times slower than S1. S3, with the standby 20 ms away, had 1.3 to 2.6 s, and T14 12 to 14 s. A review suspected the limit on
pushes, which is per node, and the 30 connections that pushes keep during their commits.

## Runs

S1 at full size with seed 1 on an idle 32-core AMD EPYC virtual machine. One build had a temporary switch for each change. Its writes still cost the primary
more than those of 0.4.0, so `backlog.mean` was 50, which is 100,328 writes and 85 to 90% of the primary's cores. **Each row is one run**, and each had 0 violations.
The *new limit* is the first three changes below. It then borrowed connections for commits of any duration, and had a floor of one transaction per node.

| Case | Lists p50 / p99, s | Push sessions | Their CPU; wait for a core, s | Fetches' CPU, s | Nodes' CPU; of that partitions, s |
|---|---|---|---|---|---|
| S1 before. The first run, in which the host withheld 16 CPU seconds | 1.00 / 2.84 | 30 | 36.3; 44 | 6.1 | 35.6; 9.8 |
| S1, new limit and fewer partitions | 0.34 / 0.62 | 32 | 32.6; 12 | 4.8 | 33.8; 8.5 |
| S3 before | 0.48 / 1.14 | 30 | 32.5; 18 | 5.7 | 35.4; 9.3 |
| S3, new limit and fewer partitions | 0.39 / 0.81 | 41 | 32.3; 13 | 5.1 | 33.9; 8.2 |
| S5 before | 0.94 / 3.91 | 24 | 34.0; 36 | 10.7 | 56.1; 17.5 |
| S5, only fewer partitions | 0.34 / 0.78 | 24 | 30.7; 21 | 8.1 | 48.8; 11.4 |
| S5, new limit and fewer partitions | 0.57 / 1.70 | 47 | 34.8; 43 | 8.6 | 50.4; 12.0 |
| Twice the backlog, new limit, up to 2.5 extra transactions per node. The device hosts were over 70% busy | 1.95 / 5.82 | 49 | 59.0; 56 | 5.6 | 50.1; 12.9 |
| The same with at most 1 | 1.64 / 4.27 | 33 | 53.5; 28 | 6.5 | 48.2; 12.5 |

Near saturation a few CPU seconds move the p99 by a second, so one run proves little. The first row is probably the host's, and is no measure of a gain.

## At the full load

These runs had S1's 119,819 writes, cheaper writes and all the changes below, but borrowed from commits of 10 ms on. **They miss their targets.** Each is one run, with 0 violations.

| Case | Lists p50 / p99, s | Push sessions | Their CPU; wait for a core, s | Primary's busy cores | CPU that the host withheld, s |
|---|---|---|---|---|---|
| S1 | 0.52 / 1.11 | 32 | 35.5; 22 | 7.2 | 11 |
| S3 | 0.67 / 2.24 | 41 | 38.5; 28 | 7.4 | 4 |
| S5. It followed an interrupted run, and the device hosts were over 70% busy | 1.90 / 6.08 | 40 | 45.9; 63 | 7.1 | 19 |

The primary is saturated in all three, so each further CPU second is a queue. S3 needed only about 22 sessions at a time, and S5's further ones made its writes dearer. The threshold
was raised to 60 ms after these runs, and that was not timed. A run with 500 writes on each of 1,200 devices did not end within its limit of 230 s, and left no output, so T5 is not measured. [Later runs](heaviest-loads.md) have that case, and a gain from borrowing.

## Changes

| Change | Why | Gain by itself |
|---|---|---|
| `muster.push_writes` sends a notice before its commit, and the transaction then stops counting | The limit was on running transactions, with a learned ratio to the executing ones. Commits end in groups, so executions began in groups | Not timed apart from the next two. With them, S3 went from 1.14 to 0.81 s |
| [A new session counts until it is blocked, and is no sample](bugs/new-sessions-escaped-the-push-limit.md) | Its slow first transactions raised the limit, which opened more sessions | The same |
| Pushes borrow unused read connections while commits take at least 60 ms, and longer than the execution | 30 connections allow 333 transactions a second only up to 90 ms each. They can have 60 of the default 80 | None is established: S3 used 20 to 22 connections on average |
| The extra transactions of a node are at most a quarter of its limit, or one. Beyond three nodes, the first and the extra counts are divided | A long queue raised the limit, which made each write dearer and the queue longer | With a plain limit of one: 19,800 writes a second in place of 17,800 |
| Nodes on the same cores use one partition per core between them | 60 partitions tested every change and made their own small fetches | S5 went from 3.91 to 0.78 s |
| A node warms all its push sessions | With two, one stayed cold | Not timed. It was in all the runs above |

## Wrong guesses

- **That the limit per node causes S5.** With the old limit and 12 partitions in place of 60, S5 was 1.26 times S1 at the lower load. The partitions cost the nodes 7 CPU seconds, and the primary 2.6 in fetches.
- **That more connections cannot hurt once the limit protects the cores.** With 12 nodes, borrowing doubled the sessions, and the p99 with them. A new session is costly, and the pool of two had been the only
  effective limit. A threshold of 10 ms still gave 40 sessions at the full load, so it is 60 ms.
- **That T14 lacks connections.** A later run on separate machines had 13.9 sessions running and 8.6 waiting for a commit, on a primary that was 92% busy. Its limit is the CPU per write.

## Not built

| Option | Why not |
|---|---|
| One wait for several commits | Either devices share a transaction and its `now()`, or other users read a write before it is durable, as with `pipelined_commits` |
| A larger default budget | The manual tells operators to allow 80 connections, and their applications may use the rest |
| A semaphore for the shard, from advisory locks | PostgreSQL cannot wait for any of several locks, and a blocked transaction would keep its permit |
| Permits from the relaying node | A protocol with failures of its own, for a cause that was the smaller one |
| More partitions as a node gets more devices | The first devices bring nearly every group, and a group keeps its partition |
| The longest backlogs last | The longest 1% have about 7% of the writes, so that would improve the p99 by starving them. The order of arrival minimizes the longest wait |

## What remains

- **More nodes than the primary has cores.** A node may always run two transactions, and none then measures an undelayed baseline. In the unit test's model, 12 nodes with unlimited connections execute 25
  transactions on 8 cores. Their pools of two allow 24. That needs a limit for the shard.
- **12 nodes still cost 15 CPU seconds more than 3,** of which 5.5 are their stream runtimes and 4 their connections. Their fetches cost the primary 3 more, because a node merges only its own.
- **A starved relay.** On 3 cores, all 11 subscribers took the relay for slow within a second, and each read a slot of its own on the saturated primary. The full-size runs had none of that.
- **A large primary was only modelled.** No run had more than 8 cores.
