# Another key's transaction blocked the switch

An independent test, by a model, found it. A move did not switch while a `REPEATABLE READ` transaction was open.

**Cause.** Each such writer locked the move's row, to prove that its snapshot had the triggers.

**Fix.** A flag in that row proves it without a lock.

**Cost.** None.

**Tests.** `other_key_transaction_blocks_switch.py`.
