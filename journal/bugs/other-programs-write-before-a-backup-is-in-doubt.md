# Another program's write just before a backup is in doubt

Found by a review of [the fix for pushes](version-just-before-a-backup-was-in-doubt.md), by a model.

**How it showed.** An uncontested pending edit was `superseded`, even with `track_commit_timestamp`.

**Cause.** Plain SQL writes no mark, so its row is later than everything that dates the backup.

**Fix.** With commit timestamps, a commit within a second of the last mark counts as the backup's, if it precedes the
server's start and the next epoch.

**Tried.** The checkpoint after the recovery has the backup's next xid, but a second recovery replaces it without a trace.
Trusting it would turn this reported rejection into a silent overwrite. The WAL since the mark would show that recovery,
but only a superuser can read it, and a base backup ends with a switch, after which the checkpoint recycles the segment.

**Open, with a proof.** Without that setting, take a device that has seen version 2, and two histories:

1. The office writes version 2 after the last mark. A snapshot follows, and is restored.
2. The snapshot precedes that write. After its restore, the office writes another version 2 with the same xid and WAL
   length, and the server crashes.

The edit must be applied in the first and rejected in the second. The marks, the control file, the nodes and the push are
equal. Only the row's content differs from what the device saw, and a push does not carry that.

**Cost.** The promise check can meet the open case by chance. It counts such a rejection as `known_false_rejections`, and not as a
violation, if the dispatcher changed that row between the backup's last push and the backup.

**Tests.** `commit_timestamp_admits_version_before_backup.py`. `other_program_before_backup_rejects_edit.py` is expected to fail.

**Since then.** The setting is required, and [the device proves its position](../commit-proofs.md). The first script has the second one's name, and passes.
