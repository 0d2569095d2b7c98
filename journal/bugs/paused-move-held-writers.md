# A paused move held the key's writers

An independent test, by a model, found it. They waited without a limit.

**Cause.** The session with the key's lock was blocked in sending rows, which no timeout ends.

**Fix.** A second session holds the lock and reads no rows, so its idle timeout applies.

**Cost.** One more connection. A last round of over 5 s repeats the comparison.

**Tests.** `paused_command_holds_writers_of_key.py`.
