# A restore undoes `muster retire`

**Found by** a later independent test of restores, by a model. A retired query delivered rows again.

**Cause.** Only the database records a retirement, and the file of `muster revocations` does not have it.

**Fix.** None was tried. The manual's procedure now repeats each retirement.

**Test.** `restore_undoes_retirement.py`, which is expected to fail.
