# A compiled policy read claims differently from PostgreSQL

**Found by** the independent test of access, by a model.

**Symptom.** A null claim read with `->` delivered a hidden row, and a boolean or a number read with `->>` was refused.

**Cause.** Claims were bound like an application's arguments.

**Fix.** `Value::from_claim` has the semantics of `->` and `->>`. It applies to every claim, because a flag per parameter would not reach deployed plans.

**Cost.** A null claim of a JSON type is no longer SQL NULL, also outside policies. The changelog has the step.

**Tests.** `policy_claims_differ_from_postgres.py`
