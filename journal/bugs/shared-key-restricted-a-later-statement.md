# A shared key restricted a later statement

Found by the independent test of the operator's tools, by a model.

**How it showed.** A category that one statement read from the tenant's own row let the next statement change every
tenant's products.

**Cause.** The check looked for the tenant's column only in the statement that it checked.

**Fix.** The columns that equal a claim are passed on between statements; see
`identifiers-without-foreign-keys-are-trusted.md`.

**Cost.** None at run time. Such a mutation is refused.

**Tests.** `shared_key_restricts_later_statement.py`, `access_proofs.rs`.
