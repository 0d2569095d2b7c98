# A move ignored a sequence that only a trigger uses

**Found by** the model that added the check of sequences.

**How it showed.** After a move, the target's trigger gave a new row the key of a moved one, so the insert failed.

**Cause.** The check knew only the sequences that a column owns or has in its default.

**Fix.** Any other sequence is a possible source of each unique integer column that has none. The move refuses a row whose value that
sequence has issued on the source and has yet to issue on the target.

**Cost.** An unrelated sequence can refuse a move by coincidence, until it has its own range on each shard. A computed key, such as `'J-' || nextval(...)`, is not covered.

**Test.** `moved_row_meets_sequence_of_trigger.py`.
