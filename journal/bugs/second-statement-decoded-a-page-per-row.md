# A second statement without a key blocked the device for 20 s

**Found by** `restart_hides_statements_on_set.py`, whose `mutate` got no reply within 30 s on a busy machine.

**Symptom.** With one pending statement on 50,001 rows of a large set, saving another took 20 to 27 s in a debug build.

**Cause.** The statement reads each row that the earlier one has written, in the order of the encoded keys. That is not
the order of the set's pages, and a set keeps one decoded page. So a page was decoded and verified for nearly every row.

**Fix.** The rows are read by page. The call took 1.2 s in one run.

**Cost.** One more sort of the candidate keys.

**Test.** The same script, unchanged. No test checks the time.
