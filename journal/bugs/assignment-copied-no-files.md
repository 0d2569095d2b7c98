# `muster shards assign` copied no files

**Found by** the model that made `move` copy them.

**How it showed.** After `fence`, a copy of the rows and `assign`, `muster.read_attachment` was NULL on the new shard, and its backups lacked the files.

**Cause.** Only `move` called `copy_named_files`.

**Fix.** `assign` calls it for each other shard that has the key, before the target serves the key.

**Cost.** The key stays fenced during the copy.

**Test.** `moved_attachment_cases.py`, case `check_assignment`.
