# A guard on a linked row rejects an independent write

**Found by:** the outside check, by a model.

**Symptom:** The device lacks the row that links a guard to another table. After a write of that table is rejected, a write whose guard reads another of its rows is `dependency_rejected`.

**Cause:** The server compares the guard's row with the primary key of the rejected statement. A statement that names its row by another key stands for every row.

**Fix:** It is open for such statements. Comparing by the other key is unsafe: if the row has got another value of that key and a new row has the old one, the dependent write would overwrite another writer.
A fix needs the device to send the primary key for which it predicted the rejected statement.

**Cost:** A valid write is rejected and reported.

**Tests:** `linked_guard_rejects_independent_write.py`, which is expected to fail.
