# The overload workload showed wrong results

**Found by** the fleet's checker, which a model ran on `overload.toml` shortly before 10302c4. It reported 820 of 210,626 results. The workload passes on 5416902.

| Reports | Cause | Fix | Test |
|---|---|---|---|
| 651 of P5 | The client's driver ended and restored `current` with the position of a result's last notification, although later checkpoints had confirmed it | `stalled-disk-keeps-result-current.md` | `a_restored_result_has_the_position_of_the_checkpoint_that_confirmed_it` |
| 3 of P1 | The same. One count was judged at that old position, without the rejected writes since | The same | The same |
| 166 of P2 | A job was claimed, started and closed. After the claim's rejection, the close counted as a write that may have brought it into the closed list | A row leaves if a rejected write had assigned a value by which it passed the filter (48f35a7) | `closed_job_leaves_with_the_rejection_of_its_claim` |

The report kept ten examples of each rule. I traced one ghost and the three counts in the devices' logs. The other examples have the same form, and no later run had a report of these kinds.

**Cost.** If the job was the technician's all along, it leaves the closed list and returns, as in `rejected-claim-left-a-ghost.md`.

## A false alarm

The next run, on 4e56893, had four reports of P3 for one row. A pending decrement had brought a part into a list from beyond its window, with the values of the stock list.
That list then fell behind, and other writers took three more. The device had no newer copy, kept the last one and awaited confirmation, as the display rules say.

The checker accepted the still older image of the write, but not that copy. It now accepts the values of the last position at which the row was right, if the result awaits confirmation
and neither its window nor a result that is as new has the row. `admitted_row_keeps_its_last_copy_only_while_no_list_has_a_newer_one` has three screens that must still fail.
