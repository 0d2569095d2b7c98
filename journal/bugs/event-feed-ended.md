# The Rust SDK's event feed ended, and later rejections were not in it

**Found by** a model that compared the manual's caveats with the promises.

**Symptom.** After 65,536 unread events, the feed ended with an error. An application that takes its rejections from the
feed got no further one until it opened the store again. Kotlin's flows read the same feed.

**Cause.** The feed was a bounded channel, which was closed when it was full.

**Fix.** A full feed is merged (`client/src/events.rs`). Rejections, withdrawals and replays all stay. Notifications
become one, whose `previous` is the last result that the reader has. Of the other events, the last of each kind stays.

**Rejected.** An unbounded channel keeps every past result in memory. Waiting for the reader stops the device. One error
followed by further events ends the usual `while let Ok(event)` loop.

**Cost.** Such a reader misses `WriteSaved` and `Checkpoint` events without an error. A feed that is never read keeps one
event per rejection in memory.

**Test.** `a_reader_that_is_far_behind_gets_every_rejection_and_the_newest_state`. It fails if a full feed takes no further event.
