# A role in a policy granted every table

**Found by** an independent test, by a model.

**Symptom.** A query that joined a lookup table with the policy `auth.role() = 'authenticated'` showed every tenant's orders.

**Cause.** A policy's conditions joined the statement's own, and a role there granted every relation. A role in a view did the same.

**Fix.** A claim that a policy of the query reads is no role. A view's role holds in a block of its own.

**Cost.** A table without policies that was reached only from a table with the policy `owner = ... OR role = 'admin'` needs a claim or a declaration. Keeping that link was rejected: with Supabase's usual two policies on profiles, it grants every user's rows.

**Test.** `lookup_policy_role_grants_every_table.py`, and `role_in_a_*` in `access_leaks.rs`.
