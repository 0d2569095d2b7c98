# A skip within a transaction permitted an overwrite

An independent test of 0.4.0, by a model, found it.

**How it showed.** Of two edits in one transaction under `-- rows: any`, the first is skipped and the second overwrites another writer,
unreported. The statement names its row by the key and has an equality guard, so it is none of the forms in docs/known-issues.md.

**Cause.** `muster.describe_skipped_write` (crates/postgres/src/procedures/skipped_rows.sql) records the skip after the whole write, and
`muster.run_transaction` (transactions.sql) does not test it between calls.

**Fix.** A transaction is rejected if a call skips a row whose version a later call compares.

**Cost.** Its other calls are rejected with it.

**Test.** `skip_within_transaction_overwrites.py`
