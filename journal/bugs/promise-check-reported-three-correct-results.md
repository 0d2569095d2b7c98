# The promise check reported three kinds of correct behaviour

**Found by** the quick promise check, which a model ran in a loop. Of 66 runs on 424d2eb9, 11 failed. Five showed bugs of the overlay, and six these faults of the checker.

| Violation | What happened | Cause | Rule now |
|---|---|---|---|
| `Rejection`, 4 runs | An edit expected revision 3 of the lost history. The dispatcher had made another revision 3 since the restore, so the edit was `superseded`, as `docs/restores.md` promises | The checker compared only the numbers | That code is a conflict if the list of notes could still be from before the restore, an edit of the note was lost, and the expected revision includes a later edit by the dispatcher. An edit on a list that shows the restored database still fails |
| `Visible`, 2 runs | A kill fell between the commit of verdicts and that of the lists. After the restart, newer data removed the row of a decided write | The checker learned of verdicts only from the watermarks of results | It also reads the watermark of the status, and takes a rejection for the verdict on every earlier write. Such a verdict excuses a missing row only if the row has left the database's result, or the list says that it omits rows behind a rejection |
| `Membership`, in one of the first 4 | A start was accepted and its job reassigned, and a pending hold kept the job. It showed the start's own `started_at`, but PostgreSQL's `coalesce` had kept a colleague's, which the device was never sent | The checker accepted any `started_at` under a pending start, and only a committed one afterwards | A member must show exactly the `coalesce`. Another row may show a committed value, the argument of a start that is not rejected, or an unknown one |

A review by another model found the first versions of two rules too weak. They required neither the lost edit nor that the row had left.

**Cost.** None.

**Tests.** `edit_is_superseded_only_if_it_expects_a_revision_from_before_the_restore`, `stored_verdict_lets_a_claimed_job_leave_only_if_it_was_reassigned` and
`start_time_is_the_confirmed_one_or_the_argument_of_a_start`. Each has cases that must be reported. One record of each kind was checked again, and passes.
