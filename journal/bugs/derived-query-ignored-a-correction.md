# A derived query ignored newer values after a rejection

**Found by** a model that reviewed a changed expectation in `rollbacks.rs`.

**Symptom.** Behind a rejection, a list showed the rejected write's row with another list's newer values. The same query, derived, kept the old ones.

**Cause.** The parent keeps such a row whole if the newer copy lacks any of its columns.

**Fix.** A derived query that reads none of the missing columns takes the newer values.

**Cost.** One more estimate for each disputed row. Not measured.

**Test.** `a_newer_sort_value_does_not_cut_a_row_from_a_query_whose_other_rows_are_older`, with its first expectation.
