# A row that a pending write kept left when its query changed its form

**Found by** the work on application updates, by a model, by reading.

**Symptom.** An edited job that had been reassigned left its list before the verdict, when an update made the query
derived or composed, or the reverse.

**Cause.** Retained rows pass only between two versions of the same form.

**Fix.** At the switch, the rows that pending writes affect count as shown in the new version's memberships and in its
derived result, as they do between two versions of one form (`overlay/src/inheritance.rs`). If a version has several
parts, a row passes only where its old condition implies the new one, so that it enters no unrelated total.

That does not reach every row. So the switch also waits for the verdicts, across a restart too, if the new version lacks a
written row or if either version has the written table's keys only as hashes (`delay_switch`).

**Failed attempts.**

- Waiting alone. A blocked write kept the list stale without end, with other reassigned rows
  (`waiting_write_keeps_ghosts_after_change_of_form.py`), so the switch does not wait for one. A count, or a composed list
  that its `LIMIT` fills again, did not show that a row was missing.
- Comparing only the numbers of pending rows delayed switches that lose nothing, because an earlier version is behind the
  verdicts, and a composed row is pending through its totals.
- Passing on the rows of a parent whose derived query had no result any more brought back a closed job. The seeded test
  found that.
- Giving a parent any row of the old version showed a closed job among the open ones. The independent test of this fix
  found that (`change_of_form_adds_ghost_to_parent.py`). The old condition must now imply the parent's.
- That rule dropped the row under a parent with a further join or condition, as the next such test found
  (`update_to_derived_drops_edited_row.py`). The row's own values, a left join and a foreign key now count in the proof. Its values before the writes alone were not
  enough: a job that a pending write had closed entered the parent (`inherited_row_ignores_write_that_removes_it.py`).
- Keeping any earlier version with equal columns subscribed would have shown the old filter's count as `current`.

**Wrong guess.** That rows cannot be converted because a new parent or part need not have them. It retains them as a list does.

**Cost.** Such a list is `stale`, with its earlier columns, until the verdicts arrive. An application that also subscribes
to the new parent sees the row there until then, marked as pending.

**Second fix.** With a blocked write and hashed keys, neither applied. The switch now waits for that write too, and the device subscribes
to the earlier version meanwhile, so that its other rows follow the server (`queries/kept_versions.rs`). That costs the node the view of the
old parent. The same was built for an earlier version with hashed keys, and taken back: an independent test found that it was behind the lists until its
subscription, so that the count dropped the row and regained it (`kept_count_drops_and_regains_row_at_restart.py`).

**Third fix.** That needed a derived earlier version, a catalog that still had its parent, and one count of the same rows in both. A new
parent or part can also test a column that the device never had. No device can decide these cases, so the switch is now [held](../holds.md)
for a blocked write too, but only if a row has a hashed key or cannot be inherited. The second subscription is gone.

**Tests.** In `crates/device/tests/device/updates.rs`: `every_form_inherits_the_row_of_a_blocked_write_and_no_ghost`,
`a_blocked_write_holds_a_count_whose_form_changes_from_or_to_hashed_keys`, `a_full_list_keeps_a_written_row_while_it_becomes_composed`, and those that end in `while_the_form_changes`.
