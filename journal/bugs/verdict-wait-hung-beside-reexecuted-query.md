# `waitForVerdict` hung beside a re-executed query

**Found by** an independent test, by a model.

**How it showed.** In the web, Node.js and React Native SDKs, it never resolved if a subscribed re-executed query read the written table.

**Cause.** A verdict waits until such a result reflects it. The client asked again only when the count of pending writes changed, and the worker dropped the device's event.

**Fix.** The worker publishes that event, and the client asks again at each one and at each new owner.

**Cost.** Tabs of this release and of 0.4.0 do not share a store.

**Test.** `node_verdict_wait_hangs_beside_reexecuted_query.py`.
