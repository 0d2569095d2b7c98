# `boards.toml` with more conflicts has violations

**Found by** the fleet's checker, in a run that was meant to produce more retained rows:

```sh
muster-sim run workloads/boards.toml --set seed=11 --set online.query_changes_per_device_per_hour=10000 \
  --set dispatcher.writes_per_s=100 --set faults.0.fraction=0.9 --set faults.0.duration_s=18
```

**How it shows.** 8 of the first 14 such runs had between 1 and 26 reports. Of 26 later runs with logs, at load averages of about 100,
15 of 16 with that seed had between 1 and 52, and 8 of 10 with other seeds. Five more runs had none. Those lacked the count, the three queries of comments and the large set's derived list.

Each kind was followed in its device's log and in the history. All are about a result with pending writes. A run prints only ten reports of
each rule, so the counts can hide another kind. No run had a report of `ExactlyOnce`, `Dependency`, P4 or P5.

| Report | Runs | What is wrong |
|---|---|---|
| P3: a reopened list with a `LIMIT` lacks a written row that it had shown | 1 | The device. [Fixed](reopened-list-lost-written-row-beyond-limit.md) |
| P3: a reopened `EXISTS` list lacks a row | 1 | The device. [Open](reopened-list-lacks-row-of-accepted-witness.md) |
| P2: a count is one or two above its range | 19 | The checker |
| P3: a claimed row has the values of a later position | 3 | The checker |
| P2: a row enters, although another list shows that it does not match | 3 | The checker |
| P2: a touched row is no member, and no write admits it | 2 | The device follows the display rules, which allow this ghost. The checker is stricter |
| P3: a list lacks a row that is beyond its `LIMIT` | 1 | Not established |

The checker has an exemption for each of the four gaps that follow. `testing/checker/tests/checker/copies.rs` shows that each still reports a wrong display, and
`crates/overlay/tests/display/trailing_copies.rs` has the device's side. Before them, 6 of 8 further runs failed, with 48 reports. With them 1 of 9 did, with one report:
a derived query opened with its parent's later values, which the checker accepts since. Three runs after that passed.

**The count.** A card with a pending write loses its owner and changes its state. It stays for its write, and is counted by its newest copy, which the large set has.
[The display rules](../../docs/display-rules.md#old-copies) prescribe both. `check_counts` allowed such a row only in a group in which it once matched.
The first report of each device and group, 32 in all, was recomputed from the history. Each count was at most the SQL's plus the written non-members of that group.
Each excess had as many written non-members whose state had changed. This is a bound: a count does not log its rows.

**The later values.** A list `state <> 'done'` admits a claimed card. The large set, at a later position, then has it as `done`. The row stays for its undecided claim,
with that copy's values. `check_differing_row` accepted such a copy only if the SQL lacked the row at the list's own position too.

**The other list.** A card was reassigned away and back. Of two lists that are ahead of the reopened one, the older excludes the card and the newer has it. The device
follows the newer. `find_ghost` took any of them as evidence, also if the write's image was newer.

**The touched row.** A checkpoint removes a reassigned card from a full window, and a write within 1 ms sets its sort key. The write's image is from the large set,
which trails and lacks that column. The card returns, marked as pending in a result that awaits confirmation, until the next checkpoint, about 0.2 s later. A row that
has only left a window is not disproved: the test has two databases with equal memberships, and in one the row must enter. The checker knows that the card was within the limit at the image's position.

**Beyond the limit.** Ten rows with a predicted `now()` made a reopened list of `LIMIT 8` show 18. A card that was claimed while it was closed belonged at rank 15, and was
missing, although later rows were shown. Its newest image probably left its rank unproven. It has no test.

It did not occur in the 17 further runs.

**One of those runs had a P3 that is the device's.** A `NOT EXISTS` list was behind, and a pending deletion of a comment had admitted a card. The office reassigned the card, the large set confirmed that, and the list dropped it
at its old position. The card does not match any more, but the display rules let a row leave only by values of the query's own position. It has no test and no fix, and the checker still reports it.

**Not reproduced: the one P1 report** of the first 14 runs, whose logs were not kept. The notes of those runs have only reports about rows of results. The checker files any
such report under P1's `Rollback` if a stored rejection concerns the row (`create_problem`), so it may be one of the above. That is not proven.
