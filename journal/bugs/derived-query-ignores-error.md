# A derived query ignored an evaluation error

**Found by** the independent test of links, which compared derived queries with the same SQL on the table.

**Symptom.** With `quantity * price` overflowing, the row was omitted or the value NULL, in a `current`, complete result.

**Cause.** Confirmed rows went through the evaluation for pending writes, in which an error only makes a value unknown.

**Fix.** An error in the filter, the order or a shown column of a confirmed row gives the status `error`. The other rows
stay, and an unknown value is no longer reported as NULL. A first attempt kept a row whose sort key failed, which then
appeared beyond the `LIMIT`.

**Cost.** Rows with an unknown value are evaluated a second time. Not measured.

**Tests.** `derived_error_ignored.py`, `a_derived_query_reports_an_error_only_if_postgres_would`.
