# In rare histories a row leaves too early or too late

**Found by** the sweeps of the overlay's histories and of the deterministic simulation (`overlay-sweeps.md`, `strict-simulation.md`).

**Fixed.** Each cause but the last has a script in `crates/overlay/tests/display/scripts` that failed without its fix.

| Seeds | Cause | Fix |
|---|---|---|
| 31247886 | Another member's entry settled a pending insert, and then left | Such a proof settles no row |
| 31328547, 31783817, 31784023 | A row behind a rejection was shown on newer data, which was gone when the query reopened | The row is stored |
| 31139651 | A later position was tested without the row's links, so any write kept it | It uses them |
| 31572487, 32030567 | The position that a rejected write had given a deleted row counted as beyond the window | The restored position counts |
| 31061919, 31517869, 17015161 and others | A pending insert left at each rejection that it could not be proven independent of | It leaves only if the restored images or confirmed data fail it |
| 31188843 | A rejection also counted the values that earlier ones had changed | It follows only the mutations that read its rows |
| 31536537 | A rejected insert counted as the partner of a confirmed row | A foreign key excludes that |
| 31033130 | The proof took a written row's link from an older copy than the log's index | Copies that differ give an unknown link |
| 31411539, 18060421 | An assumed link removed a member behind a rejection | That needs a proof |
| 33008339 | A witness with an assumed link hid a pending one | It no longer ends the search. The script passes, and the whole history still fails |
| 31727638 | A write did not reach a copy through the new link of its origin | The copy watches the rows of its proof |
| 34008103, 36015691, 37050903 | A pending row kept an old value of its partner, or lost values when that partner changed | It follows a confirmed partner, and is stored |
| 18013823, 18041957 | A retained row lost the link that it had taken from another list | The shown row's links are tried too |
| 50005951 | An entry that a write loaded from a large set did not count as shown, so an estimate removed it | It counts |
| 18018560, 50026116 | A large set disproved only written rows | It also loads the rows of images. Only these seeds show it |

**Cost.** An undecidable pending insert can now outlast the rejection of the write that admitted it, until its own verdict. P3 wins over that rule. A changed large set reads
more entries, and a query that is behind a rejection stores more rows.

Those fixes did not lower the rate on new seeds, because nearly each failure has a cause of its own. Each sweep ran on a later build than the one above it, and the last ones have stricter judges.

| First seed | Histories | Failures |
|---|---|---|
| Overlay 34,000,000 | 428,000 | 13 |
| 35,000,000 | 160,000 | 7 |
| 36,000,000 | 110,000 | 2, and 3 by a rule that was too strict |
| 37,000,000 | 178,000 | 8 |
| 38,000,000 | 224,000 | 9 |
| Simulation 50,000,000, before these fixes | 39,000 | 4 |
| 51,000,000 | 12,000 | 2 |
| 52,000,000 | 35,750 | 4 |
| 53,000,000 | 25,750 | 5. In 53018180, a restored device misses the rejection of its own replay |
| 54,000,000 | 17,500 | 5 |

## A second attempt, by rules

17 recorded overlay seeds still failed. These rules replaced single cases, and each has scripts.

| Rule | Seeds |
|---|---|
| At a rejection, a row that another pending write may have admitted leaves only on evidence, or if the rejected write had assigned a value that it needs | 31003709, 31132959, 31574247, 31905139, 31942599, 32028633 and others |
| A link that is only assumed removes no member without a rejection, and hides no pending witness. A copied or rejected link is not assumed | 31693131, 33008339, 40546334, 47021265 |
| A row's newest sort values say whether it is just beyond the window | 31204571 |
| An undecided row is decided again when a write stores a new partner, and every row at the first checkpoint after a write to a linked table. A proof admits a row only through writes that the estimate reaches | 38217880, 40412870, 40595067 |
| A stored row is decided a second time, as a restart would | 40129402, 40148239 |
| The replay of a closed query uses no lookup and no membership of a later write, and keeps its stored refusals | 40526148, 42126916, 45022600, simulation 64000676 |
| A cached replay and a fresh one skip the same images. Another member proves a member's disjunction too | 31146091, simulation 62000086 |

The first rule at first lacked its last clause, and the judge accepted that, because it accepts any row with a pending write. It kept rejected inserts, and a closed job whose claim was
rejected. The simulation and the fleet's checker found those. So a rule that keeps more rows needs those checks, and not only the sweeps.

**Cost.** `cargo bench -p muster-overlay` showed no difference above its noise, in two alternating runs at a load average of 90, before the later corrections. It does not measure the first checkpoint after a write to a linked table.

On that code, 8 of 565,248 overlay histories from 52,000,000 failed, and 1 of 35,000 simulated ones from 70,000,000.

## A third attempt

Each overlay cause has a script, and each simulation seed is in `promises_hold_in_rare_histories`.

| Seeds | Cause | Fix |
|---|---|---|
| 31245543 | `has_more_rows` was no evidence | A row stays if each candidate beyond the window has its links |
| 48184371 | A prediction counted in a row that failed anyway | It does not |
| 50063854, 50113242, 52121588 | A set's newly loaded entry linked a hashed partner | It decides such queries again |
| 48040400 | The unhashed query did not know the end of the window | It does |
| 45001719, 52049538, 52123888, 52267275, simulation 83035485 | A reopened query took a row for shown, or for refused, that was not | It assumes no row that the store would have or the limit may have cut, nor that of an undecided last write, and decides every root again |
| Simulation 84002420 | Deleting the last retained row also deleted the write that they reflected | An empty record stays |
| 52112444, 52502493, 52483443 | A row stayed although a new write was proven to take it out | That proof removes it |
| 52303562, simulation 83039345 | A row left although a later position proved it | It stays |
| 80003413, 43070963 | A rejected insert, or a rejected write to a deleted witness, counted as the cause of an accepted row | Neither does |
| 81055212, simulation 66010424 | A large set removed a member despite a hashed witness, or by values under which it was no member | It removes neither |
| 85111301 | A link from newer data counted as proven for a list behind a rejection | The list awaits confirmation |
| 82006585, 82108935, 85131284, simulation 83028616 and 83031230 | A write did not reach a row that a restart then changed | It reaches it |
| 83045481, simulation 70014202 and 83027772 | Values of a deleted row were used | They are unknown |
| 84124183, simulation 83016480 | A link was assumed that an accepted write had changed or copied | It is unknown |

**Cost.** A reopened query with later writes is evaluated once more. The backlog tests took the same CPU time before and after the first half of these fixes. No benchmark was run.

Each of these sweeps ran on a later build than the one above it.

| First seed | Overlay histories | Failures | Simulated histories | Failures |
|---|---|---|---|---|
| 83,000,000 | 300,000 | 2 | 40,000 | 7 |
| 84,000,000 | 350,000 | 2 | 30,000 | 2 |
| 85,000,000 | 650,000 | 3 | 30,000 | 1 |
| 86,000,000 | 150,000 | 1 | | |

Two more causes are fixed, each with a script that failed before.

| Seed | Cause | Fix |
|---|---|---|
| 85513515 | Each later rejection counted the update of a row whose insert had been rejected as recomputed | A row that an earlier rejection has taken away is skipped |
| 86059851 | The log had a written witness under the link of its image, so the retention of its newer root did not find it | The written witnesses of the former entry are candidates too |

After these fixes, 2 of 200,000 overlay histories from 91,000,000 failed, and none of 18,000 simulated ones.

## With holds

[Holding a query](../holds.md) fixed seven of the eight overlay seeds that still failed, or proved that no device can do better, and
both simulation seeds. That page has the later sweeps.

These seeds failed later. The first five pass since a held query [rolls back on both positions](../holds.md#a-rollback-in-a-held-query).

| Seeds | Cause |
|---|---|
| 72049289, 720239, 73072567, 73161351 | A checkpoint with a rejection pushed a row out of a used-up window. A hold lacked a member that the rollback needed, so the query advanced |
| 31590471 | A needless claim had brought a row in from beyond the window, and was rejected. Only a list of the old position proved the row |
| 73077596 | A list advanced without a change, so it got no trial, and lost the evidence for a row from a list that lagged |
| 101019110 | A write to its former partner removed a written row that had left a window, and that matched beyond it by another link |
| 101118539, 102153605 | A write had moved a row into the window, and a second one moved it back. The row left although it could match |
| 102156179, 103004612 | The judge did not count a refilled row as a member if it had a write |
| Simulation 1341 | A restart loaded the rejected write that a pending one had seen, but not the rejected write that the first had seen. A retained row showed its value |
| Simulation 880 | After an erasure, a list that omitted the row of a rejected write called itself complete |
| None: found by reading | A row stayed for its own write or its parent's, while another writer had changed its link. A write to the former parent then removed it, although a pending claim made it match |
| 107134916 | A spare row had moved up, because a write had made a member's rank unknown. The list reopened behind another that had the new rank, and took only its first members for shown. The store now has such rows while other memberships can move a pending row |
| 112157540 | A write admitted a row whose sort value was unknown, so the window showed it beyond its limit. The list reopened behind another that had the value, and the limit cut the row. The store now has the key of each shown row whose sort value another membership may supply |

**Cost of the last fix.** A write that adds such a row stores all their keys again. A predicted `now()` and an insert's own unknown default do not count, so
a backlog of plain inserts stores nothing. No time was measured.

The two sweeps after that fix had no failure in 400,000 histories, and the three before it had one in 600,000. That does not show that no cause is left. Meanwhile, tests with real processes found
two more that these histories cannot reach: they have no [generated keys](row-with-generated-key-shown-twice.md#a-newer-list-disproved-the-temporary-row) and no new versions of a query.

## A result that never ended

A simulated device spun in one result. A window decides its rows again until none is older than the last write to a linked table. A row whose statement has lost its
images keeps its stored decision, and so stayed older. It now takes the current version. The overlay's histories erase no images, so no sweep could find it.
`window_of_a_join_continues_after_the_images_of_a_statement_are_erased` did not end before the fix.
