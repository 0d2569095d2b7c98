# A cancelled wait for the standby confirmed an upload

**Found by** a model's review of the journal and the manual.

**How it showed.** After `pg_cancel_backend`, the device was free to evict a file that no standby had.

**Cause.** PostgreSQL answers such a commit with success and a warning.

**Fix.** The node confirms a file only when its change stream has released the commit's LSN in the same epoch, as for writes.

**Cost.** One statement and one heartbeat per file, and the stream's lag.

**Test.** `a_cancelled_wait_for_the_standby_confirms_no_upload`.
