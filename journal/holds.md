# Holding a query instead of guessing

## Problem

A checkpoint removes a shown row while a write is undecided, and the device cannot tell whether the write brings the row back.
[The conflicting promises](overlay-conflicts.md) proves that no message can tell it without revealing a value. The overlay chose
between dropping the row, which can flicker, and keeping it beside a newer membership, which mixes two positions and can show a
ghost. Each missing deduction was therefore a bug, and eight known issues were of this kind. Three rounds of fixes by case had
not lowered the rate of failing histories.

## Options

The figures are from a model of two tables and 11 queries, with 3,000 histories that have far more conflicts than Wicklow has.
They count the histories that fail, and say nothing about the rates of Muster's code.

| Design | P2 | P3 | Flicker at a checkpoint | Job lists held |
|---|---|---|---|---|
| Drop an undecidable row | 0 | 245 | 48 | 0 |
| Keep it | 433 | 117 | 0 | 0 |
| Hold every written query until its verdicts | 0 | 0 | 0 | 45% |
| Hold only where a row has no proof | 0 | 0 | 0 | 0.55% |

Three more were rejected by reading. A node that sends links or causes lets a device test guessed keys. A node that runs the
write ahead cannot run a blocked one. Storing each decision once does not decide the rows that no write names.

## Decision

The last design. A missing deduction now costs freshness, so the prover must be sound and need not be complete.

**A trial in place of five conditions.** The plan was a test on the staged change alone. It would have had to repeat the
overlay's reasons for keeping a row: pins, images, windows, and the identities of hashed rows. So the overlay applies the
change to the memberships, computes a copy of each candidate's result, compares it with the shown one, and undoes the change.
A candidate is a query with a write after the new watermark that is not a plain list. The checkpoint
[reuses](device-work.md#a-checkpoint-under-pending-writes) that result, unless a query is held. A checkpoint that decides the whole backlog has no candidate.

**The link position.** Without it, a claim that waits holds each list of a job's children whenever another job is reassigned,
because each child may have moved to the claimed job. In the model it lowered the held child lists from 2.41% to 0.18%. The
engine compares the link columns of each update, also for a plan that has no view at the moment. A relay that filters changes
by view would have to carry the position itself. A message announces only its changes, before the checkpoint, because a
device merges checkpoints and needs the position for the last one. A position with each removal would not have covered that.

**A rollback does not wait.** A held query that is behind a rejection has only old rows for it. So a query advances
after all if the hold would not keep the row in question, or would lack a member that the checkpoint confirms.

**A change of form** is held by the same rule. That replaced a second subscription, which kept one kind of earlier version
`current`. Such a count is now `stale` while the write is blocked.

## A rollback in a held query

Three known flickers had one cause. The hold was compared with the advance *after* the other queries had advanced and its own new membership
had been set aside, so it rolled back on less than the device had at that moment. It then lacked a row, and the query advanced on a guess.

| Option | Outcome |
|---|---|
| Keep the undecided row beside the new membership | Not built. It mixes two positions, which the holds had removed |
| Defer the rollback | Not built. It shows a write that has been reported as rejected |
| Keep the withheld membership as evidence | Not built. It is not stored, so a restart would change the result |
| Decide the rollback once on the memberships of both positions, and then again on those that are stored | Chosen. The rows that the first step keeps are stored as retained rows, as after the loss of any evidence |

It needed two corrections. A row that had outlasted its rejection left when its evidence did, against the documented rule for a row on the screen.
And the unpublished first result replaced the `Arc` of unchanged rows, in 1 of 30,000 histories.

**Wrong guess.** That the rejected needless claim of seed 31590471 needed a solver. One list of the old position proved the row. The general case
does need one: [the display rules](../docs/display-rules.md#what-no-device-can-know) have the reduction.

## What failed

- Holding a hashed count for each write to a linked table, although a list with the same predicate had decided every row. The
  count then lost that list as evidence, and a restart changed it.
- Leaving the queries that get their first membership out of the trial. The real result then had evidence that the trial
  lacked, and dropped a row that the trial had kept.
- Not holding for a row that had outlasted a rejected claim, so that the parts of a job that the technician never had left with their
  verdicts. If the claim was needless, an accepted insert left and returned at checkpoints without a rejection. A review reproduced that.
- Holding although the checkpoint rejected a deletion. The row stayed out until the last verdict, in 4 of 100,000 histories of upserts.

## Sweeps

Each sweep of the overlay's histories used new seeds, and ran on a later build than the one above it. Nearly each cause has a
script in `crates/overlay/tests/display/scripts`. Before the holds, [the rate](bugs/rare-histories-lose-or-keep-a-row.md) was 2 to 5 in 100,000,
with a judge that accepted each flicker that had a twin.

| First seed | Histories | Failures | Causes |
|---|---|---|---|
| 3,000,000 | 30,000 | 2 | A reopened window forgot its shown members. A move of an outdated image did not count as a change of the order |
| 4,000,000 | 60,000 | 3 | A first membership was not in the trial. A write to another table counted as the cause of a cut. A new image linked no root to a hashed partner |
| 5,000,000 | 100,000 | 4 | A row that a write had admitted beyond the window left without a proof. Two rollbacks advanced a window |
| 6,000,000 | 80,000 | 1 | A rollback advanced a refilled window |
| 70,000,000 | 200,000 | 7 | A lookup was complete without its link. A held list lost a disproof at a write to an unread column. Two ranks were not proven again. Two counts lacked their list's operands. The judge did not know refilled rows |
| 71,000,000 | 200,000 | 1 | An outdated image kept linking a member to a hashed witness that had moved |
| 72,000,000 | 50,000 | 1 | A rollback pushes a row out of a used-up window. [The causes](bugs/rare-histories-lose-or-keep-a-row.md#with-holds) |
| 73,000,000 | 200,000 | 3 | Two have that cause. In the third, an unchanged list loses a lagging one as evidence |
| 100,002,000 | 30,000 | 1 | With the rollback on both positions. An unchanged row lost its `Arc` |
| 101,000,000 | 200,000 | 2 | A write removed a row beyond a used-up window, once by an assumed link and once by moving it back |
| 102,000,000 | 200,000 | 3 | The second of those again, without a proof of the match. The judge did not know written refilled rows. A held count used its new membership long after the rollback |
| 103,000,000 | 200,000 | 2 | The judge's refilled rows again. A reopened list took a disproved row for shown, because it had a write from after the rejection |
| 104,000,000 | 200,000 | 1 | A row with a predicted rank entered the limit on a proof from before a write to a linked table |
| 105,000,000 | 200,000 | 4 | The judge now required confirmed values of a refilled row. A row beyond a used-up window left with the rejection of its write. A reopened list took a spare row for shown. A restart knew no contradiction that only the last result had shown |
| 107,000,000 | 200,000 | 1 | With [the changes for speed](device-work.md). A reopened window forgets a spare row that had moved up. [The fix](bugs/rare-histories-lose-or-keep-a-row.md#with-holds) |
| 110,000,000 | 200,000 | 0 | With that fix |
| 111,000,000 | 200,000 | 0 | The same build |
| 112,000,000 | 200,000 | 1 | A reopened window cuts a written row whose rank a newer list gives. The earlier build fails this seed too. [The fix](bugs/rare-histories-lose-or-keep-a-row.md#with-holds) |
| 120,000,000 | 200,000 | 0 | With that fix |
| 121,000,000 | 200,000 | 0 | With the fix of [temporary rows](bugs/row-with-generated-key-shown-twice.md#a-newer-list-disproved-the-temporary-row), and without 9687c2c8 |

**Wrong guess.** That the retention of a row which a write "may make match" could go. Without it, six scripts and 3 of 2,000
histories flicker at a rollback, and a row leaves when a catalog adds a subquery. Neither step can be held. At a checkpoint it
now only marks the guess that causes the hold. With the rollback on both positions, eight tests still fail without it, five of them scripts at a rollback.
