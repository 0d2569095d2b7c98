# A trigger that varies repeats its trace for ever

A review of [the rule](../dependent-write-rule.md), by a model, found it before a release.

**What failed, and why.** P4, WR8: a valid write in doubt is decided, if its trigger assigns reviewers in rotation. It was on 0.4.0. The run
that commits must have the row counts of its trace (muster.run_unless_superseded in restore_rule.sql). The two take successive values of a
sequence, so they never fetch as many rows, and the write waits with 40001 for ever, with all later ones of its device. A trigger that
inserts into a table that is partitioned by the hash of a generated key fails the same test.

**Fix.** The counts may differ in a table of which neither run changes a row, if the run that commits reads none or the table has no newer
version. A write whose updates or deletions vary, or that varies its reads of a changed table or one of over 32 MB, is still repeated until two runs agree.

**Test.** `varying_trigger_repeats_trace_forever.py`
