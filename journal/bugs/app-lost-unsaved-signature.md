# The example app lost a signature that was not yet saved

Found by an independent test of the example app, by a model.

**How it showed.** Another screen, a reload, Cancel or closing the job erased a drawn signature without a question.

**Cause.** Its only copy was the canvas.

**Fix.** The name and the strokes are a draft, like typed text. Once its job has left the list, it is saved from the
drafts. Cancel asks.

**Cost.** One write to IndexedDB for each stroke.

**Test.** `unsaved-input.spec.ts`, "a signature survives another screen...".
