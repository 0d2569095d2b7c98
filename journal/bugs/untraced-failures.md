# Failures that were seen and not traced

Found by the project's own checks, which a model ran. None has a cause, a fix or a test.

| Run | What it showed |
|---|---|
| `storm_faults.toml` on 4460ae7, at a load average of up to 480 on 32 cores | 40 of 500 devices missed the deadline. Its one ghost is probably `rejected-claim-left-a-ghost.md`. On a quiet machine, 0ad542b passed with 486,557 results. |
| A run with late verdicts on b9b0b7c, at a load average above 100 | 33 of 60 devices missed the deadline, with violations of P1 and P4 that may follow from that. |
| The independent record of writes, on b9b0b7c | A join that had just been subscribed again briefly lacked a pending insert. |
