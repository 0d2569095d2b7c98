# A one-to-many left join sends an unused fallback

Found by the independent test of the access fixes, by a model.

**How it showed.** With `coalesce(pseudonym, legal_name)`, the store had the legal name of a member who has a pseudonym.

**Cause.** The part for unmatched rows evaluates the value for every parent, and it counted as selected.

**Fix.** The compiler simplifies that value with NULL for the child. The columns that remain need `-- inputs:`, unless the query
selects them by themselves. `child.quantity * parent.price` is NULL there, and needs nothing. A deployed query with such
columns is suspended until it is deployed with the annotation.

**Rejected.** Sending only the parents without a child. A device could then not show a parent whose last child it deletes offline.

**Cost.** More queries need the annotation.

**Tests.** `left_join_sends_unused_fallback.py`; `released_plans_fail_or_match.py` for the forms that continue.
