# A refused opening encrypted another user's store

An independent test, by a model, found it.

**How it showed.** On a shared tablet, user 2's opening failed with `subject_mismatch`, and user 1 could no longer open their plain store. A
refused `deleteStore` did the same.

**Cause.** The conversion ran before the store compared the subject.

**Fix.** An opening that would convert the store first opens the queue with the key that it has, and checks the token. A deletion converts
nothing; the JavaScript SDKs try it without the key first.

**Cost.** A conversion opens the queue once more, and each encrypted opening takes the lock twice. An opening with a key and no token still
converts, because nothing says whose key it is.

**Test.** `refused_opening_encrypts_store_of_other_user.py`, `a_refused_opening_or_deletion_keeps_the_key_of_the_owner`,
`encryption.spec.ts`
