# `muster device` ignored SIGTERM while its output was not read

**Found by** the independent test of the clients.

**Cause.** Its loop blocked on the queue of the printing thread, and at the end joined that thread.

**Fix.** Both waits also wait for the signal. After it, the last lines get 2 s to find a reader.

**Cost.** Lines that nobody reads within those 2 s are dropped.

**Test.** `unread_output_blocks_termination.py`.
