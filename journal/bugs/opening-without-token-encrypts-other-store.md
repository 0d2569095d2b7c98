# Open: an opening without a token encrypts another user's store

**Found by** the model that fixed [the same with a token](refused-opening-encrypted-the-store.md).

**How it shows.** Two users share one store's name, and the second opens the first one's plain store with their own key and no token. The first
then gets `wrong_encryption_key`. Nothing is deleted: an opening with the second key as `previousEncryptionKey` recovers the store.

**Cause.** Without a token, nothing says whose key it is.

| Considered | Why not |
|---|---|
| Refuse that opening | An application of 0.4.0 may open without a token and add a key, as the tests of the Kotlin SDK and of `muster device` do. Its only user would be locked out of their pending writes. |
| Leave the store plain until a token has matched | Writes would be stored in plaintext despite a key. |
| Keep the key in `STORE-key` until then | A disk keeps overwritten blocks, so that would reveal the key for good. |
| Decrypt the store again at a later `subject_mismatch` | It helps only if the second user passes a token, and no crash intervenes. Not built. |

**Attempt.** The refusal was built. The reproducer then holds, and `encryption_and_a_change_of_key_survive_kills_and_leave_no_plaintext` fails, because
its owner adds a key without a token, as the manual of 0.4.0 allows. It was removed.

**No fix keeps both promises.** That owner's opening and the other user's have the same inputs. The first must make the store unreadable
without the key, and the second must leave it readable with a token, which a device cannot verify.

**Test.** `opening_without_token_encrypts_store_of_other_user.py` is expected to fail.
