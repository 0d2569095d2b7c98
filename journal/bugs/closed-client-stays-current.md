# A subscription stayed `Current` after its client was closed

**Found by** the independent test of the clients, by reading the Rust SDK.

**Cause.** Only the device ends the status `Current`, and `close` dropped the device without a last notification.

**Fix.** `close` sets the device offline first, and delivers the stale results. The same reading found that a dropped
`Subscription` can unsubscribe before its channel closes, so that a later subscription with the same id starts from the
old result. The first subscription of a query now always gets a new channel.

**Cost.** `close` makes one more call of the device.

**Tests.** `shared_scenarios_pass` checks the status after `close`. `a_subscription_does_not_start_from_the_channel_of_a_dropped_one`
holds the channel open across the drop.
