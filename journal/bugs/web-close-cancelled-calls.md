# `close()` cancelled calls in progress

Found by an independent test of the clients, by a model.

**How it showed.** `addAttachment` and an `async` `runTransaction` failed with `closed`.

**Cause.** `close` waited only for unanswered requests, and these calls have none between their steps.

**Fix.** It waits for the whole call.

**Cost.** `close` waits for the function of a transaction, so that function must not await `close`.

**Test.** `close_cancels_calls_in_progress.py`.
