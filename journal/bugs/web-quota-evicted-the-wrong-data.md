# A full quota in Chromium deleted shown data, or nothing at all

**Found by** the independent test of the clients, by a model, and by repeated runs of the script for refused writes.

**Symptom.** Offline, another tab's list or the shown set became `loading` although closed data could give way. In other
runs, writes were refused while an unsubscribed set stayed whole.

**Causes and fixes.**

- The workers that replace a full one had no subscriptions yet. They now start with those of the last one, and keep them
  for two minutes.
- An eviction first copies the WAL. That can grow the file, which Chromium allows only if its quota can double. The VFS
  now extends the file at each commit, and the WALs get their quota before any other file.
- Once eviction worked, a worker deleted everything, because it never gets the freed space itself. It now leaves that to
  the next worker, and the replacement repeats while the file shrinks.

**Failed attempt.** Repeating while `freeDiskSpace` returned true never ended, because emptying a WAL counts there.

**Cost.** One more call into the browser per commit, and two if the file grows.

**Tests.** `web_full_quota_empties_list_of_other_tab.py`, `web_full_quota_empties_shown_set.py`,
`web_full_quota_refuses_write_despite_cached_data.py`.
