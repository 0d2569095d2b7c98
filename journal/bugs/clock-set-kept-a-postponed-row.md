# A large set of the time kept a row that a pending write had postponed

**Found by** the independent test of the clients, by a model, as a lead.

**Symptom.** A visit stayed among the overdue ones until the verdict, although a write had moved it to 2200. A list dropped it at once.

**Cause.** A proof uses the memberships of one position. The clock's value is in another part, which is never at a set's position.

**Fix.** A set's proofs take the clock from any position, and find its one row by the key in the filter. The first version took that row from
the entry's witness, which a pending insert lacks, as the independent test of the fix found.

**Cost.** None expected: one more lookup per written row of such a set.

**Tests.** `clock_set_keeps_postponed_row.py`, `clock_set_keeps_postponed_insert.py`.
