# The stricter access check missed variants of its cases

**Found by** the independent test of SQL and access, by a model.

**How it showed.** Accepted definitions reached other tenants' rows through a polymorphic reference (as text, named after an
existing table, or with a type that the device writes), through `order_id` of the key `(company_code, order_id)`, through a
role in a subquery below `claim OR role`, and through `g` in `SELECT f(:auth_org, g(:y))`.

**Cause.** Each rule covered only the form that had been reported.

**Fix.** Only a declared foreign key or a `uuid` exempts an integer or text reference from its type, and a type on which a
link relies is a restricted column. A key's earlier column is a scope under any name. Below `claim OR role`, a role counts
only as such an alternative. A nested call of an application's mutable function needs a claim.

**Options that were dropped.** Counting every sibling in a key as a scope would refuse a link by `tenant_id` of `(tenant_id,
email)`, which has the shape of `(order_id, company_code)`. Refusing every role below `claim OR role` would refuse each
correlated subquery, whose part repeats that condition.

**Cost.** A `job_id` beside a `job_type` needs its foreign key.

**Tests.** `access_proofs.rs`, `polymorphic_type_is_unchecked.py`, `text_polymorphic_reference_restricts.py`,
`composite_key_with_code_restricts.py`, `role_in_subquery_beside_alternative_claim.py`.
