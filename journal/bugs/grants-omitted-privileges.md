# `muster grants` omitted privileges

**Found by** an independent test, by a model.

**Symptom.** With the printed privileges, queries with an enum of another schema failed, and writes waited.

**Cause.** It listed only the tables that statements name.

**Fix.** It adds the schemas of the types, functions and operators that queries name, the tables under a mutation's `security_invoker` views, and `UPDATE` on locked tables.

**Cost.** None.

**Test.** `grants_omit_type_schema_and_view_table.py` and `grants_omit_privilege_of_row_lock.py`.
