# Cancel deleted the steps of a follow-up without a title

Found by an independent test of the example app, by a model.

**How it showed.** Cancel asked nothing.

**Cause.** The form had its own test for typed text, which read only the title.

**Fix.** It uses `hasInput`, as the count and the list of drafts do.

**Cost.** None.

**Test.** `unsaved-input.spec.ts`, "Cancel asks before it deletes the steps...".
