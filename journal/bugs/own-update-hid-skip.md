# The device's own update hid a skip

Found by an independent test, by a model. The device pinned a note that the office had edited. Its first edit was silently skipped, and the second overwrote the office. 0.4.0 has it.

**Cause.** The pin's version was unchecked, and such a version counted as seen both for the evidence of a skip and after a possible one.

**Fix.** A kept value shows a skip on an unchecked version too. After a possible skip, the same code's change of such a version is [probed](../replaced-rows.md).

**Test.** `own_update_hides_skip_cases.py`
