# A guard on a linked row rejects an independent write

**Found by:** the outside check, by a model.

**Symptom:** The device lacks the row that links a guard to another table. After a write of that table is rejected, a write whose guard reads another of its rows is `dependency_rejected`.

**Cause:** The server compares the guard's row with the primary key of the rejected statement. A statement that names its row by another key stands for every row.

**Fix:** The device sends the row for which it predicted such a statement, and the rejection records it. The statement then stands for that row, and for each row that meets its equalities now.
Comparing by the other key alone is unsafe: if two rows have swapped their values, the dependent write would overwrite another writer. The predicted key alone misses a row that was created again.

The rows travel as dependencies on a reserved stream id. A new message would be clearer, but a node of 5416902 would refuse ordinary backlogs of a new device.

**Limits:** A device sends the row only if it has the guarded write by then, and only for a statement on exactly one row.

**Cost:** The short values of one row per such write, and a column in `muster.rejections`.

**Tests:** `linked_guard_rejects_independent_write.py`.
