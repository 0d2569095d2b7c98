# An unrelated write kept a row that had left a join

**Found by** the overlay's judge, when it required a twin for each row that stays. That had been too slow, because the judge searched before it tried the cheap reasons.
With those first, 12,000 histories took three core-minutes, and 24 failed.

**Cause and fix.** If the device did not know a link, any write to the linked table "might" bring the row back. These no longer do:

- a write to columns that the query does not read;
- the deletion of a partner, unless the condition can be true without it;
- the insert of a partner, to whose key no existing row refers;
- a write below a nested subquery whose direction can only exclude the root.

Four of the 24 were rejected inserts, which an unfinished change of mine kept as rows of unknown values. The judge now has a rule for that.

**Cost.** A retained row whose partner is unknown reads the log's rows of that table. It was not measured.

**Open.** 9 of the 24 shrunk histories still fail. In most, the write names a row that does not exist, or the device's own accepted write has removed the row and no membership has its values any more. Letting
the row leave without a proof would make it flicker where the write does bring it back.

**Tests.** The scripts `row_leaves_although_*`. `row_that_an_accepted_write_removes_leaves_although_another_witness_is_written` is expected to fail.
