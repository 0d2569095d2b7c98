# `useAttachment` kept its URL after signing out

Found by a review of the code, by a model.

**How it showed.** A mounted photo stayed on the screen while the rows were hidden.

**Cause.** The end of the client changed only the hook's `state`.

**Fix.** The hook follows whether the store is hidden, by signing out or by its deletion, and then revokes the URL.

**Cost.** None.

**Test.** `attachments.spec.ts`, "a photo survives a kill of the browser...".
