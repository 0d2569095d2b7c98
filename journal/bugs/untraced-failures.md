# Failures that were seen and not traced

Found by the project's own checks, which a model ran. None has a cause, a fix or a test.

| Run | What it showed |
|---|---|
| `storm_faults.toml` on 4460ae7, at a load average of up to 480 on 32 cores | 40 of 500 devices missed the deadline. Its one ghost is probably `rejected-claim-left-a-ghost.md`. On a quiet machine, 0ad542b passed with 486,557 results. |
| A run with late verdicts on b9b0b7c, at a load average above 100 | 33 of 60 devices missed the deadline, with violations of P1 and P4 that may follow from that. |
| The independent record of writes, on b9b0b7c | A join that had just been subscribed again briefly lacked a pending insert. |
| `overload.toml` shortly before 10302c4, at a load average of up to 135 | All 130 devices settled in 24 s, but 820 of 210,626 results had violations. 651 were of P5: in the one that was examined, a result became `current` again at its old position after a newer checkpoint. 166 were ghosts or other violations of P2, and 3 were of P1. |
| `overload.toml` on c6d3126 | One device's large set stayed `stale` during its first sync, for the 110 s until the run was stopped. The client's `expiry.rs` is the likely cause of this and of those violations of P5. |
| The whole promise check | It finds no violation, but fails because no write ran as a set-based statement. A `--quick` run has none either, and does not require one. |
