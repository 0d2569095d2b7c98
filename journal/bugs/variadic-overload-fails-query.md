# A variadic overload failed a query

**Found by** an independent test, by a model.

**How it showed.** The query deployed and always failed with `no longer IMMUTABLE`.

**Cause.** Every variadic overload counted as a candidate of the call.

**Fix.** Its fixed parameters and the number of arguments must match too.

**Cost.** None.

**Test.** `variadic_overload_fails_query.py`.
