# A result stays current while the device's disk stalls

**Found by** a model that ran the fault matrix on an overloaded machine. In two runs the checker reported `current` results that were over 5 s old.

**How it shows.** While an fsync of `muster device` does not return, a list keeps a reassigned row and stays `current`. 5416902 does the same.
The two runs kept no logs, so it is not proven that a stalled disk caused them. The web and Kotlin SDKs were not tried.

**Cause.** The thread that writes the store also expires the results, and `Subscription::get_result` returns the last one that it published.

**Fix.** After each call, the device gives the driver the deadline of every `current` result. The driver waits for the
device's thread only until the first deadline, and then publishes a `stale` copy itself (`client/src/expiry.rs`). This
covers the Rust and Kotlin SDKs and `muster device`. A browser's tab already had such a timer.

A timer alone was not enough. The stalled call computes its results with the time at which it started, so they would be
`current` again, and the driver therefore checks every output. It also restores `current` if a confirmation arrives
before the device has noticed the deadline, because the device then sees no change to publish.

**Regressions.** Runs of `workloads/faults/overload.toml` found two. A restored result had the position of its last
notification, which the checker reported as a step back. And a result that expired inside the device without a notification
left the driver's list, so it stayed `stale` after the next confirmation. The device now lists every result that it has last
published as `current`, with its newest position.

**A later result's time.** One overloaded run of the simulator had 135 `stale` large sets that lacked a change from before their
`confirmed_at_ms`. One call can publish several results of a query: a step stores up to eight confirmations of a set. If the call
returned after the last one's deadline, the driver marked all of them `stale` with the last one's time. Each result now carries its own
expiration, and only a query's last result gets the newer one. This was found by reading, after the node's times, the set tracker's
reports and the device's clock had been ruled out. The run's logs are lost, so it is not proven that this was their only cause.

**Cost.** Two more evaluations of each query's status per call. No time was measured.

**Tests.** `stalled_disk_keeps_result_current.py`, `a_restored_result_has_the_position_of_the_checkpoint_that_confirmed_it`,
`each_result_of_a_slow_step_expires_by_the_time_of_its_rows`
and `a_result_that_has_expired_without_a_notification_keeps_its_expiration`.
