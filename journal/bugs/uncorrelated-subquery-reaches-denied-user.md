# An uncorrelated subquery reached a user whom the query denies

**Found by** the independent test of access, by a model.

**Symptom.** The result was empty, and the subquery's values were in the user's store.

**Cause.** The subquery is a part of its own, and its values counted as shown by the result.

**Fix.** Such a query needs `-- inputs:`. Copying the outer conditions without columns into the part would fix the example, but not `FROM admins WHERE user_id = :auth_sub`.
A catalog does not say whether a query had the annotation, so a deployed query of that form is suspended until a deployment
approves it. Unhashed keys were rejected as evidence of the annotation, because `-- keys:` has the same effect.

**Cost.** More queries need the annotation.

**Tests.** `subquery_rows_sent_despite_outer_condition.py`; `deployed_subquery_reaches_denied_user.py`.
