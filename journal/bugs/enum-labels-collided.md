# `muster generate` refused the enum labels `A+` and `A-`

**Found by** the independent test of the clients, by a model, by reading.

**Cause.** Both became `A` in Rust and Kotlin. The advice to rename one does not fit labels, which are data.

**Fix.** Only colliding labels change: their signs are spelled out, and if that is not enough, their bytes are appended.
A position as the suffix would have changed its meaning with `ADD VALUE ... BEFORE`.

**Cost.** None.

**Test.** `labels_that_differ_only_in_signs_or_case_get_distinct_names`.

A related lead was no bug. A mutation's argument has the type of its deployment, so `mutate` refuses a later label with
the list of known ones, and saves nothing. The next deployment's catalog accepts it
(`added_enum_label_needs_deployment.py`).
