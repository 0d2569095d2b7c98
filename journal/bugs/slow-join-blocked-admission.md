# One slow join kept other devices from connecting

Found by the independent test of overload, by a model.

**How it showed.** While one statement fetched 4,000 slices without an index, no session of its partition was admitted,
although seven of eight connections were idle.

**Cause.** Admission predicted a session's wait from all pending slices, including those that it would never wait for.

**Fix.** It counts neither a fetch that has run for 250 ms or is in a retry lane, nor more than 256 consecutive queued
slices of one view.

**Cost.** When the whole database is slow, a partition admits up to one batch per connection more than before.

**Tests.** `slow_join_blocks_new_sessions.py`; `slices_of_a_slow_statement_delay_no_session`.
