# Delegated calls lacked the search path

Found by the independent tests of SQL and of the database, by a model.

**How it showed.** A function that compared `citext` values gave a `current`, empty list, and one that called another by
its unqualified name always failed. `IS DISTINCT FROM`, `nullif` and `jsonb_agg(DISTINCT)` compared `citext` with its
letter case.

**Cause.** Nodes ran every statement with `search_path = pg_catalog`. A function's text resolves its names at the call,
and those two forms cannot qualify their operator. The aggregate converted to JSON before it removed duplicates.

**Fix.** Each catalog records its deployment's schemas. Fetches, evaluations, scans and audits that can call a function
put them after `pg_catalog`, those of the newest catalog first. `DISTINCT` in a JSON aggregate is refused for types
whose equal values can have different JSON.

**Rejected.** `set_config` inside the call's SQL, as for the time zone. Operators are resolved and functions are inlined
before it runs, and it would not reach deployed plans.

**Deployed plans.** They are right after the migration, which takes the path from the push function. A deployed
`jsonb_agg(DISTINCT)` of `citext` fails until its SQL is changed.

**Cost.** One more pipelined statement per evaluation, and one more round trip per fetch with a call. Not measured.

**Tests.** `function_search_path.py`; `function_operator_search_path.py`; `citext_null_safe_equality.py`;
`deployed_plans_after_upgrade.py`; `rewritten_queries_match.py`.
