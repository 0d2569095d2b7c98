# A result stays current while the device's disk stalls

**Found by** a model that ran the fault matrix on an overloaded machine. In two runs the checker reported `current` results that were over 5 s old.

**How it shows.** While an fsync of `muster device` does not return, a list keeps a reassigned row and stays `current`. 5416902 does the same.
The two runs kept no logs, so it is not proven that a stalled disk caused them. The web and Kotlin SDKs were not tried.

**Cause.** The thread that writes the store also expires the results, and `Subscription::get_result` returns the last one that it published.

**Open.** No fix was tried. A published result would need its deadline, and the client a timer outside that thread.

**Test.** `stalled_disk_keeps_result_current.py` is expected to fail.
