# Plans of 5416902 stayed wrong after the compiler was fixed

Found by the independent tests of SQL, by a model.

**How it showed.** `-a ^ 2`, `ARRAY(SELECT count(*) ...)` and other forms stayed `current` and wrong after the upgrade. In an
application with a bundled catalog, they also outlived the next deployment.

**Cause.** A catalog has no SQL, and most of these plans are the right ones for other SQL, such as `-(a ^ 2)`.

**Fix.** Each catalog records its compiler's version. In an older one, a node looks for each construct that the release can
have miscompiled, and fails the query unless today's compiler has produced the same construct under the same name. The
upgrade starts with `muster deploy`, so right queries are confirmed before a new node serves them. A pattern that
PostgreSQL would have refused without parentheses, such as `WHERE t ~ ('^' || :prefix)`, needs no confirmation.

Six constructs left no trace: a subquery's `COLLATE` that overrode another collation,
a cast to a domain with a time precision, a subquery's string beside a `citext`, the `varchar`
overload of a function, a cast to the own type of a column that is later widened, and a derived `count(column)` after `DROP NOT NULL`. The old query fails once
the first new deployment of its name has one.

Two forms concern access. A claim with a dot is marked as literal when the catalog is loaded, if the recorded text of a
policy names it. A query whose device tested a policy with a scalar subquery fails, also under its deployed ids.
The recorded texts include other roles' policies, which at first failed a right plan, as the independent test of this fix found. A policy
now counts only if the query reads its subquery's tables, and the new deployment has other plans.

**Rejected.** Suspension, as for the access check. It goes by the ids of parts, which a wrong and a right composed query
share, and `--keep-old=NAME` would serve the wrong plan again. Regrouping the plan would make the right ones wrong.

**Wrong guesses.** That a `USING` column has one name in both tables: a subquery can rename it. That the join's equality
identifies the construct: the right plan has it too, and so confirmed the wrong one. That unchanged SQL gives the same expression:
a comparison of 1,400 old plans with PostgreSQL, after a new deployment, found right ones that failed for a cast or a NULL's collation.

**Without a new deployment of its name,** a query with one of the six constructs at first stayed wrong. The release gives the
same plan with and without them, so now each old query fails that can have had one (`possible_omissions.rs`). The database
narrows that: the domain or the overload must have existed at the upgrade. Requiring a trailing space in a string beside a
`char(n)` was tried, but the release had cut it off. The last two constructs fail with a node's next poll after the DDL, not at its commit.

**Cost.** A right query with such a plan fails if nodes are upgraded without a deployment, or if only an older version
of the application has it. Deploying that version's SQL again resumes it. If the first new deployment adds one of the six
constructs to a query, its old version fails. If it adds the parentheses that the old plan assumed, that plan is served.

**Tests.** `released_plans_fail_or_match.py`, `released_plan_keeps_wrong_precedence.py`, `released_plan_ignores_altered_column.py`,
`released_policy_reads_nested_claim.py`, `released_policy_is_evaluated_on_device.py`,
`policy_of_other_role_fails_released_plan.py`. `released_plan_omits_cast.py`.
