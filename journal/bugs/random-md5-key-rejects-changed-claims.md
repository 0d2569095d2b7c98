# A key of `md5(random()::text)::uuid` rejects a write with changed claims

Found by an independent test, by a model. A new session id rejects a pending write whose trigger inserts a row with such a default. 0.4.0 applied it.

## Cause

[The fix for derived uuids](derived-uuid-counted-as-random.md) accepts only the versions that come from a clock or from chance.

## State

Open. Three trials cannot tell this hash from one of a claim and a serial number. A fourth trial with the same sequence values could. The fix stays, because this rejection is reported and the wrong value was not.

Tests: `random_md5_key_rejects_changed_claims.py`, which is expected to fail.
