# Open: a write is rejected if another writer has removed the row that showed its hash

**Found by** a model's review of the journal and the manual.

**Cause.** The node proves the right by running a query at the time of the push.

**Fix.** None. [An attempt with signed grants](../attachment-rights.md#an-attempt-with-signed-grants) cost a query per shown hash, and did not cover large sets. The rejection is reported.

**Test.** `removed_row_rejects_write_naming_hash.py` is expected to fail.
