# A damaged index lost intact attachments of a running device

**Found by** an independent test, by a model.

**How it showed.** An intact only copy became `damaged`, or pending writes were rejected as `attachment_denied`. A restart lost nothing.

**Cause.** The reader made the damage final before the salvage ran: it stored that state, or pushed without the proofs.

**Fix.** Both readers salvage first, and read again. An only copy counts as damaged only in a database whose structure is intact.

**Cost.** Each damaged file causes one check of all pages. Within a minute of a salvage, or if that fails, unreadable proofs still reject their writes.

**Test.** `damaged_index_loses_intact_attachments_cases.py`
