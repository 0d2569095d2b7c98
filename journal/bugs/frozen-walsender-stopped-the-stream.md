# A frozen walsender stopped the stream for good

Found by a model's review of the code and the journal. With the walsender stopped by a signal, every list stayed `stale`. If it was stopped while it worked, the node even stayed ready, and so did the subscribers of its relay.

## Cause

A walsender without a wait event counted as decoding a bulk transaction, with no deadline. An idle one interrupted the stream, but nothing ended that session. A new session would have waited for ever for `pg_terminate_backend` to end the stopped process.

## Fix

Each status message asks for a reply, which a working walsender gives at least every 7.5 s. After 15 s without a byte the session ends. If the walsender does not end within 2 s, the node resumes from a copy of its slot, withdraws the old offer, and drops the old slot once it is free. The list was current again after 18 s. The timeout doubles until the stream advances, because PostgreSQL 15 skips the rows of a rewritten table without answering.

`reply_time` of `pg_stat_replication` shows the same, but needs a privilege that a single server's nodes lack. Cost: two more small packets a second per slot.

Tests: `node_deadline_cases.py`: `idle_walsender_freezes`, `working_walsender_of_relay_freezes`.
