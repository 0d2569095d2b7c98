# A queued edit overwrote after a rejection

An independent test of 0.4.0, by a model, found it.

**How it showed.** The device showed its first edit as revision 2, and the office had meanwhile stored a revision 2 of its own. The application submitted a
second edit that expected the shown revision. The device read the rejection of the first edit while that request was on its way, and the second overwrote the office's text.

**Cause.** A write's basis was the device's state when it handled the request, and not what the application had been shown.

**Fix.** `WriteBasis` names a state of the device: its verdicts, its newest checkpoint and its oldest result. Each driver hands it on with the outputs, and each write
hands it back. The device stores the older of that and its own, and with it the write's dependencies on the rejections in between.

| Option | Result |
|---|---|
| Serve waiting requests before the network | It only narrows the window. |
| A rejection counts as unseen until it is acknowledged, or for some time | It rejects the immediate retry of a program that follows the manual. |
| The oldest result that any subscription has last returned | A subscription that is never read again would put every later write in doubt. |
| The state before the first unread change of rows, where reading a later one counts for all | Chosen for Rust, Kotlin and Swift. JavaScript gets all results in one task, so it needs no such log. |

**What remains.** A version that the application keeps after it has got a newer result, as in an open form or in another task, is its own. `muster device` cannot know what its
reader has read, so it takes what it has printed, unless the request has a `watermark`. If only a checkpoint and no verdict was unshown, the write's guard counts as unshown
only until the store is opened again. That concerns a version that a declared trigger raises and the application counts itself.

**Cost.** One pass over the open queries per step. A write that follows an unshown rejection reads the mutations since that one again.

**Tests.** `queued_edit_overwrites_after_rejection.py`, `write_rests_on_a_rejection_that_was_stored_while_its_request_was_on_its_way`,
`edit_rests_on_the_last_result_that_the_application_has_read`, `basis.spec.ts`, and `testEditOfOldResult` in Kotlin and Swift.
