# An argument keeps the type of its first statement

**Found by** the independent test of pushes, by a model, as a lead.

**How it showed.** A later statement stored 1234567.89 as 1234570.00, shifted a `timestamptz` by the session's zone, and missed a `citext` match.

**Cause.** A parameter has one type, and the device encodes the argument in it.

**Fix.** `muster check` binds each later statement by itself, and refuses a pair of types that changes the value, with a
cast or a second parameter as the rewrite. No one type is right for both `timestamp` and `timestamptz`, so the definition is ambiguous.

A deployed definition keeps its parameter's type. If a `real` is assigned or added to a wider column, that column's type now
parses the argument's text, and the device sends all digits in the `real`'s eight bytes. It does so only if a `real` would
lose some, because a node of 5416902 rejects such a value. The device's prediction is still rounded.

The SDK of 5416902 stores 1234567.89 and 1234567.90 as the same `real`, so no node can recover the argument, and a wait
would never end. A node rejects such a write if the next value of the `numeric` column gives the same `real`. A replay is exempt.

**Open.** At a large scale that holds for every value, so a node considers only one more decimal than the `real` shows, and
at least two. 0.50000001 therefore still becomes 0.5, and a `double precision` gets the `real`'s digits. The device sends the
same bytes as for 0.5, so the only alternative is to reject every write of the mutation. Deployed pairs of time types or of `text` and `citext` keep the
meaning that they had at their deployment.

**Cost.** A new refusal. An old device's exact 1,000,000.00 is rejected too.

**Test.** `parameter_is_refused_if_its_first_type_would_change_it_for_a_later_statement`.
`deployed_argument_keeps_lossy_type.py`. `old_device_rounds_argument.py`. `old_device_drops_distant_digit.py` is expected to fail.
