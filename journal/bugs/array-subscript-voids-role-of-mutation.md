# A subscript voided the role of a mutation

**Found by** an independent test of the fixes, by a model.

**How it showed.** A mutation of 0.4.0 under `'admin' = ANY (:auth_roles)` was refused if another condition had a subscript.

**Cause.** Syntax that the check does not analyze counts as a use of every claim but the roles, and a role was recognized only to the left of its constant.

**Fix.** A role is recognized on both sides.

**Cost.** None.

**Test.** `array_subscript_voids_role_of_mutation.py`.
