# A receipt revealed keys that no query selects

**Found by** the independent test of the fixes for reissued keys, by a model. A device stored a generated token and
another user's email address.

**Cause.** I added the inserted primary keys to the recorded effect, which a receipt carried signed but in plain text.

**Fix.** The effects are encrypted with keyed BLAKE3, and their signature is the nonce. Their length is still visible.

**Cost.** One keyed hash per receipt with effects; not measured.

**Test.** `receipt_reveals_unselected_key.py`.
