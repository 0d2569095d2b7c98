# A node served a dump that was only half loaded

**Found by** a later independent test of restores, by a model. Lists were emptied, and writes were rejected or applied
without their triggers.

**Cause.** The end of a load was inferred from the publication, which a load of the schema alone or a parallel one
completes early. A second load into a new cluster also repeated the OIDs, and skipped the check.

**Fix.** A row that is not current after any load must be renewed first. That happens by itself only if the event
triggers, which a complete load creates last, are newer than that row. Otherwise `muster restore` or `muster deploy`
does it.

**Cost.** A dump without the event triggers needs one of those commands.

**Test.** `schema_then_data_restore_empties_lists.py`, `interrupted_parallel_restore_rejects_writes.py` and
`second_dump_restore_serves_half_loaded_database.py`.
