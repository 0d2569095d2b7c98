# A restore undid `muster retire`

**Found by** a later independent test of restores, by a model. A retired query delivered rows again.

**Cause.** Only the database recorded a retirement.

**Fix.** Nodes keep the retired definitions in their data directory. `muster revocations` lists them, and `muster
restore` retires them again.

**Tried.** Applying them unconditionally would reject the writes of an application that an operator has rolled back by a
restore, so the newest catalog is exempt.

**Cost.** The file has a second kind of entry.

**Test.** `restore_undoes_retirement.py`.
