# A paused shard delayed the files of another

**Found by** an independent test, by a model.

**How it showed.** A stored file of 1 kB took 110 s.

**Cause.** Each request for a missing file waited 5 s for the other shard, and those filled the device's window.

**Fix.** After a timeout, one statement in 10 s goes to that shard, and the others fail at once.

**Cost.** Its files are available up to 10 s after it answers again.

**Test.** `paused_shard_delays_attachment_of_other_shard.py`.
