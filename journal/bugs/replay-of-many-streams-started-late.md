# The replay of a device that was opened often started late

**Found by** the independent test of the fixes of writes, by a model, as a lead.

**How it showed.** A device had been opened 32 times since the backup. For 30 s after the restore it was connected, and none of its writes was replayed.

**Cause.** Each opening starts a write stream, and a connection reported no stream before that of the last verified write. So each checkpoint revealed the loss of one more
stream, and the device reconnected. That took a second, because a node holds its first checkpoint for a backlog whose pushes could only fail.

**Fix.** During a replay, a connection also reports the 256 streams before. The loss ends at the last of them that the database has, as it did before.

**Wrong guess.** I first suspected the limit of 32 unanswered pushes. The number was a coincidence.

**Cost.** Up to 256 more streams in the `Hello` and the checkpoints of such a connection.

**Test.** `replay_of_many_streams_starts_late.py`.
