# A one-to-many left join sends an unused fallback

Found by the independent test of the access fixes, by a model.

**How it showed.** With `coalesce(pseudonym, legal_name)`, the store had the legal name of a member who has a pseudonym.

**Cause.** By reading: the part for unmatched rows evaluates the value for every parent, and it counts as selected.

**Fix.** None was tried. The parent's columns in such a value should need `-- inputs:`.

**Cost.** None.

**Tests.** `left_join_sends_unused_fallback.py` is expected to fail.
