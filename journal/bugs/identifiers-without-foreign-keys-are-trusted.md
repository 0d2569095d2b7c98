# The access check trusts identifiers without foreign keys

**Found by** the caveats of the manual, by a model.

**Symptom.** A list of comments that follows `subject_id` without `subject_type` has other tenants' comments on other tables' rows with the same numbers. A join through a shared lookup key, such as a category, lists every tenant's rows of that category.

**Cause.** Any equality with an identifier of a restricted row counts as a link.

**Fix.** A polymorphic reference links only with its type. The shared lookup key is still open. `jobs.category_id = mine.category_id` and the supported
`jobs.depot_id = technicians.depot_id` have the same shape, with or without foreign keys, so no rule on the schema separates them. Refusing lookup tables
without a tenant's column also refuses "other jobs at my site". A fix needs an annotation that says which tables are shared.

**Second attempt.** Renaming `tenant_id` to `technician_id` and `categories` to `sites` turns the leak into that supported query, so only names can separate
them. The check now refuses the join if the claim's column has one of six usual names for a tenant, and no reference leads from the lookup table to a tenant.

**Third attempt.** The list was inverted: every column that equals a claim counts as a tenant's, unless it is unique, forms a membership, or has a person's name.
The rule follows references from the joined table, and holds across `OR` and statements. Counting the tenant's column of every restricted table was dropped: where
`company_id` names a customer, it refused a team's invoices, depending on the order of the joins.

An independent test, by a model, broke that attempt twice: a shared `company_id` was exempt beside `tenant_id` (`shared_key_named_company_restricts.py`), and a note counted as
its author's depot's (`author_reference_suspends_site_notes.py`). So only required references to something other than a person make a row a depot's. A further
independent test, by a model, then read other tenants' expenses through their technicians (`shared_key_reaches_rows_of_other_tenants_users.py`). Under a usual name for a tenant,
every reference counts again. Under another, those expenses and the sites' notes are the same schema. The same check found that `categories.updated_by` made a
category one tenant's (`author_column_hides_shared_key.py`, `editor_id_hides_shared_key.py`). Such a column no longer counts, but a required
`author_id` still does: it cannot be told from the owner of a post. Ignoring every such column refused the cards of a tenant's users'
boards (`creator_column_refuses_children_of_own_rows.py`), so it counts if the statement restricts its row through it.

**What stays.** `school_categories (school_id, category_id)` and `members (user_id, team_id)` are the same schema and query under other names. One leaks, and the other
is how the manual grants a team's rows, so no check of the SQL can refuse only the first.

**Resolution.** Since 0.4.0 such links are [declared](../declared-access.md), and the word lists are gone.

**Cost.** None at run time. Queries that omit a polymorphic reference's type are refused, and a join from the rows of a person with an unlisted name needs `-- unrestricted:`.

**Tests.** `access_proofs.rs`; `shared_lookup_key_restricts.py`; `shared_lookup_key_beside_unknown_tenant.py`; `shared_lookup_key_beside_membership.py`.
