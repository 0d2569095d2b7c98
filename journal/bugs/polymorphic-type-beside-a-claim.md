# The type beside a claim's polymorphic column was unchecked

Found by the independent test of the operator's tools, by a model.

**How it showed.** With `recipient_type = 'Account' AND recipient_id = :auth_account_id` in a query, a mutation that
inserts `(:type, :auth_user_id)` let user 2 write into account 2's list.

**Cause.** The type's column became a restricted one only through a join.

**Fix.** It also does beside a claim, if the statement fixes the type. Without that condition, `device_type` beside
`device_id` could never be written.

**Cost.** None at run time. Such a mutation is refused.

**Tests.** `polymorphic_type_beside_claim_is_unchecked.py`.
