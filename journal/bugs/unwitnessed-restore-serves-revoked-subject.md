# Open: a restore without a witness serves a revoked subject

**Found by** the model that made nodes remember revocations.

**How it shows.** The database is restored from a backup that lacks a revocation, every node has lost its `data_directory`, and a node starts
before `muster restore --revocations`. It serves that subject.

**No fix is possible without a further store.** Let history A be a backup, a revocation and the restore, and history B a crash at the time of
the backup, without any revocation. The database and the empty nodes have the same bytes in both, and B must be served without an operator.

| Considered | Why not |
|---|---|
| A device that has seen a lost commit stops the node for everybody | A node cannot verify that claim, so any device could stop all others. The revoked one can also come first. |
| An empty node waits for an operator after a crash | Nodes on ephemeral disks would stay down after an ordinary power loss. |
| Only a loaded dump or a recovery target makes it wait | A dump is also how a database moves, which needs no declaration. It would leave the plain backup open. |
| A replication slot as a witness, since `pg_basebackup` omits slots | A failover loses it too, and Patroni drops unknown slots, so empty nodes would stop without any restore. |

The bytes are equal for a snapshot of the file system, so no rule covers every restore. A base backup differs from a crash only in what a promoted standby
has too: no slots, and a file `backup_label.old`. None of these options was built.

**Test.** `unwitnessed_restore_serves_revoked_subject.py` is expected to fail.
