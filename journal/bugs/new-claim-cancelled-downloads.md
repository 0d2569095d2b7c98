# A new claim cancelled the downloads

**Found by** an independent test, by a model.

**How it showed.** `getAttachment` failed with `attachment_absent` after a token with another session id.

**Cause.** Erasing the cache cancelled every download.

**Fix.** Only signing out and a revocation do. After a change of claims a download starts again, and the node decides on it.

**Cost.** None.

**Test.** `new_claim_cancels_downloads.py`.
