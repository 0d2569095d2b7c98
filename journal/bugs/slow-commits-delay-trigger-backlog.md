# Slow commits delay a backlog with triggers

**Found by** a model that ran the fault matrix after the fix in `writes-observe-a-shared-transaction.md`, whose cost this is.

**How it shows.** Release builds, one run each, on 32 shared cores at load averages of 50 to 190:

| Case | 5416902 | b9b0b7c |
|---|---|---|
| 40 devices with 500 updates each, no trigger | 0.2 s | 0.2 s |
| The same with a trigger | 0.2 s | 5.6 s |
| `overload.toml`: 130 such backlogs of Wicklow on one push connection, with a deadline of 46 s | 21 s | 109 s |
| The same with 16 push and 8 fetch connections | | 38 s |
| `bulk_transactions.toml` at 300 devices, both builds at once at a load average of up to 450 | 15 s | A later build left one device unsettled at 40 s |

At a load average of 40, b9b0b7c passed that workload in 5 s. With 100 ms per commit, one device with a trigger still had 301 of its 500 writes pending after 30 s, in a test build.

**Cause.** Each write that can observe its transaction waits for its own commit, and a device's writes apply in order. Every update of Wicklow's `jobs` fires a trigger that reads `now()`.

**Open.** `limits.pipelined_commits` removes that wait. It settled the single device within 30 s, but only 74 of the 130 in `overload.toml`, against 23 without it. It stays off by default, because
other readers of the database could then see a write that a failover undoes. Sharing a transaction between such writes is the bug that was fixed. A cheaper procedure alone cannot close the gap: of
2.2 ms per write on one connection without a standby, it took 0.7 ms and the session's reset 0.1 ms. The workload is unchanged.

**Test.** `slow_commits_delay_trigger_backlog.py` is expected to fail.
