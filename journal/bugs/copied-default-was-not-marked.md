# A copied default was not marked as predicted

**Found by** a review of the overlay, by a model.

**Symptom.** A pending insert omitted a column, and a second write copied that column into another row. Only the first row listed it as predicted.

**Cause.** A row's replay followed defaults only within that row.

**Fix.** `Log::has_copied_default` follows the inputs of the assignments through other rows.

**Second fix.** That search ended after 16 assignments, so that a long backlog stayed linear, and a more distant copy was not marked. `DefaultOrigins` now follows
each assignment once, in the log's order, and records the last mutation whose default the value rests on. That is exact for every watermark, because the
mutations of a chain never decrease. A rejection computes it again.

**Cost.** One map entry for each pending value that rests on a default.

**Test.** `copy_of_a_default_is_marked_until_the_default_is_confirmed` and `distant_copy_of_a_default_is_marked`.
