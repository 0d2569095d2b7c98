# Replays that overwrite no later write

## Problem

After a restore each device pushed its accepted writes again, in the order in which devices returned. An older write overwrote a newer one, and edits made after the restore, with no report.
A copy of the database looked like a restore.

## Which write is later

| Option | Why not |
|---|---|
| Wait for all devices, and replay in the original order | A tablet can stay away for days, and other writers do not wait. |
| Use the position of the checkpoint that brought the verdict | It is only an upper bound. A device that lost its reply learns the verdict hours later, and would count as the later writer. |
| Put the time in the push's reply | Replies get lost. |
| Keep one time in `muster.write_streams` | A checkpoint that covers two transactions gives the first no lower bound. |

Chosen: the stream's row has the first sequence and the time of its last four transactions. The time is read under the advisory locks of the target rows, so it orders the writes to each. A checkpoint turns these
into receipts. Older transactions get only an upper bound, and then overwrite no other device's replay.

## Which rows changed after the restore

| Option | Why not |
|---|---|
| Compare with the values that the device saw | The later writer saw `older`, which the backup lacks, so it is rejected if it returns first. And an office that sets a flag back to the value that the device saw is overwritten. |
| Triggers that track changes from the declaration on | They miss the edits before it, and change the customer's tables. |
| `xmin` against the xid of the declaration, or of a node's first connection | The same edits are missed. |
| `xmin` against the checkpoint at the server's start | Wrong after a second restart, and gone after the next checkpoint. |

Chosen: nodes keep marks that say "every xid below this one is from before this time", one per epoch, renewed twice a second. A row is older than a lost write if a mark from before that write covers its `xmin`.
This needs no knowledge of which epoch began with a restore, so repeated restores need no extra rule. After a clean stop, the shutdown checkpoint is a second mark.
I expected the same of a crash-consistent copy, with `pg_last_xact_replay_timestamp()` as its time. The seeded histories showed false rejections: that function is NULL after crash recovery. Trusting the checkpoint without a time would hide
edits between two crash recoveries, so a row that changed in the last half second before such a copy counts as later.
A loaded dump has new xids. A mark whose own `xmin` has changed reveals that, and the table's primary key, which `pg_restore` creates after the data, takes its place.

`xmin` speaks of whole rows. Once a replay has touched a row, hashes of its values are kept, so later replays compare single columns.

A primary key that was created again moved that boundary, so it is now [recorded once](bugs/reindex-let-replay-overwrite.md).

## Claims

A replay cannot simply trust the recorded claims: any device could then call a forged write a replay. Storing old tokens would put secrets on the disk, and issuers rotate their keys. A receipt carries a keyed hash per claim and a signature over the
stream's sequences, so it can only fill a sequence that was really decided under those claims and is now missing.

## Two restores

A restore to a backup from the abandoned history can contain a write whose replay was rejected. It cannot be undone, so the report is withdrawn. For that a tombstone now leaves a rejection, and "decided without a rejection" always means applied.

## Rows that triggers, cascades and functions change

| Option | Why not |
|---|---|
| Reject every replay that changes another row | Wicklow's `close_job` has a trigger, so no closure would survive a restore. |
| Capturing triggers, from the declaration on | They lock and change the customer's tables, and nobody knows when the last device has returned. |
| Roll the write back and look for its `xmax` | The rollback releases the locks, and a writer that comes before the scan erases the evidence. |

Chosen: the session's own statistics counters say how many rows of each table a write updated or deleted. If its targets account for all, nothing more happens. Otherwise a `STABLE` function, which keeps
the snapshot from before the write, finds the old versions, first along foreign keys and then by a scan. The write is rolled back and runs again with those rows locked, as further targets. A scan that exceeds
a push's 10 s makes the write wait, and an operator must then reject it. No scan of a large table was timed.

Values do not show whether a trigger added to a column. Without that, each counter that the office had touched would reject every replay.

| Option | Why not |
|---|---|
| Search the functions' source, which was the first version | It missed dynamic SQL, and took `total = total - total + 5` for an increment. |
| Count every change by a trigger as a replacement | Safe, but one counter then rejects most replays, also those of other devices. |

Chosen: an experiment. For each number that changed without a statement assigning it, the replay moves the old value, runs again and rolls back. The same difference from another start is an increment.
The first move is backwards, because forwards `nextval` looks like `+ 1`. A constraint or a guard that defeats both moves leaves a replacement, which can only reject.
`greatest` no longer counts as an increment: raising a value that the office lowered after the restore overwrites that edit.

## A dump that is still loading

With a staged `pg_restore` into a served database, two writes were applied before their triggers existed. A dump now gets no epoch until the publication has its tables and no `pg_restore` is connected.
A push on a session from before the restore compares one OID, since that session still has its old epoch.
My first version only logged that refusal in the stream's poll. PostgreSQL 18 streams without a publication, so lists stayed `current` during the load. The refusal now ends the stream.

## Revocations before the declaration

A running node dropped the revocations that a restore had undone, and served those devices until the declaration. Keeping every one that vanishes with an epoch would also keep one that an operator undid
just after a failover. The clock marks tell the two apart: a node keeps a revocation only if the database's last mark of that epoch is older than it. A node that starts after the restore reads them [from its disk](bugs/restarted-node-served-revoked-subject.md).
