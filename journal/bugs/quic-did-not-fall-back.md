# A device never synchronized if UDP was lost after each QUIC handshake

**Found by** the independent test of the transports, by a model, by reading.

**Cause.** The device fell back only if TCP connected first, and the handshake won every race.

**Fix.** After two consecutive QUIC connections have ended in silence, the device uses TCP for 10 minutes. One is not
enough, because any outage ends one.

**Cost.** Such a path takes about 15 s at first, and one more timeout every 10 minutes if the device reconnects.

**Limit.** If only the device's datagrams are lost, the node's keep arriving for a while, so each connection lasts
longer. An idle device had not fallen back after 90 s.
`an_idle_device_replaces_a_connection_that_loses_only_upstream_traffic` is expected to fail. It shows on a simulated
clock that unanswered heartbeats end no connection. With real QUIC, a stall of a busy machine could cause the fallback.

**Test.** `quic_falls_back_if_udp_is_lost_after_every_handshake`.

A related lead was no bug: `last_error` names an expired certificate, a wrong name and an unknown issuer.
`last_error_names_an_untrusted_certificate` checks the last on all three transports.
