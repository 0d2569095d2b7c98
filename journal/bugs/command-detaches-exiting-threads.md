# A command can end with a segmentation fault

Found by CI: `muster check` died once without output, in a test that expected its status 1. The kernel's log placed the fault in glibc's `pthread_detach`, on the main thread.

## Cause

`Runtime::shutdown_background` tells the workers to exit, and drops their handles, which detaches them. `pthread_detach` reads the thread's descriptor after marking it as detached. The thread can exit in between,
and with 32 workers their stacks exceed glibc's cache, so some are unmapped. 0.4.0 makes the same 32 calls. The crash itself was not repeated.

## Fix

Commands, a node's dedicated runtimes and the simulator drop a runtime on another thread, which joins the workers and is never detached. It leaves one thread's stack per runtime until the process exits.

Tests: `command_detaches_exiting_threads.py`, which aborts at any call of `pthread_detach`.
