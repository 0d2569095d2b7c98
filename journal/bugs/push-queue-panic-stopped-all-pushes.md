# A panic in the push queue would have stopped all pushes

**Found by** a model's review of the code. No input is known that causes such a panic.

**Cause.** Nobody polled the workers' tasks, and a panic poisoned the queue's mutex. Every later push on the node would have panicked, while the node stayed ready.

**Fix.** One dispatcher starts the transactions and polls their tasks. After a panic it drops the queue, so that each push is answered with `Retry`, and starts again.
A debug build checks the queue's invariants after each change.

**Cost.** None was measured.

**Test.** The queue's tests and the deterministic simulation run the checks. `pushes_are_retried_and_apply_once_after_a_panic_of_the_queue` causes the panic with a test fault.
