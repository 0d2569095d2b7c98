# The reproducers' harness took its directory's name for an error

**Found by** a model that repeated the reproducers of stalls and locks.

**How it showed.** One script stopped with `muster dev failed`, although that had started.

**Cause.** The harness searches the output for `rror`, and the output names the temporary directory. That was `reproducer` with a
random suffix, here `rorpj2kd`. About one script in 45,000 gets such a name.

**Fix.** The search ignores the directory, and an underscore precedes the suffix. It has no test of its own, and no cost.
