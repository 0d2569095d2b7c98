# A refused web subscription had the wrong status

**Found by** the independent tests of the clients and of the device's fixes, by models.

**Symptom.** A query that was subscribed after a sign-out was `error`, and not `hidden`. One that failed because a deployment had added a
parameter became `hidden`, without its rows, when another tab took over.

**Cause.** The tab took every `invalid_arguments` for a lost claim, and every other refusal for an error.

**Fix.** A result is `hidden` after a sign-out, or if the refusal names a claim.

**Cost.** None expected: only refusals are affected.

**Tests.** `web_outdated_tab_ignores_sign_out.py`, `web_takeover_empties_failed_query.py`.
