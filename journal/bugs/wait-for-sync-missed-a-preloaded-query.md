# `waitForSync` missed the end of a preloaded query

An independent test, by a model, found it.

**How it showed.** On a quiet server, the call of the Kotlin, Swift and Rust SDKs never returned if a preloaded query failed, or ended its
scan in the background.

**Cause.** The wait read the status again only after an event, and a query without a subscriber has none.

**Fix.** The device counts the times that its last requested query was confirmed, and the dispatcher wakes the waits when that count
changes.

**Cost.** Each input reads the status of the requested queries once more.

**Test.** `waiting_for_sync_ends_when_a_preloaded_query_fails`
