# Undoing a follow-up erased a resolution

Found by an independent test of the example app, by a model.

**How it showed.** Undo on a follow-up's message replaced the text of the form that had been opened since.

**Cause.** A job had one draft for its actions, and Undo set it.

**Fix.** `restoreActionDraft` gives the follow-up its own form if that draft is in use.

**Cost.** None.

**Test.** `unsaved-input.spec.ts`, "undoing a follow-up...".
