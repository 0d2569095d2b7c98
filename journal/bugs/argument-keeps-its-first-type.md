# An argument keeps the type of its first statement

**Found by** the independent test of pushes, by a model, as a lead.

**How it showed.** A later statement stored 1234567.89 as 1234570.00, shifted a `timestamptz` by the session's zone, and missed a `citext` match.

**Cause.** A parameter has one type, and the device encodes the argument in it.

**Fix.** `muster check` binds each later statement by itself, and refuses a pair of types that changes the value, with a
cast or a second parameter as the rewrite. No one type is right for both `timestamp` and `timestamptz`, so the definition is ambiguous.

**Open.** A deployed definition keeps its type. The device stores 1234567.89 and 1234567.90 as the same `real`, so no node
can recover the argument. Suspending the definition would also block its exact writes, and a new type needs a new id.

**Cost.** A new refusal.

**Test.** `parameter_is_refused_if_its_first_type_would_change_it_for_a_later_statement`.
`deployed_argument_keeps_lossy_type.py` is expected to fail.
