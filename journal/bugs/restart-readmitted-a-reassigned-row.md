# A restart brought a reassigned row back into a list with a hashed subquery

**Found by** the independent test of clients, by a model. The fix of `count-ignores-own-write.md` had caused it.

**Cause.** The plan on the real tables refused the row, but that refusal was not stored. A restart takes a row without one for a shown row.

**Fix.** The refusal is stored.

**Cost.** None was measured. **Test.** `restart_readmits_reassigned_row.py`.
