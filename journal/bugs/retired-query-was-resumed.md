# A retired unsafe query could be resumed

Found by the independent test of the access fixes, by a model.

**How it showed.** After `--retire-old`, a later `--keep-old=NAME` served a suspended version again, with other tenants'
rows.

**Cause.** The fix that lets an operator resume a version skipped every decision on a suspended query.

**Fix.** A retirement comes first.

**Cost.** None.

**Tests.** `retired_unsafe_query_is_resumed.py`.

**A related regression.** A safe `coalesce` of a subquery and a division stayed suspended after it was deployed again. Its new plan
guards the division, which hid the reason for the suspension. The check now sees through that guard, and resumes a version whose
reasons are all among those of the new one. The test is `declared_inputs_stay_suspended.py`.
