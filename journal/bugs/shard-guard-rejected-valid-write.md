# A shard's own trigger made a valid write `dependency_rejected`

An independent test, by a model, found it on a copied shard, and between a move and its purge.

**Cause.** The trigger looks up the row's parent to find its key. A push took that scan for a read by the application's undeclared code, and recorded a possible skip.

**Fix.** While a push counts accesses, the trigger measures its own reads, and `muster.read_access_counters` subtracts them. If a subtransaction
is rolled back, they count again, which can only add a doubt.

**Cost.** Two catalog lookups per row that such a push changes in a table with that trigger and a parent or a child. Other writers pay one test of a setting.

**Tests.** `shard_guard_rejects_valid_write_cases.py`.
