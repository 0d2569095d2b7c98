# A prefetch of 20,000 hashes blocked the device for 50 s

**Found by** an independent test, by a model.

**How it showed.** No write was saved and no list updated meanwhile.

**Cause.** Each hash searched every row, and each one beyond 10,000 searched the queue.

**Fix.** A request reads each list once, and the queue drops its last entry directly.

**Cost.** A set of the lists' hashes during the request.

**Test.** `prefetch_blocks_device.py`.
