# A light device stayed current on a saturated host

**In the simulator. Found by** the checker, in one shard of T5 on c0d76979 and on 479790f9, which a model ran. `../scale-0.4.0.md` has an earlier case.

**How it showed.** P5 violations on a few devices of hosts that were 97% busy: results were `current` although they lacked a change from over 5 s before.
It repeated with 600 light devices of 500 writes each on 4 cores. Two large sets were `current` at two probes, 1.4 s apart. Their `stale` notification came 2.3 s after the first probe, with a time of confirmation 6.1 s before it. So their deadline was right, and had passed.

**Cause.** A full device runs each step on a blocking thread, and its driver [expires results meanwhile](stalled-disk-keeps-result-current.md). A light one runs the step inside the driver, on a runtime
that hundreds of devices share, so its notifications are late. `Subscription::get_result` expires a result without the driver, but the probe judged only the notifications.
An application that blocks the client's runtime gets late notifications too, and a right `get_result`.

**Fix.** A light device's probe also calls `get_result`, and names the results that it has expired. Full devices are judged as before. The saturated run was not repeated with the fix; two runs at 60% of 19 cores had no violation.

**Test.** `probe_excuses_only_the_results_whose_getter_has_expired_them`.
