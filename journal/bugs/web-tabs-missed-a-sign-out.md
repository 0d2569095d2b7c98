# A tab could miss or undo a sign-out, or lose its token

Found by the independent test of the clients, by a model, and by reading.

**How it showed.** A tab that had failed with `version_mismatch` kept its rows. If the erasure failed, or the worker
ended before its announcement, the next leading tab signed in again with its old token. A tab that opened without a
token while the leader was frozen removed the token and the offline setting of both.

**Cause.** A failed client stopped listening. Only a successful response closed the tabs, and every worker opened the
store with its tab's settings, which then replaced the others'.

**Fix.** A failed client still listens for the closure. The worker closes the tabs whenever the store is marked as
signed out. A takeover gives a signed-out store no token, and each tab offers its settings to an owner that has none. A
tab first receives its queued messages.

**Failed attempt.** Passing the settings at the worker's start. A terminated worker still answered `setOnline`, and its
successor undid that. They are now passed once the new worker has the files.

**In Firefox** the first case remained, as a run of its script there showed. The worker's announcement did not arrive, probably because
the tab ends the worker at the response before it. A tab that learns of a sign-out in another way now announces it too.

**Cost.** One more round trip between the tab and its worker at an opening.

**Tests.** `web_outdated_tab_ignores_sign_out.py`, also in Firefox; the last four tests of `takeovers.spec.ts`.
