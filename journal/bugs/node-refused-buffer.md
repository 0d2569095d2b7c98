# A `Buffer` was refused as a `bytea` argument

Found by an independent test of the clients, by a model.

**How it showed.** `mutate` failed with `invalid_arguments`.

**Cause.** `JSON.stringify` calls `Buffer.prototype.toJSON` before the replacer.

**Fix.** The replacer reads the original value from its holder.

**Cost.** None.

**Test.** `node_refuses_buffer.py`.
