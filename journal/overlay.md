# The overlay: how a result is computed

## Problem

A result is a query's membership plus the mutations after its own watermark. Each of 30 queries can
have another watermark, 500 writes can be pending, and a write must reach the screen in 2 ms. The
device has only selected columns, so most base rows are partly unknown, and its copies may be stale.

## Options

| Option | Verdict |
|---|---|
| One merged local table per base table, with every query run on it | Not built. It judges membership by stale rows, which is what makes ghosts |
| Replay the whole log for each query after each change | Built as the rebuild path. Loading everything, decoding included, takes 33 to 77 ms with 1,000 pending writes: too slow for each write |
| Keep replayed rows per query, and extend them on each write | Not built. It is cheap for a write, but each checkpoint moves the base, so it replays everything again |
| Index the log by row, replay single rows on demand, and keep only the affected entries | Chosen. A write takes 0.03 to 1.0 ms and a small checkpoint 0.2 to 0.3 ms |

Replaying one row alone needs assignments that depend only on that row. So the other rows of a
statement always come from its stored images, never from a membership.

No dependencies are recorded. The affected roots are found by following links upward from a changed
row, with its link values before and after the change. This must mirror the evaluator's downward
lookups exactly; the test that compares the incremental result with a restarted one checks that.

## Facts instead of values

A member may have no value for a column of its predicate. Each conjunct is therefore evaluated in two
phases, and one that the membership confirms stays true until a write changes an input. A witness list
is such a fact in both directions: an unlisted row is a witness only if a write made it one.

Facts are not shared between queries. That would need them stored with images and rebased. Without
them a row is sometimes not admitted, and then a checkpoint is held, which is safe.

`NOT EXISTS` can never be definitely true for a non-member from images alone. A mutation therefore
stores a fingerprint of each lookup for which some membership had every row.

## Measurements

`cargo bench -p muster-overlay`, medians, on a shared machine at load averages of 100 to 150. The runs
were not alternated and the noise is about a factor of two, so only the checkpoint's gain is certain.

| Change | Checkpoint of one entry | `log_part` |
|---|---|---|
| Merge by comparing every member's sort key; the hold check lists the result twice | 0.61 to 0.67 ms | 0.8 to 1.5 ms |
| Merge by binary search; the hold check looks up only the pending rows | 0.17 to 0.33 ms | 0.34 to 1.0 ms |

What remains is copying 4,000 pointers, and replaying a row that has 100 pending writes. A cache of
replayed rows would remove the second; it was not built.

## Bugs found

| Found by | Symptom | Cause |
|---|---|---|
| Property test, seed 116 | A task moved to an unknown job kept the site of its old job | A confirmed partner stayed when its link had become `Unknown` |
| Property test | A left join showed a partner whose condition was unknown | The same rule. "Stays unless definitely not" is right for membership and wrong for values |
| Property test | A site stayed after its only witness had gone | Writing the value that a column already had counted as a change, which made another row a possible witness |
| Property test | A job inserted offline lost columns in a later image | The newest copy hid the log, although older memberships lack an inserted row altogether |
| Property test | `NOT EXISTS` admitted a job to which an unknown task had been moved | A written row without an image was not a candidate witness |
| Property test and simulation, about 1 seed in 15,000 | A row vanished at a restart | A written row without an image had no key columns, so the upward search missed its parents |
| End-to-end checker | A rejected `close_job` made a later note enter the open jobs' notes | The rebase restored the job's stale image, which then served as the witness |

The last one was a wrong assumption, not a slip: the reference server of the property test rejects at
random, so there a restored image is usually right. In the product a rejection means that the image was
wrong. Making restored columns `Unknown` outright was the first idea. It makes "matched before" unknown
too, which admits other ghosts. So they count before the writes and not after them.

## Wrong guesses in the tests

The first oracle required every known value and every removal to be right when the device is the only
writer. That cannot hold: a write to a row whose link columns are unknown can create a witness anywhere.
The oracle now demands it for subqueries only when the device knows every row.

With every row known, a member of a nested, correlated subquery stayed in about 1 seed of 10,000 where it
should have left. A partial image stored for another purpose made a non-matching row unknown. Such
lookups now store their non-matching rows too.
