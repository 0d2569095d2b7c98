# A generated getter returned another column after an application update

**Found by** the independent test of the clients, which opened an old store offline with new generated code.

**Symptom.** The new version selected `title` before `id`. `id()` returned the row's `site_id`, and a delete by that
value removed another row on the server. Kotlin's getters threw for a column that the stored rows lacked.

**Cause.** A query shows its old rows until the new ones are confirmed. The Rust getter applied the new position to the
old columns. Kotlin searched by name, but treated a missing column as a programming error, and ignored the type.

**Fix.** Both getters name the column and the family of its type, and give `Unknown` if the result has no such column.
The integer types are one family, so an `id` that was widened stays readable. Kotlin also gives `Unknown` for a NULL or
an integer that only the other version of the column allows.

**Cost.** Generated Rust code of 5416902 no longer compiles, and must be generated again: its positions are the bug. A
getter searches the columns instead of indexing them, which was not measured.

**Tests.** `rust_getter_reads_other_column_after_update.py`, `kotlin_rows_keep_old_columns_after_update.py`,
`a_getter_finds_its_column_by_name_and_type`.
