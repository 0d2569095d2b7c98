# A list in ICU order exceeds its limit while edits are pending

**Found by** a model that compared the manual's caveats with the promises.

**Symptom.** A list ordered by ICU text showed 16 rows under `LIMIT 12`, and awaited confirmation.

**Cause.** A device has no ICU, so it only predicts where a written text sorts. It keeps such a row rather than cut one that may belong within the limit.

**Open.** No fix was tried. Cutting the row on the prediction would make an edited row vanish and return whenever the prediction is wrong.

**Test.** `collated_list_exceeds_limit.py` is expected to fail.
