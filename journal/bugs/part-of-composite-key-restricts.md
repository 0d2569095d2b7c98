# One column of a composite key counted as a restriction

**Found by** the independent test of access, by a model.

**Symptom.** A mutation that omitted `tenant_id` in its second statement deleted the lines of every tenant's invoice 7, and a join on `id` alone listed them.

**Cause.** `restrict_column` linked single columns, and took the `id` of `(tenant_id, id)` for a whole key.

**Fix.** `access/composite_keys.rs` classifies each column by the key at which its references end. A number within a key links only if a whole
unique or foreign key is equated with one restricted row, so a restricted value now remembers its row. Dates no longer link, except through a foreign key.

The first idea, that no part of a composite key ever links, refuses `members (user_id, team_id)`, the usual membership table. Using the order of the
key's columns fails for `(external_id, tenant_id)`. The rule is now that a column named like a reference links by itself, unless both tables also have
another reference of the same key. Treating a column that equals a claim as safe let `users.id = :auth_user` link through a per-tenant number, so that
holds only for columns that are not a row's `id`.

**Cost.** None at run time. Such definitions are refused, and deployed ones are suspended: `deployed-definitions-escape-a-stricter-check.md`.

**Tests.** `part_of_composite_key_restricts.py`, `part_of_composite_key_in_join.py`, `access_proofs.rs`, and the generated definitions of `tenant_isolation.rs`, which fails when it is built into 5416902.
