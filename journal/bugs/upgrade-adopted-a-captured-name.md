# The upgrade adopted a name that a migration had captured

Found by the independent test of the operator's tools, by a model.

**How it showed.** A subquery's column was renamed before the upgrade from 5416902. The kept mutation then deleted every
user's rows.

**Cause.** Its first binding came from the present schema. The access check saw an unrestricted table, but assumed an
annotation, because the old rules fail on the same schema.

**Fix.** That release recorded no bindings, so the check looks for the trace of a capture: an unqualified outer column
in a subquery that no comparison relates to the subquery's rows. Such a mutation is suspended.

**Limit.** A column that was added to the subquery's table before the upgrade leaves no such trace: see
`upgrade-adopted-an-added-column.md`.

**Cost.** A mutation that is written so on purpose waits until its SQL is deployed again, or kept by name.

**Tests.** `upgrade_binds_mutation_to_renamed_column.py`.
