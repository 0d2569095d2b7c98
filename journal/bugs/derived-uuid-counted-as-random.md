# A uuid from a name counted as a random one

Found by an independent test, by a model. A trigger derived a uuid from the token's depot and a serial number, and a write from depot 3 stored that of depot 4.

## Cause

Any uuid that differed between two equal trials was taken for chance.

## Fix

All three trials must give a uuid of version 1, 4, 6 or 7. A hash has that form by accident in one of 4,096 writes, and always if the application sets those bits. `md5(random()::text)::uuid` in a trigger now counts as any other random value.

Tests: `derived_uuid_hides_changed_claim.py`.
