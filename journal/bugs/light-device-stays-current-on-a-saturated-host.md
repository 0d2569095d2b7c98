# A light device stays current on a saturated host

**Open, probably in the simulator. Found by** the checker, in one shard of T5 on c0d76979, which a model ran. `../scale-0.4.0.md` has an earlier case. The cause is inferred; it was not reproduced.

**How it shows.** Five P5 violations, on one device at one moment: results were `current` although they lacked a change from over 5 s before. The device's host was 97% busy, and the run's times were invalid for that reason.
The log has no event of the SDK from 55.05 to 60.39 s, but four probes of the application. A checkpoint and the `stale` results then came together.
T5 on 479790f9 had nine more, on four devices of hosts that were as busy. The one log that was read has the same gap, from 64.8 to 69.8 s, with two probes in it.

**Cause.** A full device runs each step on a blocking thread, and its driver [expires results meanwhile](stalled-disk-keeps-result-current.md). A light one runs the step inside the driver (`Driver::run_device`), on a runtime
that 1,000 devices share. So a driver expires nothing during its own step, or while it waits for a worker that runs another device's, and the probe's task can run on a third. An application that blocks the runtime of a full
device could see the same; that was not tried.

**Fix.** None in the code. `plans/shard_overload.toml` spreads the reconnecting devices over twice the hosts, and has not been run in that form.

**Test.** None.
