# An undeclared polymorphic column was accepted

**Found by** a review of the journal, by a model.

**Symptom.** `subject_id = :auth_user_id` beside a free `subject_type` returned other owners' rows. Release 0.3.0 had refused it by its name.

**Cause.** Only a declaration made a column polymorphic.

**Fix.** The system catalogs show the doubt if the column has no foreign key, and the indexes find it only after a text or an enum, as in the index that Rails and
Laravel create. An equality then needs its type, or `polymorphic: ... by nothing`. Unique indexes were left out, because a membership's key has that shape.

**Cost.** An owner's column with only an index such as `(status, owner_id)` needs that line. Without such an index, a polymorphic column is still accepted until it is declared.

**Test.** `column_that_is_indexed_like_a_polymorphic_reference_needs_its_type_or_a_declaration`.
