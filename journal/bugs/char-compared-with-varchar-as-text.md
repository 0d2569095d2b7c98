# A char(n) was compared with a varchar as text

Found by the independent test of SQL, by a model.

**How it showed.** A list was `current` and empty if the `varchar` had trailing spaces.

**Cause.** The compiler has one type for `text` and `varchar`, and told PostgreSQL that the operand was `text`.

**Fix.** Beside a `char(n)`, a delegated call gets the declared type. So does an application's overloaded function. The type
also passes through `CASE`, `coalesce`, `ARRAY[...]` and generated columns. Deployed plans [fail](released-plans-stayed-wrong.md).

**Cost.** None.

**Tests.** `char_compares_with_varchar_as_text.py`; `char_compares_with_varchar_array_as_text.py`.
