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

**Cost.** None.

**Tests.** The first two tests of `recovery.spec.ts`; `a rejected close does not return the job`.
