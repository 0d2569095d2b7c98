# 1,000 closed queries evict the list that was used last

Found by an independent test, by a model. Offline, the list is `loading` two minutes after it was used.

## Cause

The store keeps 1,000 closed queries, and ranks those that one maintenance finds closed by their creation.

## State

Open. Not attempted. The store must record when a query was last open.

Tests: `many_closed_queries_evict_recent_list.py`, which is expected to fail.
