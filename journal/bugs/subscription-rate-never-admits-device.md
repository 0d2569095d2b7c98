# A device that the subscription rate has refused is never admitted

Found by an independent test, by a model. Of five devices of one user with 1,000 queries each, the fifth never gets a list or pushes its write.

## Cause

`Hello` and the following `Subscribe` are charged separately. The retry time covers only the second, so each attempt's `Hello` spends what the device has waited for.

## Fix

Once `Hello` is admitted, the lists that it repeats and the connection's first 1,000 further subscriptions wait for the rate. The connection reads nothing else meanwhile.
A retry time that covers the whole connection was not chosen: by calculation, the `Hello`s of two waiting devices can take each other's tokens for ever.

Tests: `subscription_rate_limit_never_admits_device.py`.
