# A downloaded file escaped the erasure while its confirmation was due

**Found by** an independent tester, a model, by reading.

**How it showed.** A file stayed on the disk for good after a change of claims, if an accepted write had just named it.

**Cause.** Such a file is `due` until a node confirms it. The erasure neither deleted nor marked that state, which an only copy has too.

**Fix.** It marks each `due` file, which is then erased after its confirmation.

**Cost.** That includes the user's own photos, so their device cannot upload them again after a restore.

**Test.** `attachment_cache_cases.py`, case `unconfirmed_file_is_erased_after_its_confirmation`
