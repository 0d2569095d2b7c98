# A binding blocked a valid write, or missed a change

Found by the independent test of writes, by a model.

**How it showed.** An upsert waited for ever after its table got a column whose name the statement used for another
table, and so did a `CALL` after an unrelated overload. Both worked in 5416902. A renamed column of `archive.tickets`
resolved to `public.tickets` unnoticed.

**Cause.** `pg_depend` lists every column of `excluded`. Every overload with as many arguments counted as a rival. A
column's name lacked its schema.

**Fix.** Only columns for which the parse tree needs a privilege count. An overload is no rival of a procedure with
exactly the arguments' types. Two tables of one name are qualified.

**Cost.** None.

**Tests.** `added_column_blocks_upsert.py`; `overloaded_procedure_blocks_call.py`;
`renamed_column_of_same_named_table_deletes_rows.py`.
