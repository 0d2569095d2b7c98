# A reopened list showed an upserted row twice

**Found by** the independent test of the core, by a model. 5416902 has it too.

**Symptom.** While its list was closed, a row was inserted and confirmed, and then upserted by a unique column. Reopened offline, the list had it twice. Updates and deletions without a key missed the row too.

**Cause.** With no open query behind it, the insert had left the overlay's log, so the later statement stored no image of its row. Reopening looked for further targets only in the list's membership.

**Fix.** It also looks at the rows of the decided writes after the list's watermark, and replays an accepted insert that no membership has.

**Cost.** One pass over those writes when a list is opened.

**Test.** `reopened_list_shows_upserted_row_twice.py`.
