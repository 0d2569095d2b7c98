# Proving a position by a commit's time

## The problem

A crash and a restore of the last second left equal LSNs, xids, marks and control files. Muster had to guess, and each guess
had a failing script: a pending write charged another customer's invoice, or a valid one was rejected after a mere crash.
[An earlier page](bugs/clean-restart-rejects-pending-write.md) called the two inseparable. It looked for the commit's time only in retained WAL.

## The decision

`track_commit_timestamp` is required. A node sends its last released commit (LSN, xid and time) before a checkpoint. The device keeps
the last one of each of 16 epochs, and sends them with `Hello`. `muster.has_commit` answers true, false or NULL.

| Answer for the commits since a write's position | The write | The device, by its last commit |
|---|---|---|
| All true | Is an ordinary one, even after a declared restore | Is served |
| One false | Is from a lost history | Keeps its lists and waits for the declaration |
| Otherwise, or a device of 0.3.0 | The clock marks decide, as before | Is served |

A missing time alone is NULL, since freezing, `pg_upgrade` and a dump lose times too. It is false only if the epoch's last mark still has
its time, because PostgreSQL keeps one unbroken range of them. A node checks its own last commit in the same way, which protects devices of 0.3.0.

## Options

| Option | Why not |
|---|---|
| The xid and the time in every `Position` | It changes the layout of released messages and of two stored tables. A later commit of the epoch proves as much. |
| The database remembers what devices have proven | A device could then hold or release the others by a false claim. |
| A mark between each transaction and its release | It doubles the commits before a result is confirmed. |
| A write-ahead record in an object store | It alone would cover a restore that nothing has witnessed, but puts a second service into every confirmation. |

## Wrong guesses

- I first took an equal time as the proof. It proves that the *cluster* has the commit. After a dump was loaded into the server that made it, a
  pending edit overwrote another writer (`dump_into_running_server_reissues_guarded_version.py`). The epoch's mark must now be a physical one of the same database.
- I deleted the mark from the node's record. By reading, it is still the only sign of a copy from a template, so it is back.
- I held every device whose commit was missing. A store that came back from a test copy could then not discard its write, and the declaration that
  would release it would replay that write into production. A commit from while the database went on in an older epoch now counts as a copy's.
- I let every check trust the second after the backup's last mark, as only the check of versions had. A restore within that second let a write of 0.3.0 charge another
  customer, and I had changed the scripts of that case to the new SDK alone. That second is gone, and the scripts run with both SDKs.
- The write's own position is not enough: its arguments can also come from a later epoch, so every commit since then must be kept.

Four scripts restored a backup that lacked nothing. Their writes became ordinary ones, so they now first show the device a later commit.

## Cost

About 25 bytes before a checkpoint, by the encoding, and one more page in its transaction on the device. One statement per connection whose last commit is
of another epoch. No time was measured. Neon was exempt from the setting at first, and stayed on the marks.
Its page on compatibility (the stored copy of January 2024) lists `fsync = off` and says that users have no superuser. It does not mention commit times.
Without them, a crash can hide a restore and an open transaction counts as older, so nothing showed the exemption to be safe, and it is gone.

## Writes from before 0.3.0

`muster.backlog_epochs` remembered the epoch of a write whose device forgot it. Those SDKs are no longer served. A store that is upgraded gives such a write
the newest position if its ordinal is of that epoch, and otherwise an unknown one, which counts as lost after any known restore.
