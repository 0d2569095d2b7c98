# An application update emptied or garbled composed and derived queries

**Found by** the independent tests of offline use and of the clients, and by the record of a load run with deployments.

**Symptom.** Opened offline with a new catalog, a composed query swapped two counts or had no rows. A derived list was
empty, its count 0, and a `NOT NULL` column null. A query that became derived showed new values under old names, as
`current`. A derived or composed query that left the catalog lost its rows, and a widened claim emptied a derived list
for the length of a scan.

**Cause.** Only memberships were stored with their plans. The device ran the new derived or composed plan on whatever
rows its inputs' names had, and matched them by column name or part number.

**Fix.** The store keeps each catalog's derived and composed definitions, and the one that each query last showed
(`store/definitions.rs`). A query shows that earlier version until the current one has inputs of its own plans that are
not older (`queries/versions.rs`). Rows of another plan are used only if `QueryPlan::map_fields` proves that it selects
the same rows with the same values. That is also all that a store of 5416902 gets, which has no earlier definitions: it
shows the right result, a result with unknown columns, or `loading`.

**Rejected.** Holding an old parent's update until its former dependants were ready would have left it stale for ever on
a quiet server, which sends no further checkpoint. Choosing the earlier version by the age of its inputs, without a
record per query, would flip back whenever an unchanged old parent advanced. Keeping only lists under another key was
not enough: the seeded test replaced a large parent before its former dependant was confirmed.

**Cost.** A migration of `STORE-confirmed`. Opening a query makes two more lookups, and a derived or composed one writes
one unsynced row per version. A parent that a query has left can stay on disk for 7 days beside its successor. No time
was measured.

**Still open.** A store of 5416902 shows `loading` if the update that brings this SDK also changes which rows a parent or
a part selects. No fix exists: that release did not store a bundled catalog, so the earlier definition is on neither the
disk nor the new application, and no server has confirmed the rows of the new one. Running the new definition on the old parent can show a row that
neither version has. An old filter `priority < 2` and an old filter `priority < 3` leave the same store. If the new one is
`priority < 3` and the parent gains `minutes > 0`, a job with priority 2 and no minutes is right after the second, and a
ghost after the first. An update of the SDK alone stores the
definitions (`released_store_is_loading_after_update.py` and its control).

**Tests.** `crates/device/tests/device/updates.rs`, whose seeded test changes the catalog between all forms, and the
scripts `composed_parts_swapped`, `composed_emptied_by_update`, `deployment_empties_composed_list`,
`derived_emptied_by_update`, `derived_query_is_wrong_after_update`, `derived_keeps_old_columns` and
`grown_claim_empties_derived_list`. On the source of 5416902, the seeded test fails in its second history: a plain list
that becomes composed is `loading` with no rows.
