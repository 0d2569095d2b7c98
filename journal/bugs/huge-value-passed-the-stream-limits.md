# One huge value passed every byte limit of the change stream

Found by a model's reading of the change stream.

**How it showed.** A node read a value of 600 MB whole, although no query selected it, and copied it for the relay.

**Cause.** The limit on a transaction applied only after a row was received and decoded.

**Fix.** The replication client refuses a message above 130 MB from its header. The node then skips that transaction on
the same slot, and invalidates every table, as in `valid-slot-was-abandoned.md`. The library cannot skip one message.

**Cost.** All views are fetched again after such a transaction. With a temporary slot, the node also needs a new slot.

**Test.** `huge_value_in_change_stream.py`.
