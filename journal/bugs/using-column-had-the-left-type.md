# A USING column had the type of its left table

Found by the independent test of SQL, by a model.

**How it showed.** With an integer on the left and a `numeric` on the right, `hours / 2` was 1 where PostgreSQL has 1.5.

**Cause.** The merged column was bound as the left one.

**Fix.** It gets the common type, and an inner join takes the right column if only that needs no conversion. An integer is
widened only inside a call or a sum. Elsewhere the cast would make a selected key unselected, and change the generated type.

**Cost.** Such a query gets a new plan, and its column can get another type in generated code.

**Tests.** `using_column_has_left_type.py`; `converted_values_match.py`.
