# A policy for a view's owner was not followed

**Found by** an independent test, by a model.

**How it showed.** A withdrawn row stayed `current`.

**Cause.** Only the policies of the query's role were translated.

**Fix.** The policies that apply to the owner of a view or of a `SECURITY DEFINER` function join the read set and the recorded facts. They
restrict nothing in the access check.

**Cost.** None.

**Test.** `forced_policy_of_view_is_not_followed.py`.
