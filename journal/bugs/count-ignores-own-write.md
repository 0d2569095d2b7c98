# A count ignored the device's own write

**Found by** a model that compared the manual's caveats with the promises.

**Symptom.** After an offline deletion, a list had 59 rows and its count said 60. The same held for every join and subquery that does not select a
table's key, unless it had `-- keys:`.

**Cause.** Such keys are hashed (`access.md`), so the overlay could match no write with an entry, and ignored writes to those tables.

**Fix.** Nothing more leaves the node. The overlay runs the same plan on the real tables, with the rows of the device's other lists and of the write's images.

- A root that was no member is decided by that plan, like any other non-member.
- A root that was a member takes any free entry with its values. Such entries are interchangeable, so the choice does not show.
- A member whose partner or witness is written changes on a proof. An image only continues that after the proof's lists have closed.

| Option | Outcome |
|---|---|
| Send the keys of rows that a claim restricts | A tenant's claim restricts the votes of a poll, so the leak is back |
| A hash that the device can compute for keys that it knows | It can then compute it for every integer |
| Place the write by the device's other data | Chosen. It also reaches deployed catalogs and old nodes |

**What stays impossible.** Let no query select `job_id`, and let the tasks T and U belong to my jobs A and B, or the reverse. Both databases give the device
the same values. After it closes A, it must drop T in one and U in the other. So P3 and the rule that no unselected value leaves a node conflict, and the result
awaits confirmation. `subquery_awaits_a_write_to_a_witness_whose_link_no_query_selects` runs both databases. The same holds for a counted row that no list has.
If only an old image has the row and another writer has removed it since, the count is one too low until the verdict.

**A count and its list.** In 5 of the 16,000 histories from seed 1,000,000,000,000, a hashed count and its keyed list differed by one undecided row. Those pass now: a list with the same
predicate identifies a counted row, a predicted value removes none, and both keep a row for its written partner by the same test of the link. The scripts are `hashed_count_*`.

A keyed entry lists its witnesses and a hashed one cannot, so the list could still decide a row that the count could not. The count now takes the proof and the estimate of
a list with the same predicate and position: `count_with_hashed_keys_retains_the_same_undecided_rows_as_its_list`. 8,000 new histories with hashed counts pass.

**Cost.** A write to a hashed partner stores the roots that it reaches. Each checkpoint that changes one of the query's tables places every pending write again.

**Tests.** `hashed_keys.rs` and `counts_with_hashed_keys_equal_their_lists_in_random_histories` in `crates/overlay/tests/display`, and `count_ignores_own_write.py`.
The judge no longer accepts an unknown value for a hashed partner that the device has.
