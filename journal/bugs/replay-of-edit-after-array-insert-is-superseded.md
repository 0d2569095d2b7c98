# The edit of a row from an array insert was superseded

An independent test of 0.4.0, by a model, found it.

**How it showed.** a restore loses a confirmed edit of a row whose key the device chose, although nobody else has written anything.
`add_tasks` is the manual's insert from arrays, with keys from the device, followed by an update of the job. Because the write reads and
changes `jobs`, `muster.may_use_counter` is true, and `muster.has_given_keys` (procedures/unique_keys.sql) knows only scalar arguments. So
the replayed rows count as newer than every later write of the same device, which is `superseded`. docs/restores.md says "Let devices choose
the keys".

**Fix.** A column that an insert takes from an argument's elements counts as given, unless the table has a BEFORE trigger or gets more rows.

**Cost.** None.

**Test.** `replay_of_edit_after_array_insert_is_superseded.py`
