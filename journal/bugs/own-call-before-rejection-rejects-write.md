# A device's own call before a rejection rejects its write

An independent test of 0.4.0, by a model, found it.

**How it showed.** of the calls A, B (a conflict) and A, the third is rejected, although only its own device has changed that row.

**Cause.** a function call records no version as seen, so the device's own first edit counts as somebody else's.

**Open.** Only a trace shows which version a function has replaced. Tracing every call of a backlog would run each twice and leave gaps in
its sequences, without any conflict. Counting every own version as seen would hide another writer's edit behind it.

**Test.** `own_call_before_rejection_rejects_write.py`
