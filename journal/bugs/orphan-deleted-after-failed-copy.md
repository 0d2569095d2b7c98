# The sweep deleted a file whose copy had failed

**Found by** an independent test, by a model.

**How it showed.** On a mock, CopyObject answered with the status 200 and an error, and the file was gone before its retention.

**Cause.** `object_store` recognizes only two codes in such a body.

**Fix.** The original is deleted only if a copy of its size exists that is not older. An object that fails is logged and skipped, so an
archived one does not stop the sweep.

**Cost.** Two more requests per orphan.

**Test.** `orphan_is_deleted_after_failed_copy.py`.
