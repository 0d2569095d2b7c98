# The example app said "All work sent" while it saved a photo

Found by an independent test of the example app, by a model.

**How it showed.** A photo of 4.7 MB was lost when the app was closed 2 s after choosing it.

**Cause.** The app counted a photo only after `addAttachment` and its write.

**Fix.** The sync panel and the job show the pictures that are being saved. Meanwhile the browser asks before the page
closes, and signing out is refused. A kill of the browser still loses such a photo, which was never shown as saved.

**Cost.** None.

**Test.** `unsaved-input.spec.ts`, "photos that are being saved...".
