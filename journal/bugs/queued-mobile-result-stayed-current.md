# A queued result of Kotlin or Swift stayed current

**Found by** reading.

**How it showed.** A collector that was slow, or whose thread was blocked, got a result as `Current` after its bound had passed or the connection had ended.

**Cause.** The status was read when the result was taken from the core. The result then waited in a channel or stream of the SDK.

**Fix.** A current result carries its deadline, and the SDK asks the core for its status as it hands it to the application (`sdks/mobile/src/subscriptions.rs`).
Rows that are still the newest have the subscription's status, and older ones expire at their own deadline.

**Cost.** One call into the core for each current result.

**Limit.** A result is an immutable value, so one that the application keeps, as in a `StateFlow`, changes only when its collector runs again.

**Tests.** "a result that has waited for its collector is not current" in Kotlin, and the same for a stream's consumer in Swift. Both end the connection; neither waits for a deadline.
