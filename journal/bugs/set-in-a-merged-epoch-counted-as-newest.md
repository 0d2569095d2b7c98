# A large set from an abandoned epoch counted as the newest data

**Found by** the deterministic simulation, seed 69001715.

**Symptom.** After two failovers, a derived list showed a row again that a newer list had disproved.

**Cause.** An epoch got its ordinals when its first membership was stored. The lists' checkpoints of one epoch were merged into those of a later one,
so a set that was then confirmed in the earlier epoch got the highest ordinal.

**Fix.** A merged checkpoint's epoch gets its ordinals too.

**Cost.** None expected: it happens once per epoch.

**Test.** That seed, in `promises_hold_in_rare_histories`.
