# Results that still differ from PostgreSQL

Found by the independent test of SQL and of the database, by a model.

**How it showed.** Five cases are open. Distinct `jsonb` objects are not sorted, because a device lacks their order.
A plan of release 5416902 with the wrong precedence stays wrong. A `USING` column has
the type of its left table. `row_to_json(t)::text` has other spaces. Without the event
triggers, a new column-list publication fails updates until the next poll.

**Cause.** A catalog has no SQL, and a wrong plan of that kind is the right one for other SQL. A merged column is
bound as the left one. A whole row is built with `json_build_object`. Without a trigger, no code of Muster runs
between the DDL and the update.

**Rejected.** Failing every released plan with such operators, which would stop the installed applications whose SQL has
the parentheses. The merged column and the spaces were not attempted. The publication cannot be fixed while tables need
`REPLICA IDENTITY FULL`.

**Tests.** Expected to fail: `distinct_objects_have_other_order.py`;
`released_plan_keeps_wrong_precedence.py`; `using_column_has_left_type.py`;
`row_json_text_has_other_spaces.py`; `column_list_fails_update_without_triggers.py`.
