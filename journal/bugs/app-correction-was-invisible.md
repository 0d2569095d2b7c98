# The buttons of a correction were invisible, and a reload ended it

Found by an independent test of the example app, by a model.

**How it showed.** Correct, Save reading and Cancel were transparent. After a reload, a typed correction met "This step
cannot take a reading now".

**Cause.** The checkbox's style applied to every button of a step. That a draft was a correction was state of the
component.

**Fix.** The style selects the checkbox's role. The state is stored beside the draft, and a job does not close while a
correction is open.

**Cost.** None.

**Test.** `unsaved-input.spec.ts`, "a correction has readable buttons...", which checks the colour and the clipping.
