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

Both update an unseen row. The first three rules were tried on paper, and the last two were built.

| Rule | Counterexample |
|---|---|
| Any update of an unseen row diverges | A backlog that adds to a shared total is rejected from its second write. |
| An update that changes no value diverges | A function that sets `updated_at` or counts attempts escapes. A trigger that recomputes an unchanged total diverges. |
| A later write may change only the columns that the first has changed | It rejects a function that saves another field, and counters by status. |
| The same, unless a probe clears the further column. It sets the column to its new value, runs the write, and requires its other changes | **Landed, and failed within half an hour.** See below. |
| Probe only a number that the write raises by one and has as an argument, if the earlier write had that argument's predecessor | Chosen. |

I had guessed that code which depends on a column's value is rare outside version guards. An independent test, by a model, had seven ordinary backlogs rejected without any conflict
(`probe_rejects_valid_write_cases.py`): a guard on a status, on an amount or on `completed_at IS NULL` fails a probe just as a version does. What sets a version apart is that the device *counts* it,
which is also the only way in which it can match another writer's by accident. So the rule asks for that trace of counting, and does not fail closed.

The same test found three more faults of the first version:

| Test | Cause | Fix |
|---|---|---|
| `shared_total_rejects_backlog.py` | The probe compared with values from before the row was locked | The write runs again under the lock |
| `extension_key_blocks_probed_write.py` | A bare `=` found no operator under `pg_catalog` | The operator of the key's index |
| `unseen_rows_slow_backlog.py` | Several statements for each of up to 1,000 rows: 354 of 500 writes were pending after 30 s | At most 100 changes are searched, and 8 rows are read |

It also overwrote through a version in a `jsonb` column, a table of versions and a table without a primary key (`probe_misses_hidden_skip_cases.py`). Those are caught.

## What it costs and misses

- A write whose undeclared code updates further rows takes 1.5 to 2 ms more, on a busy machine. It holds a shared total's lock for that long.
- A suspect makes its write run three more times. A transaction of several calls with undeclared code runs three times if it meets an unseen row by key, or may have raised its version.
- A counter with a limit is rejected at that limit if its value and the predecessor happen to be arguments, and another writer has changed its row.
- It misses an encoded version, a step other than one, a first version that is passed as NULL or after 64 kB of a document, a guard with `>=`, and rows beyond the two limits.
- `computed_key_hides_skip_overwrites.py` is expected to fail. A trace could name that row, but a node cannot tell such code from a trigger that keeps daily statistics, whose every write would then run three times.
