# Firefox reconnected up to a minute after an outage

**Found by** the independent test of the clients, by a model.

**Symptom.** After 85 s of refused connections, a list was `current` 42 s after the network's return. P4 allows 30 s.

**Cause.** Firefox delays a WebSocket to a host, port and path that has failed, by 1.5 times the last delay and up to 60 s.

**Fix.** The worker follows that delay, and meanwhile dials a new path below the URL's own (`reconnect-delays.ts`). It still dials the URL itself whenever the delay has passed, so a proxy
that routes only the exact path keeps working, with a delay of up to 60 s.

**Failed attempt.** A new query string does not avoid the delay.

**Cost.** A proxy must forward the paths below a node's URL for a prompt reconnect.

**Test.** `firefox_reconnects_late_after_outage.py`.
