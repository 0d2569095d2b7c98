# A used-up part stayed in a stock list

**Found by** a run of the fleet's checker with long backlogs whose verdicts arrive after the first checkpoints.

**Symptom.** `depot_stock_by_part_name` showed a discontinued part with a negative quantity, which no state of the database plus the writes
returns: 28 violations of P2 in one run of `workloads/faults/late_verdicts.toml`. A larger run also showed an old quantity, which is
`pending-row-shows-old-or-mixed-values.md`.

**Cause.** The list has `quantity_on_hand > 0 OR NOT is_discontinued`, and only the large set of parts selects `is_discontinued`. A proof uses one position, and a set is
confirmed apart from the lists, so it proved nothing. The row stayed undecided after the write that used the part up. When other devices' writes removed it from
the membership, it stayed as a shown row with a pending write.

**Fix.** A new write takes a member out if the list's position and the sets' entries for its partners show that it fails. An entry counts only if no
write concerns it and the list agrees with it. I first looked for a fix at the checkpoint. There the row can neither stay nor leave without breaking a rule.

That fix worked only for a set that trails the list, and the workload with 60 devices still had 13 violations. The write's image has a leading set's value with its later position,
and a proof ignored every value that a later image supersedes. The set's own values are now exempt from that, and the workload passed with all 75,556 results checked.

**Second fix.** That proof mixed two positions: if the set was behind in exactly that column, the row left and returned. It is deleted. The compiler now adds the
partner's column to the join's entries, if another query gives it to every token.

| Option | Outcome |
|---|---|
| Only delete the proof | The first symptom returns |
| An annotation that sends the column | Every application has the symptom until someone finds the annotation |
| Let `-- inputs:` cover conditions | Existing definitions would send values that they do not send today |
| Send it if it is public | Chosen. The device has the partner's key and can read the value anyway, so nothing leaks |

**Cost.** One byte for each of the list's 4,000 entries, and a patch when the flag changes. The join's id depends on the public query. For a set that a claim restricts,
the row stays until the verdict unless the join selects the column.

**Tests.** `write_takes_a_used_up_part_out_beside_a_trailing_large_set`, its twin for a leading one and `member_stays_if_its_partner_is_outdated_in_a_large_set` in `crates/overlay/tests/display`, and the workload, which CI runs with 20 devices.
