# A slow check rejected its write

Found by reading. If the check of a table of over 32 MB took 3 s, the write was `dependency_rejected` or `superseded`, so the verdict depended on the primary's load. 0.4.0 has it.

**Fix.** The check has no deadline of its own. A write that exceeds its 10 s waits and is repeated. The test of an old version is inlined into the scan.

**Cost.** A write whose check always needs over 10 s blocks its device until it is discarded. That takes a table of millions of rows without a newer one, which the write reads without an index.

**Test.** `slow_check_rejects_uncontested_write.py`
