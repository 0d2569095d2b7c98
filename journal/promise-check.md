# An independent check of the promises

The simulator's checker shares types and authors with the engine, so a misreading of a promise could be in both. This check was
written from the promises, the docs and the output of `muster device`, without reading the engine.

## The oracle

| Option | Outcome |
|---|---|
| Accept any value that a row ever had | Too weak: it passes a ghost row, a mix of two commits, and a step backwards. |
| Order commits with a lock in a deferred trigger | It would serialize the pushes under test, and the docs say that deferred constraints run after each mutation. |
| Order commits by `pg_xact_commit_timestamp` | The timestamp is taken before the commit record is inserted, so concurrent commits can swap. |
| A history trigger, the order of commit records from `pg_walinspect`, and a replay that runs the real SQL | Chosen. It is exact, and takes no lock. The replay must end equal to the live primary, or the run fails. |

The first three were rejected by reasoning, not measured. The check does not model the display rules in full. It requires the rows that
no pending write affects to equal one commit exactly, and replays only assignments on the others.

## A mistake in the check

The first run reported 76 membership violations, all for notes with a pending `create_note`. The device showed `revision = 1`, the
column's default, and the check accepted only committed values. When a note is created and edited in one push, revision 1 is never
committed. The device was right. The check now requires `revision = 1` for a new note, and the same record passes.

## Results
