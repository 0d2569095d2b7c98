# A skip under a comparison of two columns did not count

Found by an independent test, by a model. A mutation stored the expected revision, and compared it with the row's under `-- rows: any`. The edit after a skipped one overwrote another writer. 0.4.0 has it.

**Cause.** Only a column that some statement compares with an argument could be a skipped version.

**Fix.** A column that one compares with another column counts too.

**Test.** `column_guard_skip_overwrites.py`
