# A query with policies outlived its role's privileges

**Found by** the independent test of access, by a model.

**Symptom.** It stayed `current` after `REVOKE` on a table without policies or on the schema, after `NOINHERIT`, `BYPASSRLS` or a renaming of the role,
and after row-level security was disabled. `muster check` accepted a role that does not exist.

**Cause.** A fetch compared only the policies of tables that had row-level security, and nothing else made the views reload.

**Fix.** `find_role_problem` asks PostgreSQL for the role's privileges, its exemptions and the policies, in `muster check` and in every fetch. A table's version now
includes those answers for the roles that some catalog names. Hashing the whole access list of every table was rejected: each unrelated `GRANT` would
have reloaded all views.

**Cost.** One more statement per fetch of such a query, also for its tables without policies; not measured. A role change shows at the next poll, within a second.

**Tests.** `policy_query_ignores_privileges.py`, `policy_query_outlives_role_change.py`
