# Errors get the wrong verdict

**Found by** the independent tests of the database and of access, each by a model. The failing default was found by the
outside check.

**How it showed.** A sequence of a trigger's table that was behind or too wide rejected valid writes, and so did a named
`DEFAULT` that violates its domain. A write waited for ever with an unparsable `ltree` or `hstore`, a NULL in an SQL function, or an
unknown enum label in JSON. German messages swapped waits and rejections. An error inside an `ASSERT` quoted a hidden value.

**Cause.** `muster.classify_error` looked only at the mutation's own tables, and at the English text. Any error in a `RAISE` or
`ASSERT` statement counted as the application's own.

**Fix.** `error_causes.sql` finds the cause. A duplicate is the sequence's fault if this write drew the value. Defaults and
input functions are run again, and their error is compared with the original in whatever language. A label or a table that existed at
the mutation's first deployment makes the write wait. `ASSERT` counts only with `P0004`, and `RAISE` only with a code that its source names.

**Option that was dropped.** Setting `lc_messages` needs a superuser.

**Limits.** PL/pgSQL cannot read an error's routine. So a translated policy violation is recognized by the quoted name of a
table with policies, and a translated `54000` by a long argument. Function bodies are matched as text.

**Cost.** The table `muster.schema_records`, and a few catalog scans for each failed write.

**Tests.** `push_verdicts.rs`, and the scripts `trigger_table_sequence`, `unparsable_extension_value`,
`invalid_value_waits`, `translated_error_messages` and `rejection_quotes_value_in_assert`.
