# A row with a generated key was shown twice

**Found by** the independent test of offline use, by a model. The journal already had the flicker of a statement that misses a later row.

**Symptom.** Two offline upserts of one day's hours gave two rows, and their sum, once only the first was confirmed.

**Cause.** A statement without a primary key is resolved into writes on the rows that the device had. The second upsert so wrote the first one's
placeholder, which outlived its insert, and never reached the real row. For the same reason no such statement applied to a row that another writer added.

**Fix.** When a membership brings in a row, each pending statement whose condition it passes gets an image of it, and is resolved again. A restart repeats
that, so nothing is stored. A placeholder whose insert is confirmed leaves, unless the real row was not found and cannot be a member.

**Open.** A table that has a large set gets no later targets, because the device loads a set's entry only when a write is made. Such a statement also does not search a
set, and cannot test a column that no list selects. A function call shows nothing. The result awaits confirmation in each case.

**Cost.** A checkpoint tests its changed rows against the pending statements of this kind, and rebuilds the log's indexes if one matches.

**Tests.** `generated_key_duplicate.py` and `statement_reaches_later_rows.py`.

## A predicted key made the confirmed row vanish

An insert whose key is copied from another row, or computed from `now()`, has a temporary row id, and shows a known or predicted key. Its row
then had the same sort key as the confirmed one. The checkpoint added the confirmed row, and removing the pending one removed that, until a restart. 0.3.0 has the bug too.

The row of a temporary id now always has that id in its key. Making the key's columns unknown would have fixed it too, but a row with the key `current_date` would then
enter no list of today. `inserted_row_with_copied_key_vanishes.py` is the test.

## A newer list disproved the temporary row

**Found by** the independent record, by a model. An accepted insert left a held list at the rejection of any other write, and a closed list that reopened beside a newer one.

**Cause.** A complete list that reflects the insert has the row under its real key. It so lacks the temporary id, which counted as a proof that the row does not match. The
overlay's random histories have no generated keys, so no sweep could find that.

**Fix.** No membership excludes a row whose insert the judged query lacks, if its key is unknown.

**Cost.** If another writer has since deleted the real row, the lagging list shows it until its own checkpoint. `accepted_insert_leaves_lagging_list.py` is the test.
