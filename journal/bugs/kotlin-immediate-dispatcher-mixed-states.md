# Kotlin flows showed mixed states on an immediate dispatcher

**Found by** the independent test of the clients, by a model.

**Symptom.** On a dispatcher like `Dispatchers.Main.immediate`, each of 200 writes gave a `combine` two states of one row.

**Cause.** Such a dispatcher runs each collector inside its send, before the other flows have their results.

**Fix.** The sends run in the event loop of `Dispatchers.Unconfined`, which queues the collectors until all are done.

**Cost.** None expected: no thread is switched.

**Test.** `kotlin_immediate_dispatcher_mixes_states.py`.
