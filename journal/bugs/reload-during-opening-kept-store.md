# A reload of React Native during an opening left the store in use

**Found by** an independent tester, a model, by reading.

**How it showed.** Each later opening failed with `store_in_use`, until the process ended.

**Cause.** A reload closes the registered stores, and an opening registers its store when it ends.

**Fix.** An opening that a reload has overtaken closes its store.

**Test.** `reload_during_an_opening_releases_the_store` calls the native module's functions, without React Native.
