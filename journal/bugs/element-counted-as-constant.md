# An element counted as a constant

**Found by** an independent test, by a model.

**Symptom.** A device chose the type of a polymorphic reference, and deleted another tenant's comments. It could also choose the key of `data ->> key = :auth_team`.

**Cause.** An element is bound as the literal `Unknown`, which both tests took for a constant.

**Fix.** `Unknown` and a subquery are no constants.

**Cost.** None.

**Test.** `element_chooses_polymorphic_type.py`, and `element_of_an_argument_is_no_constant`.
