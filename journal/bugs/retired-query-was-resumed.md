# A retired unsafe query could be resumed

Found by the independent test of the access fixes, by a model.

**How it showed.** After `--retire-old`, a later `--keep-old=NAME` served a suspended version again, with other tenants'
rows.

**Cause.** The fix that lets an operator resume a version skipped every decision on a suspended query.

**Fix.** A retirement comes first.

**Cost.** None.

**Tests.** `retired_unsafe_query_is_resumed.py`. `declared_inputs_stay_suspended.py` is expected to fail: there, a safe
version needs its name to be resumed. No fix was tried for that.
