# A file stayed `damaged` after another device had uploaded it

**Found by** an independent tester, a model, by reading.

**How it showed.** The device that had reported a file's loss could not read it after its repair, for as long as it kept that record.

**Cause.** A download took the record for the file, and the check of an opening omitted it.

**Fix.** Both ask the node. The record stays until a chunk arrives or the check finds the file, so an offline read still fails at once.

**Test.** `attachment_cache_cases.py`, cases `repaired_file_is_downloaded` and `repaired_file_is_not_reported_after_opening`
