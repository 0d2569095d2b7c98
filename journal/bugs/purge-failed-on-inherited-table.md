# `purge` failed on an inherited table

An independent test, by a model, found it. It ended with 42P16 each time.

**Cause.** The child inherited the parent's constraint.

**Fix.** The constraint is `NO INHERIT`.

**Cost.** None.

**Tests.** `purge_fails_on_inherited_table.py`.
