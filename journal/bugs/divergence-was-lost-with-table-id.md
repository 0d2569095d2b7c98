# A divergence was lost with its table's id, or in a key's move

Found by an independent test, by a model. An edit was rejected or skipped, and its verdict did not arrive. After a migration had replaced the table by a copy, or after the key had moved,
the device's next edit overwrote another writer.

**Cause.** The stored scopes had only the table's OID, and a move did not pass on `muster.possible_skips`. A copied row also has a commit time after the skip, which exempted it.

**Fix.** A stored scope has the table's name, which decides if the OID no longer has it. If no plain table has that name, the scope is every table. A move passes on the possible skips.
The exemption of later versions holds only while the table has the same file.

**Cost.** One lookup of a name per stored scope that a transaction reads.

**Tests.** `recreated_table_forgets_divergence_cases.py` and `key_move_forgets_possible_skip.py`
