# Judging flicker without exemptions

[Holds](holds.md) have since replaced the choice that this page makes at a checkpoint. Its pairs of histories still show what no device
can know. The judge now accepts a twin only at a rejection or behind one, and has no rule `Conflict`.

## Problem

The overlay's judge skipped three kinds of flicker: any history in which another writer had ever changed a join column; a row
that left a used-up window; and any never confirmed row at any rejection. The simulation skipped the first, the checker skipped
tables with hashed keys, and `Restart` no longer required equal results. The exemptions were far wider than their reasons, and hid faults.

## Where the promises conflict

Three rules are involved. *No flicker:* a shown row that PostgreSQL returns throughout, with the device's writes applied, is never absent.
*No ghost:* a reassigned row that no pending write concerns leaves, and no result shows a rejected write. *No leak:* a device gets no value
that its SQL does not select, so whatever a node sends is a function of the memberships and verdicts.

**A changed link.** The query is the tasks of my jobs. Task T of my job A is shown, and my claim of job B waits.

| History | Another writer | Required |
|---|---|---|
| 1 | Moves T to B | No flicker: T stays |
| 2 | Moves T to someone else's job C | No ghost: T leaves |

Both give the same memberships and verdicts for as long as the claim waits, so the device gets the same messages and shows the same
rows. One rule fails. The node cannot run the claim ahead to decide: it may be rejected, and a device could then probe any job's tasks.

**A rejection.** I claim job J and start it. The claim is rejected and the start waits. In history 1, J is mine and cancelled, which no list selects, so
the start makes it match. In history 2, J is someone else's, and showing it shows the rejected claim. Again the memberships are equal.

**A hashed root.** A counted row leaves while I have a pending write to a row of its table. It is my row in history 1 and another in
history 2. The hash exists so that the device cannot tell.

**A window without spare rows.** A shown row leaves the membership, and its shown sort values are inside the new window. It has moved just
beyond the window in history 1, and was reassigned in history 2. More spare rows would remove this case, so it is a limit of the protocol and no conflict.

In each case history 2 is the common one, and a ghost can expose a row whose access has ended. So the row leaves and the result awaits confirmation.

`check-review.md` shows that these proofs hold only for a write that stays undecided for over 5 s. One more conflict has another cause. After a change of
claims, the device erases the images of decided writes. A closed query that is still behind those writes then lacks a row that one of them had admitted, and
awaits confirmation. Erasure wins, because keeping the images could delay it for days.

The judges check this proof for each occurrence of the first two. When a row flickers, the judge must find a *twin*: a database
with the same memberships, in which the row does not match and either only links that other writers changed differ, or the row matches with the rejected write.
Without a twin, or without the flag, the history fails. One concession is not part of the proof: the overlay's judge compares a large set only on the rows that the
device has written, and the simulation's does not compare large sets, because the overlay never scans one. Hashed roots have named tests only.

The simulation found a fourth conflict. After a change of claims, the device erases the images of its decided writes. A query that is
still behind those writes needs them for a row that a write copied, and lacks that row after a restart. Keeping the images until every stored
query has caught up would delay the erasure by up to 7 days. So the erasure wins, and the result awaits confirmation.

**An outdated partner in a large set.** A list has `quantity > 0 OR NOT is_discontinued`, my write uses the part up, and a set at another position says that it is
discontinued. In history 1 that also holds at the list's position, and P2 requires the row to leave. In history 2 the flag differs there, and the row must stay. An offline device has the same
data in both. History 1 is the common one, so the row leaves.

**An edit in a list that is behind.** A count has confirmed that a job is reassigned, and I edit the job in a list that has not. When the list catches up, P3 keeps the row until the verdict.
The count agrees with the list only if it admits a row that its own membership disproves. So the two differ, and the list awaits confirmation.

Both judges recognize the outdated partner by exactly that twin: the real database with the set's values, which must give the same memberships at the list's position and exclude the row. If another
member shows the partner's new value, there is no such twin, and the row stays. The overlay's judge also finds a twin that differs in a link which no membership has shown, or which changed
after a lagging list's position, and one that owes the row to any write that was rejected while the row was shown. Reviewers called these four kinds new exemptions, so
they no longer excuse a history. It fails with the rule `Conflict`, and their `twin_*` scripts are expected to fail.

`conflicts.rs` in `crates/overlay/tests/display` has tests that are expected to fail. That of the
erased image is in `crates/device/tests/device/erased_images.rs`. A checkpoint now waits 1 s for verdicts, and a window grows unless its query forbids that, so the first four cases need a later verdict or such a window.
Between 1 s and 5 s the wait is a choice, and no proof covers it.

## Options

| Option | Verdict |
|---|---|
| The node says why a row left | Not built. It leaks, and after a reconnect the node does not know |
| The device asks for more spare rows | Not built. A device could read a whole unlimited result, and a checkpoint in flight still has the old window |
| Keep every row that leaves while some pending write could admit unknown rows | Not built. One waiting claim would keep the tasks of every reassigned job |
| Keep such rows for a few seconds | Not built. It adds a timer and frequent short ghosts, and the conflict remains for a write that waits |
| In a used-up window, keep a row that leaves unless something disproves it | Built, and withdrawn: it kept reassigned rows for as long as a write waited. A row now stays only if its shown sort values follow the last member, or it is proven to match |
| A predicted `now()` pushes out the rows that are older than a known server time | Not built. The device stores no server time. A predicted value now pushes out nothing |

## Faults that the exemptions hid

The histories also gained hashed keys and future times, each in a quarter of the generated applications, and a rule that a result which
lacks an expected row says so even with other writers. The first large sweep had 49 failing seeds in roughly 140,000.

| Seeds | Cause |
|---|---|
| 8407677 | Any rejection made a moved row use its former link |
| 8939947 | A non-member did not watch the rows of its proof |
| 7217719 | A count stored a retained row that its list did not |
| 191 | A row left a used-up window |
| 8997, 122489, 124865, 191034, 206245, 288045, 301681, 307065, 562247 | Any rollback near a row removed it. Now the rollback must be able to make it fail: not overwritten, in the harmful direction, and of a row that may be linked |
| 101419, 184233 | A rejection removed a row that its own position proved; a retained row kept the link of a rejected move |
| 8327, 185887, 408659, 762762 | A link that a write had copied from an old image counted as proven. Making it unknown kept unrelated rows, so the proof now reads the origin at its own position |
| 5679, 6450, 108366, 301075, 398326, 436503, 591818 | An old image or lookup showed that a row does not match, and the result did not await confirmation |
| 430195 | A subquery's search ended at its first match and still claimed that none existed before |
| 2194, 7839, 222645 | At a restart, a row that the LIMIT had cut counted as shown; the proof of a position was not repeated after a write |
| 6876, 100850, 131564, 131799, 635380, 718959 | Writes to hashed tables were ignored. The proof now runs on the plan with its real tables. The later seeds are faults of that fix and of the one for old partners |

Three more came from the simulation: loading older mutations for another query rolled their stored rejections back again (2038555); a new catalog
kept only written rows (2004869, 50868); and a member left on a later position's data without a flag (2014555). Those seeds no longer replay, so
their causes were found by reading the traces.

`overlay-sweeps.md` continues with the later sweeps.
