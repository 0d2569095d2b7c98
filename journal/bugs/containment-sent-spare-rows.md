# A public list with `@>` sent spare rows

Found by the independent test of access, by a model.

**How it showed.** A public `LIMIT 3` list with `tags @> :auth_tags` stored 28 rows.

**Cause.** Any array operator beside a claim counted as a restriction, but every array contains the empty one.

**Fix.** Containment restricts only if the contained side is a constructed array, as in the access check.

**Cost.** Such a list is not refilled offline, unless it has `-- spare rows:`.

**Tests.** `containment_sends_spare_rows.py`.
