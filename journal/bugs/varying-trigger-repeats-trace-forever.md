# A trigger that varies repeats its trace for ever

A review of [the rule](../dependent-write-rule.md), by a model, found it before a release.

**What failed, and why.** P4, WR8: a valid write in doubt is decided, if its trigger assigns reviewers in rotation. It was on 0.4.0. The run
that commits must have the row counts of its trace (muster.run_unless_superseded in restore_rule.sql). The two take successive values of a
sequence, so they never fetch as many rows, and the write waits with 40001 for ever, with all later ones of its device. A trigger that
inserts into a table that is partitioned by the hash of a generated key fails the same test.

**Open.** The run that commits cannot show which rows it has read. A table without any unseen version could be exempt from the comparison,
which was not tried. A declaration avoids the trace, except for a replay.

**Test.** `varying_trigger_repeats_trace_forever.py`
