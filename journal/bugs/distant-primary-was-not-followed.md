# A node did not follow a distant new primary

Found by the independent test of the core, by a model.

**How it showed.** A standby with a round trip of 140 ms was promoted while the old primary ran on. The node served
nothing a minute later.

**Cause.** The stream noticed the promotion, but its next search gave the other hosts only 250 ms after the deposed
primary had answered.

**Fix.** The connector remembers the newest timeline. The short wait applies only to a primary that has it; otherwise
the others get 3 s, as long as the stream's own probe.

**Cost.** While a host is silent, a command or a starting node waits 3 s for it.

**Tests.** `distant_primary_is_not_followed.py`.
