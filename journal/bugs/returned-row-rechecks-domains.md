# The returned row of a WITH query is checked against its domains again

Found by an independent test, by a model. An old value under a `NOT VALID` constraint of a domain rejects the write as 23514, although the statement neither assigns nor returns that column. 0.4.0 applied it.

## Cause

[The row passes through a setting](returning-read-a-later-state.md) as text, and the cast back checks each column's domain.

## Fix

If the table has a column of a domain or a composite type, the parts run [combined as one statement](../with-clauses.md#combined-parts), which passes the row itself. Such a mutation is planned at each write.

Tests: `with_query_rechecks_domain_of_other_column.py`.
