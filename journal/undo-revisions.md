# Undoing a write in retained rows

An undo must equal never having made the write. The memberships and the log determine most of a result, so replacing the write by an
empty one was enough there. A retained row is different: it is stored as it was shown, and can be the device's only copy.

| Option | Outcome |
|---|---|
| Treat the undo as a rejection | Not built. The write's columns become unknown, since no image has the earlier values, and a deleted row stays missing. |
| Keep the earlier rows in memory | Not built. Only a write of the same opening can be undone, but a closed query, or a crash after the undo's commit, leaves the value in the store. |
| Store a query's whole retained rows for each write | Not built. The space is quadratic in the pending writes. |
| Store, for each root, the state that a write replaces | Chosen. It is part of the retained rows, so it needs no new table and no second commit. |

The states are restored lazily, whenever a result starts from stored rows and the log has their write as undone. A checkpoint can also put
a write's values into a retained row, when the row leaves its membership. The state is then the last confirmed entry.

The random histories compare a copy of the device that makes and undoes writes with one that never makes them. The first version failed 21 of
2,000 histories: it attributed a checkpoint's changes to the last write, whatever that wrote. If a checkpoint or an opening falls between the
write and its undo, a few histories in a thousand still differ in a row's presence before a verdict, because the write has changed what that
step decided. Replaying the step would need its former memberships. `MUSTER_EXACT_UNDO=1` finds those histories, and
`undo_after_a_checkpoint_keeps_the_row_of_an_earlier_write` is one of them, expected to fail. The form with a `LIMIT` [is fixed](bugs/undo-removed-a-written-row-beyond-the-limit.md).

## Rows of large sets

Of 12 failing seeds in 48,000 histories, seven were [two](bugs/undo-left-a-row-beyond-the-limit.md) [bugs](bugs/retained-row-ignored-left-join-condition.md) of the undo, and two [one of large sets](bugs/copy-missed-origin-in-later-set.md).
In the other three, the undone write had loaded a row of a large set, which stays in memory. That row then supplied a true value, or proved a pending row, where the device that never wrote could not tell.

| Option | Outcome |
|---|---|
| Unload those rows at the undo | Not built. It would take a true value off the screen. |
| The test loads them into the other device too | It failed: a device decides nothing again for a row that no write names. |
| The test also accepts the result of a restarted device that has those rows | Chosen. The comparison stays exact. |
