# An undone claim stayed in a derived list

**Found by** an independent test, by a model.

**How it showed.** The parent kept another user's job for an earlier write. A claim brought it into the derived list, and the undo left it there.

**Cause.** A derived list recorded the retained rows that a write releases, and not those that it adds.

**Fix.** It records both.

**Test.** `undone_claim_stays_in_derived_list.py`.
