# 1,000 closed queries evict the list that was used last

Found by an independent test, by a model. Offline, the list is `loading` two minutes after it was used.

## Cause

The store keeps 1,000 closed queries, and ranks those that one maintenance finds closed by their creation.

## Fix

They are ranked by their last checkpoint, also for an eviction on a full disk. A week of searches while typing can exceed 1,000, so the limit is 10,000, and the manual states it.
It cannot go, because each change of the open queries scans the stored ones. A use without a connection counts only from one maintenance to the next.

Tests: `many_closed_queries_evict_recent_list.py`.
