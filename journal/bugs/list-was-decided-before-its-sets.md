# A list was decided without the large sets that were published with it

**Found by** the deterministic simulation: seeds 18049910, 53007845, 53011950 and 60000087.

**Symptom.** A task left a list although the set of all tasks, in the same notification, showed that it had moved to a job with a pending claim. A written row entered a list against such a set.

**Cause.** A checkpoint stores the lists and then the sets' staged confirmations, and decides the results after each. The first decision was never published, but counted as shown.
The overlay also had no entry of a set for a row that the device had not written.

**Fix.** While the lists advance, the overlay has the staged sets as evidence, with their entries for the written rows and for the rows that have just left a written join.
One transaction for all would have made a list wait for the scans of a set's derived queries.

**Cost.** Such a checkpoint reads those entries twice. A set that is confirmed apart from the list still has only its written rows in the overlay.

**Test.** `a_row_stays_if_a_set_that_is_confirmed_with_its_list_links_it_to_a_written_row`.
