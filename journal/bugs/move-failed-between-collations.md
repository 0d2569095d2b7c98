# A move failed between default collations

An independent test, by a model, found it. Equal shards were reported to differ.

**Cause.** A range of text keys had other rows on each.

**Fix.** Such a table is compared as one range, and a round deletes by keys alone.

**Cost.** That comparison holds one snapshot for the whole table.

**Tests.** `key_move_fails_between_default_collations.py`.
