# Proving that a row has moved

## The problem

Independent tests found four ways in which a row of a moved key was on the old shard only. `purge` deleted it each time, because it trusted the
triggers. Each gap could be closed, but the next one would lose data again.

## Options

| Proof | Verdict |
|---|---|
| The target has an equal row | Only as a fallback. The target's rows change from the switch on. |
| One digest per table, from the switch | Not built. It names no row, and an interrupted purge or a new column spoils it. |
| A record per row on the source | Not built. It outlasts a restore of the target that loses the row. |
| A record per row on the target, written in the transaction that compares it | Chosen. |

A record has the row's `xmin` on the source and a digest of its values, and either suffices. A digest alone would refuse every row after a
dropped column, and `xmin` alone after a rewrite or a dump. After both at once, only equal rows are proven. So it is for a move that 0.4.0 has
finished. `--discard-unproven-rows` is for those cases.

## Parents that change

Recording the descendants of a parent that gets the key would need no refusal. It was not built: each insertion of a parent would search its
children, often without an index, and would have to lock them against uncommitted updates. The trigger looks from the other side, at a parent
that goes away, and asks the parent's own unique index whether another has taken its place.

## Wrong guesses

- **The target's triggers can come first.** Creating one waits for the table's users, and the source's writers went unrecorded meanwhile. That was
  safe, but the tests that hold a move by a lock on the target then never reached the switch.
