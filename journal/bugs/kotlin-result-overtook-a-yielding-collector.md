# A Kotlin result overtook collectors that had yielded

**Found by** `kotlin_immediate_dispatcher_mixes_states.py`, which failed once on a busy machine.

**Symptom.** On an immediate dispatcher, a `combine` of two flows showed two states of one row, for 1 of 200 writes.

**Cause.** `combine` yields after each result, which queues its collectors on the thread. `withContext` does not suspend
if its block has already ended on the other thread. The next results could then be sent before those collectors ran. Each
collector found its result in a task of its own, and `combine` ran between them.

**Fix.** The sender yields twice before it sends, and so follows every task that the previous results queued.

**Cost.** Two more tasks on the collectors' dispatcher for each flow and event. Not measured.

**Test.** The same script. It now has one CPU, and adds 500 writes from another thread. Without the fix, three runs
showed 24, 36 and 61 mixed states.
