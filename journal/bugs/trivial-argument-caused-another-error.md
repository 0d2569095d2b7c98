# An error of one argument waited, because a harmless one was replaced first

Found by an independent test, by a model. A text of 12 kB for an indexed column waited for ever if its row had a foreign key. So did a self-intersecting polygon in a PostGIS trigger (`invalid_polygon_in_trigger_waits.py`).

## Cause

The search for the failing argument kept each substitute with which the error recurred. A 0 in the foreign key, or a text that is no polygon, then failed every later attempt.

## Fix

Each argument is first replaced alone. A row or an index entry that is too large is rejected without a search. The polygon's script needs PostGIS, so it is not in the repository. Cost: a write that does wait with such a code runs up to twice the attempts.

Tests: `long_indexed_text_waits.py`, and `write_error_cases.py`.
