# The Wicklow app lost typed text

Found by a model that used the application in a browser.

**How it showed.** After one card of rejected work was dismissed and another was saved as a note, Undo returned the
second, and the first was gone. A resolution that was being typed when its job was reassigned could not be reached after
a reload. A rejected close omitted its outcome.

**Cause.** Saving a note replaced the one dismissal that can be undone. Drafts were shown only with their job.

**Fix.** Saving acknowledges its own rejections, and Undo names the dismissal that it undoes. A draft remembers its job,
and the job list links to the drafts whose job has left, which can be saved as notes.

**No bug.** A later test saw Undo restore a deleted note without an edit that the office had made meanwhile. `delete_note` has no
revision guard by design, so the deletion removed that edit. Undo is a new note with the text that the tablet showed.

**A second round,** also by a model, found five more.

| Symptom | Cause | Rule now |
|---|---|---|
| Cancel deleted a typed resolution, and was the only button left after a reassignment | No form asked | Every button that deletes typed text asks. A refused form offers to save its text as a note |
| 123456.78 was saved as 123 | The input left with its job in the middle of the typing, as it did on a hold or a deleted step | A step stays mounted while it has a draft. So does an open job of the closed list |
| A draft lost "Visible to the customer" | Three forms turned a text into a note with the default | Each carries the flag and shows it |
| `1,5` was saved as 15 | Chromium's `type="number"` drops the comma key | A text input accepts both separators, and refuses `1,500`, which has two meanings |
| A part showed its unit price as if it were the total | It had no label | The line has the exact total, and the labelled unit price |

**Cost.** None.

**Tests.** The first two tests of `recovery.spec.ts`; `typed-text.spec.ts`; `a rejected close does not return the job`.
