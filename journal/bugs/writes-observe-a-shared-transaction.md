# Writes observe their shared transaction

**Found by** four independent tests (of access, SQL, the database and pushes), each by a model.

**How it showed.** A local setting of one user's write applied to other users' writes, and passed a policy. A temporary
table kept its rows. A backlog had one `now()`, so valid writes were rejected as duplicates or dropped by `DO NOTHING`. A
constraint that a function had deferred failed at `COMMIT`, which blocked the device for ever with no `blocked_write`.

**Cause.** Up to 512 writes ran in one transaction, which imitated only some effects of a commit.

**Fix.** `sharing.sql` lists what provably cannot observe a transaction, from PostgreSQL's own expression trees and
catalogs. Every other mutation gets one transaction per write, and the node resets the session after it. The database
enforces this in each transaction, so it also holds for later triggers and for older nodes. An error of the commit itself
is now reported as a wait.

**Options that were dropped.** Resetting settings between writes leaves `now()` and temporary tables. A `COMMIT` per write
inside the procedure leaves `statement_timestamp()` and the session's state. Making every deferrable constraint
exclusive would cost Django's schemas all batching, so the existing check after each write stays for those.

**Limits.** After a reset, PostgreSQL reports a custom setting as `''` and not as missing, as on any pooled connection.
A node of 5416902 does not reset its sessions.

**Cost.** One commit per exclusive write. 40 devices with 500 pending updates each settled in 8.3 s with a trigger, which
is 2,400 writes per second, and in 0.4 s without. 5416902 took 0.5 s and 0.3 s. That is one run each, on one node with fsync
and no standby, with a test build against a release build, on 32 cores at a load of 56 to 75.

`storm_faults.toml` with 200 devices and 500,000 rows passed. At full size it missed its deadline with 354 of 500 devices
settled, in a test build at a load of up to 316, so that run shows nothing. It did point at the throttle, which let
one transaction run at a time, and so one exclusive write. The throttle now counts mutations.

**Tests.** `push_differential.rs`, and the scripts `local_setting_reaches_other_device`, `batch_shares_local_settings`,
`temporary_table_shared`, `batch_shares_now`, `backlog_shares_transaction_time` and `deferred_by_function`.

Copied into 5416902, `push_differential.rs` fails: a backlog still waits with `42501` at its timeout. That run stops there,
so it does not show each kind of bug separately. The test's first form took the expected row counts from the compiler,
and had no citext, collated, deferrable, partial or expression key in a guard, so it could not notice an unrecognized one.
