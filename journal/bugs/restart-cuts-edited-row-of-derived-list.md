# A restart cuts an edited row from a derived list

**Found by** an independent test, by a model.

**How it shows.** An edited row that another writer had pushed beyond the `LIMIT` of a derived list left at a restart.

**Cause.** The opening replays the last result on the overlay's rows of the parent. For a large set these are only the written ones, so the row seemed to be within the limit.

**Fix.** Over a large set, the stored rows beyond the limit outlast the replay.

**Cost.** None.

**Test.** `restart_cuts_edited_row_of_derived_list.py`.
