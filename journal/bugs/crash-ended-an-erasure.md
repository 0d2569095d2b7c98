# A crash ended the erasure after a revocation or a change of claims

An independent test, by a model, found it.

**How it showed.** After a kill at some fsyncs, copies of rows stayed in `STORE`, and a revoked device could still read cached attachments
offline.

**Cause.** Both paths deleted first and marked the store afterwards, or never.

**Fix.** A change of claims saves `erased_through_id` before it deletes. A revocation stores the sign-out mark for the duration of its
erasure, which needs no new format.

**Cost.** One more synced transaction for a change of claims, and two for a revocation. After such a crash, an opening without a token is
`signed_out`.

**Test.** `crash_during_claim_change_keeps_row_copies.py`, `crash_during_revocation_keeps_rows_and_files.py`
