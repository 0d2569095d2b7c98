# One flipped bit kept a store from opening

**Found by** the independent test of damaged stores, by a model.

**Symptom.** 56 of 154 flipped bits around a rejection report gave `store_corrupt`, as did one in a write's id. The pending writes were never sent.

**Cause.** The identifying columns had two copies, the table and an index. That detects damage, but does not say which copy is right.

**Fix.** A second index gives a majority (`store/copies.rs`). The opening rebuilds a table that fails `integrity_check` from the two copies that agree.
The indexes have every column but the large ones, and the checksums of those, so a row cannot get another write's arguments. If the table has lost
them, as after a flip in a page's type, the write is reported as `damaged` and the others are sent.

The indexes are no longer created by a migration, so a long backlog of 5416902 opens on a full disk without them.

**Rejected.** `REINDEX` and `DROP TABLE` follow the damaged pointers. An error-correcting code per page would also cover the schema, but needs a VFS of its own on
every platform and a rewrite of each released store.

**Cost.** 11 more pages per store, and two index entries of about 50 bytes per write in place of one of 20. A repair holds the table in memory, and needs
space for a second copy of it.

**Open.** SQLite cannot open a file whose header or schema is damaged, and `decisions`, `receipts` and `shown_writes` have no copies.
`a_flipped_bit_of_the_schema_does_not_keep_the_store_from_opening` is expected to fail.

**Tests.** In `damaged_queues.rs`: `no_flipped_bit_of_a_report_keeps_the_store_from_opening`, `two_copies_repair_any_flipped_bit_of_the_third`,
`a_flipped_bit_in_the_row_of_a_write_costs_no_other_write` and `a_flipped_bit_in_an_interior_page_changes_or_drops_no_write`.

**Since then.** [A copy of the schema](../schema-copy.md) has closed that case.
