# Ordinary forms of an insert got a new random key in a replay

**Found by** the independent test of the operator's tools, by a model. The confirmed edits of those rows were rejected.

**Cause.** The first key was supplied only for a column that the insert omits, and not with `DO NOTHING`.

**Fix.** It also replaces `DEFAULT` and a call of a UUID function, in any insert of one `VALUES` row.

**Cost.** None expected: the branch runs only in a replay.

**Test.** `replayed_insert_forms_get_new_random_key.py`.
