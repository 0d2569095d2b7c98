# `muster restore` repeated a retirement that had been undone

**Found by** the independent test of the operator's tools, by a model. Confirmed and pending writes were rejected as
`definition_retired`. It was a regression from [keeping retirements through a restore](restore-undoes-retirement.md).

**Cause.** An entry of the file had no time, so it overrode a newer deployment in the backup.

**Fix.** The entry has the time of the last deployment. The command skips it, and says so, if the backup has deployed the
definition since. A deployment after the backup's last clock mark does not count, because the procedure repeats those.

The independent test of the core, by a model, then found that a restart before the declaration moved that mark past the repeated
deployments. The backup must now also have the file's last deployment (`restart_before_declaration_undoes_retirement.py`).

**Cost.** None expected: one statement per entry.

**Test.** `restore_repeats_undone_retirement.py`.
