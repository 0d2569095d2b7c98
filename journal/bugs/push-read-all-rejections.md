# A push read its device's rejections again and again

Found by reading. After a restart with pending writes, each transaction read every rejection that the device had ever had. A backlog whose writes commit alone also read all its own for each write:
444 ms for 500 rejections, against 113 ms now (one run each, on a busy machine).

**Fix.** Only the end of a stream that was in use since the basis is read. A result of 16 or more rejections is stored in `muster.divergence_summaries`, and extended.

**Test.** `contested_backlog_does_linear_work.py`
