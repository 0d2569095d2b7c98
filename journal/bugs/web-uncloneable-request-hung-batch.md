# A reactive array made all calls of its task hang

Found by an independent test of the clients, by a model.

**How it showed.** With a `Proxy` array in `prefetchAttachments`, a `mutate` of the same task and `close()` never
settled. As `urls`, it hung `Client.open`.

**Cause.** `postMessage` threw `DataCloneError` after the whole batch had been marked as sent. The start of a worker
ignored the same error.

**Fix.** Both arrays are copied. A batch that cannot be cloned is sent request by request, and the one at fault fails
with `invalid_request`. Options that cannot be cloned fail the opening.

**Cost.** None.

**Test.** `web_reactive_array_hangs_calls.py`.
