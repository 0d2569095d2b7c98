# A slow WebSocket message was said to look like a dead connection

Found by the check of the manual against the promises, by a model.

**How it showed.** Only as a caveat. No run has failed.

**Cause.** A browser reports whole messages, and the device waits at most 20 s for one. But a node sends large data in
pieces that follow the measured rate, down to 1 kB, and a transfer resumes on the next connection.

**Fix.** None was needed. A link that suddenly slows can cost a reconnect, and the caveat now says that.

**Cost.** None: nothing was changed.

**Tests.** `a list that takes over 20 s arrives after a fast link has become slow`.
