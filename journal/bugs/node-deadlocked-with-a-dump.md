# A running node made the load of a dump fail with a deadlock

Found by CI with injected delays. A dump that was loaded in one transaction beside a node was aborted with `deadlock detected`. Two tests retried it.

## Cause

The node's own statements waited for locks for 1 s, 4 s or without a limit, and held other tables meanwhile. PostgreSQL checks a waiter only once, after `deadlock_timeout`, so the transaction that closed the cycle later was the one to fail.

## Fix

These statements wait 400 ms, and are repeated until their earlier deadlines. The tests no longer retry. A statement that has held a lock for 0.6 s before it begins to wait can still be in a cycle when PostgreSQL checks the dump.

A watchdog that cancels only statements in a cycle was considered. It needs a connection that no lock blocks, and a poll several times a second on every idle node.

Tests: `node_deadline_cases.py`: `dump_locks_tables_in_another_order`; `dump_that_is_restored_into_the_running_server_begins_a_new_epoch`; `stream_and_pushes_wait_while_a_dump_is_being_loaded`.
