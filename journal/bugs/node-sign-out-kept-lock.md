# `signOut` resolved before the store was released

Found by an independent test of the clients, by a model.

**How it showed.** In Node.js, the next `open` or `deleteStore` often failed with `store_in_use`.

**Cause.** Unlike `close`, `signOut` did not wait for the end of the worker.

**Fix.** It waits, also in React Native.

**Cost.** None.

**Test.** `node_sign_out_keeps_lock.py`.
