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

In `overload.toml`, e051899 made 12,555 transactions for about half of the 65,000 writes. Of 286 samples of the push connection, 41% waited for the WAL or the standby,
42% ran the procedure, and the rest were the reset and round trips. So neither a cheaper procedure nor a free commit was enough.

**Fix, for many devices.** A write whose triggers are proven harmless can be its device's first in a shared transaction (`leading_writes.sql`). That workload then needs about 700
transactions. Only a modification time can be equal, on different rows of different devices. A history row's own `now()` is not allowed, since two devices could then tie for the latest
status of one job. A job whose next write is exclusive takes the next turn, or the group would shrink to one device. The first version missed a replaced trigger function, which its test found.
It also let another trigger copy `NEW.updated_at` into a common parent's history, whose `CHECK` then rejected 200 of 240 valid writes. An independent test, by a model, found that
(`shared_time_rejects_leading_writes.py`). No other code may name the column now, and a leading write that raises any error is repeated alone.

**Open, for one device.** Its writes must get different values of `now()`, so they need different transactions. PostgreSQL shows a row to the next transaction only once everyone
can see it. So each write waits for the commit before it, or other readers see a write that a failover can undo. `limits.pipelined_commits` chooses the second, and settled the single
device within 30 s. It stays off by default, because a delay is the lesser fault. A schema with another `now()` early in the search path was considered, and misses defaults and
`CURRENT_TIMESTAMP`. Mutations that call functions, or whose triggers are not proven, also still commit alone across devices.

**Cost.** Two reads of the catalog rows behind the proof per shared transaction and leading mutation.

**Tests.** `push_leading_writes.rs` and `push_differential.rs`. `slow_commits_delay_trigger_backlog.py` is expected to fail.
