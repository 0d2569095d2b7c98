# A tenant at the end of a composite key was ignored

Found by the independent test of SQL and access, by a model.

**How it showed.** With the key `(order_id, company_code)`, a link by `order_id` alone was accepted, and listed another
company's lines.

**Cause.** A sibling counted as a scope only if it looked like a reference or came earlier in the key. Any other was
assumed harmless.

**Fix.** The assumption is inverted. Any sibling that both tables have may be the scope, unless it is a label such as
`name` or `email`, or follows a column with a tenant's name. That also accepts a link by `account_id` of `UNIQUE (name,
account_id)` again, which the rule of position had refused.

**Wrong guess.** A label can be the scope, as in the primary key `(username, list_id)`, which an independent test showed
(`composite_key_scoped_by_username_restricts.py`). It now counts if it starts a primary key, or names a user in one or at the start of any key.

**Cost.** None at run time. A link by the first column of such a key needs its foreign key, or the whole key.

**Tests.** `composite_key_with_trailing_code_restricts.py`, `access_proofs.rs`.
