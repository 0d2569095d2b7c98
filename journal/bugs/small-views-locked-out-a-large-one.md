# Small views locked out a large one

**Found by** a model that ran `overload.toml` after its writes had become fast enough.

**How it showed.** All writes were committed, but 64 devices kept a `stale` list of 4,000 rows after their partition had been reset.
In two other runs, 6 devices did not settle and one did not finish its first sync. Their logs were not kept, so the same cause is only likely.

**Cause.** The workload's views take 75 to 83 MB, within the quarter that subscribed views may add to the budget of 64 MB. A view
above 1 MB was loaded only while the total was below the budget, so one that was lost never returned. 5416902 has this rule too.

**Fix.** Small views no longer count against that limit. Large ones together still stay within the budget, and leave 3% of it free
below the limit of all subscribed views. Unused versions are released before a large view fails.

**Cost.** A visit of each view when a large one is at a limit. The limit of the total is unchanged.

**Test.** `small_views_above_the_budget_leave_room_for_a_large_one`.
