# A repaired file was not uploaded after signing out

**Found by** an independent test, by a model.

**How it showed.** It became `local`, and its row stayed `not_uploaded`.

**Cause.** The record of the accepted write had expired, and only that made a repaired file due.

**Fix.** The record stays while its file is due or damaged.

**Cost.** One row per such write.

**Test.** `repaired_file_is_not_uploaded_after_sign_out.py`.
