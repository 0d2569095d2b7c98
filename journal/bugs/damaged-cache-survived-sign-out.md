# Damaged cached attachments survived signing out

**Found by** an independent test, by a model.

**How it showed.** With one damaged sector in a cached file, and one unsent file, no cached file was ever erased.

**Cause.** The erasure could not empty a database with an only copy, and an opening checks only the unsent files' pages.

**Fix.** Any statement that meets damage causes a check of every page, and then a salvage.

**Cost.** The check reads the whole database, at most once a minute.

**Test.** `damaged_cache_survives_sign_out.py`.
