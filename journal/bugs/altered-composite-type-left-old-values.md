# An altered composite type left old values current

Found by the independent tests of the database and of operations, by a model.

**How it showed.** After `ALTER TYPE ... DROP ATTRIBUTE`, a list kept `(Quay,4711,Arklow)`.

**Cause.** A table's version covered its columns' own types and the functions, but nothing inside a type.

**Fix.** Such a value reaches a device only through a delegated call. The version of a table with calls now also covers
the application's composite types, enums, domains, collations, operators and casts.

A collation that is created again changes the version of every table, because sorting by it needs no call. That
alone changed nothing: a prepared statement kept the old collation, so those with an application's collation are not cached. The
first version hashed the `xmin` of each collation, so an update without effect also fetched every view again.

**Cost.** A change to any of those makes nodes fetch the views of every table with a delegated call again.

**Tests.** `altered_composite_type_leaves_wrong_result.py`; `recreated_collation_reorders_list.py`.
