# A web subscription that was refused was never tried again

Found by the independent test of the clients, by a model.

**How it showed.** A query that was subscribed without its claim was still `error` 35 s after `setToken` supplied it.

**Cause.** The tab stored the refusal as a result, and the device had registered nothing.

**Fix.** The tab subscribes again at each new token, and every 5 s.

**Cost.** None.

**Tests.** `web_failed_subscription_is_never_retried.py`.
