# A clock literal froze a re-executed query

**Found by** an independent test, by a model.

**How it showed.** An expired offer stayed in a `current` list.

**Cause.** Only functions and SQL's time keywords counted as reading the clock.

**Fix.** So does each conversion of a text to a type that is not proven free of times, and each such literal in a text body.

**Cost.** A query such as `(data ->> 'day')::date` runs again each minute.

**Test.** `clock_literal_freezes_view.py`.
