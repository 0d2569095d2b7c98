# A transaction with one annotated call was superseded

An independent test of 0.4.0, by a model, found it.

**How it showed.** a restore loses a confirmed transaction although nobody else has written anything. The transaction calls an insert with
`-- after restore: apply` and an update without it, so the restore rule checks all of it. `muster.list_unwatched_tables`
(procedures/deletions.sql) skips the mutations with that annotation, so `muster restore` adds no `muster_deletion` trigger to the insert's
table and prints no warning. `muster.find_later_deletion` then reports the replay as `superseded`. The annotation, which should bring more
writes back, is what loses this one.

**Fix.** `muster restore` watches the targets of all inserts, unless every mutation has the annotation.

**Cost.** More tables have the trigger for 30 days.

**Test.** `mixed_transaction_is_superseded.py`
