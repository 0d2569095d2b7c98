# A list in ICU order exceeds its limit while edits are pending

**Found by** a model that compared the manual's caveats with the promises.

**Symptom.** A list ordered by ICU text showed 16 rows under `LIMIT 12`, and awaited confirmation.

**Cause.** A device has no ICU, so it only predicts where a written text sorts. It keeps such a row rather than cut one that may belong within the limit.

**Fix.** A member that only the prediction moves beyond the limit may not have made room, so no spare row enters for it.
The result then is incomplete, and awaits confirmation. The rule compares the row with its confirmed position, so it needs
no history and gives the same rows after a restart. A row that an exact sort value moves still makes room.

**Rejected.** Cutting the row by the prediction. Under a collation that keeps it within the limit, it would leave and return.

**Cost.** If the prediction is right, the next row enters only with the confirmation.

**Regression.** At first the rule also removed shown rows, such as an insert that had just been confirmed. The independent
test of this fix found that. A shown row now stays, and is stored as overflow.

**What stays impossible.** If an insert or another writer then adds a row within the limit, the list has one row too many. Either the edited row or
the last other one is beyond the limit, by a collation that the device lacks. Whichever it cuts can return with the verdict.
For the proof, take two collations that order the confirmed texts alike, and the written text before the last shown row in one and after it in the other. The
device gets the same ranks from both, and each requires the row that the other cuts. This covers only a device without the server's ICU version.
`collated_list_exceeds_limit_after_insert.py` requires that the written rows say that their ranks are unknown. A row of such a list that an exact sort value moves
beyond the limit also stays until its verdict.

**Tests.** `collated_list_exceeds_limit.py` and `collated_list_drops_accepted_insert.py`.
