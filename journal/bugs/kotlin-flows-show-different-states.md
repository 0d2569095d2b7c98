# Two Kotlin flows showed different states

Found by the check of the manual against the promises, by a model.

**How it showed.** A screen that combined two flows showed one result from before a write and one from after it.

**Cause.** Each flow waited for its result and converted it by itself, and `combine` ran after each emission.

**Fix.** The collectors of one dispatcher take their results at one instant, and one task of that dispatcher resumes them
all. On a single thread they then emit before `combine` runs, which takes all waiting values together.

**Wrong guess.** That this needed a new function for several queries.

**Limit.** Collectors on several threads, or behind an operator that suspends, run at different times whatever the SDK
does.

**Cost.** Each event of the device checks every collected query, and a slow collector's results are converted although
it skips them.

**Tests.** `kotlin_flows_show_different_states.py`.
