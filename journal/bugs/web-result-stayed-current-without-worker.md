# A web result stayed `current` while no worker ran

Found by the independent test of the clients, by a model.

**How it showed.** A resumed tab showed a row as `current` 17 s after its reassignment.

**Cause.** Only the worker ended that status.

**Fix.** The worker broadcasts the confirmation time of each current query. A tab shows the result as `stale` 4.9 s
later, by either clock. It checks at a timer, at every message, on `resume`, on a change of visibility and in
`getResult`.

**Rejected.** One deadline for all queries: the expiry of one would make the others flicker.

**Cost.** One small broadcast per confirmation.

**Tests.** `web_result_stays_current_without_worker.py`; `a result expires` in `takeovers.spec.ts`.
