# What the checks accept

A check may accept only what follows from the promises, and not what follows from the display rules. `check-review.md` found the exemptions.

## Removed or narrowed

| Check | It no longer accepts | What appeared |
|---|---|---|
| The checker | A reassigned row beyond a used-up window, unless a write to a hashed table is pending | Nothing |
| | A missing row that a write brings in, without a flag, if another writer has changed it | Nothing |
| `ResultStep` | A row that leaves while an upsert, a call or a statement on many rows is pending | Nothing, in the applications' tests and 11 runs of `deliveries`. A call still shows nothing, so another workload can fail |
| | A marked row that PostgreSQL lacks, only because it was shown before | Nothing |
| The promise check | A written row that a reopened parent of a derived query lacks, unless a commit that may precede the write removed it | Nothing. The exemption stays whole for a large set |
| | A row with a pending write that leaves with a rejected write to its job, unless that write can admit it | `bugs/edited-row-leaves-with-a-rejected-write-to-its-parent.md` |
| The overlay's judge | In Wicklow, a row that stays for an unlinked write without a twin. Anywhere, a row whose only insert is rejected | `bugs/unrelated-write-kept-a-ghost.md` |
| | An inexact result with hashed keys that awaits confirmation, if its membership is exhaustive | Seed 37141500. Without that condition, 3 of 110,000 histories failed on rows beyond the window |
| The simulation's judge | A twin that changes a large set. Without a `LIMIT`, a flicker of a row that an older state of the database lacks | Seeds 53007845, 53010468 and 53011950 of 25,750 |
| Both judges | The four kinds of twin that were added after e051899 (`overlay-conflicts.md`) | Their four scripts, which are now expected to fail |
| The simulation's `check_loss` | `lost` for a rejected write that no epoch has accepted. One that was accepted, erased and then rejected in a replay is `lost`, as `docs/restores.md` promises | Nothing |

## Those that remain

| Check | Accepts | Why it stays |
|---|---|---|
| The promise check | A list and its count that disagree while they await confirmation, after one was behind | The promises conflict if a write was made meanwhile (`overlay-conflicts.md`). The check does not require that write |
| The overlay's judge | Outside Wicklow, and unless the device knows every row, a marked row while a write to a table of its joins or subqueries is pending | With a twin required, about 9 of 12,000 histories fail. A script can ask for it with `require_retention_twins` |
| The simulation's judge | The same, so it cannot see a reassigned row that stays. A twin whose write is decided at once | Not tried |
