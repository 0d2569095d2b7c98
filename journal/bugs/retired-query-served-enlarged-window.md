# A retired query served an enlarged window

**Found by** an independent test, by a model.

**Symptom.** A connected device went on receiving the rows that the new version excludes.

**Cause.** The session recorded the id of the window, which no retirement names. By reading, a suspension ended no open subscription either.

**Fix.** It records the deployed query's id, and a suspension ends the session too.

**Cost.** None.

**Test.** `retired_query_serves_enlarged_window.py`.
