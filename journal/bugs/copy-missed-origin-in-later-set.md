# A copy lacked its values although a large set had its origin

**Found by** the random histories, in a sweep of 40,000.

**How it showed.** The columns that an `INSERT ... SELECT` takes from another row stayed unknown, if the set with that row arrived after the write.

**Cause.** A set loaded only the rows that a write has an image of.

**Fix.** It also loads the rows that a statement reads by key.

**Test.** `copy_gets_its_values_from_a_large_set_that_arrives_after_the_write`.
