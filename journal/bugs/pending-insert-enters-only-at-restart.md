# A pending insert enters a changed query only at a restart

**Found by** the independent test of the device's fixes, by a model. The script holds on 5416902.

**Symptom.** An update turns a composed query into a join while an insert is blocked. The `current` join lacks the insert
and awaits confirmation. A restart shows it.

**Cause.** The join refuses the row, because only an old image has its hashed partner. It stored that refusal while the earlier version was still shown, and so
under the record of that version, whose rows the switch then deleted. Any row that a new version retained in its first result was lost in the same way.
The first guess, that the row was not decided again, was wrong.

**Fix.** A membership's retained rows are stored under its own record.

**Cost.** None expected: the same rows are written.

**Test.** `pending_insert_enters_only_at_restart.py`.
