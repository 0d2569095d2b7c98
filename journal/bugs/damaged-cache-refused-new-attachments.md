# A damaged cache refused new attachments for good

**Found by** an independent test, by a model.

**How it showed.** After one damaged sector in the schema or a root page, each `add_attachment` failed, also after a restart.

**Cause.** [The same](damaged-cache-survived-sign-out.md). A salvage also took a database with only downloaded files for another program's.

**Fix.** Any row of `files` identifies it. One without a row and without its first page is still left alone.

**Test.** `damaged_cache_refuses_new_attachments.py`.
