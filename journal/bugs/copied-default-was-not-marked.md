# A copied default was not marked as predicted

**Found by** a review of the overlay, by a model.

**Symptom.** A pending insert omitted a column, and a second write copied that column into another row. Only the first row listed it as predicted.

**Cause.** A row's replay followed defaults only within that row.

**Fix.** `Log::has_copied_default` follows the inputs of the assignments through other rows.

**Cost.** Up to 16 lookups for each column of a pending row. The search ends there, so that a long backlog stays linear, and a copy of a more distant default is not marked.

**Test.** `copy_of_a_default_is_marked_until_the_default_is_confirmed`. `distant_copy_of_a_default_is_marked` is expected to fail.
