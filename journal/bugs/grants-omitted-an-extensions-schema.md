# `muster grants` omitted the schema of a mutation's operator

Found by the independent test of the operator's tools, by a model.

**How it showed.** A write that compares a `citext` of the schema `extensions` waited for a manual grant.

**Cause.** A binding requires `USAGE` on the schema of each of its objects, and only those of tables and of queries'
functions were granted.

**Fix.** The schemas of the bound functions, operators and types are granted too.

**Cost.** None.

**Tests.** `grants_omit_schema_of_extension.py`.
