# A join through `updated_by` hid a shared key

Found by the independent test of the operator's tools, by a model.

**How it showed.** A query joined invoices to their category, and that to the user who had last edited it. A claim on that
user's tenant passed the check, and tenant 1 read an invoice of tenant 2.

**Cause.** An editor's column counted as an owner's whenever the statement restricted its row through it. That exception is
for rows such as the cards of a board, which have no other path to a tenant.

**Fix.** It does not apply if the joined table has the tenant's column, or reaches it through required references to no person.
The first version knew a person only by the column's name, and refused cards with a `reviewer_id`, as the independent test of
this fix, by a model, found. A reference to the editor's table counts as one too.

**Cost.** None at run time. Such a query must compare the joined table's tenant too.

**Tests.** `join_through_editor_hides_shared_key.py`; `required_user_reference_refuses_children_of_own_rows.py`.
