# A function or domain that was created again kept its old type

Found by the independent test of SQL, by a model.

**How it showed.** A list stayed `current` with 2 where PostgreSQL had 1.75.

**Cause.** A delegated call is cast to its compiled result type, and a cast to a domain was compiled to its base type.

**Fix.** Each fetch compares the result type of each call of an application's function, and fails if it differs. A cast
to a rounding domain that no column has is delegated.

**Cost.** One more round trip per such call and fetch.

**Tests.** `recreated_function_keeps_old_result_type.py`; `recreated_domain_keeps_old_cast.py`.
