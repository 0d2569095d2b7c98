# A query behind a rejection showed a row, or a total, that never existed

**Found by** the independent test of the core and the independent record of writes, by models.

**Symptom.** A list was closed while an edit of its row was rejected. Opened again, it had another list's new title and revision with its own old body, unmarked. An edit of that body passed
its revision guard and overwrote the other writer's text. A composed `sum` of 1 and 2, which had become 100 and 200, showed 102.

**Cause.** The newer copy of a rejected write's row was laid over the member column by column. A composed query then added it to the other rows' old values.

**Fix.** If the newer copy differs in a selected column and lacks another, a member keeps its old values whole, and the result awaits confirmation. A row that is no member
has no whole old copy, so the columns that the newer one lacks are unknown. A part of a composed query takes no newer values.

Unknown columns would also do for a member. But the old revision makes the next guarded edit fail, as it should, and a confirmed row keeps having all its values.

**Cost.** Such a list shows older values than before until it synchronizes, and so does a query derived from it. One test expected a newer sort value in a derived query, and now expects the old row.

**Tests.** `reopened_list_mixes_values_after_rejection.py`, `reopened_total_mixes_positions.py` and `row_behind_a_rejection_does_not_mix_its_old_values_with_newer_ones`.
