# Two Kotlin flows can show different states

Found by the check of the manual against the promises, by a model.

**How it showed.** A screen that combines two flows shows one result from before a write and one from after it.

**Cause.** Each flow emits by itself, and `combine` runs after each emission.

**Still open.** Separate flows cannot emit at one instant, so this needs a new function that subscribes to several
queries in one flow. None was written.

**Tests.** `kotlin_flows_show_different_states.py`, which is expected to fail.
