# A filter on a total admitted every edited row

**Found by** the independent test of clients, by a model. The fix of `unknown-totals-shown-as-known.md` had caused it.

**Symptom.** After one statement renamed five jobs, all five entered a list with `HAVING sum(quantity) > 100`.

**Cause.** While another part awaited confirmation, the totals of every pending row were predicted, and a filter keeps a row whose condition is uncertain.

**Fix.** Only a row that a write has admitted or relinked can lack partners. Such a row passes a filter only if it does with the partners that the device has.

**Cost.** Each update of a composed query with several parts visits their pending rows. After a write to a hashed table of its own part, every pending row still counts as relinked.

**Test.** `composed_filter_admits_unmatched_rows.py`.
