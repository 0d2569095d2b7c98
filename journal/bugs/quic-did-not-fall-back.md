# A device never synchronized if UDP was lost after each QUIC handshake

**Found by** the independent test of the transports, by a model, by reading.

**Cause.** The device fell back only if TCP connected first, and the handshake won every race.

**Fix.** After two consecutive QUIC connections have ended in silence, the device uses TCP for 10 minutes. One is not
enough, because any outage ends one.

**Cost.** Such a path takes about 15 s at first, and one more timeout every 10 minutes if the device reconnects.

**Loss in one direction.** If only the device's datagrams were lost, the node's kept arriving until its timeout of 60 s,
and an idle device had not fallen back after 90 s. The device now closes a connection on which data arrives although its
own has had no QUIC acknowledgement for 10 s, and falls back at once. An idle device sends a heartbeat every 15 s.

**Rejected.** A timeout for unanswered heartbeats, which an earlier test on a simulated clock expected. A node stops
reading a connection while its queues are full, so every device of an overloaded node would have reconnected. QUIC
acknowledges data that the node has not read. That test now uses real QUIC, and also requires the fallback.

**Failed attempt.** Counting the received ACK frames. The node repeats its old ones in every packet. The check now watches
the estimate of the round trip, which only a new acknowledgement changes.

**Tests.** `quic_falls_back_if_udp_is_lost_after_every_handshake` and
`an_idle_device_replaces_a_connection_that_loses_only_upstream_traffic`.

A related lead was no bug: `last_error` names an expired certificate, a wrong name and an unknown issuer.
`last_error_names_an_untrusted_certificate` checks the last on all three transports.
