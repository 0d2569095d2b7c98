# Written values escaped the access check

**Found by** the independent test of access, by a model.

**Symptom.** A device could write any value to the tenant column of a composite foreign key, to a `NOT VALID` foreign key, or to a column that another mutation copies to a claim's column.

**Cause.** Any unassigned column of a foreign key counted as restricting it. Only validated keys were loaded. A copy was recorded only between identifiers.

**Fix.** A foreign key needs a restricted column that confines the choice of parent. The check reads `NOT VALID` keys and those of partitions. Every copy is recorded,
also through a parameter or a generated column; the conditions of a `CASE` are not copies. Each function of a call needs its own restricted argument.

**Cost.** None at run time. Such definitions are refused, and deployed ones are suspended: `deployed-definitions-escape-a-stricter-check.md`.

**Tests.** `update_of_composite_foreign_key.py`, `not_valid_foreign_key_is_ignored.py`, `copy_to_claim_column_is_unchecked.py`, `access_proofs.rs`, and the generated definitions of `tenant_isolation.rs`.
