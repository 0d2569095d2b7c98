# Rust tests that failed by a race

**Found by** CI, in which `oversized_transaction_that_also_alters_its_table_invalidates_it` failed once on PostgreSQL 18, and then by a
model that read the process tests and ran them with injected delays. No cause was a wrong result or a lost write.

## Method

A preloaded library delayed single threads around `send`, `recv`, `write`, `epoll_wait`, `fsync`, `waitpid` and futex waits, in one of two modes.

| Mode | Delay | What it finds |
|---|---|---|
| Late test | The test's own thread and `psql`, by up to 1.2 s per step | A periodic task of the node that falls between two steps |
| Late system | Every other thread of the test, `muster` and PostgreSQL, by up to 300 or 600 ms, for at most a quarter of its time | Work that the test takes for done, and a poll that meets an open transaction |

A first library delayed all threads alike, without a limit on the total. It passed the suite `postgres`, and only made bulk transfers time out.
The first mode reproduced CI's failure in its first run.

## Causes

| Test | Cause | Fix | Reproduced |
|---|---|---|---|
| `oversized_transaction_that_also_alters_its_table_invalidates_it` | TRUNCATE has no event trigger. A poll between it and the next DDL finds the new file, and invalidates the table again. | The test holds the polls' advisory lock. | Yes |
| `ddl_invalidates_its_table_in_its_own_transaction` | A poll that records DDL while a writer is open invalidates the table again when that writer ends. | The same, also in two other tests that write after DDL | Only in this test |
| `heartbeats_repeat_only_this_nodes_highest_barrier` | While a heartbeat is late, the stream reports its activity as a transaction without a barrier. | The test expects that report. | Yes |
| `verify_finds_a_view_whose_order_is_not_that_of_postgresql` | A backend caches a collation's locale. The test ended the backends whose last statement was an evaluation, but the read pool also runs other statements on them. | It ends every session. The new locale has the same ICU version, because the node would otherwise rebuild its views when it reconnects. | In 2 of 2 runs |
| `writes_that_wait_for_row_locks_stop_no_other_write` | Connecting 100 devices took over 60 s, and the node closed the first ones as silent. | They send heartbeats. | Yes |
| `rolling_restart_under_load_loses_repeats_and_hides_nothing` | A second slot remained for longer than the test's 90 s. The log shows relays that were silent for 1.5 s just before a stop. That the stopping node left its slot is inferred. | [The node is fixed](stopping-node-left-its-slot.md). | Once, at a load average of 300 |
| `dump_that_is_restored_into_the_running_server_begins_a_new_epoch` | The restore locks Muster's tables in another order than a running node, and PostgreSQL aborted it for a deadlock. | [The node gives way](node-deadlocked-with-a-dump.md). | Once |
| `lagging_stream_delivers_a_write_with_its_watermark` | A walsender that is stopped while it works has no wait event, so the node takes it for decoding and never reports an interruption. | It is stopped only while idle, as is the background writer in another test. [The node has a deadline](frozen-walsender-stopped-the-stream.md) too. | No |
| Two tests of a frozen push | They start `psql` within the 2 s after which the node gives the connection up. | They use an open connection. | No |
| `a_query_ends_with_its_last_subscription_even_if_that_was_cancelled` | The device's thread can answer within the future's first poll. | It calls until one call is cancelled. | No |
| Restarts of a cluster in one directory | A child that another thread forks shares the directory's lock until its exec. | The lock is released explicitly. | No |

## What remains

A node reacts to silence: it leaves a relay after 1.5 s, and interrupts its stream after 4.5 s. Tests that count connections or slots, or expect
the first push on a raw connection to commit, can fail if the machine stalls a process for that long.
