# Dependencies through functions and triggers

## Problem

A device derives dependencies from the text of its statements. If a function had the guard, or a trigger raised the version,
the edit after a rejected one matched another writer's version and overwrote it. That needed no fault.
`seeded_writes_overwrite_nothing_unseen.py` finds 84 such overwrites in 600 writes on 0.3.0, with seed 1.

## Options

Only the last was built. The others were rejected by reading, on the example in the second column.

| Option | Why not |
|---|---|
| A row trigger assigns every column of its row | It misses a child's trigger, a rule, a cascade, and every guard in a function. |
| Reject every call that follows a rejection | An application of functions loses its whole backlog to one conflict. |
| Two calls are related if they share an argument | `complete_task(task_id)` raises the version of a job that it does not name. With integer keys, `seen = 2` also equals the id 2. |
| Apply the restore rule to every write with a trigger | Wicklow's `start_job` would fail for a changed priority, after the rejection of another job's write. |
| Count all of the device's own versions as seen | The office raises 1 to 2, the device's counter raises it to 3, its edit with 2 is rejected, and its edit with 3 overwrites the office. |
| Take the time from the commit that proves a position | That commit is an upper bound, and the rule needs a lower one. |
| Take it from `confirmed_at_ms` | That is on the device's clock. |
| Doubt only where hidden code can connect two writes, and then apply the restore rule | Chosen |

## Design

The device sends facts and the database decides, so a trigger that is added later counts. The facts are the first write without a
verdict, the oldest position from which an argument may come, and whether a guard's argument differs from the value on the screen.
The last keeps Wicklow's `edit_note` out of doubt: an argument that equals the shown value anticipates nothing.

`muster.position_times` maps a position to a time, with the granularity of the clock marks. The first write without a verdict is
exact, because the retry after a conflict comes within that second.

## Versions that only a trigger compares

Nearly every table has a trigger such as `set_updated_at`. The first version tried only arguments with a digit and no white space, and
took a `BEFORE` trigger to leave other rows alone. `trigger_dependency_overwrites.py` found overwrites in 10 of its 13 forms.

| Option | Outcome, by reading unless it was chosen |
|---|---|
| Every stored argument is a version | Wicklow's `close_job` is rejected after a lost claim, because the device's own `start_job` has changed the row. |
| Only after a rejection in the same row | The same, if the dispatcher gave that job to the technician. It also misses a child's trigger. |
| Run the write twice, and see whether the second run fails | The statement's own guard fails too, and an approval raises no version. |
| Fire the trigger on a copy of the table without the column | `to_jsonb(NEW)` hides the read, and it needs DDL per write. |
| Every argument is a version unless trials with other values have the same outcome | Chosen. No valid value, and any error but a constraint's, is a doubt. |

Trials are observations and no proof. They first compared only the number of rows that triggers change in other tables, because comparing
the values seemed to put every stock trigger in doubt. An outside check then overwrote a page through a trigger with
`SET body = CASE WHEN revision = NEW.base_revision THEN NEW.body ELSE body END`. The values are now compared, and a column may differ if it differs
in every one of three or more trials. That keeps a stock level out of doubt, and not a flag such as `is_low` that a trial happens to flip.
The same check broke that rule within minutes, in three ways: an unassigned column of the statement's own row, an inserted row with only two trials, and a
stale branch that writes the argument into the text. So the own row counts too, a third value is sought, and text in an updated row may not differ at all.
That puts a write in doubt whose trigger maintains a search column. The promise check then found valid edits rejected, because its history trigger
stores the WAL position, which advanced between only some trials. A column of an inserted row is now ignored if a repeat of the first trial changes it.

No index leads to those rows, so each trial scans for them from the table's end. That scan first stopped after 1,023 pages, then after 0.5 s, with which
a pause of the backend rejected a valid write (2 of 3 tries). It now stops after 16,384 pages. That is a size again, but it decides only between a
proof and the safe outcome, and gives the same verdict on a slow machine. Without a bound, such a write would wait for ever on a large table.

The trials first ran before the rule, for every later write of the backlog. One rejection then took 500 edits of five columns from 0.2 s to 58 s.
They now run only if the rule would reject the write, which takes 7.4 s (one run). If every row has changed, it got worse: 180 ms a write, half of it
in `resolve_argument_type`. I blamed the transaction's custom plans, but a generic plan for that function gained nothing.

The cost was that of building and planning each trial's statement, and of planning Muster's own statements under `force_custom_plan`. A trial now
calls the mutation's function if each statement changes one row by its key. The arguments share one trial with the write's own values, the helpers
have generic plans, and those in SQL, which PostgreSQL plans at each call, are in PL/pgSQL. Generic plans alone gained little (7.8 to 6.8 s for 40 contested writes, one run).

These are PostgreSQL's CPU seconds for 500 edits of five columns with a clock and an audit trigger, in three alternating runs on a machine with a load of 60 to 170:

| After one rejection | 0.3.0 | Before | Now |
|---|---|---|---|
| No row has changed | 2.0, 1.7, 1.4 | 11.3, 8.4, 10.2 | 6.7, 4.8, 5.4 |
| Every row has changed | Not run | 79, 119, 109 | 19, 28, 24 |

The last three took 21, 44 and 26 s, so that case has little margin to P4's 30 s. Without a rejection the backlog took 1.5 s (one run). The rest is the rule:
a `SERIALIZABLE` transaction per write, and 17 trials per contested one. Two ways to fewer trials were rejected by reading, because they weaken it.
Substituting all arguments at once misses a guard that applies only for a certain status, and so does reusing the outcome for another row.

Any `VOLATILE` trigger now counts as writing any row. By itself that rejected the third of the edits A, B (a conflict), A, because the
device's first edit counted as unseen. So an update by key records its version if it has replaced a seen one and a later write has
an unshown guard. That needs no `SERIALIZABLE`: a `STABLE` function reads the old version's `xmin` and `xmax`.

## What went wrong

- The position stored with a write was the store's newest. A cached list is older, and the office's edit then counted as seen.
- A result keeps its position while its rows do not change, so the position comes from the query's checkpoint.
- `WHERE id = :id + 1000` made the key look like a version that the device had not shown.
- The first write of a backlog had no basis, so its version was never recorded.

## What remains

`read_tracing.sql` still replaces table names in the output of `pg_get_viewdef`, and rejects the write unless the view's range tables [confirm the count](decisions-by-text.md). `WITH` queries
of those names need no replacement, but shadow only unqualified names. That version rejected 20 independent writes of
`view_guard_rejects_independent_write.py`, whose tables are outside the `search_path`, and was reverted.

Any other row that the device wrote before the rejection counts as unseen. Tracing every call of a backlog would fix that, at the price of
`SERIALIZABLE` for ordinary writes.

## A constraint as the guard

A trial skipped each substitute that any constraint of the target, or any domain, refused. The independent test hid an ordering guard
there in two ways: a trigger that raises `check_violation` with a constraint's name, and `CHECK (revision > previous_revision)` whose second
column a trigger sets. The nearby higher values then passed, and the edit overwrote the office. A substitute is now invalid only if the
constraint is a key in the catalogs, or fails when it is evaluated over the arguments alone. A check that reads another column therefore
puts a contested write in doubt (`constraint_hides_ordering_guard_cases.py`).

## A version that passes through a row

`revision = edits.seen` has no argument, so it created no dependency, although an earlier statement or write had stored `:seen` there.
Following the value from write to write would need data flow on the device. A condition on two columns now puts the write in doubt, like a
function, if one of them can be a version (`stored_version_overwrite_cases.py`). Joins by keys and references are exempt. The cost is more
rejections of contested writes after a rejection, for a condition such as `stock >= reserved`.

## Constraints and views without a trigger

With only a unique key, a `CHECK` or a view's join as the guard, the second edit still overwrote. The independent test, by a model, then wrote 29 forms
that deploy, and most of them overwrote. `constraint_guards.sql` lists from the catalogs the columns that each constraint or view reads beside an
argument's column. A write is in doubt after a rejected write of one of those.

| Option | Outcome, by reading unless it was chosen |
|---|---|
| Trials for every constraint | A key refuses only the values that rows have, and a history that begins at 5 accepts the substitutes 0 and 1. |
| Only after a rejection of class 23 | The first edit can be rejected for another statement, and a view's join gives `no_row`. |
| After any rejection, as for a function | A conflict in one table rejects the contested writes of every table with a composite key. |
| After a rejected write of the constraint's columns | Chosen. Wicklow has no such guard, so its pushes run no further statement. |

What went wrong:

- An integer primary key first counted after a `dependency_rejected` too. That rejected the other note's edits in `indirect_guard_dependency.py`.
- Any two columns that a view computes with were first a pair. A sum by a `list_id` without a foreign key then rejected one of 28 independent writes.
  The version must now be able to change, or be in another table.
- An aggregate's argument has the form of a selected column in the parsed view, so `max(seen) = max(revision)` had no pair.
- The states of 212 mutations took 4.2 to 4.7 CPU seconds in place of 1.7. I blamed custom plans, but generic ones gained nothing: the default estimate of 1,000
  rows for a function made the planner scan `pg_attribute`. They now take 2.2 to 2.6 (three runs each, under load). A session reads a state once.

An insert that replaces nothing is still applied after a duplicate key. The catalogs cannot tell the next revision of a log from the next tag of a note.

## Skipped rows

With `-- rows: any`, the stale edit was applied without a row, and the next one matched the office's revision.

| Option | Outcome, by reading unless it was chosen |
|---|---|
| Refuse a version guard under `-- rows: any`, or reject the skip | The manual of 0.3.0 offers that line for this very statement. |
| Put every edit after such a statement in doubt | An uncontested chain meets the device's own versions, and is rejected. |
| Use the device's list of dependencies | It drops a write that is confirmed, so a backlog in two pushes loses it. |
| Record an observed skip, and treat it as a rejection that the device does not see | Chosen. `write_effects` already has a row for each such write, so it needs no migration. |

Any incremented or compared column first counted as a version. An existing test then had a valid deletion rejected, in an application whose totals and
maximums skip rows routinely. A version now needs a constant step or an equality, so `SET revision = :new WHERE revision < :new` can still overwrite.
`application_write_cases.py` then failed for `SET quantity = quantity + 1 WHERE quantity > :amount`, so a bound that chooses the rows makes no version either.

A count shows no skip if the statement names no number of rows, or if a `CASE` has the guard (`unobserved_skip_overwrites.py`). `ON CONFLICT DO NOTHING` is
left out on purpose: an application that ensures a row before each edit would have its second edit rejected for meeting its first.
