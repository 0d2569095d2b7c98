# The returned row of a WITH query is checked against its domains again

Found by an independent test, by a model. An old value under a `NOT VALID` constraint of a domain rejects the write as 23514, although the statement neither assigns nor returns that column. 0.4.0 applied it.

## Cause

[The row passes through a setting](returning-read-a-later-state.md) as text, and the cast back checks each column's domain.

## State

Open. Passing only the returned columns needs their present base types, which a mutation's function does not have. The change stays, because the bug that it fixed stored wrong values without a report.

Tests: `with_query_rechecks_domain_of_other_column.py`, which is expected to fail.
