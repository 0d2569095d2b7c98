# A query above a limit recovered only after a minute

Found by a model's script for the promise that queries settle within 30 s.

**How it showed.** A count still had the status `error` 30 s after its rows had fallen below `view_row_count_max`.

**Cause.** The node told the device to retry after 60 s.

**Fix.** It now says 15 s, which is the device's own longest backoff.

**Cost.** A query that stays too large is fetched four times as often, within its owner's share of slow statements.

**Test.** `failed_query_recovers_late.py`.
