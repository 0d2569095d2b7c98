# A function that was no longer IMMUTABLE stayed served beside an overload

Found by the independent test of access, by a model.

**How it showed.** A list stayed `current` although its function now read a table.

**Cause.** A fetch compared the overloads with the types of the plan's operands, which an implicit cast changes. The earlier
guess was that only a temporary function shows the overload, and a fetch is read-only.

**Fix.** PostgreSQL has printed each argument of the stored call with its implicit cast, so `pg_typeof` gives the parameter
types. The query fails if a function that is not immutable can take them and no immutable one has exactly them. That covers
defaults, variadic and polymorphic functions, and operators. The function of a cast is checked too.

**Cost.** One more round trip per call and fetch, only if one of its overloads is not immutable.

**Test.** `redefined_overload_stays_served.py`.
