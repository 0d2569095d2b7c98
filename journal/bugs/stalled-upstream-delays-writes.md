# A connection that stalls only towards the node delays writes for a minute

**Found by** a model that tested the transports.

**How it shows.** A proxy keeps forwarding the node's bytes, and drops the device's. A write then stayed pending for 60 s. The first
sighting took 74 s. Nothing is lost, and a list that falls behind becomes `stale`.

**Cause.** The device's timeout watches only what it receives. The node closes the connection after 60 s of silence. QUIC has
[its own check](quic-did-not-fall-back.md), but a proxy acknowledges TCP segments that it does not forward.

**First attempt.** It closed the connection when a confirmation proved that the node had not read a heartbeat for 10 s. The write then took
26 s. But 9 of the 200 simulated slow links lost a working connection, all with uplinks of 10 or 20 kbit/s, so it was taken back.

**Fix.** The timeout is 5 s plus 2 ms for each byte that may be ahead of the heartbeat. A device also sends a heartbeat at the first confirmation after
an unanswered request, and not only every 15 s. A node that stops reading because a device's pushes fill its queue has got many bytes, so that device stays.

**Test.** `stalled_upstream_delays_write.py`.

**Cost.** A heartbeat and its answer after a new subscription, or a push that is not answered before the next confirmation.
