# An earlier clock hid an unseen version

An independent test, by a model, found it. After a failover to a server whose clock was a minute behind, a device's second edit overwrote the office's.
So it did after the clock of one server was set back.

**Cause.** A version counts as seen if its commit time precedes the time of the device's position, and the two came from different clocks.

**Fix.** The first clock mark of an epoch reads the commit times since the last mark, and moves every position's time before the earliest. So does
a mark that finds a position's time in the future. An xid bound for each position was the alternative, but every comparison with that time, also those
of rejections and skips, would have needed it.

**Limits.** A clock that goes back and recovers within one epoch, while no node runs, is not noticed.

**Cost.** One index probe per clock mark. After such a change, the versions of the skipped interval count as unseen. If over 200,000 transactions
follow the last mark, so do all since the server's start.

**Tests.** `earlier_clock_cases.py`.
