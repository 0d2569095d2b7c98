# Pushes name their epoch

## Problem

A write is rejected and reported. The database is restored to before the rejection. A second copy of the push, sent
before the report and delayed in a socket or in a node's queue, then runs and is accepted. The simulation reached
this in 13 of 100,000 histories. `h13_a_push_that_arrives_after_the_restore_does_not_apply_a_rejected_write` reproduces
it with real processes, by sending a recorded first flight to the restored database.

## Options

| Option | Result |
|---|---|
| The node stamps a push with its epoch on arrival | Misses a frame that arrives late, such as one in the socket of a paused node |
| Fence only epochs that lost released commits | A restored data directory looks like crash recovery. A node that resumes proves only that its own prefix survived |
| Push only after the first checkpoint | A round trip for every reconnect, and that checkpoint waits for the backlog |
| Learn a new epoch only from checkpoints | An idle connection gets none, so every session would need one at each failover |
| **The push names an epoch, and a refusal names the current one** | Chosen. A round trip only in the first push after an epoch change that the device has not seen |

A database connection cannot outlive its epoch, so comparing with the connection's epoch fences the transaction
without any SQL.

## The race that the refusal adds

A refusal can overtake checkpoints of the older epoch, since pushes and the change stream use different database
connections. The device would push a write in the new epoch, and then report its rejection from the old one: the same
fault again. So between a refusal and the first checkpoint of its epoch, a checkpoint with rejections ends the
connection. The next connection's first checkpoint follows a new barrier, so it cannot be of the older epoch.
