# Which rows has undeclared code replaced?

## Problem

Three open bugs had one cause: without a trace, nothing said which row versions a function or trigger had replaced. So the device's own version counted as unseen after a
rejection (`own_call_before_rejection_rejects_write.py`, `own_total_rejects_write_after_rejection.py`), and an update with the old values hid a skip (`function_keeps_old_values_overwrites.py`).

## Finding the rows

| Option | Outcome |
|---|---|
| Trace every call | Not built. Each call would run twice and take sequence values, also without a conflict. `ON CONFLICT` takes no predicate lock. |
| A trigger on each table | Not built. Every writer of the application would pay for it. |
| Read the rows whose keys equal an argument | Earlier dismissed as a guess. **Built:** the statistics say how many rows were replaced, so the guess can be verified. |

The search runs after the write, with the snapshot from before it, and only for tables with more changes than keyed targets. `currtid2` gives each candidate's present version.
Its `xmax` shows whether this transaction replaced it, or one that the write had waited for. An incomplete search leaves the table unchecked, as before.

## Telling a skip from a total

Both update an unseen row. These rules were tried on paper against ordinary applications, and only the last was built.

| Rule | Counterexample |
|---|---|
| Any update of an unseen row diverges | A backlog that adds to a shared total is rejected from its second write. |
| An update that changes no value diverges | A function that sets `updated_at` or counts attempts escapes. A trigger that recomputes an unchanged total diverges. |
| A later write may change only the columns that the first has changed | Sound, but it rejects a function that saves another field, and counters by status. |
| The same, unless a probe clears the further column | Chosen. The probe sets the column to its new value, runs the write, and requires its other changes. |

A probe is a trial, but it only excuses a write that the rule would reject, and it changes the row, so an argument's encoding does not matter. After *other* code, it runs only for
a column whose old value is an argument: otherwise `add_comment` would reject `complete_job` for its guard on the status.

## What it costs and misses

- A write with a further column on an unseen row runs once more per column, and once more for itself. A transaction of several calls with undeclared code that meets an unseen row runs three times.
- An edit with a version that the device did show is rejected if another writer has changed an unversioned column of its row, and an earlier function of the backlog has read that table.
- A guard with `>=` passes the probe. So does a version inside the only changed column. Both are caught only if the skipping write changed nothing at all.
- `computed_key_hides_skip_overwrites.py` is expected to fail. A trace could name that row, but a node cannot tell such code from a trigger that keeps daily statistics, whose every write would then run three times.
