# A token whose header says `Ed25519` was refused

Found by reading, by a model. RFC 9864 gives EdDSA that name.

## Cause

`jsonwebtoken` 12 cannot parse such a header.

## Fix

The node verifies that signature as EdDSA, and has the library validate the verified claims under a header that it knows. `auth.algorithms` must have `EdDSA`.

Tests: `tokens_of_another_implementation_are_verified_unless_their_key_is_weak`.
