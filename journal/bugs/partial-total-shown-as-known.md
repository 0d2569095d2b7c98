# A total of only the device's own row was shown as known

**Found by** the independent checker of recorded histories, by a model, in a run under faults: 2 minutes for 74.

**Cause.** The job was assigned after the query's position. A new task entered the joined part through an image of that job, and the part of the parents
did not have it. Only a parent marked its group as partial.

**Fix.** A pending row of a left join without a parent marks its group too.

**Cost.** None was measured. **Test.** `partial_total_shown_as_known.py`.

That run had 11,103 results, 2,692 of them with pending writes. Its other differences were all in `stale` lists that were reopened behind a verdict. I traced the rows
that had left five of them. Two lists were incomplete, and in three the row had a write that was rejected with `no_row`. "Rejections" in `docs/display-rules.md` covers both.
