# A node abandoned a valid replication slot

Found by the independent test of the database, by a model.

**How it showed.** After three refused replication connections, or one change to a row with an `ean13[]` column, the node
created a new slot. That waits for every open writing transaction, so no list got an update meanwhile.

**Cause.** Every replication error counted as an undecodable position, and a new slot was the only way past one.

**Fix.** Only the server's decoding errors and repeated crashes count. When the server fails within a transaction, the
node reads that one transaction again in text format, and treats each row as an invalidation of its table. If that fails
too, it restarts one byte after the commit's LSN and invalidates every table. The relay carries the result.

**Rejected.** Staying in text format until the stream has caught up. Every transaction would then invalidate its tables.

**Cost.** Each such transaction takes two reconnections, which decode recent WAL again, and a fetch of its tables' views.
If such rows change many times a second, lists lag. A temporary slot still ends with the first error.

**Tests.** `refused_replication_connection.py`; `array_without_binary_output.py`.
