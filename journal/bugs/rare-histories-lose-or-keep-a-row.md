# In rare histories a row leaves too early or too late

**Found by** the sweeps of the overlay's histories and of the deterministic simulation (`overlay-sweeps.md`, `strict-simulation.md`).

**One cause is fixed.** A pending insert that another member's entry proved to match counted as settled, so it stayed, without a flag, after that member had left and a
list disproved it (seed 31247886). Such a proof no longer settles a row. The script `row_that_a_sibling_proves_is_decided_again_when_it_leaves` shows it.

**The rest is open.** The wait for verdicts (`row-flickers-before-a-prompt-verdict.md`) hides most of these if the verdict comes within a second, but the overlay's histories have no time.

| Sweep, before that fix | Result |
|---|---|
| The recorded overlay seeds | 27 still fail: 18 `Flicker`, 5 `Restart` and 4 `VanishedWrite`. The others did not fail, or did not finish in 40 s |
| Overlay seeds 33,000,000 to 33,029,999 | 33008339 fails with `Flicker`. An earlier build also failed 32028633 and 32030567 |
| Recorded simulation seeds | 18018560 and 18049910 (`NoGhost`), and 17015161, 18013823, 18041957 and 18060421 (`NoFlicker`) still fail. 9006191, 15013706, 17028607, 17038200 and 18028459 pass, which shows little, because their histories may have changed |
| Simulation seeds 40,000,000 to 40,002,999 | None fails |

None of the remaining ones has been traced to a proved conflict. Three scripts at the end of `crates/overlay/tests/display/scripts.rs` are expected to fail, one for each rule.
