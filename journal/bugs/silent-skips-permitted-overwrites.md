# Silent skips permitted overwrites

A review of 0.4.0 by a model found the forms with code, and an independent test those without.

**How it showed.** The first edit was applied without changing the version: a trigger returned `OLD`, a function returned `false`, or the statement had a
`CASE`, `DO NOTHING`, or `-- rows: any` without a key. The second edit matched the office's version and overwrote it.

**Cause.** Only a rejection or a short row count put later writes in doubt.

**Fix.** `skipped_rows.sql` lists the evidence on which an applied write diverges.

**Cost.** A later write of such a row is rejected if another writer has changed it. Two first versions rejected writes without any conflict. One
counted a row that was newer than the skip (`shared_time_rejects_other_devices_writes.py`), and one a column that only chooses rows (`mutation_forms.rs`).

**Open.** Code that updates another table's row with its old values looks like code that keeps a total, as [the rule](../dependent-write-rule.md) explains.
So does a skip by one function that writes something else, before the edit of another function, and a function's skip within a transaction.

These options for the update with old values were compared by reading, and none was built. Each must learn which row the code has changed, and its earlier values.

| Option | Why not |
|---|---|
| Trace every call of undeclared code | Each call runs twice, in a transaction of its own, also in a backlog without any conflict. |
| Let any update of an unseen version diverge | It needs the same trace, and rejects a backlog that adds to a shared total. |
| A trigger on each table, for an update that changes no value | Every writer of the application pays for it, and a function that sets `updated_at` escapes it. |
| Read the rows whose keys equal an argument, before and after the call | It guesses the rows, so it does not fail closed, and it costs each call two reads. |

**Tests.** `silent_skip_overwrite_cases.py` and `unobserved_skip_overwrites.py`. `function_keeps_old_values_overwrites.py` is expected to fail.
