# A version from just before a backup was in doubt

Found by repeated runs of the promise check; traced, by a model.

**How it showed.** Two of twelve quick runs rejected uncontested edits as `superseded`.

**Cause.** A version counted as the backup's only up to the last clock mark, which is up to half a second old.

**Fix.** The marks of that server's later pushes count too. Another program's write after the last of them is still in
doubt.

**Cost.** One read of the push marks per write that was pending at a restore.

**Tests.** `version_written_just_before_backup_is_in_doubt.py`.
