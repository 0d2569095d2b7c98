# Fragments of erased rows stayed in the file of confirmed data

**Found by** a search of the store's files after a change of tenant, by a model.

**Symptom.** 32 keys and values of the former tenant were in a store that 5416902 had written and whose disk was full at
the change. A store that this version had written had none, with or without room.

**Cause.** That release left deleted bytes in used pages. The rewrite that removes them was skipped for good if it did
not fit, and it covered only the lists, so 19 keys of a large set's manifest stayed even after it.

**Fix.** The store records that the rewrite is due, and repeats it at each connection and maintenance until it fits. It
also covers the key ranges, edits and manifests of large sets, and retained rows.

**Cost.** Those tables are copied once per erasure. The compressed pages of the other large sets are not.

**Test.** `erased_rows_leave_fragments.py`.
