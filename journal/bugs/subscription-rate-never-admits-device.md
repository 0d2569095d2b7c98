# A device that the subscription rate has refused is never admitted

Found by an independent test, by a model. Of five devices of one user with 1,000 queries each, the fifth never gets a list or pushes its write.

## Cause

`Hello` and the following `Subscribe` are charged separately. The retry time covers only the second, so each attempt's `Hello` spends what the device has waited for.

## State

Open. Not attempted. The retry time must cover the connection's earlier subscriptions too.

Tests: `subscription_rate_limit_never_admits_device.py`, which is expected to fail.
