# The search for readers of claims was imprecise and slow

Found by the independent tests of writes and of operations, by a model.

**How it showed.** A function under a policy, and a trigger that passed a claim in a setting, used the newer claim. A
promotion rejected writes that 5416902 applied. With 90 audited tables, a write under a refreshed token hung, and the
node dropped all users.

**Cause.** Policies and `set_config` were left out. Any word `insert` made a function a writer, any literal named a
claim, and an object claim was compared whole. The reachable code was computed again for each function.

**Fix.** Policies and settings count. A writer needs a whole statement, and a member of a claim counts only if the code
can read it. The code is listed once, and its writers follow from that graph.

**A regression of that fix,** found by its independent test, by a model: a key of `jsonb_build_object` no longer named a
claim, although `claims @> jsonb_build_object('depot_id', site)` reads it. It counts again in code that tests containment.

**Cost.** None.

**Tests.** `function_under_policy_uses_newer_claims.py`; `setting_passes_changed_claim.py`;
`promotion_rejects_pending_writes.py`; `changed_claims_in_large_schema_stop_node.py`; `containment_reads_newer_claims.py`.
