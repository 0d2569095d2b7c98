# An overload test took a change of status for a wrong result

**Found by** the project's own tests, twice, at load averages of 150 and over 200. Only one output was kept.

**How it showed.** `cold_node_under_tenfold_load_queues_the_excess_without_work_and_shows_no_false_result` expected the
connected device's list to have the history `[[1, 2]]`, and got `[[1, 2, 3], [1, 2]]`.

**Cause.** The test was wrong. Its history began after the result `[1, 2, 3]`, 20 s or more before the update. The
change stream stalled for over 4.5 s, so the device correctly reported the same rows as `stale`. Pausing the node for 7 s while
the other devices write their backlogs gave the same failure.

**Fix.** Both tests of a cold node begin the history with that result, and expect exactly the old rows and then the new ones.
The test then passes with that pause. Another model's review found it as strict on the rows.

**What remains.** A stall of 4 s in the few seconds between the arrival of the devices and the update still fails it. The node then
closes every connection, as documented, and the connected device waits behind the others for fetches that the test holds.

**Cost.** None.
