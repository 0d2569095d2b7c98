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

**The rest is open.** 25 of the 42 recorded overlay seeds pass, and 15 of the 16 simulation seeds, of which 10 already did because their histories have changed. None of the others is a proved conflict.

| Rule | Recorded seeds that still fail |
|---|---|
| `Flicker` | 31003709, 31016499, 31059301, 31132959, 31147089, 31204571, 31245543, 31574247, 31590471, 31693131, 31817981, 31905139, 31942599, 31998491, 32028633, 33008339 |
| `Restart` | 31146091 |
| `NoGhost` | 18049910. Probably, a list and then a large set are confirmed in one step, and the list retains a written row from the result between them |

The fixes did not lower the rate on new seeds, because nearly each failure has a cause of its own. Each sweep ran on a later build than the one above it, and the last ones have stricter judges.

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

The scripts at the end of `crates/overlay/tests/display/scripts.rs` are expected to fail.
