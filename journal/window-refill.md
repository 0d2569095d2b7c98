# Refilling a window

**Problem.** A list with `LIMIT 50` has 25 spare rows, and a tablet queues 500 writes. In the Wicklow app with 140 open jobs, Top 50 showed a new
job of rank 73 after 26 offline closes, and one row after 75, although another list on the device had 66 open jobs.

**Decision.** The device continues the membership from another one of the same position. Beyond that the list is an exact prefix, and a written row
after its end has `has_unknown_rank`.

## Options

| Option | Cost | Outcome |
|---|---|---|
| 500 spare rows in every window | Wicklow's 17 windows grow from 829 to 2,742 rows a device, and from 72 to 256 kB. Each warm view grows alike | Rejected. A longer backlog still uses them up |
| Ask for more rows when they run low | A round trip and a fetch | It exists, and needs a connection |
| Filter and sort the other list's *result* | No bytes | Not built. That list may be closed, and the rules for written rows beyond the window would exist twice |
| Continue the *membership* from the same position | No bytes on the network. The store gets the further entries, at most 32 more than the writes need | Chosen |
| Use a list of any position | The same | Rejected. It shows a reassigned row, or skips one that entered |
| Hide a written row that follows the window | None | Rejected. A new job would vanish from a list that has room for it |

The row counts are means over the 200 devices of the default seed, from PostgreSQL. The sizes are those of its row values, and not of the protocol's encoding.

## How it works

The refill starts when fewer members than the limit are unwritten. That test needs no result, so the refill precedes the first result that needs it. My first
idea was to refill after a result came out short. That result would already have shown the written row of rank 73, and the window keeps a shown written row. A write to a
table under `NOT EXISTS` or a left join can remove any number of rows, so it takes up to 4,096.

Each further row is proven with an empty log on the memberships of that position, and the refill ends before the first row that they cannot decide. The entries
then are ordinary members, so no display rule changed. They are stored with the retained rows, because the source can advance while the list waits for a larger window.

A source rarely selects the same columns. The SDKs' types allow an unknown column only in a pending row, so such a row is marked as pending. The Wicklow app
has one more list with the three columns that its job list lacks.

## Measurements

500 offline deletions of the first row through `muster device`, in a development build, at a load average near 60. Each is one run, fsync included.

| Source | Rows shown afterwards | Median, ms | Maximum, ms |
|---|---|---|---|
| None | 0 | 6.3 to 7.2 | 31 to 87 |
| A closed list of 600 rows (two runs) | 50 | 5.4 and 8.7 | 31 and 50 |
| A closed list of 4,000 rows | 50 | 5.2 | 37 |

The cost is below that noise. With 15,000 rows the source was a large set, and the list stayed empty and incomplete.

## Not covered

A large set has its own positions, so use a derived query of it. Ranks of ICU texts and hashed keys are valid in one query only. The other parts of a composed query have no
partners for further rows. All of these get the exact prefix and the mark.

**Tests.** `refills.rs` in `crates/overlay/tests/display`, `top_list_after_long_backlog.py`, and `top-50.spec.ts` of the Wicklow app.
