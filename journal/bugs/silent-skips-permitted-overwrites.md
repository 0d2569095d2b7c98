# Silent skips permitted overwrites

A review of 0.4.0 by a model found the forms with code, and an independent test those without.

**How it showed.** The first edit was applied without changing the version: a trigger returned `OLD`, a function returned `false`, or the statement had a
`CASE`, `DO NOTHING`, or `-- rows: any` without a key. The second edit matched the office's version and overwrote it.

**Cause.** Only a rejection or a short row count put later writes in doubt.

**Fix.** `skipped_rows.sql` lists the evidence on which an applied write diverges.

**Cost.** A later write of such a row is rejected if another writer has changed it. Two first versions rejected writes without any conflict. One
counted a row that was newer than the skip (`shared_time_rejects_other_devices_writes.py`), and one a column that only chooses rows (`mutation_forms.rs`).

**Second fix.** Code that updated another table's row with its old values still looked like code that keeps a total. So did a skip by one function that wrote something else,
before the edit of another function, and a skip within a transaction. [The replaced rows](../replaced-rows.md) show all three.

**Open.** A row that the search does not find, as when the code computes its key in a large table, and a version that the arguments encode. A replay records no such row.

**Tests.** `silent_skip_overwrite_cases.py`, `unobserved_skip_overwrites.py`, `function_keeps_old_values_overwrites.py` and `hidden_skip_cases.py`.
`computed_key_hides_skip_overwrites.py` and `uncounted_version_overwrites.py` are expected to fail.
