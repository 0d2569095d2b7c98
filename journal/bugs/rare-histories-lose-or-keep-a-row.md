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

**The rest is open.** Of the recorded overlay seeds, two fail. In 31245543, only `has_more_rows` and another list together imply that the row matches. In 31590471, two other lists do. A device could deduce
that, so neither is a conflict, but it would need the judge's solver. These new seeds fail too:

| Rule | Seeds |
|---|---|
| `Flicker` | 43070963, 44142119, 48142582, 51100283 |
| `Restart` | 45001719, 48184371, 50063854, 50113242, 52049538, 52121588 |
| `Prediction` | 48040400, 52112444 |
| `Soundness`, `StaleGhost` | 52123888, 52267275. Both are in a reopened list |
| Not traced | 52303562 (`Flicker`), 52483443 (`RollbackGhost`), 52502493 (`Prediction`) |
| Simulation, not traced | 66010424 (`NoFlicker`), 69001715 (`NoGhost`), 70014202 (`Rollback`) |

Seeds 52049538 and 52112444 pass without these rules. In the first, a reopened list keeps a stored refusal that a restart drops. In the second, a pending insert stays for its written witness.
On the last code, 8 of 565,248 overlay histories from 52,000,000 failed, and 1 of 35,000 simulated ones from 70,000,000. The machine had no time for more.

The scripts at the end of `crates/overlay/tests/display/scripts.rs` are expected to fail.
