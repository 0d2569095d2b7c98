# An unanswered subscription or request for a summary had no deadline

Found by a model's review of the code and the journal. Any disagreement between a device and its node left a list `loading` or `stale` until the next connection. No input is known that causes one now.

## Cause

Neither end checked that the other still had the request.

## Fix

A confirmation already lists each subscription that the node has and does not vouch for. If it omits an unanswered one, the device sends a heartbeat, and subscribes again if confirmations from 5 s after the answer still omit it. A plain timeout would repeat subscriptions that rightly wait for a locked table or a slow link, and a reconnect would also cost the other lists and the pushes. The rule needs no new message, so it works with nodes of 0.4.0.

A node that has no summary after 15 s and 10 ms per entry sends the whole list.

Tests: `a_subscription_that_the_node_lacks_is_repeated_on_the_same_connection`; `a_device_that_sends_no_summary_gets_the_whole_list`.
